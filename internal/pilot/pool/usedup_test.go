package pool

import (
	"io"
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

type blameRecorder struct {
	deafOwner
	blamed bool
}

func (r *blameRecorder) Judged(Time, *Carrier, dial.Outcome) { r.blamed = true }

func TestAConnectionThatACDNUsedUpCountsAgainstItsRelayOnlyIfItWasShort(t *testing.T) {
	for _, c := range []struct {
		after  time.Duration
		err    error
		blamed bool
	}{
		{15 * time.Second, carrier.ErrUsedUp, false},
		{5 * time.Second, carrier.ErrUsedUp, true},
		{15 * time.Second, io.EOF, true},
	} {
		now, owner := time.Hour, &blameRecorder{}
		p := New(now, dial.NewBudget(now, dial.Gate{}, func() {}), owner, rand.New(rand.NewPCG(1, 1)))
		working := p.Add(now, Dial{Kind: carrier.TLS})
		p.Up(now, working)
		now += 2 * time.Second
		ended := p.Add(now, Dial{Kind: carrier.TLS})
		p.Up(now, ended)

		now += c.after
		working.worked = now
		if p.Ended(now, ended, c.err); owner.blamed != c.blamed {
			t.Errorf("%v after %v: blamed is %v", c.err, c.after, owner.blamed)
		}
	}
}
