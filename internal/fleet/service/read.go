package service

import (
	"context"
	"errors"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/usage"
)

// These serve customers. Unlike Do they take no lease and wait for no writer, so what a command has changed shows a round later.

// A Snapshot is one account as the database has it, with what it takes to make its link.
type Snapshot struct {
	User      authority.User // with no name, if there is none
	Registrar *authority.Registrar
	Roster    *fleet.Roster
	Nodes     []*fleet.Record
}

// Read returns an account. It gives one that it does not know a second to arrive from the exits.
func (s *Service) Read(ctx context.Context, id fleet.AccountID) (snapshot Snapshot, err error) {
	asked := time.Now()
	waited := s.await(ctx, func(st state) bool {
		snapshot, err = s.snapshot(st, id)
		return err != nil || snapshot.User.Name != "" || time.Since(asked) > time.Second
	})
	return snapshot, errors.Join(waited, err)
}

func (s *Service) snapshot(st state, id fleet.AccountID) (Snapshot, error) {
	out := Snapshot{Roster: st.roster, Nodes: st.records}
	err := s.db.During(st.life).View(func(tx *logdb.Tx) (err error) {
		if out.Registrar, err = s.registrar.Within(tx, st.roster); err != nil {
			return err
		}
		out.User, err = out.Registrar.User(id)
		return err
	})
	return out, err
}

// Use asks the exits what an account has used, and reports whether some keeper of that has answered.
func (s *Service) Use(ctx context.Context, id fleet.AccountID) (_ usage.Sum, known bool) {
	st, _ := s.current()
	sums, _ := storeOnce(ctx, st.exits, directory.Store{Writer: s.writer(st), Ask: []fleet.AccountID{id}}, true) // an error leaves the sum out
	sum, known := sums[id]
	return sum.Sum, known
}
