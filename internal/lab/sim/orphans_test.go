package sim

import (
	"encoding/binary"
	"io"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

// orphanAmong returns an idle client whose primary has just crashed, and whose standby holds so many other copies from it.
func orphanAmong(t *testing.T, others int, seed uint64) *Stage {
	s, err := NewStage("lossy", seed, 12, io.Discard)
	if err != nil {
		t.Fatal(err)
	}
	s.Run(90 * time.Second)
	status := s.Pilot.Status(s.Clock(), time.Time{})
	holder := s.Exits[status.Standby-1].x.run
	for i := range others {
		var secret [32]byte
		binary.BigEndian.PutUint32(secret[:], uint32(i))
		key := join.NewSessionKey(secret)
		holder.FromPeer(status.Exit, &standby.Message{
			Kind: standby.Full, Session: key.Session(), Account: uint64(1000 + i), Epoch: 1, Generation: 1, Sequence: 1,
			Boot: holder.Self().Boot, Remaining: time.Minute, Mandate: key.Appoint(1, status.Exit),
		})
	}
	s.Exits[status.Exit-1].Crash()
	t.Cleanup(func() {
		for _, err := range s.Judge() {
			t.Error(err)
		}
	})
	return s
}

// failsOver runs until the client has, and returns how long that took.
func (s *Stage) failsOver(t *testing.T, within time.Duration) time.Duration {
	t.Helper()
	began := s.Now
	failover := func(e report.Event) bool { return e.Name == report.Failover }
	if !s.RunUntil(within, func() bool { return slices.ContainsFunc(s.Events, failover) }) {
		t.Fatalf("no failover within %v", within)
	}
	return s.Now - began
}

func TestIdleOrphansOfACrowdWaitTheirTurnInSilence(t *testing.T) {
	t.Parallel()
	const seeds, others, spread = 6, 3400, 10 * time.Second
	var longest time.Duration
	silent := 0
	for seed := range uint64(seeds) {
		s := orphanAmong(t, others, seed)
		sent := s.Sent()
		s.Run(2 * time.Second)
		if s.Sent() <= sent+2 {
			silent++ // unless a keep-alive was due
		}
		longest = max(longest, 2*time.Second+s.failsOver(t, spread))
	}
	if silent < seeds/2 || longest < spread*6/10 {
		t.Errorf("%d of %d clients were silent for 2 s, and the last failed over after %v", silent, seeds, longest)
	}
}

func TestAnOrphanWhoseUserReturnsGoesAheadOfTheCrowd(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		s := orphanAmong(t, 3400, seed)
		s.Run(time.Second)
		dials := len(s.Dials)
		c, err := s.Connect()
		if err != nil {
			t.Fatal(err)
		}
		c.App.Send(100)
		s.Drive()
		if s.failsOver(t, time.Second); len(s.Dials) > dials {
			t.Errorf("seed %d: the client dialled", seed)
		}
	}
}
