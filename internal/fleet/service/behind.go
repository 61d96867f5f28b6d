package service

import (
	"context"
	"errors"

	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// All instances on one database are one writer to the exits, so no mark tells an instance of what another has confirmed.
// If the database has lost that before this instance saw it, only the exits' newest entries show the loss.

var errBehind = errors.New("the database lacks an exit's newest entry")

// updateLevel runs f in a transaction, once the database has the newest entry of each exit that has granted the lease.
func (s *Service) updateLevel(ctx context.Context, l *lease, f func(*logdb.Tx) error) error {
	db := s.db.During(l.state.life)
	var lacking []entry.ID
	err := db.Update(func(tx *logdb.Tx) error {
		for head := range l.heads {
			if head != (entry.ID{}) && head != s.fetched && tx.Wants(head) {
				lacking = append(lacking, head)
			}
		}
		if len(lacking) > 0 {
			return errBehind
		}
		return f(tx)
	})
	if !errors.Is(err, errBehind) {
		return err
	}
	for _, head := range lacking {
		if err := s.pull(ctx, l.heads[head], l.state.life); err != nil {
			return errors.Join(errBehind, err)
		}
		s.fetched = head // which the database may have found outdated, and not kept
	}
	return db.Update(f)
}
