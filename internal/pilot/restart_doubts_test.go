package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
)

// No relay can vouch for a flow that never had a pong, and it sent for long enough to be moved twice.
// With four dials that fills the gate, but only if the address changed twice unseen.
func TestAClientWhoseFirstCarrierNeverAnsweredDialsAsPromisedAfterARestart(t *testing.T) {
	testkit.KnownIssue(t, missedGoal+"|"+dialInDoubt, "a client whose first carrier froze, and that restarts in its first minute, waits out that minute")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.losesItsFirstCarrier()
		return w.restartsInDoubt()
	})
}

// Its first dial's repeat and a keep-alive that is on its way are so far apart that one change cannot have moved both.
func TestAClientThatIsKilledDuringAKeepAliveDialsAsPromisedThoughItsFirstDialRepeated(t *testing.T) {
	testkit.KnownIssue(t, missedGoal+"|"+dialInDoubt, "a client whose first dial had to repeat itself, and that is killed during a keep-alive in its first minute, waits out that minute")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fault("blackout for=200ms")
		w.mustFetch(1000, 5*second)
		w.Run(15 * second)
		w.lull()
		sent := w.Sent()
		w.until(25*second, "keep-alive", func() bool { return w.Sent() > sent })
		return w.restartsInDoubt()
	})
}

// restartsInDoubt restarts a young client, which must be served once its first dial has left the minute.
func (w *world) restartsInDoubt() time.Duration {
	w.doubt = check.Restarted
	w.Restart()
	return w.fetchLate(30*second, 66*second-w.Now)
}

// One change moves the flow that never had a pong, and the others with it.
func TestOneChangeOfAddressBesideSuchACarrierKeepsTheLimitAfterARestart(t *testing.T) {
	for at := 100 * time.Millisecond; at < 8*second; at += 700 * time.Millisecond {
		t.Run(at.String(), func(t *testing.T) {
			seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
				w.open = "recovery.steady"
				w.After(at, w.Rebind)
				w.losesItsFirstCarrier()
				w.Restart()
				w.Run(time.Minute)
				return 0
			})
		})
	}
}

// losesItsFirstCarrier has a new client's first relay fall silent just after the handshake.
func (w *world) losesItsFirstCarrier() {
	w.fetch(endless)
	w.Run(77 * time.Millisecond)
	w.fault("freeze dir=up")
	w.Run(10 * second)
	w.expect(report.SessionStarted, 1)
}
