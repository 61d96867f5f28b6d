package service

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
)

// stallLimit is how long the database may keep a round waiting, or be closed to changes, before that counts as a fault.
const stallLimit = 5 * time.Second

var errStalled = errors.New("its database does not answer, as when another program has locked it")

// Fault says why the service cannot confirm a change, or is nil.
func (s *Service) Fault() error {
	st, _ := s.current()
	if err := cmp.Or(st.checkFresh(), checkReach(st.exits, (*exit).tookLastCall)); err != nil {
		return err
	}
	if s.seeksVote(st) {
		return unavailable(errors.New("it is starting"))
	}
	if s.unwritten.Load() {
		return unavailable(errors.New("its database takes no changes, as when its disk is full"))
	}
	if st.locked != nil && time.Since(st.writable) > stallLimit {
		return unavailable(fmt.Errorf("its database takes no changes, as when another program has locked it: %w", st.locked))
	}
	return nil
}

// checkFresh fails if the database may lack something that a command has confirmed more than a few rounds ago.
func (st state) checkFresh() error {
	if st.fault != nil {
		return unavailable(st.fault)
	}
	if time.Since(st.found) > stallLimit {
		return unavailable(errStalled)
	}
	return checkReach(st.exits, (*exit).isHeard)
}

// checkWritable finds out what a change would meet, though none may be asked for.
func (s *Service) checkWritable(st *state) {
	if st.locked == nil && time.Since(st.writable) < checkEvery {
		return
	}
	st.locked = s.db.Writable()
	if st.locked == nil {
		st.writable = time.Now()
	}
}

// logHealth runs beside follow, which the database can hold up.
func (s *Service) logHealth(ctx context.Context) {
	serving, remindAt := false, time.Now().Add(readyWait)
	for ctxtime.Sleep(ctx, roundEvery/5) {
		fault := s.Fault()
		if fault == nil && !serving {
			s.log.Info("serving")
		} else if fault != nil && ctx.Err() == nil && (serving || time.Now().After(remindAt)) {
			s.log.Warn("not serving", "cause", fault)
			remindAt = time.Now().Add(30 * time.Second)
		}
		serving = fault == nil
	}
}
