package pilot

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/health"
)

const (
	// burstDials follow each other closely when the last carrier is lost. Later
	// ones are spread, or an outage would leave the client blind for a minute.
	burstDials = 3
	// dialCycle is how long an unanswered dial, dated by its timeout, holds its place in the gate.
	dialCycle = dial.Window + carrier.DialTimeout
	// raceAfter is how long an unanswered dial runs alone.
	raceAfter = 1500 * time.Millisecond
	// slowBurst replaces it when a new dial would cost something more: a proven
	// link that may yet revive, or a freeze allowance.
	slowBurst = 4 * time.Second
	// outageAfter is a silence so long that the next dial will most likely go unanswered.
	outageAfter = 4500 * time.Millisecond
	// tcpStall is how long TCP at heavy loss is given before it makes way for a dial.
	tcpStall = 8 * time.Second
	// lastDials are made in the lastCall before a waiting session expires.
	lastDials = 3
	lastCall  = 9200 * time.Millisecond
	// spareWithin spreads the replacement of spares after mass blocking.
	spareWithin = 20 * time.Second
)

type dialler struct {
	count     CarrierID
	last      Time // when the last dial began
	starting  bool // its first packet has not left yet
	burst     int  // dials since a link last came up, or at most 1 after the first answer
	heartened bool // that answer has come
	everUp    bool // some dial has succeeded, or this is a restart
	udpWorked bool // the last quic dial that told anything was answered
	tcpWorked bool // some tls dial was, on this network

	wanted Time    // since when a dial has been wanted, or Never
	luck   float64 // in [0, 1), drawn anew for each dial
	next   Time    // when it is planned, or Never
	probed Time    // when the exit was last asked for its sake

	doubts map[netip.AddrPort]doubt
}

// A wish is the dial that the Pilot would like to make next.
type wish struct {
	kind      carrier.Kind
	urgent    bool          // any relay will do
	leisurely bool          // it can wait for word from the exit
	blocked   bool          // the relays in use may be
	patient   bool          // it will most likely go unanswered; see carrier.Options
	lastCall  bool          // the session is about to expire
	reserve   int           // how many dials it must leave in the gate
	notBefore Time          // apart from the gate
	spread    time.Duration // the longest random wait
	victim    *link         // to be closed first, if there is no room
}

func (p *Pilot) planDial(now Time) {
	d := &p.dialler
	d.next = session.Never
	w, ok := p.wish(now)
	if !ok {
		d.wanted = session.Never
		return
	}
	if d.starting || p.lull.began > 0 {
		return
	}
	d.wanted = min(d.wanted, now)
	at := max(w.notBefore, p.gate.Opens(d.wanted, w.reserve))
	if d.count > 0 {
		const jitter = 250 * time.Millisecond
		at = max(at+time.Duration(d.luck*float64(jitter)), d.wanted+time.Duration(d.luck*float64(w.spread)))
	}
	if d.next = at; !p.due(now, at) {
		return
	}
	if d.next = p.gateOpens(now); !p.due(now, d.next) {
		p.planCheck(now)
		return
	}
	if p.noticeLull(now); p.lull.on {
		p.beginTurn(now, p.lull.leader) // the network may have gone since the last packet
		return
	}
	if w.leisurely && !p.exitAnswers(now) {
		return
	}
	d.next = session.Never
	relay, ok := p.chooseRelay(now, &w)
	if !ok && w.kind == carrier.QUIC && !d.udpWorked && (w.victim == nil || !w.victim.up()) {
		w.kind = carrier.TLS // the relays that are left have failed only over UDP
		relay, ok = p.chooseRelay(now, &w)
	}
	if !ok {
		return
	}
	if p.stranded(now) && !p.clearAir(now, nil) {
		d.next = now
		return
	}
	if w.victim != nil {
		p.close(now, w.victim, "replaced")
	}
	// Giving up a dial or a scout restarts the gap, and then plan comes back.
	if pass, ok := p.gate.Take(now, now+carrier.DialTimeout); ok {
		p.startDial(now, relay, w, pass)
	}
}

