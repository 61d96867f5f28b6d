package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
)

// What a dial uses, and which link makes way for it. wish.go says when.

// likeliestKind is the kind to try first when no relay can be reached.
func (p *Pilot) likeliestKind() carrier.Kind {
	switch d := &p.dialler; {
	case p.thrifty:
		return p.richerKind()
	case d.tcpWorked && !d.udpWorked:
		return carrier.TLS
	}
	return p.usualKind()
}

func (p *Pilot) usualKind() carrier.Kind {
	// Beside a proven quic link, a new tls link would be spent as soon as it was up.
	if _, blocked := p.record.UDPBlocked(); blocked && !p.quicProven() {
		return carrier.TLS
	}
	return carrier.QUIC
}

func (p *Pilot) quicProven() bool {
	return slices.ContainsFunc(p.links, func(l *link) bool { return l.kind == carrier.QUIC && l.state == report.Proven })
}

// richerKind is the kind whose recent links carried more before they froze.
// Handshakes differ in size, and censors in what they count. A kind that has
// not been tried lately gets a turn.
func (p *Pilot) richerKind() carrier.Kind {
	var bytes, count [2]uint64
	tally := func(l *link) {
		if l.lean && l.state != report.Dialling {
			bytes[l.kind] += l.carried()
			count[l.kind]++
		}
	}
	for _, l := range p.past.links {
		tally(l.link)
	}
	for _, l := range p.links {
		tally(l)
	}
	const quic, tls = carrier.QUIC, carrier.TLS
	if count[quic] > 0 && (count[tls] == 0 || bytes[tls]/count[tls] > bytes[quic]/count[quic]) {
		return tls
	}
	return quic
}

// spent reports whether l should be replaced, given that some relay answers.
func (p *Pilot) spent(now Time, l *link) bool {
	switch {
	case l.judged || l.draining || l.hushed && !l.scout:
		return true
	case !l.up():
		return false
	case !l.delivering() && p.sessions.OtherRelays():
		return now >= l.dialled+promptAnswer
	case l.state == report.Abandoned:
		return l.kind == carrier.QUIC && l.mute(now) && !l.scout && p.sessions.Troubled() && p.due(now, l.changed+p.patience(now, l))
	case l.throttled():
		return true
	case l.kind == carrier.TLS && !l.relay.TLSOnly:
		return p.quicProven()
	}
	return !p.dir.Listed(l.relay.Addr)
}

// leastValuable picks among the eligible links the one to close first.
func (p *Pilot) leastValuable(now Time, eligible func(*link) bool) (worst *link) {
	value := func(l *link) (v int) {
		for _, good := range []bool{p.alive(now, l), l.proven, !l.judged} {
			if v *= 2; good {
				v++
			}
		}
		return v
	}
	for _, l := range p.links {
		if eligible(l) && (worst == nil || value(l) < value(worst) || value(l) == value(worst) && l.heard < worst.heard) {
			worst = l
		}
	}
	return worst
}

// chooseRelay picks a relay that has no link. If the need is urgent and all
// have one, it picks one whose link is useless, and makes that the victim.
func (p *Pilot) chooseRelay(now Time, w *wish) (fleet.Relay, bool) {
	need := dial.Need{Kind: w.kind, Urgent: w.urgent, Blocked: w.blocked, Last: w.lastCall}
	for _, l := range p.links {
		if l.delivering() {
			need.InUse = append(need.InUse, l.relay.Addr)
		}
	}
	var relays []fleet.Relay
	var candidates []dial.Candidate
	for _, r := range p.dir.Relays() {
		if slices.ContainsFunc(p.links, func(l *link) bool { return l.relay.Addr == r.Addr }) {
			continue
		}
		if n := len(p.past.links); w.lastCall && len(p.dir.Relays()) > MaxCarriers && n > 0 && p.past.links[n-1].relay.Addr == r.Addr {
			continue // it has just had its chance
		}
		c := dial.Candidate{Addr: r.Addr}
		if d := p.dialler.doubts[r.Addr]; d.until > now {
			c.Doubts = d.count
		}
		if r.TLSOnly && w.kind == carrier.QUIC {
			if w.victim != nil && p.alive(now, w.victim) && !w.urgent && !w.victim.draining {
				continue // no better than the link that it would replace
			}
			c.Doubts++
		}
		relays, candidates = append(relays, r), append(candidates, c)
	}

	var relay fleet.Relay
	if i, ready := p.record.Choose(now, candidates, need, p.rng); i >= 0 {
		relay = relays[i]
	} else {
		p.due(now, ready)
		useless := p.leastValuable(now, func(l *link) bool {
			return w.urgent && !p.alive(now, l) && p.due(now, max(l.dialled, l.heard)+l.redialAfter())
		})
		if useless == nil {
			return relay, false
		}
		w.victim, relay = useless, useless.relay
	}
	if relay.TLSOnly {
		w.kind = carrier.TLS
	}
	return relay, true
}

// redialAfter is how long l is silent before a new dial to its relay is the better bet.
func (l *link) redialAfter() time.Duration {
	if l.kind == carrier.TLS || l.scout || l.answered && !l.up() {
		return tcpStall
	}
	return promptAnswer
}
