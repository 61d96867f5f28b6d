package pilot

import (
	"bytes"
	"errors"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// When a NAT changes the client's address, every UDP flow and every unanswered
// dial that sends afterwards is a new flow to the censor. The client learns of
// that only from a pong, and in a blackout none comes. So each flow is exposed
// from the last ping that showed its address unchanged until its last packet,
// and a dial must leave room for all that one such change could have added.

const (
	// freshPing is the longest round trip of a ping that speaks for the present.
	freshPing = 950 * time.Millisecond
	// freshPong is how long it does so after its pong.
	freshPong = 20 * time.Millisecond
	// leastAllowance is the least that a link carries, after its handshake, before it freezes.
	leastAllowance = 4 << 10
	// noticeMove is how long after a hush a change of network may be noticed.
	noticeMove = 3 * time.Second
	// staleFlow is longer than loss alone leaves a flow in use without a pong.
	staleFlow = 6 * time.Second
)

// ErrAddressGone ends a carrier whose local address the machine no longer has.
var ErrAddressGone = errors.New("the local address is gone")

// A flow is a carrier as a NAT sees it.
type flow struct {
	public netip.Addr // where it is believed to come from; zero before the first pong of all
	sure   Time       // it had not moved by then
	last   Time       // when it last sent a packet that could begin a new flow
	told   Time       // when a fresh ping last set sure
	first  bool       // it is a new client's first dial, and no pong has come
	froze  bool       // its silence is most likely a freeze
}

type exposure struct {
	public    netip.Addr // as the latest pong had it
	left      bool       // the machine has left that network since
	nextCheck Time       // when a ping next goes along with data
	closed    []flow     // that may still count
}

// flows returns those that a NAT could move unseen. A scout's fare covers it.
func (p *Pilot) flows(now Time) (list []*flow) {
	e := &p.exposure
	e.closed = slices.DeleteFunc(e.closed, func(f flow) bool { return f.last <= f.sure || now >= f.last+dial.Window })
	for i := range e.closed {
		list = append(list, &e.closed[i])
	}
	for _, l := range p.links {
		if l.unansweredDial() {
			l.flow.last = now // its handshake is being repeated
		}
		if l.flow.froze = l.seemsFrozen(); !l.paidScout() {
			list = append(list, &l.flow)
		}
	}
	return list
}

// cutShort reports whether l, which has just fallen silent, did so as a frozen
// link does: in its first seconds, since a handshake that meets loss can use up
// the allowance, or young, in full flow, and after as much as censors allow.
// Had it moved before then, its relay would have said so.
func (p *Pilot) cutShort(now Time, l *link) bool {
	if inFlow := l.heard > l.roused && now < l.heard+staleFlow; l.proven || !inFlow {
		return false
	}
	spent := l.heard < l.dialled+dial.Window && l.carried() >= leastAllowance
	return spent || p.thrifty || l.heard < l.dialled+carrier.DialTimeout/2
}

// besideProven reports whether a proven link, which no allowance stops, fell silent with l.
func (p *Pilot) besideProven(l *link) bool {
	return slices.ContainsFunc(p.links, func(o *link) bool {
		return o.proven && !o.delivering() && (o.workedAt()-l.workedAt()).Abs() < muteAfter
	})
}

// weighCuts follows each change of a link's state. Its verdict outlasts the proven link.
func (p *Pilot) weighCuts() {
	for _, l := range p.links {
		l.cutShort = l.cutShort && !p.besideProven(l)
	}
}

// seemsFrozen adds the handshakes that were answered and then stalled.
func (l *link) seemsFrozen() bool { return l.cutShort || l.answered && !l.up() }

// exposed returns the dates of the new flows that changes of address could have
// made of those that match. A client with no quic link needs its dials, and
// reckons with only one change, at the worst moment for it.
func (p *Pilot) exposed(now Time, match func(*flow) bool) (worst []Time) {
	flows := slices.DeleteFunc(p.flows(now), func(f *flow) bool { return !match(f) || now >= f.last+dial.Window })
	if slices.ContainsFunc(p.links, func(l *link) bool { return l.kind == carrier.QUIC && p.alive(now, l) }) {
		for _, f := range flows {
			if f.sure < f.last {
				worst = append(worst, f.last)
			}
		}
		return worst
	}
	for _, moment := range flows {
		var dates []Time
		for _, f := range flows {
			if f.sure < moment.last && moment.last <= f.last {
				dates = append(dates, f.last)
			}
		}
		slices.Sort(dates)
		slices.Reverse(dates)
		for i, date := range dates {
			if i == len(worst) {
				worst = append(worst, date)
			}
			worst[i] = max(worst[i], date)
		}
	}
	return worst
}

// doubtful returns the dates of the flows for which a dial must leave room.
// Where links freeze, finding one that does not takes every dial. So with none
// left to ask, a freeze raises no doubt, unless some pong has shown another address.
// Nor does a new client's first dial once another is answered: where UDP is
// blocked it takes all six to learn that, and to open four carriers.
func (p *Pilot) doubtful(now Time, match func(*flow) bool) []Time {
	lenient, answered := p.thrifty || p.stranded(now), p.dialler.tcpWorked || p.dialler.udpWorked
	return p.exposed(now, func(f *flow) bool {
		excused := lenient && f.froze && (f.public == p.exposure.public || !f.public.IsValid())
		return match(f) && !excused && (!f.first || !answered)
	})
}

func anyFlow(*flow) bool { return true }

// gateOpens returns when a new flow may begin, however the NAT has behaved.
func (p *Pilot) gateOpens(now Time) Time {
	return p.gate.OpensBeside(now, p.doubtful(now, func(f *flow) bool { return f.told == 0 || now > f.told+freshPong }))
}

// planCheck pings, if a pong would open the gate.
func (p *Pilot) planCheck(now Time) {
	var best *link
	for _, l := range p.links {
		others := func(f *flow) bool { return f.public != l.flow.public }
		if p.alive(now, l) && !l.held && (best == nil || l.heard > best.heard) && p.due(now, p.gate.OpensBeside(now, p.exposed(now, others))) {
			best = l
		}
	}
	if best != nil && p.due(now, best.nextPing) {
		best.checking, p.dirty = true, true
		p.pingAgain(now, best, max(2*densePing, best.rtt*3/2))
	}
}

// handleMoved takes a relay's word that l has a new address, which comes sooner than a pong's.
func (p *Pilot) handleMoved(now Time, l *link, payload []byte) {
	token, source, ok := carrier.ParsePong(payload)
	if !ok {
		return
	}
	p.send(l, carrier.Message{Type: carrier.Moved, Payload: bytes.Clone(token)})
	if !l.source.IsValid() && !l.flow.public.IsValid() {
		p.gate.Charge(now) // there is no old address to compare with
		p.outputs.Push(Output{Kind: SaveGate})
	}
	if source != l.source {
		clear(l.sentAt[:]) // answers to these could tell of the old address
		l.checking = true
		p.learnAddress(now, l, source, 0)
	}
}

// learnAddress takes the address from which l's relay saw a ping that left at asked.
func (p *Pilot) learnAddress(now Time, l *link, source netip.AddrPort, asked Time) {
	was, public := l.source, source.Addr()
	// A port of 0 is one that a NAT has changed, and no pong has told yet.
	moved := l.kind == carrier.QUIC && was.IsValid() && was != source && was != netip.AddrPortFrom(public, 0)
	leads := l == p.lull.leader || l.tried && p.lull.began > 0
	moved = moved || leads && l.flow.public.IsValid() && l.flow.public != public
	if !l.relay.TLSOnly && (moved || !was.IsValid() && !p.deliversBesides(l)) {
		p.record.Locate(public)
	}
	switch {
	case moved:
		p.chargeMove(now, l, public)
	case l.flow.public.IsValid() && l.flow.public != public:
		// It may have moved while it was dialled, or the NAT has many addresses.
		p.exposure.closed = append(p.exposure.closed, l.flow)
	}
	// Behind a NAT with many addresses, each link's pong differs from the last and is no news.
	if p.exposure.public.IsValid() && p.exposure.public != public && l.flow.public != public {
		p.outputs.Push(Output{Kind: SaveGate})
	}
	l.source, l.flow.public = source, public
	p.exposure.public, p.exposure.left = public, false
	if p.weighScout(now, l, moved); moved || leads {
		p.endLull(now)
	}

	for _, f := range p.flows(now) {
		if f == &l.flow || f.public == public || f.first || !f.public.IsValid() && now < f.sure+staleFlow && f.last > asked {
			f.public, f.sure, f.first = public, max(f.sure, asked), false
			if now-asked <= freshPing {
				f.told = now
			}
		}
	}
	if !moved {
		p.unhush(now, public)
	}
}

// chargeMove counts l's new flow, and every other that may have moved with it.
// One that has frozen since will never say whether it did. One that cannot have
// moved yet is closed, so that its replacement passes the gate.
func (p *Pilot) chargeMove(now Time, l *link, public netip.Addr) {
	old := l.flow.public
	for _, o := range p.openLinks() {
		switch {
		case o == l || o.kind != carrier.QUIC || !o.up() || o.flow.public != old:
		case o.hushed || o.held || o.flow.last <= o.flow.sure:
			p.close(now, o, "forgotten")
		default:
			// If it has not moved, this ping moves it at the date for which it is charged.
			o.flow.last, o.source, o.checking, o.nextPing = now+densePing, netip.AddrPortFrom(public, 0), true, now
			clear(o.sentAt[:]) // answers to these could tell of the old address
		}
	}
	from := func(f *flow) bool { return f.public == old }
	for _, date := range p.exposed(now, from) {
		p.gate.Charge(date)
	}
	for _, f := range p.flows(now) {
		if from(f) {
			*f = flow{public: public, sure: min(f.last, now), last: min(f.last, now)}
		}
	}
	p.outputs.Push(Output{Kind: SaveGate})
}

// explainSilence takes sleep, or a change of network, as the reason why the
// open links' last packets were never vouched for. To suspect the NAT as well
// would leave the client with two dials, or none, whenever a lid is opened.
// It explains no silence that was there before.
func (p *Pilot) explainSilence(now Time) {
	for _, l := range p.links {
		recent := !l.hushed && !l.scout && p.lull.began == 0 || now < p.hushedAt+noticeMove
		if recent && l.flow.last < max(l.flow.sure, l.roused)+staleFlow && l.flow.public == p.exposure.public {
			l.flow.sure = l.flow.last
		}
	}
}

// GateAges returns the gate's saved form; see dial.RestoreGate. It includes
// what a silence or a new address has exposed, which another process could not clear.
func (p *Pilot) GateAges(now Time) []time.Duration {
	ages := p.gate.Ages(now)
	silent := p.dialler.everUp && p.stranded(now) && p.sessions.Stopped() == ""
	lasting := func(f *flow) bool {
		return silent || f.last > f.sure+staleFlow || f.public.IsValid() && f.public != p.exposure.public
	}
	for _, date := range p.doubtful(now, lasting) {
		ages = append(ages, now-date)
	}
	return ages
}

func (l *link) unansweredDial() bool { return l.state == report.Dialling && !l.answered }
