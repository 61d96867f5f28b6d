package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

func TestALateAnswerRevivesAStrandedCarrierOnlyIfItMaySend(t *testing.T) {
	for _, parked := range []bool{false, true} {
		now := time.Hour
		p := New(now, dial.NewBudget(now, dial.Gate{}, func() {}), deafOwner{}, rand.New(rand.NewPCG(1, 1)))
		var c *Carrier
		for id := range dial.UplinkID(2) {
			c = p.Add(now, Dial{Kind: carrier.QUIC, Uplink: id})
			p.Up(now, c)
			now += 2 * dial.Gap
		}
		p.fail(now, c)
		c.flow.Parked = parked
		if p.RoundTrip(now+time.Second, c, now); c.Alive() == parked {
			t.Errorf("parked: %v, and revived: %v", parked, c.Alive())
		}
	}
}
