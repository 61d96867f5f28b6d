package main

import (
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
)

const deadLinkAdvice = `Start them, move one with "larchway node set --addr", or retire some so that others take their place; --offline gives links regardless`

func userReinviteCommand() *cobra.Command {
	cmd := &cobra.Command{
		Use:   "reinvite NET --names-file FILE --out FILE",
		Short: "Write fresh invites for many accounts to a CSV file",
		Long: `Do as "user invite" does for many accounts, and write a name, a comma and a link on each
line. An account none of whose relays works is left out, and the exit status is then 1.`,
		Example: `  larchway node users mynet --name r1 > names.txt
  larchway user reinvite mynet --names-file names.txt --out invites.csv`,
	}
	chosen := accountFlags(cmd)
	all := cmd.Flags().Bool("all", false, "every account in service")
	out := cmd.Flags().String("out", "", "the CSV `file` to create")
	requireFlags(cmd, "out")
	cmd.MarkFlagsOneRequired("name", "names-file", "all")
	cmd.MarkFlagsMutuallyExclusive("name", "names-file", "all")
	return upToDate(cmd, func(cmd *cobra.Command, a *authority.Authority) error {
		setIf(*all, &chosen, (*authority.Authority).UsersInService)
		users, err := chosen(a)
		if err != nil {
			return err
		}
		failing, err := failingRelays(cmd, a)
		if err != nil {
			return err
		}
		var left []string
		weakened, found := 0, map[string]bool{}
		err = writeInvites(cmd, *out, len(users), func(each inviteSink) error {
			return a.Reinvite(users, failing.works, func(name string, invite *fleet.Invite) error {
				bad := failing.among(invite)
				if len(bad) == len(invite.Relays) {
					left = append(left, name)
					return nil
				}
				weakened += min(len(bad), 1)
				for _, fault := range bad {
					found[fault] = true
				}
				return each(name, invite)
			})
		})
		if err == nil && weakened > 0 {
			fmt.Fprintf(cmd.ErrOrStderr(), "Warning: %d link(s) have relays that do not work: %s.\n", weakened, strings.Join(slices.Sorted(maps.Keys(found)), ", "))
		}
		if err == nil && len(left) > 0 {
			return fmt.Errorf("%d account(s) are left out, %q first, since none of their relays works. %s", len(left), left[0], deadLinkAdvice)
		}
		return err
	})
}

// faults is what the exits know against relays.
type faults struct {
	failing map[fleet.NodeID]string // what is wrong with each that is of no use to most clients
	unknown map[fleet.NodeID]bool
}

// works gives no relay the benefit of the doubt, since a link cannot be mended once it is sent.
func (f faults) works(r fleet.Relay) bool { return f.failing[r.ID] == "" && !f.unknown[r.ID] }

func (f faults) among(invite *fleet.Invite) (found []string) {
	for _, r := range invite.Relays {
		if fault := f.failing[r.ID]; fault != "" {
			found = append(found, fault)
		}
	}
	return found
}

// failingRelays asks the exits how the relays are, unless the command was given --offline.
func failingRelays(cmd *cobra.Command, a *authority.Authority) (faults, error) {
	warnOfLostMirrors(cmd, a)
	if offline, _ := cmd.Flags().GetBool("offline"); offline {
		return faults{}, nil
	}
	o, err := operator.New(a)
	if err != nil {
		return faults{}, err
	}
	survey := o.Survey(cmd.Context())
	f := faults{survey.Failing(), survey.Unknown()}
	if survey.Answered == 0 {
		fmt.Fprintln(cmd.ErrOrStderr(), "Warning: no exit answers, so it is not known whether the relays work.")
	} else if len(f.unknown) > 0 {
		fmt.Fprintf(cmd.ErrOrStderr(), "Warning: an exit is silent or has just started, so it is not known whether %d relay(s) work.\n", len(f.unknown))
	}
	return f, nil
}
