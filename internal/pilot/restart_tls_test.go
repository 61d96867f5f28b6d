package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// restartsAtABlockedRelay restarts the client, and blocks the first relay that it dials.
func (w *world) restartsAtABlockedRelay() {
	w.Restart()
	w.until(3*second, "dial", func() bool { return len(w.Pilot.Links()) > 0 })
	w.fault(fmt.Sprint("burn relay=", w.Pilot.Links()[0].Addr()))
}

// The first blocked relay passes for a block of UDP, so the third process begins with tls.
func TestAClientThatRestartsOverTLSGetsPastABlockedRelay(t *testing.T) {
	testkit.KnownIssue(t, missedGoal, "a client that restarts soon after a dial, and begins with tls at a blocked relay, can wait 6 to 30 s with dials left")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.Run(1200 * time.Millisecond)
		w.restartsAtABlockedRelay()
		w.fetch(endless)
		w.Run(80 * second)
		w.restartsAtABlockedRelay()
		return w.fetchLate(3*second, 15*second)
	})
}

func TestAClientRestartsSoonOnASlowLinkWithoutUDP(t *testing.T) {
	testkit.KnownIssue(t, missedGoal, "with no UDP and a round trip of over a second, a client that restarts soon after a dial can wait over 30 s")
	w := newWorld(t, "clean,block-udp=true,rtt=1100ms", 1)
	w.Run(100 * second)
	w.Restart()
	w.Run(second)
	w.Restart()
	w.fetchLate(20*second, 45*second)
}
