package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// TCP goes on resending what followed the ping, and a freeze must then be noticed within three seconds.
func TestAPongOnTLSVouchesForNothingThatFollowedItsPing(t *testing.T) {
	for _, followed := range []bool{false, true} {
		now := time.Hour
		p := New(now, dial.NewBudget(now, dial.Gate{}, func() {}), deafOwner{}, rand.New(rand.NewPCG(1, 1)))
		c := p.Add(now, Dial{Kind: carrier.TLS})
		p.Up(now, c)
		now += time.Second
		if p.Ping(now, c); followed {
			p.Sent(now, c)
		}
		c.ponged = now
		if watched := c.failsAt(false) <= now+failAfter; watched != followed {
			t.Errorf("a packet followed: %v, and its time runs: %v", followed, watched)
		}
	}
}
