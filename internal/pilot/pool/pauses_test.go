package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

func emptyPool(now Time) *Pool {
	return New(now, dial.NewBudget(now, dial.Gate{}, func() {}), deafOwner{}, rand.New(rand.NewPCG(1, 1)))
}

func TestShortPausesThatAddUpAreNoSilence(t *testing.T) {
	for late, want := range map[time.Duration][2]time.Duration{
		0:                      {failAfter, failAfter},
		50 * time.Millisecond:  {failAfter, 3 * time.Second},
		700 * time.Millisecond: {2 * failAfter, time.Minute},
	} {
		const start = time.Hour
		p, now := emptyPool(start), start
		c := p.Add(now, Dial{Kind: carrier.TLS})
		p.Up(now, c)
		for next := now; c.Alive() && now < 2*start; next = p.Tick(now, Conditions{InUse: true}) + late {
			now = next
		}
		if took := now - start; took < want[0] || took > want[1] {
			t.Errorf("with timers %v late, a silent carrier lasted %v", late, took)
		}
	}
}
