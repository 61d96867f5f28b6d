package pilot_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// idleSending lets a session fall idle, and returns its packets in two minutes and the longest pause between them.
func (w *world) idleSending() (packets int, longestPause time.Duration) {
	const step = 100 * time.Millisecond
	w.mustFetch(1000, 3*time.Minute)
	w.Run(3 * time.Minute)
	first, paused := w.Sent(), w.Now
	for range 2 * time.Minute / step {
		before := w.Sent()
		w.Run(step)
		if w.Sent() > before {
			paused = w.Now
		}
		longestPause = max(longestPause, w.Now-paused)
	}
	return w.Sent() - first, longestPause
}

// An exchange ends when its last ping is answered, so a retry that leaves before that answer can come prolongs it.
func TestAnIdleSessionOnASlowLinkStopsPinging(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, rtt := range []string{"900ms", "1300ms", "2200ms", "3s"} {
		for _, udp := range []string{"block-udp=false", "block-udp=true"} {
			packets, pause := newWorld(t, "clean,rtt="+rtt+","+udp, 1).idleSending()
			if packets > 500 || pause < 3*second {
				t.Errorf("at %s with %s it sent %d packets in two minutes, and paused for %v at most", rtt, udp, packets, pause)
			}
		}
	}
}

func TestAnIdleSessionOnASlowAndLossyLinkStopsPinging(t *testing.T) {
	testkit.KnownIssue(t, `it went on pinging`, "on a lossy link with a round trip of about a second or more, an idle session hardly stops pinging")
	switch packets, _ := newWorld(t, "clean,rtt=1300ms,loss=20%", 1).idleSending(); {
	case packets > 4000:
		t.Errorf("%d packets in two minutes are far more than the known issue's 2,500", packets)
	case packets > 1000:
		t.Errorf("it went on pinging, with %d packets in two minutes", packets)
	}
}
