package main

import (
	"cmp"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"net/url"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
)

func init() {
	root.AddCommand(newGroup("mirror", "Name web servers from which blocked clients can learn their relays",
		mirrorAddCommand(), mirrorListCommand(), mirrorRemoveCommand()))
}

func mirrorAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NET --url URL --ip IP",
		Short: "Name a mirror in invites from now on",
		Long: `Name a mirror in invites from now on: any HTTPS server that serves a copy of the
folder that an exit writes when it has the setting mirror-dir. A client whose relays
are all blocked fetches its own file from there. The files are signed and encrypted,
so the server need not be trusted. Choose one that the censor would hate to block.

Clients look no name up, so give an address of the server that will last. To
change it, add the same URL again. Earlier links do not change.

This command and "larchway fleet status" try each mirror as a client would.`,
		Example: `  larchway node set mynet --name e1 --mirror-dir /var/lib/larchway-exit-e1/mirror
  larchway mirror add mynet --url https://files.example.org/a1/ --ip 203.0.113.9`,
	}
	f := cmd.Flags()
	folder := f.String("url", "", "the `URL` of the folder")
	ip := f.String("ip", "", "the server's IP `address`")
	pinFile := f.String("pin-cert", "", "PEM `file` of the server's certificate, if no public issuer signed it")
	requireFlags(cmd, "url", "ip")
	return tryingMirrors(publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		m, err := parseMirror(*folder, *ip, *pinFile)
		if err != nil {
			return err
		}
		if err := a.SetMirrors(append(mirrorsBut(a, m.URL), m)); err != nil {
			return err
		}
		fmt.Fprintf(cmd.ErrOrStderr(), "Invites now name %s.\n", m.URL)
		if !slices.ContainsFunc(a.Nodes(), func(n *authority.Node) bool { return n.State != fleet.Retired && n.Settings.MirrorDir != "" }) {
			fmt.Fprintln(cmd.ErrOrStderr(), `No exit writes its files yet: choose one with "larchway node set --mirror-dir", unless the accounts service writes them for cells.`)
		}
		return nil
	}))
}

func folderURL(text string) string { return strings.TrimSuffix(strings.TrimSpace(text), "/") + "/" }

func parseMirror(folder, ipText, pinFile string) (m fleet.Mirror, err error) {
	ip, err := netip.ParseAddr(strings.TrimSpace(ipText))
	if err != nil {
		return m, fmt.Errorf("--ip: %q is not an IP address", ipText)
	}
	u, err := url.Parse(folderURL(folder))
	if err != nil {
		return m, fmt.Errorf("--url: %w", err)
	}
	m.URL = u.String()
	m.Addr, err = nodefile.ParseAddr(net.JoinHostPort(ip.String(), cmp.Or(u.Port(), "443")))
	pin, pinErr := pinOfFile(pinFile)
	m.Pin = pin
	return m, errors.Join(err, pinErr)
}

func mirrorsBut(a *authority.Authority, folder string) []fleet.Mirror {
	return slices.DeleteFunc(slices.Clone(a.Mirrors()), func(m fleet.Mirror) bool { return m.URL == folder })
}

func mirrorListCommand() *cobra.Command {
	return withAuthority(&cobra.Command{
		Use:     "list NET",
		Short:   "List the mirrors that invites name",
		Example: "  larchway mirror list mynet",
	}, func(cmd *cobra.Command, a *authority.Authority) error {
		for _, m := range a.Mirrors() {
			if _, err := fmt.Fprintf(cmd.OutOrStdout(), "%s\t%s\n", m.URL, m.Addr.Addr()); err != nil {
				return err
			}
		}
		return nil
	})
}

func mirrorRemoveCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "remove NET --url URL",
		Short:   "Leave a mirror out of invites from now on",
		Example: "  larchway mirror remove mynet --url https://files.example.org/a1/",
	}
	folder := cmd.Flags().String("url", "", "the mirror's `URL`")
	requireFlags(cmd, "url")
	return upToDate(cmd, func(_ *cobra.Command, a *authority.Authority) error {
		left := mirrorsBut(a, folderURL(*folder))
		if len(left) == len(a.Mirrors()) {
			return fmt.Errorf(`%s is no mirror; "larchway mirror list" shows them`, *folder)
		}
		return a.SetMirrors(left)
	})
}
