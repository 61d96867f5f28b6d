package rate

import (
	"math"
	"testing"
	"time"
)

const testRTT = 100 * time.Millisecond

// fill sends bulk at now until the window is full, and returns the last packet.
func fill(c *Controller, now time.Duration) (last Stamp) {
	for ok, _ := c.Admits(now, Unhurried); ok; ok, _ = c.Admits(now, Unhurried) {
		last = c.Sent(now, packet, true, Unhurried)
	}
	return last
}

func TestOnlyAReceiptOpensTheWindow(t *testing.T) {
	c := NewController(testRTT)
	last := fill(c, 0)
	window := last.Total
	for now := time.Duration(0); now < 5*time.Second; now += time.Millisecond {
		if s := fill(c, now); s.Total > 0 {
			last = s
		}
	}
	if probes := (last.Total - window) / packet; probes == 0 || probes > 10 {
		t.Errorf("%d packets passed a full window in 5 s", probes)
	}
	c.Arrived(5*time.Second, last, packet)
	if again := fill(c, 5*time.Second).Total - last.Total; again != window {
		t.Errorf("a receipt made room for %d bytes, of %d", again, window)
	}
}

func TestOnlyAPromptJoinEndsAStall(t *testing.T) {
	for took, ended := range map[time.Duration]bool{testRTT: true, time.Second: false} {
		c := NewController(testRTT)
		if fill(c, 0); c.Pace(time.Second) == c.Rate() {
			t.Fatal("a second without receipts was no stall")
		}
		c.Joined(time.Second, took)
		if c.Sent(time.Second, packet, true, Urgent); c.Pace(time.Second) == c.Rate() != ended {
			t.Errorf("after a join of %v, the pace is %.0f", took, c.Pace(time.Second))
		}
	}
}

func TestAbsurdReportsOfTrainsGiveAFiniteRate(t *testing.T) {
	c := NewController(testRTT)
	for i, train := range []Train{{}, {1 << 62, 0}, {0, time.Minute}, {1 << 62, time.Second}, {}} {
		c.Timed(time.Duration(i)*time.Second, train)
		if rate := c.link.rate(minRate); !(rate >= minRate && rate <= maxRate) || math.IsNaN(c.link.agreement) {
			t.Errorf("after %v the link has %v bytes a second, and an agreement of %v", train, rate, c.link.agreement)
		}
	}
}

func TestShortFlightsArePacedAfterAFloodOfResends(t *testing.T) {
	c := NewController(testRTT)
	c.Resent(0, 1<<20)
	sent := 0
	for ok, _ := c.Ready(0, c.Owed(0)); ok && sent < 1000; ok, _ = c.Ready(0, c.Owed(0)) {
		c.Sent(0, packet, true, Urgent)
		sent++
	}
	if sent > 10 {
		t.Errorf("%d packets left at one instant", sent)
	}
}
