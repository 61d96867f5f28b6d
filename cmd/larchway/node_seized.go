package main

import (
	"errors"
	"fmt"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/setup"
)

// nodeBeingSeized returns the name that "node retire --seized" was given, or "" for any other command.
func nodeBeingSeized(cmd *cobra.Command) string {
	if seized, _ := cmd.Flags().GetBool("seized"); !seized {
		return ""
	}
	return cmd.Flag("name").Value.String()
}

// holdingsOf returns what else is on the server of the node that "node retire" has retired.
func holdingsOf(cmd *cobra.Command, a *authority.Authority) setup.Holdings {
	name, seizing := cmd.Flag("name").Value.String(), nodeBeingSeized(cmd) != ""
	id, _ := cmd.Flags().GetUint16("id")
	h, err := setup.HoldingsBeside(a, kitDirOf(cmd.Flags().Arg(0)), func(n *authority.Node) bool {
		return n.Name == name && (id == 0 || n.ID == id) && n.Seized == seizing
	})
	warnOf(cmd, err)
	return h
}

// tellOfServersKey is for a plain retirement, which leaves a server's accounts service running for the addresses that users hold.
func tellOfServersKey(cmd *cobra.Command, a *authority.Authority) {
	for _, key := range holdingsOf(cmd, a).Keys {
		if !key.Revoked {
			fmt.Fprintf(cmd.ErrOrStderr(), "Its server still has the delegated key %q. If that machine is in the wrong hands, repeat this with --seized.\n", key.Name)
		}
	}
}

// shutOutServer ends what a seized node's server holds besides that node. Unless the exits
// can be told, it changes only the folder, whose next command then tells them.
func shutOutServer(cmd *cobra.Command, tellExits bool) error {
	var keys []string
	movedPages := false
	err := inFolder(cmd, func(cmd *cobra.Command, a *authority.Authority) (err error) {
		h := holdingsOf(cmd, a)
		tellOfHoldings(cmd, h)
		if keys, err = keysToRevoke(a, h.Keys); err != nil || !h.NamedByLinks {
			return err
		}
		p := a.Pages()
		p.Host, movedPages = fleet.Mirror{}, true
		return a.SetPages(p)
	})
	for _, name := range keys {
		var failure error
		if tellExits {
			if failure = revokeKey(cmd, name); failure == nil {
				continue
			}
		}
		err = errors.Join(err, failure, revokeKeyInFolder(cmd, name))
	}
	if err == nil && tellExits && movedPages && keys == nil {
		return publish(cmd)
	}
	return err
}

func tellOfHoldings(cmd *cobra.Command, h setup.Holdings) {
	w := cmd.ErrOrStderr()
	if h.Nodes != nil {
		fmt.Fprintf(w, "Its server has the keys of these nodes too, so retire each with --seized before you give any relay a new address: %s.\n", strings.Join(h.Nodes, ", "))
	}
	if h.NamedByLinks {
		fmt.Fprintln(w, `The short addresses were on its server, and new links now name none. Run "larchway setup" for another server to serve them there.`)
	} else if h.BehindCDN {
		fmt.Fprintln(w, `The CDN passes the short addresses on to its server. Run "larchway setup" with the same --pages-url for another server, and point the CDN there.`)
	}
}
