package clientcmd

import (
	"encoding/json"
	"fmt"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/front/daemon"
	"larchway.example/larchway/internal/front/status"
)

func statusCommand() *cobra.Command {
	var asJSON, relays, domestic bool
	cmd := &cobra.Command{
		Use:   "status",
		Short: "Show what the running client is doing",
		Long: `Show whether the running client delivers data, and if not, why and for how long.
The same, with a timeline, is at the proxy's address in a browser.`,
		Example: "  larchway status\n  larchway status --json --state DIR",
		Args:    cobra.NoArgs,
	}
	find := addClientFinder(cmd)
	cmd.Flags().BoolVar(&asJSON, "json", false, "print JSON")
	cmd.Flags().BoolVar(&relays, "relays", false, "show relays' addresses, which JSON always has; keep them to yourself")
	cmd.Flags().BoolVar(&domestic, "domestic", false, "print the operator's list of domestic sites instead, whether or not it is on")
	cmd.MarkFlagsMutuallyExclusive("domestic", "json")
	cmd.RunE = func(cmd *cobra.Command, _ []string) error {
		address, err := find()
		if err != nil {
			return err
		}
		if domestic {
			return address.CopyDomestic(cmd.Context(), cmd.OutOrStdout())
		}
		st, err := address.Status(cmd.Context())
		if err != nil {
			return err
		}
		if !asJSON {
			if !relays {
				st = status.HideRelays(st)
			} else if address.Password == "" && address.Key != "" {
				defer fmt.Fprintf(cmd.OutOrStdout(), "\nIn a browser: http://%s/#%s\n", address.Proxy, address.Key)
			}
			return status.WriteText(cmd.OutOrStdout(), st)
		}
		out := json.NewEncoder(cmd.OutOrStdout())
		out.SetIndent("", "  ")
		return out.Encode(st)
	}
	return cmd
}

// addClientFinder adds the flags that choose a running client, and returns a
// function that follows them.
func addClientFinder(cmd *cobra.Command) func() (daemon.Address, error) {
	state := cmd.Flags().String("state", "", stateUsage)
	proxy := cmd.Flags().String("proxy", "", "the client's --listen `ADDRESS`, if its state folder is not yours to read")
	passwordFile := cmd.Flags().String("password-file", "", "with --proxy, "+passwordUsage)
	cmd.MarkFlagsMutuallyExclusive("state", "proxy")
	return func() (daemon.Address, error) {
		if err := checkPasswordFlag(cmd); err != nil {
			return daemon.Address{}, err
		}
		if *proxy == "" {
			dir, err := daemon.StateDir(*state)
			if err != nil {
				return daemon.Address{}, err
			}
			address, err := daemon.Find(dir)
			if err != nil {
				err = fmt.Errorf("%w (--proxy reaches another user's client)", err)
			}
			return address, err
		}
		addr, err := daemon.ParseLocal(*proxy)
		if err != nil {
			return daemon.Address{}, err
		}
		password, err := readPassword(*passwordFile)
		return daemon.Address{Proxy: addr.String(), Password: password}, err
	}
}