// exitAnswers reports whether the exit has just been heard, and asks it if not.
// An idle session would not know of its death, and a failover costs no dial.
func (p *Pilot) exitAnswers(now Time) bool {
	t := p.sessions.Lead()
	if now < t.Heard()+health.MinGap {
		return true
	}
	if d := &p.dialler; now >= d.probed+health.MaxGap {
		d.probed = now
		t.Core.Probe(now)
	}
	p.due(now, now+densePing)
	return false
}

func (p *Pilot) wish(now Time) (w wish, ok bool) {
	if p.stranded(now) {
		w, ok = p.rescue(now), true
	} else {
		w, ok = p.spare(now)
	}
	if p.congested(now) && !p.thrifty {
		p.holdBack(now, &w)
	}
	if len(p.links) < MaxCarriers {
		w.victim = nil
	}
	return w, ok && (w.victim != nil || len(p.links) < MaxCarriers)
}

// holdBack puts a dial off, since answers are coming late rather than not at all.
func (p *Pilot) holdBack(now Time, w *wish) {
	// A lone link cannot tell a full queue from a throttle of its own. A second one can.
	lone := len(p.links) == 1 && (p.dialler.burst == 0 || p.due(now, p.dialler.last+congestionMemory))
	if !p.due(now, p.heard+congestedSilence) && len(p.links) > 0 && !lone {
		w.spread = congestedSpread
		p.due(now, p.pace.congestedUntil)
	}
	// If the queue is before the relays, two links that were heard of late will do until it has gone.
	stale := func(l *link) bool { return now > l.heard+congestedSilence }
	if now < p.pace.congestedUntil && len(slices.DeleteFunc(p.openLinks(), stale)) >= 2 {
		w.notBefore = max(w.notBefore, now+congestedSilence)
	}
}

// rescue plans a dial for when no relay can be reached.
func (p *Pilot) rescue(now Time) wish {
	d := &p.dialler
	w := wish{kind: p.likeliestKind(), urgent: true, spread: 300 * time.Millisecond}
	w.victim = p.leastValuable(now, func(l *link) bool { return l.up() && !l.scout || l.judged })
	answered := slices.ContainsFunc(p.links, func(l *link) bool { return l.state == report.Dialling && l.answered })
	// While neither kind is known to work they alternate. Otherwise every third
	// unanswered dial tries the other: the third, or the second if it is the last.
	last := p.gate.Free(now) <= len(p.doubtful(now, anyFlow))+1
	other, burst := d.burst%3 == 2, burstDials
	switch {
	case !d.tcpWorked && !d.udpWorked:
		other, burst = d.burst%2 == 1, burstDials+1
	case d.udpWorked && last:
		other = d.burst%3 == 1
	}
	if other && !answered {
		w.kind = carrier.QUIC + carrier.TLS - w.kind
	}

	// In an outage a dial may be counted twice, if a NAT changes the client's
	// address while it is unanswered. Leave room for that.
	places := dial.Limit
	outage := now > p.heard+outageAfter
	frozen := p.thrifty || p.record.Freezes() && (d.burst == 0 || answered) // the likelier cause of the silence
	if d.burst >= 2 || outage && d.count > 0 && !frozen {
		w.reserve, places = 1, places-1
	}
	if scout := p.scout(); scout != nil {
		places--
	}

	evicts := len(p.links) == MaxCarriers && w.victim != nil
	// share spreads the dials that are left over the wait for more.
	share := (p.gate.Refills(now) - d.last) / time.Duration(max(p.gate.Free(now)-w.reserve, 0)+1)
	switch {
	case d.burst == 0 && p.thrifty && d.count >= dial.Limit && p.gate.Free(now) <= dial.Limit-burstDials:
		w.notBefore = d.last + min(share, dialCycle/dial.Limit) // a steady trickle, not a gush and a drought
	case d.burst == 0:
	case d.burst >= burst:
		w.notBefore = d.last + max(dialCycle/time.Duration(places), share)
	case p.thrifty || evicts && w.victim.proven:
		w.notBefore = d.last + slowBurst
	case !answered:
		w.notBefore = d.last + raceAfter
	}
	w.patient = d.burst > 0 || outage
	w.blocked = d.everUp && (d.burst >= 2 || d.burst == 1 && last)
	p.aimAtDeadline(now, &w)
	if p.scout() != nil && p.woke > 0 {
		w.notBefore = max(w.notBefore, p.woke+scoutTurn)
	}
	if evicts && w.victim.kind == carrier.TLS {
		w.notBefore = max(w.notBefore, w.victim.heard+tcpStall)
	}
	return w
}

