package rate

import (
	"testing"
	"time"
)

func TestOnlyAPromptJoinReleasesTheBrake(t *testing.T) {
	const rtt = 100 * time.Millisecond
	for took, released := range map[time.Duration]bool{rtt: true, time.Second: false} {
		c := NewController(rtt)
		c.Arrived(rtt, c.Sent(0, packet, true), packet)
		now := rtt
		for ; now < time.Second; now += rtt / 4 {
			c.Sent(now, packet, true)
		}
		if !c.Braking() {
			t.Fatal("a second without receipts did not brake")
		}
		c.Joined(now, took)
		if c.Sent(now, packet, true); c.Braking() == released {
			t.Errorf("after a join of %v, braking is %v", took, c.Braking())
		}
	}
}
