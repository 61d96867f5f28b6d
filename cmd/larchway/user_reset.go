package main

import (
	"fmt"
	"slices"
	"time"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/operator"
)

func userResetCommand() *cobra.Command {
	c := onAccounts(&cobra.Command{Use: "reset NET --name NAME", Short: "Give accounts their whole quota again"})
	return c.changing(askNothing, func(a *authority.Authority, users []authority.User) error { return a.ResetUse(users...) })
}

// wholeUse has what accounts have used, or is nil if the exits were not asked.
type wholeUse map[fleet.AccountID]operator.Use

// handOverWait is how long exits that have just started, or become keepers, may take to hand their counts over.
const handOverWait = 10 * time.Second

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
		if err != nil || len(users) == 0 {
			return err
		}
		isBound := func(u authority.User) bool { return (*uses)[u.ID].AtLeast }
		for end := time.Now().Add(handOverWait); ; {
			*uses, _ = o.Usage(cmd.Context(), idsOf(users)...)
			if !slices.ContainsFunc(users, isBound) || time.Now().After(end) || !ctxtime.Sleep(cmd.Context(), time.Second) {
				return nil
			}
		}
	}
}

func (uses wholeUse) total(u authority.User) (uint64, error) {
	use, known := uses[u.ID]
	if !known || use.AtLeast {
		return 0, fmt.Errorf("to correct the last reset of %q takes an answer from every exit; repeat the command when all answer, or reset the account first", u.Name)
	}
	return use.Total, nil
}

// lowerResets follows a seizure. An earlier release's reset forgives all that had been counted by then, and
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
