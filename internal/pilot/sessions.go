package pilot

import (
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/session"
)

// For tlsTail after a join, or any other message of tlsBusy bytes, a tls carrier may go on
// sending by itself. That starts the three seconds as any packet does.
const tlsTail, tlsBusy = 9 * time.Second, 192

// watchTail takes a message that went either way on l.
func (l *link) watchTail(now Time, size int) {
	if size >= tlsBusy && l.Kind.Ordered() {
		l.Watch(now + tlsTail)
	}
}

// host is the Pilot as packages failover and joiner see it.
type host struct{ *Pilot }

func (p host) Carriers(Time) []joiner.Carrier {
	carriers := make([]joiner.Carrier, 0, len(p.links))
	for _, l := range p.links {
		if l.Up() {
			carriers = append(carriers, joiner.Carrier{
				ID: l.ID, Relay: l.Relay.ID, Kind: l.Kind, Heard: l.Heard, RTT: l.RTT(),
				Confirmed: l.Confirmed, Alive: l.Alive(), Failed: !l.Alive(), Validated: l.Trusted(),
				Paused: l.paused(), Barred: !l.Alive() || p.activity.home != nil && p.activity.home != l, Draining: l.retired(),
			})
		}
	}
	return carriers
}

func (p host) Conditions(Time) joiner.Conditions {
	return joiner.Conditions{Lossy: p.pool.Lossy(), Congested: p.pool.Congested, AllFreeze: p.history.AllFreeze(), SlowTrip: p.pool.SlowTrip()}
}

func (p host) MayDial(by Time) bool {
	return p.pool.Budget.Certain().Free(by) > 0 || p.pool.Any(func(c *pool.Carrier) bool { return c.State == pool.Dialing })
}

func (p host) Froze(now Time, relay fleet.Relay) bool {
	e := p.history.Record.Lookup(now, relay.Addr)
	return e != nil && e.Outcome == dial.Froze
}

func (p host) Ping(now Time, on CarrierID)          { p.pool.Ping(now, p.link(on).Carrier) }
func (p host) Due(now, at Time) bool                { return p.due(now, at) }
func (p host) Replan()                              { p.dirty = true }
func (p host) Settled() bool                        { return !p.dirty }
func (p host) PausedSince() Time                    { return p.pool.SilentSince() }
func (p host) Worked() Time                         { return p.pool.Worked() }
func (p host) OnTrial() bool                        { return p.trial.link != nil }
func (p host) Terms() fleet.Account                 { return p.Invite().Account }
func (p host) CheckCarriers(now Time)               { p.probeAll(now) }
func (p host) Log(e report.Event)                   { p.log(e) }
func (p host) Traffic(e session.Event)              { p.outputs.Push(Output{Kind: Traffic, Session: e}) }
func (p host) LearnCard(card []byte) (uint16, bool) { return p.learnCard(card) }

func (p host) Send(on CarrierID, m carrier.Message) {
	l := p.link(on)
	p.send(l, m)
	l.watchTail(p.now, len(m.Payload))
}

func (p host) RepeatAfter(now Time, wait time.Duration) time.Duration {
	return p.repeatAfter(now, wait)
}

func (p host) HandleNote(now Time, core *session.Session, kind session.NoteKind, body []byte) {
	p.handleNote(now, core, kind, body)
}

func (p host) Welcomed(now Time, j *joiner.Join, w *join.Welcome) {
	l := p.link(j.Carrier)
	p.pool.RoundTrip(now, l.Carrier, j.Started)
	if l.Kind.Ordered() {
		l.Watch(now + tlsTail)
	}
	if p.dir.AddRelays(w.Substitutes) {
		p.log(report.Event{Name: report.RelaysUpdated})
		p.directoryChanged()
	}
	p.learnAdvice(now, w.Advice)
	p.learnLeads(now, w.Leads)
}

func (p host) Received(now Time, on CarrierID, size int) {
	l := p.link(on)
	p.hear(now, l, size)
	l.watchTail(now, size)
	l.bytesReceived += uint64(size)
}

// An Unsealer decrypts one carrier's packets outside the lock that guards the Pilot.
type Unsealer = joiner.Unsealer

// HandleUnsealed takes what arrived on a carrier and was last given to u.Unseal.
// It may overwrite the payloads, and does not keep them.
func (p *Pilot) HandleUnsealed(now Time, id CarrierID, u *Unsealer) {
	p.notice(now)
	p.handleMessages(now, id, u.Rest())
	p.joins.Deliver(now, id, u)
}

// probeAll asks the exits on every path.
func (p *Pilot) probeAll(now Time) {
	for _, s := range p.sessions.All() {
		s.Core.Probe(now)
	}
}

// planSessions closes the carriers once the last session has left.
func (p *Pilot) planSessions(now Time) {
	p.sessions.Plan(now)
	if !p.ended() {
		p.planSkipping(now)
		p.planTrial(now)
		p.planNotes(now)
		return
	}
	for len(p.links) > 0 {
		p.pool.Close(now, p.links[0].Carrier, string(p.sessions.Stopped()))
	}
}

func (p *Pilot) ended() bool { return len(p.sessions.All()) == 0 }
