package main

import (
	"bufio"
	"context"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/fleet/service/api"
	"larchway.example/larchway/internal/fleet/usage/sheet"
)

func userUsageCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "usage NET",
		Short: "Show accounts' bytes, live sessions and last use",
		Long: `Ask the exits what each account in service has used, or only those named. Bytes are
payload, both ways together; the month is the calendar's, in UTC. The last use is known
to the hour. No destination is recorded anywhere. There are tabs between the columns.`,
		Example: "  larchway user usage mynet --name ada\n  larchway user usage mynet | sort -t$'\\t' -k3 -nr | head",
	}
	chosen := accountFlags(withJSON(cmd))
	return onFolder(cmd, func(cmd *cobra.Command) error {
		if !cmd.Flags().Changed("name") && !cmd.Flags().Changed("names-file") {
			chosen = (*authority.Authority).UsersInService
		}
		_, behind := catchUp(cmd)
		var users []authority.User
		var registrar *authority.Registrar
		err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
			registrar = &a.Registrar
			users, err = chosen(a)
			return err
		})
		if err != nil {
			return err
		}
		if behind != nil {
			fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the folder could not be brought up to date, so the use at any exit that it lacks is left out:", behind)
		}
		return printUsage(cmd, registrar, users)
	})
}

func askUse(cmd *cobra.Command, users []authority.User) (map[fleet.AccountID]operator.Use, error) {
	o, err := readFolder(cmd)
	if err != nil {
		return nil, err
	}
	sums, missed := o.Usage(cmd.Context(), idsOf(users)...)
	for _, name := range slices.Sorted(maps.Keys(missed)) {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %s is left out, with its sessions and any use of which no other exit has a copy: %v\n", name, missed[name])
	}
	if len(missed) == o.NumExits() {
		return nil, errors.New("no exit answers")
	}
	if slices.ContainsFunc(users, func(u authority.User) bool { return sums[u.ID].AtLeast }) {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the accounts have used at least this much. Not every exit has answered and handed over its counts.")
	}
	return sums, nil
}

func printUsage(cmd *cobra.Command, r *authority.Registrar, users []authority.User) error {
	sums, err := askUse(cmd, users)
	if err != nil {
		return err
	}
	w := bufio.NewWriter(cmd.OutOrStdout())
	if wantsJSON(cmd) {
		for _, u := range users {
			_ = json.NewEncoder(w).Encode(api.Describe(r, u).WithUse(sums[u.ID].Use, sums[u.ID].AtLeast)) // Flush reports a failure
		}
		return w.Flush()
	}
	fmt.Fprintln(w, "NAME\tSESSIONS\tMONTH-BYTES\tQUOTA-BYTES\tTOTAL-BYTES\tLAST-USE")
	for _, u := range users {
		e := sums[u.ID]
		last := "-"
		if e.Last != sheet.Undated {
			last = e.Last.Time().Format(time.RFC3339)
		}
		fmt.Fprintf(w, "%s\t%d\t%d\t%s\t%d\t%s\n", u.Name, e.Sessions, e.Period, limitText(u.Quota()), e.Total, last)
	}
	return w.Flush()
}

// handOverLimit is several times what an exit's share of 1.5 million accounts takes. It keeps an exit from putting off its own retirement.
const handOverLimit = 30 * time.Second

// handOverUse comes before a node is retired. Without it, retiring an account's three keepers in quick succession would forgive its use.
func handOverUse(cmd *cobra.Command, name string) error {
	var n *authority.Node
	err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
		n, err = a.Node(name)
		return err
	})
	if err != nil || n.Role != fleet.RoleExit {
		return nil // the change itself reports a bad name
	}
	o, err := readFolder(cmd)
	if err != nil {
		return err
	}
	ctx, cancel := context.WithTimeout(cmd.Context(), handOverLimit)
	defer cancel()
	if !o.HandOverUse(ctx) && cmd.Context().Err() == nil {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: the exits are still copying the accounts' use to each other. Wait a few minutes before you retire another.")
	}
	return cmd.Context().Err()
}

func idsOf(users []authority.User) (ids []fleet.AccountID) {
	for _, u := range users {
		ids = append(ids, u.ID)
	}
	return ids
}

func userRelaysCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:     "relays NET --name NAME",
		Short:   "List an account's relays, and the substitutes that it may have been given",
		Example: "  larchway user relays mynet --name ada",
	}
	name := cmd.Flags().String("name", "", "the account")
	requireFlags(cmd, "name")
	return readingAccounts(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		users, err := a.FindUsers(*name)
		if err != nil {
			return err
		}
		nodes, t := a.Nodes(), tabwriter.NewWriter(cmd.OutOrStdout(), 0, 0, 2, ' ', 0)
		fmt.Fprintln(t, "NAME\tADDRESS\tKNOWN")
		for rank, r := range a.Roster().Rank(users[0].Account).Ranked {
			known := "always"
			if rank >= fleet.RelaysPerAccount {
				known = "as a substitute"
			}
			n := nodes[slices.IndexFunc(nodes, func(n *authority.Node) bool { return n.Record == r })]
			fmt.Fprintf(t, "%s\t%s\t%s\n", n.Name, n.Addr, known)
		}
		return t.Flush()
	})
}

func nodeUsersCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "users NET --name NAME",
		Short: "List the accounts in service that are told of a relay",
		Long: `List the accounts in service that are told of a relay, one name a line, as --names-file
takes them. An account that had the relay before others were added may still know of it.`,
		Example: "  larchway node users mynet --name r1 > names.txt",
	}
	name := cmd.Flags().String("name", "", "the relay")
	substitutes := cmd.Flags().Bool("substitutes", false, "also those that may have been given it as a substitute")
	requireFlags(cmd, "name")
	return readingAccounts(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		n, err := a.Node(*name)
		if err != nil {
			return err
		}
		if n.Role != fleet.RoleRelay {
			return fmt.Errorf("%s is an exit, and any account may use any exit", n.Name)
		}
		first := fleet.RelaysPerAccount
		setIf(*substitutes, &first, fleet.MaxRelays)
		users, err := a.UsersOf(n, first)
		w := bufio.NewWriter(cmd.OutOrStdout())
		for _, u := range users {
			fmt.Fprintln(w, u.Name)
		}
		return errors.Join(err, w.Flush())
	})
}
