package clientcmd

import (
	"errors"
	"fmt"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/front/routes"
)

func killSwitchCommand() *cobra.Command {
	var lans routes.LANs
	cmd := &cobra.Command{
		Use:   "kill-switch [on|off]",
		Short: "Show, set or lift the block on traffic outside the tunnel (Linux)",
		Long: `While the kill switch is on, only the tunnel and the local network can be reached.

"larchway client --tun" turns it on, and off again when it is asked to stop. If
that client is killed or crashes, the machine stays offline until it starts again,
until "kill-switch off", or until a reboot. It covers containers and virtual machines too.

A running client puts back any part that another program removes. With no argument,
print "on" if all traffic is kept in, and "off" if not. Only root can check all of it.`,
		Example:   "  sudo larchway kill-switch off",
		ValidArgs: []string{"on", "off"},
		Args:      cobra.MatchAll(cobra.MaximumNArgs(1), cobra.OnlyValidArgs),
		RunE: func(cmd *cobra.Command, args []string) error {
			lans = lans.Split()
			switch err := checkLANs(lans); {
			case len(args) > 0 && args[0] == "on":
				return block(lans)
			case err != nil:
				return err
			case len(args) > 0:
				return routes.Unblock()
			}
			state := "off"
			on, caveat := routes.InForce()
			if on {
				state = "on"
			}
			fmt.Fprintln(cmd.OutOrStdout(), state)
			if caveat != "" {
				fmt.Fprintln(cmd.ErrOrStderr(), caveat)
			}
			return nil
		},
	}
	addLANFlag(cmd, &lans, "with on, let the hosts on this `INTERFACE` reach each other, as the client's --lan does")
	return cmd
}

// block turns the switch on in spite of a bad name, since at boot nobody reads the error before traffic leaves.
func block(lans routes.LANs) error {
	err := routes.Block(lans...)
	if bad := checkLANs(lans); bad != nil && err == nil {
		return fmt.Errorf("%w; the kill switch is on all the same", bad)
	} else if bad != nil {
		return errors.Join(bad, err)
	}
	return err
}

func addLANFlag(cmd *cobra.Command, lans *routes.LANs, usage string) {
	cmd.Flags().StringSliceVar((*[]string)(lans), "lan", nil, usage+" (repeatable; * is a wildcard)")
}

func checkLANs(lans routes.LANs) error {
	if err := lans.Check(); err != nil {
		return fmt.Errorf("--lan: %w", err)
	}
	return nil
}
