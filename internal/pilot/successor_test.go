package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
)

// othersAnswer sets what every exit but the primary says to a new session.
func (w *world) othersAnswer(verdict join.Welcome) {
	for _, x := range w.Exits {
		if x != w.primary() {
			x.Answer(&verdict)
		}
	}
}

func TestASessionGoesToItsStandbyIfItsExitStopsBeforeAnotherHasStarted(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.settle().othersAnswer(join.Welcome{Verdict: join.Elsewhere, Reason: "the exit is draining"})
		w.primary().Drain()
		w.Run(5 * second)
		took := w.mustFetch(1000, 15*second)
		w.expect(report.Failover, 1)
		return took
	})
}

func TestALimitAtOtherExitsResetsNoStreamThatADrainingOneWouldServe(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "clean", 1)
	w.busy()
	w.othersAnswer(join.Welcome{Verdict: join.Refused, Reason: "the account is at its limit of 1 sessions"})
	w.primary().Drain()
	fetches := w.browse(20 * second)
	for _, f := range fetches {
		w.finish(f, second)
	}
}

func TestDeadStreamsDoNotWaitOutAStandbyThatIsDark(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		held := w.busy()
		w.standby().Kill()
		w.primary().Restart()
		took := w.until(40*second, "the reset", held.done)
		if held.reason() != "failover" {
			w.t.Errorf("the stream ended as %s", held.reason())
		}
		return took
	})
}
