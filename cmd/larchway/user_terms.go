package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

var termNames = []string{"pool", "expires", "rate", "quota", "max-sessions"}

// termsFlags adds the flags for an account's limits. What it returns reads them,
// into a function that applies those that were given.
func termsFlags(cmd *cobra.Command) func() (func(*fleet.Account), error) {
	f := cmd.Flags()
	pool := f.String("pool", "", "the pool of relays that the account learns of")
	expires := f.String("expires", "", "when it ends: after 90d or 12h, or on a date such as 2030-12-31 (00:00 UTC)")
	rate := f.String("rate", "", "most payload a second, such as 500kbit or 20mbit")
	quota := f.String("quota", "", "most payload in a calendar month (UTC), both ways together, such as 50GB")
	sessions := f.String("max-sessions", "", "most sessions at once on any one exit, as a `number`")
	return func() (func(*fleet.Account), error) {
		expiry, expiryErr := authority.ParseExpiry(*expires, time.Now())
		kbit, rateErr := authority.ParseRate(*rate)
		megabytes, quotaErr := authority.ParseQuota(*quota)
		most, sessionsErr := authority.ParseSessions(*sessions)
		if !expiry.IsZero() { // 6m is minutes, which someone who meant months must see
			fmt.Fprintf(cmd.ErrOrStderr(), "Expires at %s.\n", expiry.UTC().Format("2006-01-02 15:04 MST"))
		}
		return func(a *fleet.Account) {
			setIf(f.Changed("pool"), &a.Pool, *pool)
			setIf(f.Changed("expires"), &a.Expires, expiry)
			setIf(f.Changed("rate"), &a.RateKbit, kbit)
			setIf(f.Changed("quota"), &a.QuotaMB, megabytes)
			setIf(f.Changed("max-sessions"), &a.MaxSessions, most)
		}, errors.Join(expiryErr, rateErr, quotaErr, sessionsErr)
	}
}

func setIf[T any](given bool, field *T, value T) {
	if given {
		*field = value
	}
}

// issueFlags adds the flags of a command that issues accounts. What it returns
// gives their terms.
func issueFlags(cmd *cobra.Command) func(*authority.Authority) (fleet.Account, error) {
	terms := termsFlags(cmd)
	return func(a *authority.Authority) (account fleet.Account, err error) {
		edit, err := terms()
		if err != nil {
			return account, err
		}
		edit(&account)
		warnOfLostMirrors(cmd, a)
		return account, nil
	}
}

func userSetCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "set NET --name NAME",
		Short: "Renew accounts, or change their quota, rate or pool, with no new link",
		Long: `Change the terms of accounts, and tell the running exits. Links stay valid, and terms
that are not given stay as they are. An empty value, as in --quota '', lifts a limit.

Live sessions follow at once, except that a new rate holds from the next session.
A client that has stopped because its account ran out must be started again.`,
		Example: `  larchway user set mynet --name ada --expires 90d --quota 50GB
  larchway user set mynet --names-file trusted.txt --pool staff`,
	}
	chosen, terms := accountFlags(cmd), termsFlags(cmd)
	cmd.MarkFlagsOneRequired("name", "names-file")
	cmd.MarkFlagsOneRequired(termNames...)
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		edit, err := terms()
		if err != nil {
			return err
		}
		users, err := chosen(a)
		if err == nil {
			err = a.Amend(users, edit)
		}
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Accounts changed: %d.\n", len(users))
		}
		return err
	})
}

// accountFlags adds the flags that name existing accounts, and returns what finds them.
func accountFlags(cmd *cobra.Command) func(*authority.Authority) ([]authority.User, error) {
	named := accountNameFlags(cmd)
	return func(a *authority.Authority) ([]authority.User, error) {
		names, err := named(a)
		if err != nil {
			return nil, err
		}
		return a.FindUsers(names...)
	}
}

// accountNameFlags is accountFlags for the names alone.
func accountNameFlags(cmd *cobra.Command) func(*authority.Authority) ([]string, error) {
	given := cmd.Flags().StringSlice("name", nil, "an account; may be repeated")
	file := namesFlag(cmd)
	cmd.MarkFlagsMutuallyExclusive("name", "names-file")
	return func(a *authority.Authority) ([]string, error) {
		names, heading := *given, ""
		if file.path != "" {
			names, heading = file.content.names, file.content.heading
		}
		if heading != "" {
			if _, err := a.FindUsers(heading); err == nil {
				return nil, fmt.Errorf("%s: %q could be a heading or the account of that name: remove the line, and if it is the account give it with --name", file.path, heading)
			}
		}
		if len(names) == 0 {
			return nil, errors.New("no account is named")
		}
		return names, nil
	}
}
