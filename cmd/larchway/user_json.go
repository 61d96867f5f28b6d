package main

import (
	"context"
	"encoding/json"
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/fleet/service/api"
)

func withJSON(cmd *cobra.Command) *cobra.Command {
	cmd.Flags().Bool("json", false, "print each account as one line of JSON, with the fields of the accounts service")
	return cmd
}

func wantsJSON(cmd *cobra.Command) bool {
	wanted, _ := cmd.Flags().GetBool("json") // false if there is no such flag
	return wanted
}

// printAccounts prints accounts as they now are, if JSON is wanted.
func printAccounts(cmd *cobra.Command, a *authority.Authority, ids ...fleet.AccountID) error {
	if !wantsJSON(cmd) {
		return nil
	}
	users := make([]authority.User, len(ids))
	err := a.Batch(func() (err error) {
		for i := 0; i < len(ids) && err == nil; i++ {
			users[i], err = a.User(ids[i])
		}
		return err
	})
	if err != nil {
		return err
	}
	describe, err := describer(cmd, a, users)
	for i := 0; i < len(users) && err == nil; i++ {
		err = json.NewEncoder(cmd.OutOrStdout()).Encode(describe(users[i]))
	}
	return err
}

func printInvite(cmd *cobra.Command, a *authority.Authority, invite *fleet.Invite) error {
	if !wantsJSON(cmd) {
		_, err := fmt.Fprintln(cmd.OutOrStdout(), invite)
		return err
	}
	u, err := a.User(invite.Account.ID)
	if err != nil {
		return err
	}
	describe, err := describer(cmd, a, []authority.User{u})
	if err != nil {
		return err
	}
	return json.NewEncoder(cmd.OutOrStdout()).Encode(describe(u).WithLink(invite, api.Offered(&a.Registrar, a.Address(u.Account))))
}

// Exits have glanceWait, and glanceWaitEach for each account, to say whose quota is spent.
const glanceWait, glanceWaitEach = 2 * time.Second, 50 * time.Microsecond

// describer asks the exits about those accounts whose state depends on their use.
func describer(cmd *cobra.Command, a *authority.Authority, users []authority.User) (func(authority.User) *api.User, error) {
	now, isNew := time.Now(), map[fleet.AccountID]bool{}
	for _, issued := range a.Issued() {
		isNew[issued.ID] = true
	}
	var ids []fleet.AccountID
	for _, u := range users {
		if !isNew[u.ID] && u.Lapse(now, u.Revoked, u.Quota()) == fleet.LapseSpent {
			ids = append(ids, u.ID)
		}
	}
	uses, err := glance(cmd, a, ids)
	if slices.ContainsFunc(ids, func(id fleet.AccountID) bool { return uses[id].AtLeast }) {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: not every exit has given its counts, so an account that is shown as active may have spent its quota.")
	}
	return func(u authority.User) *api.User {
		if use, asked := uses[u.ID]; asked {
			return api.Describe(&a.Registrar, u).WithUse(use.Use, use.AtLeast)
		}
		return api.Describe(&a.Registrar, u)
	}, err
}

func glance(cmd *cobra.Command, a *authority.Authority, ids []fleet.AccountID) (map[fleet.AccountID]operator.Use, error) {
	offline, _ := cmd.Flags().GetBool("offline") // false if there is no such flag
	if offline || len(ids) == 0 {
		uses := map[fleet.AccountID]operator.Use{}
		for _, id := range ids {
			uses[id] = operator.Use{AtLeast: true}
		}
		return uses, nil
	}
	o, err := operator.New(a)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), glanceWait+time.Duration(len(ids))*glanceWaitEach)
	defer cancel()
	return o.Glance(ctx, ids...), nil
}
