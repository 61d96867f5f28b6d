package clientcmd

import (
	"fmt"
	"net/netip"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/front/daemon"
)

func hopCommand() *cobra.Command {
	var f clientFlags
	var ports []string
	cmd := &cobra.Command{
		Use:   "hop [LINK]",
		Short: "Carry other users' connections abroad, from a server inside the country",
		Long: `Take users' connections on public ports, and carry them unread to a relay
abroad. The link must be of an account in a hop's pool. It is given as for "larchway client",
and "larchway status" shows the session.

Whoever owns or rents this machine can be identified. Read docs/operate/hop.md first.`,
		Example: `  larchway hop --invite-file invite --port 443 --port 8443
  larchway hop --invite-file invite --port 443 --users-on eth0 --leave-by starlink0`,
		RunE: func(cmd *cobra.Command, args []string) error {
			for _, text := range ports {
				addr, err := parsePublicPort(text)
				if err != nil {
					return fmt.Errorf("--port: %w", err)
				}
				f.hop.Ports = append(f.hop.Ports, addr)
			}
			if len(ports) == 0 {
				return fmt.Errorf("--port: give the ports of the inner relays' --hop-addr, as in %q", "--port 443 --port 8443")
			}
			return f.readAndRun(cmd, args)
		},
	}
	f.addAccountFlags(cmd)
	flags := cmd.Flags()
	flags.StringSliceVar(&ports, "port", nil, "serve users on this `[IP:]PORT`, which an inner relay's --hop-addr names (repeatable)")
	flags.BoolVar(&f.hop.UDP, "udp", false, "take UDP on those ports as well as TCP, for an inner relay with --hop-udp")
	flags.StringVar(&f.hop.UsersOn, "users-on", "", "serve and answer users only on this `INTERFACE` (Linux)")
	flags.StringVar(&f.hop.LeaveBy, "leave-by", "", "reach the gates only by this `INTERFACE`, such as a satellite link's (Linux)")
	return cmd
}

// parsePublicPort takes a port alone for one on every address.
func parsePublicPort(text string) (netip.AddrPort, error) {
	text = strings.TrimSpace(text)
	full := text
	if !strings.Contains(text, ":") {
		full = ":" + text
	}
	addr, err := daemon.ParseLocal(full)
	if err != nil || addr.Port() == 0 {
		return addr, fmt.Errorf("%q is not a port such as 443, or an address and port such as 192.0.2.1:443", text)
	}
	return addr, nil
}
