package main

import (
	"errors"
	"fmt"
	"io"
	"strings"

	"github.com/spf13/cobra"
	"golang.org/x/net/publicsuffix"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/sys/dnsstub"
)

func fleetDNSZoneCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "dns-zone NET [--name ZONE]",
		Short: "Name the DNS zone in which clients ask which relays work, or print it",
		Long: `Sign the name of a zone that you delegate to the relays of the pool ` + fleet.NameServerPool + `. A client that
reaches no relay then asks, by one sealed query through its provider's resolver, which of its
relays still work. The provider sees the zone's name. The command prints the records that the
parent zone needs. With no flag, it only prints them.`,
		Example: `  larchway fleet dns-zone mynet --name t.example.org
  larchway fleet dns-zone mynet --withdraw`,
	}
	name := cmd.Flags().String("name", "", "the `ZONE`, such as t.example.org")
	port := cmd.Flags().Uint16("port", dnsstub.Port, "where the name servers listen, if a NAT forwards port 53 to another")
	withdraw := cmd.Flags().Bool("withdraw", false, "have clients stop asking, and the name servers stop answering")
	cmd.MarkFlagsMutuallyExclusive("name", "withdraw")
	cmd.PreRunE = func(cmd *cobra.Command, _ []string) error {
		*name = strings.ToLower(strings.TrimSuffix(*name, "."))
		switch named := cmd.Flags().Changed("name"); {
		case *port == 0:
			return errors.New("--port cannot be 0")
		case named:
			return checkZoneName(*name)
		case cmd.Flags().Changed("port"):
			return errors.New("--port goes with --name")
		}
		return nil
	}
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		if *name != "" || *withdraw {
			if err := a.SetDNSZone(*name, *port); err != nil {
				return err
			}
		}
		zone, err := a.DNSZone()
		if err != nil {
			return err
		}
		switch {
		case zone.Name == "":
			fmt.Fprintln(cmd.ErrOrStderr(), "The network has no DNS zone.")
		case len(a.NameServers()) == 0:
			warnOfUnservedZone(cmd, a)
		default:
			fmt.Fprintf(cmd.ErrOrStderr(), "Clients ask in %s. Its parent zone needs these records:\n", zone.Name)
			printDelegation(cmd.OutOrStdout(), zone.Name, a.NameServers())
		}
		return nil
	})
}

// warnOfUnservedZone speaks only if clients would ask in vain, which makes a mass block last longer than it does with no zone.
func warnOfUnservedZone(cmd *cobra.Command, a *authority.Authority) {
	if zone, err := a.DNSZone(); err == nil && zone.Name != "" && len(a.NameServers()) == 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Clients ask in %s, but no relay answers for it. Add one with --pool %s, or withdraw the zone.\n", zone.Name, fleet.NameServerPool)
	}
}

// checkZoneName also refuses a whole domain. The name servers' names would lie beside it, where anybody could register them.
func checkZoneName(name string) error {
	if err := fleet.CheckDNSZone(name); err != nil {
		return err
	}
	if domain, err := publicsuffix.EffectiveTLDPlusOne(name); err != nil || domain == name {
		return fmt.Errorf("zone %q: it must be a name under a domain of yours, such as t.example.org, and not a whole domain", name)
	}
	return nil
}

// printDelegation names the servers beside the zone, since they serve no record of their own.
func printDelegation(w io.Writer, zone string, servers []*authority.Node) {
	label, parent, _ := strings.Cut(zone, ".")
	for _, n := range servers {
		host, kind := fmt.Sprintf("%s-ns%d.%s.", label, n.ID, parent), "A"
		if n.Addr.Addr().Is6() {
			kind = "AAAA"
		}
		fmt.Fprintf(w, "%s. IN NS %s\n%s IN %s %s\n", zone, host, host, kind, n.Addr.Addr())
	}
}
