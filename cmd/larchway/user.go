package main

import (
	"bufio"
	"cmp"
	"encoding/json"
	"fmt"
	"strconv"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/cli"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service/api"
)

func init() {
	root.AddCommand(newGroup("user", "Issue, change and revoke a network's accounts",
		userAddCommand(), userBulkCommand(), userInviteCommand(), userReinviteCommand(), userListCommand(),
		userShowCommand(), userUsageCommand(), userRelaysCommand(), userSetCommand(), userSuspendCommand(), userResumeCommand(), userResetCommand(),
		userReplaceLinkCommand(), userRevokeCommand()))
}

func userAddCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "add NET --name NAME",
		Short: "Issue an account and print its invite",
		Long: `Issue an account and print its invite, one larchway:// link, on standard output.
It works at once, even if no exit can be told. The command then fails all the same,
unless no exit has ever answered or you give --offline. Send the link privately:
whoever has it has the account, and knows the addresses of its relays.`,
		Example: `  larchway user add mynet --name ada > invite
  larchway user add mynet --name bob --expires 90d --rate 20mbit --max-sessions 3 --qr`,
	}
	name := cmd.Flags().String("name", "", "your name for the account; no node can read it")
	requireFlags(cmd, "name")
	terms, show := issueFlags(cmd), inviteFlags(cmd)
	var failing faults
	return issuing(hurried(cmd), failing.glance, func(cmd *cobra.Command, a *authority.Authority) error {
		account, err := terms()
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
		return show(a, failing.arrange(invite))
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
		return a.Reinvite(users, failing.works, func(_ string, invite *fleet.Invite) error {
			switch bad := failing.among(invite); {
			case len(bad) == len(invite.Relays):
				return fmt.Errorf("no relay of this account works: %s. %s", strings.Join(bad, ", "), deadLinkAdvice)
			case len(bad) > 0:
				fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %d of this link's %d relays do not work: %s.\n", len(bad), len(invite.Relays), strings.Join(bad, ", "))
			}
			return show(a, failing.arrange(invite))
		})
	})
}

// inviteFlags adds the flags for QR codes, and returns what prints an invite.
func inviteFlags(cmd *cobra.Command) func(*authority.Authority, *fleet.Invite) error {
	draw := cli.QRFlags(withJSON(cmd), "link")
	return func(a *authority.Authority, invite *fleet.Invite) error {
		if err := printInvite(cmd, a, invite); err != nil {
			return err
		}
		return draw(invite.String())
	}
}

func userListCommand() *cobra.Command {
	return readingAccounts(withJSON(&cobra.Command{
		Use:     "list NET",
		Short:   "List every account, with tabs between the columns",
		Example: "  larchway user list mynet | column -t",
	}), func(cmd *cobra.Command, a *authority.Authority) error {
		var users []authority.User
		for u, err := range a.Users() {
			if err != nil {
				return err
			}
			users = append(users, u)
		}
		describe, err := describer(cmd, a, users)
		if err != nil {
			return err
		}
		w, asJSON := bufio.NewWriter(cmd.OutOrStdout()), wantsJSON(cmd)
		if !asJSON {
			fmt.Fprintln(w, "NAME\tID\tSTATE\tPOOL\tEXPIRES\tKBIT/S\tSESSIONS\tQUOTA-MB")
		}
		for _, u := range users {
			if asJSON {
				_ = json.NewEncoder(w).Encode(describe(u)) // Flush reports a failure
				continue
			}
			state, expires := stateText(describe(u)), expiryText(u.Expires)
			fmt.Fprintf(w, "%s\t%s\t%s\t%s\t%s\t%s\t%s\t%s\n", u.Name, u.ID, state, cmp.Or(u.Pool, "-"), expires,
				limitText(uint64(u.RateKbit)), limitText(uint64(u.MaxSessions)), limitText(uint64(u.QuotaMB)))
		}
		return w.Flush()
	})
}

// stateAndExpiry goes by the terms alone.
func stateAndExpiry(u authority.User) (state, expires string) {
	words := map[fleet.Lapse]string{fleet.NoLapse: "active", fleet.LapseRevoked: "revoked", fleet.LapseSuspended: "suspended", fleet.LapseExpired: "expired"}
	return words[u.Lapse(time.Now(), u.Revoked, 0)], expiryText(u.Expires)
}

// stateText is an account's status in the commands' words, in which it is "user suspend" that disables one.
func stateText(u *api.User) string {
	if u.Status == "disabled" {
		return "suspended"
	}
	return u.Status
}

func expiryText(expires time.Time) string {
	if expires.IsZero() {
		return "-"
	}
	return expires.Format(time.RFC3339)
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
The names can then be given to new accounts.`,
		Example: `  larchway user revoke mynet --name ada --name bob
  larchway user revoke mynet --names-file leavers.txt
  larchway user revoke mynet --invite-file leaked.txt`,
	}
	named := accountNameFlags(cmd)
	inviteFile := inputFlag(cmd, "invite-file", "a `file` with an invite, whoever it was issued to", shortText)
	cmd.MarkFlagsOneRequired("name", "names-file", "invite-file")
	cmd.MarkFlagsMutuallyExclusive("name", "names-file", "invite-file")
	namesakes := cmd.Flags().Bool("namesakes", false, "also end the accounts to which another copy of the folder gave the same names")
	cmd.MarkFlagsMutuallyExclusive("namesakes", "invite-file")
	var spared []authority.User
	cmd.PostRunE = func(*cobra.Command, []string) error {
		if len(spared) == 0 {
			return nil
		}
		return fmt.Errorf("two copies of this folder gave out these names, and %d older account(s) still have them, such as %q. "+
			"They may be other people's; to end them as well, add --namesakes", len(spared), spared[0].Name)
	}
	return publishingAfter(hurried(cmd), seekNamesakes, func(cmd *cobra.Command, a *authority.Authority) error {
		if inviteFile.path != "" {
			return revokeInvite(cmd, a, inviteFile)
		}
		var users []authority.User
		names, err := named(a)
		if err == nil {
			users, spared, err = a.FindLatest(names...)
		}
		if err != nil {
			return err
		}
		if *namesakes {
			users, spared = append(users, spared...), nil
		}
		var byID []fleet.AccountID
		for i, name := range names {
			if users[i].ID.String() == name {
				byID = append(byID, users[i].ID)
			}
		}
		return revoke(cmd, a, idsOf(users), byID)
	})
}

// revoke ends some accounts, of which those that are withdrawn were not chosen by their names.
func revoke(cmd *cobra.Command, a *authority.Authority, ids, withdrawn []fleet.AccountID) error {
	first, err := a.Withdraw(withdrawn...)
	if err != nil {
		return err
	}
	n, err := a.Revoke(ids...)
	if err != nil {
		return err
	}
	n += first
	fmt.Fprintf(cmd.ErrOrStderr(), "Accounts revoked: %d. Revoked before: %d.\n", n, len(ids)-n)
	return printAccounts(cmd, a, ids...)
}

// revokeInvite says whose the invite was.
func revokeInvite(cmd *cobra.Command, a *authority.Authority, file *input[string]) error {
	id, err := accountOfInvite(a, file)
	if err != nil {
		return err
	}
	u, err := a.User(id)
	if err != nil {
		return err
	}
	owner := "an account that this copy of the folder lacks"
	setIf(u.Name != "", &owner, strconv.Quote(u.Name))
	fmt.Fprintf(cmd.ErrOrStderr(), "The invite was issued to %s.\n", owner)
	ids := []fleet.AccountID{id}
	return revoke(cmd, a, ids, ids)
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
