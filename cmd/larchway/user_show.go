package main

import (
	"cmp"
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"slices"
	"text/tabwriter"
	"time"

	"github.com/dustin/go-humanize"
	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/service/api"
)

func userShowCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "show NET --name NAME",
		Short: "Show an account's state, last contact, devices and last refusal",
		Long: `Show what you need to tell why a user cannot connect. If the last contact is older than
their attempts, they do not reach an exit: see "larchway user relays". Otherwise the last
refusal has the reason. Exits keep contacts and refusals in memory, until they restart.`,
		Example: "  larchway user show mynet --name ada",
	}
	name := withJSON(cmd).Flags().String("name", "", "the account")
	requireFlags(cmd, "name")
	return onFolder(cmd, func(cmd *cobra.Command) error {
		_, behind := catchUp(cmd)
		warnOf(cmd, behind)
		var users []authority.User
		var account *api.User
		err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
			if users, err = a.FindUsers(*name); err == nil {
				account = api.Describe(&a.Registrar, users[0])
			}
			return err
		})
		if err != nil {
			return err
		}
		uses, err := askUse(cmd, users)
		if err != nil {
			return err
		}
		o, err := readFolder(cmd)
		if err != nil {
			return err
		}
		id := users[0].ID
		report, missed := o.Visits(cmd.Context(), id)
		for _, exit := range slices.Sorted(maps.Keys(missed)) {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: what %s has seen of the account is left out: %v\n", exit, missed[exit])
		}
		shown := shownUser{account.WithUse(uses[id].Use, uses[id].AtLeast), api.ContactOf(account, report, len(missed))}
		if wantsJSON(cmd) {
			return json.NewEncoder(cmd.OutOrStdout()).Encode(shown)
		}
		return shown.print(cmd.OutOrStdout())
	})
}

type shownUser struct {
	*api.User
	Contact api.Contact `json:"contact"`
}

func (u shownUser) print(out io.Writer) error {
	const secondsADay = 24 * 60 * 60
	used, expires, limit := humanize.Bytes(*u.UsedTraffic), "never", ""
	if u.DataLimit != nil {
		used += " of " + humanize.Bytes(*u.DataLimit)
	}
	if u.Expire != nil {
		expires = momentText(time.Unix(int64(*u.Expire), 0))
	} else if u.HoldSeconds != nil {
		expires = humanize.FtoaWithDigits(float64(*u.HoldSeconds)/secondsADay, 2) + " days after its first use"
	}
	if u.Devices != nil {
		limit = fmt.Sprint(" of ", *u.Devices)
	}
	contact, refusal := "none known", "none known"
	if at := u.Contact.LastContact; at != nil {
		contact = momentText(*at)
	}
	if r := u.Contact.LastRefusal; r != nil {
		refusal = momentText(r.At) + ": " + r.Reason
	}
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	fmt.Fprintf(w, "Name\t%s\nId\t%s\nState\t%s\nExpires\t%s\nUsed\t%s\n", u.Username, u.ID, stateText(u.User), expires, used)
	fmt.Fprintf(w, "Last contact\t%s\nClient\t%s\nLast refusal\t%s\n", contact, cmp.Or(u.Contact.Client, "unknown"), refusal)
	fmt.Fprintf(w, "Devices\t%d%s\n", len(u.Contact.Devices), limit)
	for _, d := range u.Contact.Devices {
		fmt.Fprintf(w, "\t%s, connected since %s, last heard %s\n", cmp.Or(d.Client, "unknown client"), humanize.Time(d.Since), humanize.Time(d.LastHeard))
	}
	return w.Flush()
}

func momentText(at time.Time) string {
	return fmt.Sprintf("%s (%s)", at.UTC().Format(time.RFC3339), humanize.Time(at))
}
