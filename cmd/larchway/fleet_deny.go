package main

import (
	"fmt"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/deny"
)

func fleetDenyCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "deny NET [--add RULE] [--remove RULE]",
		Short: "Have all exits refuse some destinations or ports, and list those",
		Long: `Have all exits refuse TCP and UDP to an address, a range, a domain with all below it,
or to some ports. It prints the rules that are then in force. A rule for a domain holds
where the client gives the name, so deny the addresses of a host that must not be reached.`,
		Example: `  larchway fleet deny mynet --add 203.0.113.0/24 --add example.com --add '*:6881-6999'
  larchway fleet deny mynet --remove example.com`,
	}
	add := cmd.Flags().StringSlice("add", nil, "a `rule`, as HOST or HOST:PORTS; may be repeated")
	remove := cmd.Flags().StringSlice("remove", nil, "a `rule` to lift; may be repeated")
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		rules, err := a.Denials()
		if err != nil {
			return err
		}
		changes := map[deny.Rule]bool{}
		for i, text := range slices.Concat(*add, *remove) {
			rule, err := deny.Parse(text)
			if err != nil {
				return err
			}
			changes[rule] = i < len(*add)
			if !changes[rule] && !slices.Contains(rules, rule) {
				return fmt.Errorf("there is no rule %s, so nothing was changed", rule)
			}
		}
		if err = a.SetDenials(changes); err != nil {
			return err
		}
		rules, err = a.Denials()
		slices.SortFunc(rules, func(a, b deny.Rule) int { return strings.Compare(a.String(), b.String()) })
		for _, rule := range rules {
			fmt.Fprintln(cmd.OutOrStdout(), rule)
		}
		return err
	})
}
