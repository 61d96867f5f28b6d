package service

import (
	"errors"
	"path/filepath"
	"testing"
	"testing/synctest"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/logdb"
)

// answeringOnce returns an exit that answers one poll after a delay.
func answeringOnce(delay time.Duration, reply directory.LeaseReply) *exit {
	e := &exit{polls: make(chan poll, 1)}
	go func() {
		p := <-e.polls
		time.Sleep(delay)
		p.answers <- answer{from: e, LeaseReply: reply}
	}()
	return e
}

func TestTwoDatabasesCannotEachLeaseFromTheirNearHalf(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		far, near := answeringOnce(time.Second, directory.LeaseReply{Refused: true}), answeringOnce(0, directory.LeaseReply{})
		if _, err := hearOthers(t.Context(), state{exits: []*exit{far, near}}, poll{}); !errors.Is(err, errLeased) {
			t.Error("the result is", err)
		}
	})
}

func TestABatchThatStalledPastARivalsLeaseIsNotCommitted(t *testing.T) {
	s := &Service{registrar: new(authority.Registrar), db: &logdb.DB{Path: filepath.Join(t.TempDir(), "accounts.db")}}
	testkit.Check(t, s.db.Init())
	st := state{exits: []*exit{answeringOnce(0, directory.LeaseReply{Rival: new(time.Second)})}}
	stalled := &lease{state: st, began: time.Now().Add(-2 * directory.LeaseLife)}
	if _, err := s.commit(t.Context(), st, stalled, nil); !errors.Is(err, errLeased) {
		t.Error("the result is", err)
	}
}
