package pool

import (
	"math/rand/v2"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/sys/sockerr"
)

// A verdictOwner answers the pings of one carrier, and notes when another is blamed.
type verdictOwner struct {
	echo
	answers  *Carrier
	blamedAt Time
}

func (o *verdictOwner) Send(c *Carrier, m carrier.Message) {
	if c == o.answers {
		o.echo.Send(c, m)
	}
}

func (o *verdictOwner) Judged(now Time, _ *Carrier, outcome dial.Outcome) {
	if outcome != dial.Proven && o.blamedAt == 0 {
		o.blamedAt = now
	}
}

func (o *verdictOwner) run(p *Pool, length time.Duration) {
	for end := o.now + length; o.now < end; o.now += 10 * time.Millisecond {
		for ; len(o.due) > 0 && o.due[0] <= o.now; o.due, o.pongs = o.due[1:], o.pongs[1:] {
			p.Pong(o.now, o.answers, o.pongs[0])
		}
		p.Tick(o.now, Conditions{InUse: true, NextDial: Never, AskBy: Never})
	}
}

func (o *verdictOwner) connect(p *Pool) *Carrier {
	o.answers, o.due, o.pongs = p.Add(o.now, Dial{Kind: carrier.TLS}), nil, nil
	p.Up(o.now, o.answers)
	o.answers.Path, o.answers.Validated = Delivers, true
	return o.answers
}

func TestATLSCarrierIsNotBlamedUntilTCPHasResentAfterAnOutage(t *testing.T) {
	for _, outage := range []time.Duration{5 * time.Second, 15 * time.Second, 30 * time.Second, 45 * time.Second, 70 * time.Second, 200 * time.Second} {
		o := &verdictOwner{echo: echo{now: time.Hour, rtt: 100 * time.Millisecond}}
		p := New(o.now, dial.NewBudget(o.now, dial.Gate{}, func() {}), o, rand.New(rand.NewPCG(1, 1)))
		old := o.connect(p)
		o.run(p, 2*time.Minute)
		began := o.now
		o.answers, o.due, o.pongs = nil, nil, nil
		o.run(p, outage)
		o.connect(p)
		o.run(p, 2*time.Minute)

		if o.blamedAt != 0 && o.blamedAt < began+2*outage {
			t.Errorf("after an outage of %v, it was blamed %v later", outage, o.blamedAt-began-outage)
		}
		if o.blamedAt == 0 && outage <= 30*time.Second {
			t.Errorf("after an outage of %v, a relay that stays silent was never blamed", outage)
		}
		if old.State != Closed {
			t.Errorf("after an outage of %v, the silent carrier was kept", outage)
		}
	}
}

func TestATLSCarrierThatWasForgottenInAnOutageIsNotBlamed(t *testing.T) {
	o := &verdictOwner{echo: echo{now: time.Hour, rtt: 100 * time.Millisecond}}
	p := New(o.now, dial.NewBudget(o.now, dial.Gate{}, func() {}), o, rand.New(rand.NewPCG(1, 1)))
	old := o.connect(p)
	o.run(p, 2*time.Minute)
	o.answers, o.due, o.pongs = nil, nil, nil
	o.run(p, 40*time.Second)
	o.connect(p)
	o.run(p, 10*time.Second)
	if p.Ended(o.now, old, sockerr.ConnReset); o.blamedAt != 0 {
		t.Error("a reset in answer to the first resend was held against the relay")
	}
}
