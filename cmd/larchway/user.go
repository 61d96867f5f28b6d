package main

import (
	"bufio"
	"cmp"
	"errors"
	"fmt"
	"strings"
	"time"

	"github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/statefile"
)

func init() {
	root.AddCommand(newGroup("user", "Issue and revoke a network's accounts",
		userAddCommand(), userBulkCommand(), userInviteCommand(), userListCommand(), userRevokeCommand()))
}

func userAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NET --name NAME",
		Short: "Issue an account and print its invite",
		Long: `Issue an account and print its invite, one larchway:// link, on standard output.
It works at once, since exits need not be told. Send it privately: whoever has the
link has the account, and knows the addresses of its relays.`,
		Example: `  larchway user add mynet --name ada > invite
  larchway user add mynet --name bob --expires 90d --rate 20mbit --max-sessions 3 --qr`,
	}
	name := cmd.Flags().String("name", "", "your name for the account; no node ever sees it")
	requireFlags(cmd, "name")
	terms, show := termsFlags(cmd), inviteFlags(cmd)
	return withAuthority(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		account, err := terms()
		if err == nil {
			err = followMoves(cmd, a)
		}
		if err != nil {
			return err
		}
		invite, err := a.AddUser(*name, account)
		if err != nil {
			return err
		}
		defer enrolNewAccounts(cmd, a)
		return show(invite)
	})
}

func userInviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite NET --name NAME",
		Short: "Print an account's invite again, with today's relays",
		Long: `Print a fresh invite to an existing account, for someone who has lost theirs or
can no longer reach any relay in it. Earlier links to the account stay valid.

It asks the exits how those relays are, adds up to six substitutes if too few work,
and prints no link if none does.`,
		Example: "  larchway user invite mynet --name ada --qr",
	}
	name := cmd.Flags().String("name", "", "the account")
	requireFlags(cmd, "name")
	offline := cmd.Flags().Bool("offline", false, "print the link without asking the exits whether its relays work")
	show := inviteFlags(cmd)
	return withAuthority(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		if err := followMoves(cmd, a); err != nil {
			return err
		}
		invite, err := a.Invite(*name)
		if err == nil && !*offline {
			err = vetInvite(cmd, a, invite)
		}
		if err != nil {
			return err
		}
		return show(invite)
	})
}

// vetInvite adds substitutes for the relays in an invite that do not work, warns of
// those, and fails if none works.
func vetInvite(cmd *cobra.Command, a *authority.Authority, invite *fleet.Invite) error {
	o, err := leaveFolder(a)
	if err != nil {
		return err
	}
	survey := o.Survey(cmd.Context())
	a.AddSubstitutes(invite, func(r fleet.Relay) bool { return survey.Failing([]fleet.Relay{r}) == nil })
	switch failing := survey.Failing(invite.Relays); {
	case survey.Answered == 0:
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: no exit answers, so it is not known whether this link's relays work.")
	case len(failing) == len(invite.Relays):
		return fmt.Errorf("no relay of this account works: %s. Start them, move one with \"larchway node set --addr\", "+
			"or retire some so that others take their place; --offline prints the link regardless", strings.Join(failing, ", "))
	case len(failing) > 0:
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %d of this link's %d relays do not work: %s.\n", len(failing), len(invite.Relays), strings.Join(failing, ", "))
	}
	return nil
}

// inviteFlags adds the flags for QR codes, and returns what prints an invite.
func inviteFlags(cmd *cobra.Command) func(*fleet.Invite) error {
	inTerminal := cmd.Flags().Bool("qr", false, "also draw the link as a QR code, on standard error")
	pngPath := cmd.Flags().String("qr-png", "", "also write the link as a QR code to this new PNG `file`")
	return func(invite *fleet.Invite) error {
		if _, err := fmt.Fprintln(cmd.OutOrStdout(), invite); err != nil || !*inTerminal && *pngPath == "" {
			return err
		}
		code, err := qrcode.New(invite.String(), qrcode.Low)
		if err != nil {
			return fmt.Errorf("the link is good, but makes no QR code: %w", err)
		}
		if *inTerminal {
			fmt.Fprint(cmd.ErrOrStderr(), code.ToSmallString(false))
		}
		if *pngPath == "" {
			return nil
		}
		png, err := code.PNG(-8) // pixels a module
		if err != nil {
			return err
		}
		return statefile.Create(*pngPath, png)
	}
}

