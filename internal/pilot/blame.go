package pilot

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/session/health"
)

// A failure is held against a relay only if something else worked at the time.
// Otherwise the client's own link may have been down.

const (
	// revivalGrace lets parked links answer after an outage, before they are judged.
	revivalGrace = 3 * time.Second
	// promptAnswer is how soon a dial is answered if the link was up when it began.
	promptAnswer = 3 * time.Second
	// freezeStreak carriers that freeze in a row, with no proven one open, mean that all do.
	freezeStreak = 4
	// doubtLife is how long an unexplained silence sends a relay down the queue.
	doubtLife = 2 * time.Minute
)

type blame struct {
	// suspects went silent on trial with nothing to compare them with. The next
	// dial decides: if it is answered promptly, they froze.
	suspects   []suspect
	freezes    int // in a row
	lastFreeze Time
}

type suspect struct {
	addr  netip.AddrPort
	kind  carrier.Kind
	heard Time
	spent bool // it was cut short, as by a freeze
}

type doubt struct {
	count int
	until Time
	// ignored is set if it has ignored a dial, of this kind, since any relay last
	// answered one. The first time, an outage is assumed and it is pardoned.
	ignored, pardoned bool
	kind              carrier.Kind
}

// patience is how long an abandoned link may yet be healthy. At heavy loss TCP
// falls silent for seconds, several times a minute.
func (p *Pilot) patience(now Time, l *link) time.Duration {
	switch {
	case l.kind == carrier.QUIC && p.congested(now):
		return congestedSilence
	case l.kind == carrier.QUIC:
		return 0
	case l.proven:
		return time.Minute
	}
	return 20 * time.Second
}

// weighDial gives up hope of a dial that is unanswered while other relays answer.
func (p *Pilot) weighDial(now Time, l *link) {
	patience := 4 * time.Second
	if l.kind == carrier.TLS {
		patience = 7 * time.Second
	}
	if l.answered || l.judged || !p.due(now, l.dialled+patience) {
		return
	}
	var tcp, udp bool
	for _, o := range p.links {
		works := p.alive(now, o) && o.state != report.Benched || o.state == report.Dialling && o.answered && now > o.dialled+promptAnswer
		if works && p.recovered < now-revivalGrace {
			tcp, udp = tcp || o.kind == carrier.TLS, udp || o.kind == carrier.QUIC
		}
	}
	if !tcp && !udp {
		p.due(now, p.recovered+revivalGrace+1)
		return
	}
	l.judged = true
	if l.kind == carrier.QUIC && !udp {
		p.record.NoteUDP(now, false)
		p.dialler.udpWorked = false
	}
	p.noteOutcome(now, l.relay.Addr, l.kind, dial.Unreachable)
}

func (p *Pilot) weighSilence(now Time, l *link) {
	if l.judged || p.lull.began > 0 {
		return
	}
	if p.sessions.Troubled() || l.hushed {
		if l.mute(now) && !l.proven && p.patience(now, l) == 0 {
			p.suspect(l)
		}
		return
	}
	if !p.due(now, max(l.changed+p.patience(now, l), p.recovered+revivalGrace)) {
		return
	}
	outlived := func(t *failover.Session) bool {
		return t.Heard() > min(l.changed-health.MinGap, l.heard+2*health.MaxGap)
	}
	if !slices.ContainsFunc(p.sessions.All(), outlived) {
		// The exit has been as silent, and may be to blame.
		if !p.inUse() {
			p.probeAll(now)
		}
		p.due(now, now+health.MinGap)
		return
	}
	l.judged = true
	outcome := dial.Froze
	if l.noExit {
		outcome = dial.Unhelpful
	} else if l.proven {
		outcome = dial.Unreachable
	}
	p.noteOutcome(now, l.relay.Addr, l.kind, outcome)
}

// weighClose has the last word on a link that was not judged while it was open.
func (p *Pilot) weighClose(now Time, l *link) {
	switch {
	case l.unansweredDial():
		p.blame.suspects = nil // whatever stopped it may have stopped them
	case l.judged:
	case l.throttled() && l.state != report.Abandoned:
		p.noteOutcome(now, l.relay.Addr, l.kind, dial.Unhelpful)
	case l.mute(now) && !l.proven:
		p.suspect(l)
	}
	if !l.judged && !l.delivering() {
		p.doubt(now, l.relay.Addr)
		if d := p.dialler.doubts[l.relay.Addr]; !l.answered {
			d.ignored, d.kind = true, l.kind
			p.dialler.doubts[l.relay.Addr] = d
		}
	}
}

