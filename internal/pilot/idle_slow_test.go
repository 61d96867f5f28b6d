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
	for _, link := range []string{
		"rtt=900ms", "rtt=1300ms", "rtt=2200ms",
		"rtt=900ms,block-udp=true", "rtt=1300ms,block-udp=true", "rtt=2200ms,block-udp=true", "rtt=3s,block-udp=true",
	} {
		packets, pause := newWorld(t, "clean,"+link, 1).idleSending()
		if packets > 500 || pause < 3*second {
			t.Errorf("with %s it sent %d packets in two minutes, and paused for %v at most", link, packets, pause)
		}
	}
}

func TestAnIdleSessionOnAVerySlowOrLossyLinkStopsPinging(t *testing.T) {
	testkit.KnownIssue(t, `it went on pinging`, "an idle session hardly stops pinging over UDP at a round trip of 3 s, or of about a second with loss")
	for link, ceiling := range map[string]int{"rtt=1300ms,loss=20%": 4000, "rtt=3s": 700} {
		switch packets, pause := newWorld(t, "clean,"+link, 1).idleSending(); {
		case packets > ceiling:
			t.Errorf("with %s, %d packets in two minutes are over the ceiling", link, packets)
		case packets > 1000 || pause < 3*second:
			t.Errorf("with %s it went on pinging, with %d packets in two minutes", link, packets)
		}
	}
}
