package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
)

// wholeUse has what accounts have used, for those whose counts an exit vouches for.
type wholeUse map[fleet.AccountID]operator.Use

// asking returns the errand that fills it in.
func (uses *wholeUse) asking(chosen func(*authority.Authority) ([]authority.User, error)) errand {
	return func(cmd *cobra.Command, _ contact) error {
		var users []authority.User
		var o *operator.Operator
		err := inFolder(cmd, func(_ *cobra.Command, a *authority.Authority) (err error) {
			if users, err = chosen(a); err == nil {
				o, err = operator.New(a)
			}
			return err
		})
		if *uses = (wholeUse{}); err == nil && len(users) > 0 {
			*uses = o.WholeUsage(cmd.Context(), idsOf(users))
		}
		return err
	}
}

func (uses wholeUse) total(u authority.User) (uint64, error) {
	if uses == nil {
		return 0, errors.New("a reset needs the exits' count of the use so far, so it cannot be made offline")
	}
	use, known := uses[u.ID]
	if !known {
		return 0, fmt.Errorf("no exit that has all the use of %q answers; repeat the command when more of them do", u.Name)
	}
	return use.Total, nil
}

func userResetCommand() *cobra.Command {
	c := onAccounts(&cobra.Command{Use: "reset NET --name NAME", Short: "Give accounts their whole quota again"})
	var uses wholeUse
	return c.changing(uses.asking(c.chosen), func(a *authority.Authority, users []authority.User) error {
		for _, u := range users {
			total, err := uses.total(u)
			if uses[u.ID].Missed {
				err = u.CheckTotal(total)
			}
			if err == nil {
				err = a.ResetUse(u, total, uses[u.ID].Shares)
			}
			if err != nil {
				return err
			}
		}
		return nil
	})
}

// lowerResets follows a seizure. A reset forgives all that had been counted by then, and
// would forgive the bytes that are now void a second time. One that does not say whose its bytes were is lowered to all that is left.
func lowerResets(cmd *cobra.Command) error {
	wereReset := (*authority.Authority).UsersThatWereReset
	lackShares := func(a *authority.Authority) ([]authority.User, error) {
		users, err := wereReset(a)
		return slices.DeleteFunc(users, func(u authority.User) bool { _, known := a.SoundReset(u); return known }), err
	}
	var uses wholeUse
	return changeAndPublish(cmd, uses.asking(lackShares), func(_ *cobra.Command, a *authority.Authority) error {
		return a.Batch(func() error {
			users, err := wereReset(a)
			for i := 0; i < len(users) && err == nil; i++ {
				total, known := a.SoundReset(users[i])
				if !known {
					total, err = uses.total(users[i])
				}
				if err == nil && total < users[i].Reset.Bytes {
					err = a.Amend(users[i:i+1], func(terms *fleet.Account) { terms.Reset.Bytes = total })
				}
			}
			return err
		})
	})
}
