package main

import (
	"bufio"
	"cmp"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/skip2/go-qrcode"
	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

func init() {
	root.AddCommand(newGroup("user", "Issue, change and revoke a network's accounts",
		userAddCommand(), userBulkCommand(), userInviteCommand(), userReinviteCommand(), userListCommand(),
		userUsageCommand(), userRelaysCommand(), userSetCommand(), userRevokeCommand()))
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
	terms, show := issueFlags(cmd), inviteFlags(cmd)
	var failing faults
	return upToDateAfter(cmd, failing.glance, func(cmd *cobra.Command, a *authority.Authority) error {
		account, err := terms(a)
		if err != nil {
			return err
		}
		invite, err := a.AddUserOn(failing.works, *name, account)
		if err != nil {
			return err
		}
		if failing.dead(invite) {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning: none of this link's relays works yet, as far as the exits know.")
		}
		return show(failing.arrange(invite))
	})
}

func userInviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "invite NET --name NAME",
		Short: "Print an account's invite again, with today's relays",
		Long: `Print a fresh invite to an existing account, for someone who has lost theirs or
can no longer reach any relay in it. Earlier links to the account stay valid.

It asks the exits how those relays are, adds substitutes if too few work,
and prints no link if none does.`,
		Example: "  larchway user invite mynet --name ada --qr",
	}
	name := cmd.Flags().String("name", "", "the account")
	requireFlags(cmd, "name")
	show := inviteFlags(cmd)
	var failing faults
	return upToDateAfter(cmd, failing.await, func(cmd *cobra.Command, a *authority.Authority) error {
		users, err := a.FindUsers(*name)
		if err != nil {
			return err
		}
		warnOfLostMirrors(cmd, a)
		return a.Reinvite(users, failing.works, func(_ string, invite *fleet.Invite) error {
			switch bad := failing.among(invite); {
			case len(bad) == len(invite.Relays):
				return fmt.Errorf("no relay of this account works: %s. %s", strings.Join(bad, ", "), deadLinkAdvice)
			case len(bad) > 0:
				fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %d of this link's %d relays do not work: %s.\n", len(bad), len(invite.Relays), strings.Join(bad, ", "))
			}
			return show(failing.arrange(invite))
		})
	})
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
		fmt.Fprintln(w, "NAME\tID\tSTATE\tPOOL\tEXPIRES\tKBIT/S\tSESSIONS\tQUOTA-MB")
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
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", u.Name, u.ID, state, cmp.Or(u.Pool, "-"), expires,
				limitText(uint64(u.RateKbit)), limitText(uint64(u.MaxSessions)), limitText(uint64(u.QuotaMB)))
		}
		return w.Flush()
	})
}

func limitText(limit uint64) string {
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
The names can then be given to new accounts. A folder that was restored from a
backup finds a later account by its name once that has been used.`,
		Example: `  larchway user revoke mynet --name ada --name bob
  larchway user revoke mynet --names-file leavers.txt
  larchway user revoke mynet --invite-file leaked.txt`,
	}
	var later laterAccounts
	named := accountNameFlags(cmd)
	inviteFile := inputFlag(cmd, "invite-file", "a `file` with an invite, whoever it was issued to", shortText)
	cmd.MarkFlagsOneRequired("name", "names-file", "invite-file")
	cmd.MarkFlagsMutuallyExclusive("name", "names-file", "invite-file")
	cmd.Flags().BoolVar(&later.namesakes, "namesakes", false, "after a restore from a backup: also end the accounts to which the lost folder gave the same names")
	publishingAfter(cmd, later.seek(named), func(cmd *cobra.Command, a *authority.Authority) error {
		ids, err := accountsToRevoke(cmd, a, named, &later, inviteFile)
		if err != nil {
			return err
		}
		n, err := a.Revoke(ids...)
		if err == nil {
			fmt.Fprintf(cmd.ErrOrStderr(), "Accounts revoked: %d. Revoked before: %d.\n", n, len(ids)-n)
		}
		return err
	})
	cmd.MarkFlagsMutuallyExclusive("namesakes", "offline")
	cmd.MarkFlagsMutuallyExclusive("namesakes", "invite-file")
	return later.thenNamesakes(cmd)
}

// accountsToRevoke says whose an invite was.
func accountsToRevoke(cmd *cobra.Command, a *authority.Authority, named func(*authority.Authority) ([]string, error), later *laterAccounts, inviteFile *input[string]) ([]fleet.AccountID, error) {
	if inviteFile.path == "" {
		names, err := named(a)
		if err != nil {
			return nil, err
		}
		return later.find(a, names)
	}
	id, err := accountOfInvite(a, inviteFile)
	if err != nil {
		return nil, err
	}
	owner := "an account that this copy of the folder lacks"
	for u, err := range a.Users() {
		if err == nil && u.ID == id { // a damaged log must not stand in the way
			owner = strconv.Quote(u.Name)
			break
		}
	}
	fmt.Fprintf(cmd.ErrOrStderr(), "The invite was issued to %s.\n", owner)
	return []fleet.AccountID{id}, nil
}

func accountOfInvite(a *authority.Authority, file *input[string]) (fleet.AccountID, error) {
	invite, err := fleet.ParseSoleInvite(file.content)
	if err != nil {
		return 0, fmt.Errorf("%s: %w", file.path, err)
	}
	if invite.Authority != a.PublicKey() {
		return 0, fmt.Errorf("%s: the invite is to another network", file.path)
	}
	return invite.Account.ID, nil
}
