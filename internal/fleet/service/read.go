package service

import (
	"context"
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

// Read returns an account, unless the service has lost touch with its database or with the exits.
func (s *Service) Read(ctx context.Context, id fleet.AccountID) (Snapshot, error) {
	if err := s.await(ctx, func(state) bool { return true }); err != nil {
		return Snapshot{}, err
	}
	st, _ := s.current()
	if err := st.checkFresh(); err != nil {
		return Snapshot{}, err
	}
	return s.snapshot(st, id)
}

// Refresh returns once Read shows all that had been confirmed at its call. Callers share one job at a time, so they crowd out no change.
func (s *Service) Refresh(ctx context.Context) error {
	job := func() (any, error) {
		ctx, cancel := context.WithTimeout(context.Background(), storeLimit)
		defer cancel()
		return s.Do(ctx, func(*Work) error { return nil })
	}
	for range 2 { // the first may have begun before the call
		select {
		case <-ctx.Done():
			return unavailable(ctx.Err())
		case result := <-s.refreshes.DoChan("", job):
			if result.Err != nil {
				return result.Err
			}
		}
	}
	return nil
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
// Its calls get only a part of each exit's queue, which changes need too.
func (s *Service) Use(ctx context.Context, id fleet.AccountID) (_ usage.Holding, known bool) {
	if s.counting.Acquire(ctx, 1) != nil {
		return usage.Holding{}, false
	}
	defer s.counting.Release(1)
	st, _ := s.current()
	sums, _ := storeOnce(ctx, st.exits, directory.Store{Writer: s.writer(st), Ask: []fleet.AccountID{id}}, true) // an error leaves the sum out
	sum, known := sums[id]
	return sum, known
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