// aimAtDeadline keeps dials for the last seconds of a waiting session. An
// outage can end at any time, and those dials are after nearly all of them.
func (p *Pilot) aimAtDeadline(now Time, w *wish) {
	t, d := p.sessions.Lead(), &p.dialler
	end := t.Deadline()
	if !t.Started() || !t.Troubled || now < end-lastCall-dialCycle || now > end {
		return
	}
	if now >= end-lastCall-dial.Gap {
		w.lastCall, w.blocked, w.patient, w.spread, w.kind = true, true, false, 0, p.likeliestKind()
		if w.notBefore = d.last; now > end-dialTurn {
			w.notBefore = end + dial.Gap // too late for a new one, so the present one goes on
		}
		return
	}
	p.due(now, end-lastCall-dial.Gap)
	spare := p.gate.Free(end-lastCall) - w.reserve - lastDials
	w.notBefore = max(w.notBefore, d.last+(end-lastCall-d.last)/time.Duration(max(spare, 0)+1))
}

// spare plans a dial for when some relay answers.
func (p *Pilot) spare(now Time) (wish, bool) {
	d := &p.dialler
	retryUDP, blocked := p.record.UDPBlocked()
	var kept, hopeful, proven int
	var quicUp, quicPending bool
	for _, l := range p.links {
		quicUp = quicUp || l.kind == carrier.QUIC && (p.alive(now, l) || l.state == report.Dialling && l.answered)
		quicPending = quicPending || l.kind == carrier.QUIC && l.state == report.Dialling && !l.judged
	}
	for _, l := range p.links {
		if p.spent(now, l) {
			continue
		}
		kept++
		// Where UDP works, a tls link is too slow at heavy loss to count as a spare.
		if l.state != report.Abandoned && (l.kind == carrier.QUIC || !quicUp) {
			hopeful++
			if l.proven {
				proven++
			}
		}
	}

	w := wish{kind: p.usualKind(), urgent: hopeful == 0, reserve: 2}
	w.victim = p.leastValuable(now, func(l *link) bool { return p.spent(now, l) })
	if v := w.victim; v != nil && len(p.links) == MaxCarriers && v.state == report.Abandoned {
		if hopeful >= 2 || !v.cutShort && (proven > 0 || hopeful > 0 && v.proven) {
			w.notBefore = v.changed + revivalGrace // it may have been a false alarm
		}
	}
	// A lone tls link stalls for seconds at heavy loss, so a second comes before another try of UDP.
	if !quicUp && (quicPending || hopeful == 1 && !d.udpWorked) {
		w.kind = carrier.TLS
	}
	switch {
	case p.thrifty:
		return w, kept == 0
	case p.sessions.OtherRelays():
		w.urgent, w.reserve, w.notBefore = true, 1, d.last+promptAnswer
		if !p.sessions.Lead().Started() {
			w.notBefore = d.last + spareWithin // more likely, every exit is down
		}
	case p.sessions.ExitSilent(now):
		return w, false // a spare can wait, and a failover costs no dial
	case kept == MaxCarriers:
		// Now and then, give up one tls link to see whether UDP works again.
		if !blocked || quicPending || p.sessions.Lead().Core.Idle() || !p.due(now, retryUDP) {
			return w, false
		}
		w.kind, w.reserve, w.victim = carrier.QUIC, 3, p.leastValuable(now, (*link).up)
	case blocked || !quicUp && hopeful > 0 && !d.udpWorked:
		w.reserve = 0 // each tls link adds its share of the rate
		if blocked && retryUDP <= now && !quicPending && kept > 0 {
			w.kind, w.reserve = carrier.QUIC, 2
		}
	case hopeful < 2 && (p.record.Freezes() || p.congested(now) || p.pace.queue >= lateBy):
		w.reserve = 0 // a dial may freeze, or the link be throttled, so a spare is worth more than a reserve
	case hopeful < 2:
		w.reserve, w.spread = 1, time.Second
	case d.count >= MaxCarriers && (proven >= 2 || !p.record.Freezes()):
		w.spread = spareWithin
	}
	w.leisurely = hopeful >= 2 && !p.sessions.Troubled()
	return w, true
}
