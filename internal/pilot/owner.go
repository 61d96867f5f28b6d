package pilot

import (
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/dialer"
	"larchway.example/larchway/internal/pilot/pool"
)

// owner is the Pilot as package pool sees it.
type owner struct{ *Pilot }

func (p owner) Send(c *pool.Carrier, m carrier.Message) {
	p.messages.Push(Outgoing{Carrier: c.ID, message: m})
}

func (p owner) Changed(now Time, c *pool.Carrier, from pool.State) {
	l := p.link(c.ID)
	was := l.history[len(l.history)-1]
	l.record(now)
	defer p.followFreeze()
	p.history.Changed(now, p.pool, c, from)
	p.noteCellDial(c, from)
	p.judgeSkipper(now, c)
	switch p.dirty = true; {
	case c.State == pool.Closed:
		p.remove(now, l, from)
	case c.State == pool.Failed:
		p.logLink(l, report.CarrierAbandoned, c.Reason)
		for _, j := range p.joins.On(c.ID) {
			j.Group.Core.AbandonPath(now, j.Path)
		}
	case from == pool.Failed:
		p.logLink(l, report.CarrierUp, "revived")
		l.revivedAt = now
		if now > was.at+rejoinAfter {
			p.dropJoins(now, l)
		}
	case from == pool.Dialing:
		p.logLink(l, report.CarrierUp, "")
	}
}

func (p *Pilot) remove(now Time, l *link, from pool.State) {
	if from != pool.Dialing {
		p.logLink(l, report.CarrierClosed, l.Reason)
	} else if l.errand == dialer.NoErrand || l.Reason != "" {
		p.logLink(l, report.DialFailed, l.Reason)
	}
	if l.Unfit != "" && l.Unfit != unfitDraining && !l.Judged {
		owner{p}.Judged(now, l.Carrier, dial.Unhelpful)
	}
	p.joins.Closed(now, l.ID)
	p.links = slices.DeleteFunc(p.links, func(o *link) bool { return o == l })
	p.closed = append(p.closed[max(len(p.closed)+1-maxPast, 0):], l)
	for range p.messages.Len() {
		if m := p.messages.Pop(); m.Carrier != l.ID {
			p.messages.Push(m)
		}
	}
	p.outputs.Push(Output{Kind: Close, Carrier: l.ID})
}

func (p owner) Judged(now Time, c *pool.Carrier, outcome dial.Outcome) {
	if !c.Relay.Addr.IsValid() {
		return
	}
	if l := p.link(c.ID); outcome == dial.Proven && l.Alive() {
		p.logLink(l, report.CarrierProven, "")
	}
	defer p.followFreeze()
	p.history.Judged(now, p.pool, c, outcome)
	p.outputs.Push(Output{Kind: SaveMemory})
	p.unreported, p.dirty = true, true
}

// followFreeze tells the log and the sessions if carriers have begun or ceased to all freeze.
func (p *Pilot) followFreeze() {
	if all := p.history.AllFreeze(); all != p.allFreeze {
		p.allFreeze = all
		p.log(report.Event{Name: map[bool]report.EventName{true: report.FreezeDetected, false: report.FreezeEnded}[all]})
		for _, s := range p.sessions.All() {
			s.Core.SetAllFreeze(all)
		}
	}
}

// reviewAdvice takes new word of the relays that carriers go through.
func (p *Pilot) reviewAdvice(now Time) {
	for _, l := range p.links {
		expected := p.situation(now).Expect(l.Relay.Addr, l.Kind)
		if expected == advice.Blocked && l.Expected != expected && l.Alive() {
			l.Check(now)
		}
		l.SingledOut = p.situation(now).SingledOut(l.Relay.Addr)
		l.Expected, l.Vouched = expected, p.situation(now).Vouched(l.Relay.Addr, l.Kind)
		if l.Evasive && expected != advice.Blocked {
			l.Expected, l.Vouched = advice.Unknown, false // what is known of its relay holds for other disguises
		} else if !l.Validated && p.situation(now).Doomed(l.Disguise) {
			l.Expected, l.Vouched = advice.Freezes, false
		}
	}
}
