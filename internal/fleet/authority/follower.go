package authority

import (
	"context"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// A Follower keeps a copy of something in every account up to date, whoever changes the log. That must have a Pool.
type Follower struct {
	// Forget empties the copy, and Note takes an account's present state, perhaps more than once.
	Forget func()
	Note   func(User)

	life string // of the database that has been read whole
	read entry.Ref
}

// CatchUp reads all accounts the first time, and whenever the database may have lost something. Otherwise it reads those that have changed.
func (f *Follower) CatchUp(ctx context.Context, r *Registrar) error {
	for ctx.Err() == nil {
		var life string
		var changed []entry.Row
		var next entry.Ref
		err := r.db.View(func(tx *logdb.Tx) error {
			if life = tx.Life(); life == f.life {
				changed, next = tx.ChangedAfter(entry.Accounts, f.read)
			} else {
				next = tx.LastRef()
			}
			return nil
		})
		if err == nil && life != f.life {
			err = f.readAll(ctx, r)
		}
		if err != nil || life == f.life && next == f.read {
			return err
		}
		for _, row := range changed {
			if u := r.user(fleet.AccountID(row.Key), row.Cells); u.Name != "" {
				f.Note(u)
			}
		}
		f.life, f.read = life, next
	}
	return ctx.Err()
}

func (f *Follower) readAll(ctx context.Context, r *Registrar) error {
	f.life = ""
	f.Forget()
	return r.EachUser(func(u User) error {
		f.Note(u)
		return ctx.Err()
	})
}
