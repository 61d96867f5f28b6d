package main

import (
	"fmt"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

func init() {
	root.AddCommand(newGroup("user", "Issue and revoke a network's accounts", userAddCommand()))
}

func userAddCommand() *cobra.Command {
	var name string
	cmd := &cobra.Command{
		Use:     "add NET --name NAME",
		Short:   "Issue an account and print its invite",
		Example: `  larchway user add mynet --name ada > invite`,
	}
	cmd.Flags().StringVar(&name, "name", "", "your name for the account; no node ever sees it")
	requireFlags(cmd, "name")
	return withAuthority(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		invite, err := a.AddUser(name, fleet.Account{})
		if err != nil {
			return err
		}
		_, err = fmt.Fprintln(cmd.OutOrStdout(), invite)
		return err
	})
}
