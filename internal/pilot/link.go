package pilot

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

const (
	// muteAfter is how long a link may ignore dense pings. They begin a few
	// tenths of a second after a freeze, so this keeps within the promised 3 s.
	muteAfter = 2100 * time.Millisecond
	// askedPatience is how long a link may be silent after it has sent anything.
	askedPatience = 2300 * time.Millisecond
	// parkFor is how long an abandoned link is kept in the hope that it revives.
	parkFor = 70 * time.Second
	// parkBriefly replaces parkFor in an idle session, since probes wake the radio,
	// and for a link that froze on trial, whose flow would only be exposed.
	parkBriefly = 5 * time.Second
)

// A link is one carrier, from its dial to its close.
type link struct {
	id    CarrierID
	relay fleet.Relay
	kind  carrier.Kind
	lean  bool // dialled while everything froze

	state    report.CarrierState
	changed  Time // when it entered that state
	history  []change
	proven   bool // it was once in state Proven
	cutShort bool // see Pilot.cutShort
	judged   bool // its present failure has been weighed; see blame.go

	// pass is unsettled while the censor may yet see this flow for the first time.
	pass     dial.Pass
	dialled  Time
	answered bool // its dial has had a first sign of the relay

	confirmed   bool // a message has arrived, so the relay has accepted it
	heard, sent Time
	unanswered  Time           // when it first sent after it was last heard
	source      netip.AddrPort // the client's address, as the relay last saw it
	clock
	pinger
	flow   flow
	held   bool // it waits for the end of a lull; see lull.go
	tried  bool // it has had a turn since the lull or the hush began
	hushed bool // it must send nothing; see hush.go
	scout  bool // it sends, or is about to, through a total silence
	// oldUntil is how long a scout is surely the flow that it was before the silence.
	oldUntil Time
	reborn   Time // when it set out as a flow that is surely new, until that is counted
	scouted  Time // when it last stopped being one

	joins *joiner.Table

	draining         bool
	noExit           bool   // since it last delivered, the relay said that it cannot reach the exit
	markOwn, markAll uint64 // its own and the Pilot's bytesReceived at the last check
	marked           Time   // when that was
	slowSightings    int
	slowSeen         Time

	bytesSent, bytesReceived uint64
	bytesSentWhenHeard       uint64 // what was sent since may never have arrived
}

func (p *Pilot) link(id CarrierID) *link {
	for _, l := range p.links {
		if l.id == id {
			return l
		}
	}
	return nil
}

// openLinks returns a copy of p.links, so that the caller can close some.
func (p *Pilot) openLinks() []*link { return slices.Clone(p.links) }

func (l *link) joints() []*joiner.Join { return l.joins.On(l.id) }

// pathStatus returns the core's figures for l's newest path.
func (l *link) pathStatus() (session.PathStatus, bool) {
	for _, j := range slices.Backward(l.joints()) {
		if status, ok := j.Status(); ok {
			return status, true
		}
	}
	return session.PathStatus{}, false
}

func (l *link) up() bool { return l.state != report.Dialling && l.state != report.Gone }

func (l *link) delivering() bool { return l.state == report.Trial || l.state == report.Proven }

// carried counts the bytes of session packets that are known to have passed.
func (l *link) carried() uint64 { return l.bytesReceived + l.bytesSentWhenHeard }

// hasPath reports whether some session could send through l.
func (l *link) hasPath() bool {
	return slices.ContainsFunc(l.joints(), func(j *joiner.Join) bool { return j.Keys != nil && j.State != session.Abandoned })
}

// alive reports whether the relay can be reached through l, as far as is known.
// While the exit is silent, an abandoned link that answers pings is still alive.
func (p *Pilot) alive(now Time, l *link) bool {
	if !l.up() || l.hushed || l.scout {
		return false
	}
	return l.state != report.Abandoned || l.watched && !l.mute(now)
}

// stranded reports whether no relay can be reached.
func (p *Pilot) stranded(now Time) bool {
	return !slices.ContainsFunc(p.links, func(l *link) bool { return p.alive(now, l) })
}

// vouchedForBy reports whether m is a sign that l works. What comes unasked is
// none once its joins are dropped: it goes on coming when only the upward half
// is frozen, and no core is left to notice that.
func (l *link) vouchedForBy(m carrier.Message) bool {
	kind, _, _ := join.Peek(m.Payload)
	if unasked := m.Type == carrier.Draining || m.Type == carrier.Data && kind == join.TypeData; !unasked {
		return true
	}
	return slices.ContainsFunc(l.joints(), func(j *joiner.Join) bool { return j.Keys != nil })
}

// hear notes that something authentic from the relay arrived on l.
func (p *Pilot) hear(now Time, l *link) {
	if (l.hushed || l.held) && !l.tried && now < l.heard+natMemory && now > p.woke+staleAfterWake {
		p.unhush(now, l.flow.public) // its old address still works
	}
	if !l.hushed {
		p.heard, l.heard, l.bytesSentWhenHeard = now, now, l.bytesSent
		l.tried = l.tried && (l.scout || p.lull.on)
	}
	p.dirty = p.dirty || !l.confirmed || l.held || l.state == report.Abandoned
	l.confirmed = true
}