// termsFlags adds the flags for an account's limits, and returns what reads them.
func termsFlags(cmd *cobra.Command) func() (fleet.Account, error) {
	f := cmd.Flags()
	pool := f.String("pool", "", "the pool of relays that the account learns of")
	expires := f.String("expires", "", "when it ends: after 90d or 12h, or on a date such as 2030-12-31 (00:00 UTC)")
	rate := f.String("rate", "", "most payload a second, such as 500kbit or 20mbit")
	sessions := f.Uint16("max-sessions", 0, "most sessions at once on any one exit")
	f.Bool("offline", false, "neither ask the exits where relays have moved, nor tell them of the account for the mirrors")
	return func() (fleet.Account, error) {
		expiry, expiryErr := authority.ParseExpiry(*expires, time.Now())
		kbit, rateErr := authority.ParseRate(*rate)
		if !expiry.IsZero() { // 6m is minutes, which someone who meant months must see
			fmt.Fprintf(cmd.ErrOrStderr(), "Expires at %s.\n", expiry.UTC().Format("2006-01-02 15:04 MST"))
		}
		return fleet.Account{Pool: *pool, Expires: expiry, RateKbit: kbit, MaxSessions: *sessions}, errors.Join(expiryErr, rateErr)
	}
}

func userListCommand() *cobra.Command {
	return withAuthority(&cobra.Command{
		Use:     "list NET",
		Short:   "List every account, with tabs between the columns",
		Example: "  larchway user list mynet | column -t",
	}, func(cmd *cobra.Command, a *authority.Authority) error {
		revoked, err := a.Revoked()
		if err != nil {
			return err
		}
		w, now := bufio.NewWriter(cmd.OutOrStdout()), time.Now()
		fmt.Fprintln(w, "NAME\tID\tSTATE\tPOOL\tEXPIRES\tKBIT/S\tSESSIONS")
		for u, err := range a.Users() {
			if err != nil {
				return err
			}
			state, expires := "active", "-"
			if revoked[u.ID] {
				state = "revoked"
			} else if u.Expired(now) {
				state = "expired"
			}
			if !u.Expires.IsZero() {
				expires = u.Expires.Format(time.RFC3339)
			}
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\n", u.Name, u.ID, state, cmp.Or(u.Pool, "-"), expires,
				limitText(int(u.RateKbit)), limitText(int(u.MaxSessions)))
		}
		return w.Flush()
	})
}

func limitText(limit int) string {
	if limit == 0 {
		return "-"
	}
	return fmt.Sprint(limit)
}

func userRevokeCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "revoke NET --name NAME",
		Short: "End accounts for good, on every exit",
		Long: `End accounts for good. The running exits are told at once and close their
sessions; an exit that is down learns it from the others before it admits anyone.
The names can then be given to new accounts.`,
		Example: `  larchway user revoke mynet --name ada --name bob
  larchway user revoke mynet --names-file leavers.txt
  larchway user revoke mynet --invite-file leaked.txt`,
	}
	names := cmd.Flags().StringSlice("name", nil, "an account; may be repeated")
	namesFile := cmd.Flags().String("names-file", "", "a `file` of names, one a line")
	inviteFile := cmd.Flags().String("invite-file", "", "a `file` with an invite, whoever it was issued to")
	cmd.MarkFlagsOneRequired("name", "names-file", "invite-file")
	cmd.MarkFlagsMutuallyExclusive("name", "names-file", "invite-file")
	return publishing(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		ids, err := accountsToRevoke(cmd, a, *names, *namesFile, *inviteFile)
		if err != nil {
			return err
		}
		n, err := a.Revoke(ids...)
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Accounts revoked: %d. Revoked before: %d.\n", n, len(ids)-n)
		}
		return err
	})
}

func accountsToRevoke(cmd *cobra.Command, a *authority.Authority, names []string, namesFile, inviteFile string) (ids []fleet.AccountID, err error) {
	if inviteFile != "" {
		id, err := accountOfInvite(a, inviteFile)
		return []fleet.AccountID{id}, err
	}
	if namesFile != "" {
		var heading string
		if names, heading, err = readNames(cmd, namesFile); err != nil {
			return nil, err
		}
		if _, err := a.FindUsers(heading); err == nil {
			return nil, fmt.Errorf("%s: %q could be a heading or the account of that name: remove the line, and if it is the account give it with --name", namesFile, heading)
		}
	}
	if len(names) == 0 {
		return nil, errors.New("no account is named")
	}
	users, err := a.FindUsers(names...)
	for _, u := range users {
		ids = append(ids, u.ID)
	}
	return ids, err
}

func accountOfInvite(a *authority.Authority, path string) (fleet.AccountID, error) {
	text, err := readSecret(path)
	if err != nil {
		return 0, err
	}
	invite, err := fleet.ParseInvite(text)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", path, err)
	}
	if invite.Authority != a.PublicKey() {
		return 0, fmt.Errorf("%s: the invite is to another network", path)
	}
	return invite.Account.ID, nil
}
