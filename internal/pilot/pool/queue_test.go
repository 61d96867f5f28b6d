package pool

import (
	"math/rand/v2"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// An echo is a relay that answers each ping, in order, after rtt.
type echo struct {
	deafOwner
	now   Time
	rtt   time.Duration
	due   []Time
	pongs [][]byte
}

func (e *echo) Send(_ *Carrier, m carrier.Message) {
	e.due, e.pongs = append(e.due, e.now+e.rtt), append(e.pongs, carrier.AppendPong(nil, m.Payload, netip.MustParseAddrPort("192.0.2.1:4000")))
}

// download returns a function that runs a download from an echo for a while, at a
// round trip, and reports whether its tls carrier has lived through that.
func download(seed uint64) func(rtt, length time.Duration) bool {
	e := &echo{now: time.Hour}
	p := New(e.now, dial.NewBudget(e.now, dial.Gate{}, func() {}), e, rand.New(rand.NewPCG(seed, 1)))
	c := p.Add(e.now, Dial{Kind: carrier.TLS})
	p.Up(e.now, c)
	c.Path, c.Validated = Delivers, true
	var wake Time
	return func(rtt, length time.Duration) bool {
		e.rtt = rtt
		for end := e.now + length; e.now < end && c.Alive(); e.now += time.Millisecond {
			tick := p.Heard(e.now, c, carrier.MaxPayload)
			for ; len(e.due) > 0 && e.due[0] <= e.now; e.due, e.pongs = e.due[1:], e.pongs[1:] {
				tick = p.Pong(e.now, c, e.pongs[0])
			}
			if tick || e.now >= wake {
				wake = p.Tick(e.now, Conditions{InUse: true, NextDial: Never, AskBy: Never})
			}
		}
		return c.Alive()
	}
}

// Its last pings before the freeze wait in a throttle's queue, and their pongs revive it.
func TestPongsFromBeforeARevivalGiveACarrierNoMoreTime(t *testing.T) {
	e := &echo{now: time.Hour}
	p := New(e.now, dial.NewBudget(e.now, dial.Gate{}, func() {}), e, rand.New(rand.NewPCG(1, 1)))
	c := p.Add(e.now, Dial{Kind: carrier.QUIC})
	p.Up(e.now, c)
	c.Path, c.Validated = Delivers, true
	run := func(rtt, most time.Duration, done func() bool) bool {
		e.rtt = rtt
		for end := e.now + most; e.now < end && !done(); e.now += time.Millisecond {
			for ; len(e.due) > 0 && e.due[0] <= e.now; e.due, e.pongs = e.due[1:], e.pongs[1:] {
				p.Heard(e.now, c, len(e.pongs[0]))
				p.Pong(e.now, c, e.pongs[0])
			}
			p.Tick(e.now, Conditions{InUse: true, Congested: true, NextDial: Never, AskBy: Never})
		}
		return done()
	}
	const frozen = time.Hour
	failed := func() bool { return !c.Alive() }
	run(quickRoute, 6*time.Second, failed)
	if run(2*time.Second, 6*time.Second, failed) || !run(4*time.Second, time.Minute, failed) || !run(frozen, time.Minute, c.Alive) {
		t.Fatal("it did not fail behind the queue and revive")
	}
	if !run(frozen, 3*time.Second, failed) {
		t.Error("it was kept for over 3 s")
	}
}

// Behind a proxy that ends TCP, only its pongs speak for such a carrier. It must at least outlast the round trips under 2 s.
func TestATLSCarrierIsKeptWhileItsQueueGrows(t *testing.T) {
	testkit.KnownLimit(t, `it was abandoned at a round trip of 2(\.2)?s`, "behind a proxy that ends TCP, a busy tls carrier can be abandoned for a moment when its relay stands for a second or two")
	for seed := range uint64(50) {
		lives := download(seed)
		for _, rtt := range []time.Duration{100, 600, 2000, 2200, 100} {
			if rtt *= time.Millisecond; !lives(rtt, 5*time.Second+time.Duration(seed)*23*time.Millisecond) {
				t.Errorf("seed %d: it was abandoned at a round trip of %v", seed, rtt)
				break
			}
		}
	}
}