func (p *Pilot) planLink(now Time, l *link) {
	if l.state == report.Dialling {
		p.weighDial(now, l)
		return
	}
	p.followUp(now, l)
	state := p.pathState(now, l)
	returning := l.state == report.Abandoned && l.scouted > l.changed && !l.judged
	unsure := l.scout || l.hushed || l.checking
	waits := l.held && !l.tried // nothing has been asked of it
	// A path of an idle, draining session does not time a link for the one that it has yet to join.
	joining := state == report.Joining || state != report.Abandoned && slices.ContainsFunc(l.joints(), func(j *joiner.Join) bool { return j.Keys == nil })
	p.planPings(now, l, !waits && (p.sessions.Troubled() || unsure || returning || joining))
	if l.mute(now) || p.due(now, l.overdueAt(now)) {
		state = report.Abandoned
	}
	// A link stays abandoned until it shows a sign of life.
	if l.state != report.Abandoned || state != report.Benched && l.heard > l.changed {
		p.setState(now, l, state)
	}

	switch {
	case l.draining && p.deliversBesides(l):
		p.close(now, l, "relay draining")
	case l.state == report.Abandoned && !l.scout:
		p.weighSilence(now, l)
		park := parkFor
		if l.judged && !p.sessions.Troubled() && (p.sessions.Lead().Core.Idle() || l.cutShort && l.kind == carrier.QUIC) {
			park = parkBriefly
		}
		if p.due(now, l.changed+park) && (!p.sessions.Troubled() || l.mute(now)) {
			p.close(now, l, "silent")
		}
	}
}

// pathState sums up what the session cores think of l. A tunnel in trouble
// counts only if no other can tell, as the fault may be its exit's.
func (p *Pilot) pathState(now Time, l *link) report.CarrierState {
	order := []report.CarrierState{report.Joining, report.Trial, report.Proven, report.Benched, report.Abandoned}
	worst, unsure := 0, 0
	overdue := false
	for _, j := range l.joints() {
		sure := !j.Group.Troubled
		if j.Keys == nil {
			overdue = overdue || sure && p.due(now, j.OverdueAt())
			continue
		}
		rank := slices.Index(order, pathStates[j.State])
		if sure {
			worst = max(worst, rank)
		} else {
			unsure = max(unsure, rank)
		}
	}
	switch {
	case worst > 0:
		return order[worst]
	case overdue:
		return report.Abandoned
	}
	return order[unsure]
}

var pathStates = map[session.PathState]report.CarrierState{
	session.Trial:     report.Trial,
	session.Proven:    report.Proven,
	session.Benched:   report.Benched,
	session.Abandoned: report.Abandoned,
}

func (p *Pilot) setState(now Time, l *link, state report.CarrierState) {
	was, since := l.state, l.changed
	if state == was {
		return
	}
	silent := func(s report.CarrierState) bool { return s == report.Benched || s == report.Abandoned }
	if !silent(was) || !silent(state) {
		l.cutShort = silent(state) && p.cutShort(now, l)
	}
	l.enter(now, state)
	p.weighCuts()
	p.dirty = true
	switch {
	case state == report.Abandoned:
		l.checking = false
		p.logLink(l, report.CarrierAbandoned, "")
	case was == report.Abandoned:
		p.logLink(l, report.CarrierUp, "revived")
		// If its relay answered meanwhile, or the exit was replaced, the silence was the exit's.
		ownSilence := l.ponged < since-muteAfter/2 && !p.sessions.Lead().Searching() && p.sessions.Lead().Entered() < since
		if p.acquit(now, l); l.kind == carrier.QUIC && ownSilence {
			p.noteSign(now, l)
		}
	}
	if l.delivering() {
		l.noExit = false
	}
	if state == report.Proven && !l.proven {
		l.proven = true
		p.logLink(l, report.CarrierProven, "")
		p.noteOutcome(now, l.relay.Addr, l.kind, dial.Proven)
	}
}

func (p *Pilot) deliversBesides(l *link) bool {
	return slices.ContainsFunc(p.links, func(o *link) bool { return o != l && o.delivering() && !o.draining })
}

func (p *Pilot) handleRelayDraining(now Time, l *link) {
	if l.draining {
		return
	}
	l.draining = true
	p.doubt(now, l.relay.Addr)
	for _, j := range l.joints() {
		if j.Keys != nil {
			j.Group.Core.RetirePath(now, j.Path)
		}
	}
}

// close forgets l and has the driver close it.
func (p *Pilot) close(now Time, l *link, reason string) {
	p.weighClose(now, l)
	if l.unansweredDial() {
		l.flow.last = now
	}
	if l.flow.froze = l.seemsFrozen(); !l.paidScout() {
		p.exposure.closed = append(p.exposure.closed, l.flow)
		p.outputs.Push(Output{Kind: SaveGate})
	}
	p.gate.Settle(now, l.pass)
	name := report.CarrierClosed
	if l.state == report.Dialling {
		name = report.DialFailed
	}
	p.logLink(l, name, reason)
	p.joins.Closed(now, l.id)
	l.enter(now, report.Gone)
	p.past.add(l, reason)
	p.links = slices.DeleteFunc(p.links, func(o *link) bool { return o == l })
	p.outputs.Push(Output{Kind: Close, Carrier: l.id})
	p.dirty = true
}

func (p *Pilot) logLink(l *link, name report.EventName, reason string) {
	p.log(report.Event{Name: name, Carrier: uint32(l.id), Relay: l.relay.Addr.String(), Kind: l.kind.String(), Reason: reason})
}
