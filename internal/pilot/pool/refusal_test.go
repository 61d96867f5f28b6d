package pool

import (
	"errors"
	"io"
	"math/rand/v2"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

type deafOwner struct{}

func (deafOwner) Send(*Carrier, carrier.Message)      {}
func (deafOwner) Changed(Time, *Carrier, State)       {}
func (deafOwner) Judged(Time, *Carrier, dial.Outcome) {}

// A censor forgets a flow as its reset passes, so a SYN that crosses the reset begins another.
func TestADialThatRepeatedAndWasRefusedKeepsASecondPlace(t *testing.T) {
	for name, c := range map[string]struct {
		after  time.Duration
		err    error
		places int
	}{
		"refused at once":        {100 * time.Millisecond, syscall.ECONNREFUSED, 1},
		"refused after a repeat": {1100 * time.Millisecond, syscall.ECONNREFUSED, 2},
		"reset after a repeat":   {1100 * time.Millisecond, io.EOF, 2},
		"its route went":         {1100 * time.Millisecond, ErrRouteGone, 1},
	} {
		t.Run(name, func(t *testing.T) {
			now, source := time.Hour, netip.MustParseAddrPort("192.0.2.1:4000")
			p := New(now, dial.NewBudget(now, dial.Gate{}, func() {}), deafOwner{}, rand.New(rand.NewPCG(1, 1)))
			working := p.Add(now, Dial{Kind: carrier.TLS})
			p.Up(now, working)
			p.seen(now, working, source, now)

			now += 2 * time.Second
			refused := p.Add(now, Dial{Kind: carrier.TLS})
			if now += c.after; errors.Is(c.err, syscall.ECONNREFUSED) {
				p.Answer(now, refused) // as the tls carrier does
			}
			p.Ended(now, refused, c.err)

			now += 2 * time.Second
			p.seen(now, working, source, now)
			p.Ended(now, working, io.EOF)
			if budget := p.Budget.Worst(now); dial.Limit-1-budget.Free(now) != c.places {
				t.Errorf("it has %d places in an outage, want %d", dial.Limit-1-budget.Free(now), c.places)
			}
		})
	}
}
