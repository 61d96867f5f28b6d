package main

import (
	"errors"
	"fmt"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service/api"
)

var termNames = []string{"pool", "expires", "rate", "quota", "quota-period", "devices", "max-sessions"}

// termsFlags adds the flags for an account's limits. What it returns reads them,
// into a function that applies those that were given.
func termsFlags(cmd *cobra.Command) func() (func(*fleet.Account), error) {
	f := cmd.Flags()
	pool := f.String("pool", "", "the pool of relays that the account learns of")
	expires := f.String("expires", "", "when it ends: after 3mo, 90d or 12h, or on a date such as 2030-12-31 (00:00 UTC)")
	rate := f.String("rate", "", "most payload a second, such as 500kbit or 20mbit")
	quota := f.String("quota", "", "most payload in the quota's period, both ways together, such as 50GB")
	period := f.String("quota-period", "month", `"month" for each calendar month (UTC), or "total" for a quota that does not return`)
	devices := f.String("devices", "", "most devices at once over all exits, as a `number`")
	sessions := f.String("max-sessions", "", "most sessions at once on any one exit, as a `number`")
	return func() (func(*fleet.Account), error) {
		expiry, expiryErr := authority.ParseExpiry(*expires, time.Now())
		kbit, rateErr := authority.ParseRate(*rate)
		megabytes, quotaErr := authority.ParseQuota(*quota)
		most, sessionsErr := authority.ParseCount("max-sessions", *sessions)
		mostDevices, devicesErr := authority.ParseCount("devices", *devices)
		isTotal, periodErr := authority.ParsePeriod(*period)
		if !expiry.IsZero() {
			fmt.Fprintf(cmd.ErrOrStderr(), "Expires at %s.\n", expiry.UTC().Format("2006-01-02 15:04 MST"))
		}
		return func(a *fleet.Account) {
			setIf(f.Changed("pool"), &a.Pool, *pool)
			setIf(f.Changed("expires"), &a.Expires, expiry)
			setIf(f.Changed("rate"), &a.RateKbit, kbit)
			setIf(f.Changed("quota"), &a.QuotaMB, megabytes)
			setIf(f.Changed("max-sessions"), &a.MaxSessions, most)
			setIf(f.Changed("devices"), &a.Devices, mostDevices)
			setIf(f.Changed("quota-period"), &a.QuotaIsTotal, isTotal)
		}, errors.Join(expiryErr, rateErr, quotaErr, sessionsErr, devicesErr, periodErr)
	}
}

func setIf[T any](given bool, field *T, value T) {
	if given {
		*field = value
	}
}

// issueFlags adds the flags of a command that issues accounts. What it returns
// gives their terms.
func issueFlags(cmd *cobra.Command) func() (fleet.Account, error) {
	terms := termsFlags(cmd)
	return func() (account fleet.Account, err error) {
		edit, err := terms()
		if err != nil {
			return account, err
		}
		edit(&account)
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
A client whose account had run out comes back by itself within about a minute.`,
		Example: `  larchway user set mynet --name ada --expires 90d --quota 50GB
  larchway user set mynet --name bob --extend 30d --key payment-1234
  larchway user set mynet --names-file trusted.txt --pool staff`,
	}
	c, terms := onAccounts(cmd), termsFlags(cmd)
	var e extension
	cmd.Flags().StringVar(&e.period, "extend", "", "add a `period` such as 30d to the present expiry, or to now if that has passed")
	cmd.Flags().StringVar(&e.key, "key", "", "a `name` for this extension, such as the payment's id; a repeat with the same adds nothing")
	cmd.MarkFlagsOneRequired(append(termNames, "extend")...)
	cmd.MarkFlagsMutuallyExclusive("expires", "extend")
	level := false
	note := func(_ *cobra.Command, c contact) error {
		level = c.answered && c.quorum && !c.untold
		return nil
	}
	return e.explaining(attempting(&e.attempts, c.changing(note, func(a *authority.Authority, users []authority.User) error {
		if cmd.Flags().Changed("key") && (e.key == "" || !cmd.Flags().Changed("extend")) {
			return errors.New("--key goes with --extend, and must not be empty")
		}
		a.Level = level
		edit, err := terms()
		if err != nil {
			return err
		}
		amended, err := e.unpaid(a, users)
		if err == nil {
			err = a.Amend(amended, edit)
		}
		for i := 0; i < len(amended) && err == nil && cmd.Flags().Changed("expires"); i++ {
			err = api.DropHold(&a.Registrar, amended[i])
		}
		for i := 0; i < len(amended) && err == nil && cmd.Flags().Changed("quota"); i++ {
			err = api.DropLimit(&a.Registrar, amended[i])
		}
		if err == nil && cmd.Flags().Changed("extend") {
			err = e.apply(cmd, a, users)
		}
		return err
	})))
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
	given := cmd.Flags().StringSlice("name", nil, "an account, by its name or id; may be repeated")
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