func (p *Pilot) suspect(l *link) {
	l.judged = true
	p.doubt(l.changed, l.relay.Addr)
	if len(p.blame.suspects) < 2*MaxCarriers {
		p.blame.suspects = append(p.blame.suspects, suspect{l.relay.Addr, l.kind, l.heard, l.cutShort})
	}
}

// weighAnswer takes a dial's first answer as evidence about the suspects.
func (p *Pilot) weighAnswer(now Time, l *link) {
	if now < l.dialled+promptAnswer {
		p.convict(now)
	}
	p.blame.suspects = nil
	// Whatever was doubted during an outage deserves another chance.
	// Not for ever, though: while the relays that answer all freeze, no link lives
	// long enough to testify, and blocked relays would take every dial.
	delete(p.dialler.doubts, l.relay.Addr)
	for _, r := range p.dir.Relays() {
		d, doubted := p.dialler.doubts[r.Addr]
		if !doubted {
			continue
		}
		if d.ignored && d.pardoned {
			p.noteOutcome(now, r.Addr, d.kind, dial.Unreachable)
		}
		p.dialler.doubts[r.Addr] = doubt{count: 1, until: d.until, pardoned: d.pardoned || d.ignored}
	}
}

// convict takes the suspects to have frozen. Those that fell silent together may
// as well have met a short outage, so they count once and mark no relay.
func (p *Pilot) convict(now Time) {
	suspects, known, unclear := p.blame.suspects, p.record.Freezes(), false
	for _, s := range suspects {
		beside := func(o suspect) bool { return o != s && (!s.spent || (o.heard-s.heard).Abs() < time.Second) }
		if !known && slices.ContainsFunc(suspects, beside) {
			unclear = true
			continue
		}
		p.noteOutcome(now, s.addr, s.kind, dial.Froze)
		delete(p.dialler.doubts, s.addr)
	}
	if unclear {
		p.countFreeze(now)
	}
}

// acquit clears the name of a link that has revived.
func (p *Pilot) acquit(now Time, l *link) {
	p.blame.suspects = slices.DeleteFunc(p.blame.suspects, func(s suspect) bool { return s.addr == l.relay.Addr })
	if l.judged && l.proven {
		p.noteOutcome(now, l.relay.Addr, l.kind, dial.Proven)
	}
	l.judged = false
}

func (p *Pilot) doubt(now Time, addr netip.AddrPort) {
	for other, d := range p.dialler.doubts {
		if d.until <= now {
			delete(p.dialler.doubts, other)
		}
	}
	d := p.dialler.doubts[addr]
	d.count, d.until = d.count+1, now+doubtLife
	p.dialler.doubts[addr] = d
}

func (p *Pilot) noteOutcome(now Time, addr netip.AddrPort, kind carrier.Kind, outcome dial.Outcome) {
	p.record.Note(now, addr, kind, outcome)
	p.outputs.Push(Output{Kind: SaveMemory})
	p.unreported, p.dirty = true, true

	switch outcome {
	case dial.Proven:
		p.blame.freezes = 0
		p.setThrifty(false)
	case dial.Froze:
		p.countFreeze(now)
	}
}

func (p *Pilot) countFreeze(now Time) {
	if p.congested(now) || slices.ContainsFunc(p.links, func(l *link) bool { return l.proven && p.alive(now, l) }) {
		return
	}
	b := &p.blame
	if now > b.lastFreeze+doubtLife {
		b.freezes = 0
	}
	if b.freezes, b.lastFreeze = b.freezes+1, now; b.freezes >= freezeStreak {
		p.setThrifty(true)
	}
}

func (p *Pilot) setThrifty(on bool) {
	if on == p.thrifty {
		return
	}
	p.thrifty = on
	name := report.FreezeEnded
	if on {
		name = report.FreezeDetected
	}
	p.log(report.Event{Name: name})
	for _, t := range p.sessions.All() {
		t.Core.SetThrifty(on)
	}
}
