package main

import (
	"errors"
	"fmt"
	"os"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
)

func accessNameFlag(cmd *cobra.Command) *string {
	name := cmd.Flags().String("name", "", "your name for it")
	requireFlags(cmd, "name")
	return name
}

func adminAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NET --name NAME",
		Short: "Print a new token for a person or a bot",
		Long: `Print a token that lets its holder read and change every account through the service.
It is shown only once. A bot that asks for a username and a password takes the name and the token.`,
		Example: "  larchway accounts admin add mynet --name salesbot > token",
	}
	name := accessNameFlag(cmd)
	return upToDate(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		token, err := a.NewAdmin(*name)
		if err == nil {
			fmt.Fprintln(cmd.OutOrStdout(), token)
		}
		return err
	})
}

func keyAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NET --name NAME --out FILE",
		Short: `Write a key that "accounts serve" takes in place of the folder`,
		Long: `Write a key that can issue, change and revoke accounts, and read their links and the
relays' addresses. It cannot add or change a node, a setting, an admin or another key.
The accounts that it issues go on working after it has expired or been revoked.`,
		Example: "  larchway accounts key add mynet --name shop --expires 90d --out shop.key",
	}
	name, out := accessNameFlag(cmd), cmd.Flags().String("out", "", "the `file` to create")
	expires := cmd.Flags().String("expires", "90d", "when the exits stop taking its calls")
	requireFlags(cmd, "out")
	return upToDate(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		expiry, err := authority.ParseExpiry(*expires, time.Now())
		if err != nil {
			return err
		} else if _, err := os.Lstat(*out); err == nil {
			return fmt.Errorf("%s exists already", *out)
		}
		if unfinished, err := a.Unfinished(revoking(*name)); err != nil {
			return err
		} else if unfinished { // its repeat would end the new key too
			return fmt.Errorf(`the revocation of the last key named %q has not finished: choose another name, or first repeat it or run "larchway fleet sync"`, *name)
		}
		err = a.NewServiceKey(*name, expiry, *out)
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Wrote %s, which expires on %s.\n", *out, expiry.UTC().Format(time.DateOnly))
		}
		return err
	})
}

func adminListCommand() *cobra.Command { return accessListCommand(entry.Admins, "List the admins") }

func keyListCommand() *cobra.Command { return accessListCommand(entry.Keys, "List the keys") }

func accessListCommand(table entry.Table, short string) *cobra.Command {
	return withAuthority(&cobra.Command{Use: "list NET", Short: short}, func(cmd *cobra.Command, a *authority.Authority) error {
		all, err := a.Accesses(table)
		fmt.Fprintln(cmd.OutOrStdout(), "NAME\tSTATE\tEXPIRES")
		for _, one := range all {
			state, expires := stateAndExpiry(authority.User{Revoked: one.Revoked, Account: fleet.Account{Expires: one.Expires}})
			fmt.Fprintf(cmd.OutOrStdout(), "%s\t%s\t%s\n", one.Name, state, expires)
		}
		return err
	})
}

// eachNamed returns the work of calling f for the keys or admins that have a name.
func eachNamed(table entry.Table, name *string, f func(*authority.Authority, entry.Table, authority.Access) error) folderWork {
	return func(_ *cobra.Command, a *authority.Authority) error {
		all, err := a.Accesses(table)
		if all = slices.DeleteFunc(all, func(one authority.Access) bool { return one.Name != *name }); err == nil && len(all) == 0 {
			return fmt.Errorf("none is named %q, so nothing was revoked", *name)
		}
		for i := 0; i < len(all) && err == nil; i++ {
			err = f(a, table, all[i])
		}
		return err
	}
}

func adminRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{Use: "revoke NET --name NAME", Short: "End a token, at every instance of the service"}
	return publishing(cmd, eachNamed(entry.Admins, accessNameFlag(cmd), (*authority.Authority).RevokeAccess))
}

// revoking returns the purpose of a key's revocation.
func revoking(name string) string { return "revoke the key " + name }

// cannotFinish returns the purposes of the revocations for which too few exits have answered.
func (c contact) cannotFinish(a *authority.Authority) (purposes []string, _ error) {
	if !c.service || c.quorum {
		return nil, nil
	}
	keys, err := a.Accesses(entry.Keys)
	for _, key := range keys {
		purposes = append(purposes, revoking(key.Name))
	}
	return purposes, err
}

func keyRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NET --name NAME",
		Short: "End a key, and keep the accounts that it has issued",
		Long: `Have the exits refuse a key. All that it has signed so far is signed again with the root
key, so no customer is cut off. If the key was stolen, that includes what the thief did.`,
	}
	name := accessNameFlag(cmd)
	return onFolder(cmd, func(cmd *cobra.Command) error { return revokeKey(cmd, *name) })
}

// revocation returns the work of ending the keys that have a name.
func revocation(at *authority.Attempts, name string) folderWork {
	return func(cmd *cobra.Command, a *authority.Authority) error {
		return a.Batch(func() error {
			_, err := a.Once(at, revoking(name), func() error { return nil }) // even a repeat must leave no key of the name
			return errors.Join(err, eachNamed(entry.Keys, &name, (*authority.Authority).RevokeAccess)(cmd, a))
		})
	}
}

func revokeKey(cmd *cobra.Command, name string) (err error) {
	var at authority.Attempts
	defer func() { err = at.End(err) }()
	// The exits get the new signatures before they refuse the old. The last round takes in what the key signed meanwhile.
	adopt := eachNamed(entry.Keys, &name, func(a *authority.Authority, _ entry.Table, key authority.Access) error { return a.Adopt(key) })
	var last contact
	note := func(_ *cobra.Command, c contact) error { last = c; return nil }
	for _, step := range []folderWork{adopt, revocation(&at, name), adopt} {
		if err := changeAndPublish(cmd, note, step); err != nil {
			return fmt.Errorf("the key may still work, so run this again: %w", err)
		}
	}
	if last.service && !last.quorum {
		return errors.New(`the key is revoked, but its latest changes may be missing: run "larchway fleet sync" within a day, when more than half of the exits answer`)
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "Revoked the key %q.\n", name)
	return nil
}

// revokeKeyInFolder leaves the revocation unfinished, for a repeat or "fleet sync".
func revokeKeyInFolder(cmd *cobra.Command, name string) error {
	var at authority.Attempts
	err := inFolder(cmd, revocation(&at, name))
	_ = at.End(errors.New("no exit has been told"))
	if err == nil {
		fmt.Fprintf(cmd.ErrOrStderr(), "The folder has revoked the key %q. Run \"larchway fleet sync\" within a day, or the key's latest changes may be lost.\n", name)
	}
	return err
}

// keysToRevoke returns the names of those that are in force, or whose revocation has not finished.
func keysToRevoke(a *authority.Authority, keys []authority.Access) (names []string, _ error) {
	for _, key := range keys {
		unfinished, err := a.Unfinished(revoking(key.Name))
		if err != nil {
			return names, err
		} else if unfinished || !key.Revoked {
			names = append(names, key.Name)
		}
	}
	return slices.Compact(names), nil
}
