package pilot

import (
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/session"
)

// host is the Pilot as packages failover and joiner see it.
type host struct{ *Pilot }

func (p host) Carriers(now Time) []joiner.Carrier {
	carriers := make([]joiner.Carrier, 0, len(p.links))
	for _, l := range p.links {
		if l.up() {
			carriers = append(carriers, joiner.Carrier{
				ID: l.id, Kind: l.kind, Heard: l.heard, RTT: l.rtt,
				Confirmed: l.confirmed, Alive: p.alive(now, l), Failed: l.state == report.Abandoned || l.mute(now),
				Validated: l.proven, Paused: l.hushed || l.held, Barred: l.hushed, Draining: l.draining,
			})
		}
	}
	return carriers
}

func (p host) Conditions(now Time) joiner.Conditions {
	return joiner.Conditions{Lossy: p.lossy(), Congested: p.congested(now), AllFreeze: p.thrifty}
}

func (p host) Send(on CarrierID, m carrier.Message) { p.send(p.link(on), m) }
func (p host) Ping(now Time, on CarrierID)          { p.ping(now, p.link(on)) }
func (p host) Due(now, at Time) bool                { return p.due(now, at) }
func (p host) Replan()                              { p.dirty = true }
func (p host) Settled() bool                        { return !p.dirty }
func (p host) PausedSince() Time                    { return p.turnsBegan }
func (p host) CheckCarriers(now Time)               { p.probeAll(now) }
func (p host) Log(e report.Event)                   { p.log(e) }
func (p host) Traffic(e session.Event)              { p.outputs.Push(Output{Kind: Traffic, Session: e}) }
func (p host) LearnCard(card []byte) (uint16, bool) { return p.learnCard(card) }

func (p host) RepeatAfter(now Time, wait time.Duration) time.Duration {
	return p.repeatAfter(now, wait)
}

func (p host) HandleNote(now Time, core *session.Session, kind session.NoteKind, body []byte) {
	p.handleNote(now, core, kind, body)
}

func (p host) Welcomed(_ Time, j *joiner.Join, w *join.Welcome) {
	l := p.link(j.Carrier)
	l.worked = max(l.worked, j.Started)
	p.learnAdvice(w.Advice)
}

func (p host) Received(now Time, on CarrierID, size int) {
	l := p.link(on)
	p.hear(now, l)
	l.bytesReceived += uint64(size)
	p.bytesReceived += uint64(size)
}

func (p host) PathEnding(j *joiner.Join) {
	l := p.link(j.Carrier)
	status, _ := j.Status()
	l.worked = max(l.worked, status.Worked)
}

// An Unsealer decrypts one carrier's packets outside the lock that guards the Pilot.
type Unsealer = joiner.Unsealer

// HandleUnsealed takes what arrived on a carrier and was last given to u.Unseal.
// It may overwrite the payloads, and does not keep them.
func (p *Pilot) HandleUnsealed(now Time, id CarrierID, u *Unsealer) {
	p.handleMessages(now, id, u.Rest())
	p.joins.Deliver(now, id, u)
}

// reviewSessions begins a plan.
func (p *Pilot) reviewSessions(now Time) {
	was := p.sessions.Troubled()
	if p.sessions.Review(now); was && !p.sessions.Troubled() && !p.ended() && p.sessions.Lead().Waiting() {
		p.recovered = now
	}
}

// planSessions closes the carriers once the last session has left.
func (p *Pilot) planSessions(now Time) {
	if p.sessions.Plan(now); !p.ended() {
		p.planNotes(now)
		return
	}
	for _, l := range p.openLinks() {
		p.close(now, l, string(p.sessions.Stopped()))
	}
}

func (p *Pilot) ended() bool { return len(p.sessions.All()) == 0 }
