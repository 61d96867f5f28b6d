package service

import (
	"context"
	"errors"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/fleet/visits"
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
		out.Registrar, err = s.registrar.Within(tx, st.roster)
		if err != nil {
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

// visitsWait keeps one slow exit from holding up what the others have seen.
const visitsWait = 2 * time.Second

// Visits returns what the exits have seen of an account, and how many of them did not say.
func (s *Service) Visits(ctx context.Context, id fleet.AccountID) (all visits.Report, missed int) {
	ctx, cancel := context.WithTimeout(ctx, visitsWait)
	defer cancel()
	exits := s.Exits()
	reports, errs := make([]visits.Report, len(exits)), make([]error, len(exits))
	var calls sync.WaitGroup
	for i, e := range exits {
		calls.Go(func() { reports[i], errs[i] = e.Visits(ctx, id) })
	}
	calls.Wait()
	for i, report := range reports {
		all.Merge(report)
		if errs[i] != nil {
			missed++
		}
	}
	return all, missed
}
