package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// A seized exit goes on answering, and a hostile relay hides all the others.
func TestARetiredExitIsNeverJoined(t *testing.T) {
	for name, restarts := range map[string]bool{"same run": false, "after a restart": true} {
		t.Run(name, func(t *testing.T) {
			seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
				w.settle()
				own := w.primary()
				spare := w.Exits[3] // which the invite does not name
				for _, x := range w.Exits[:3] {
					x.Retire()
				}
				w.mustFetch(1000, 5*second)
				w.Run(10 * second)
				own.Kill()
				spare.Kill()
				if restarts {
					w.Restart()
				}
				sessions := w.count(report.SessionStarted)
				w.fetch(endless)
				w.Run(2 * time.Minute)
				w.expect(report.Failover, 0)
				w.expect(report.SessionStarted, sessions)

				spare.Restart()
				took := w.mustFetch(1000, 30*second)
				if w.primary() != spare {
					t.Errorf("at exit %d", w.primary().ID())
				}
				return took
			})
		})
	}
}
