package pilot

import (
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/dialer"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/session/health"
)

// Why a carrier is replaced although its relay answers.
const (
	unfitDraining  = "relay draining"
	unfitCutOff    = "cut off from the exit"
	unfitThrottled = "throttled"
	unfitNarrow    = "drops large packets"
)

const (
	// A relay is cut off from the exit once it has answered so many pings, for so
	// long, while the exit answered only through others.
	cutOffPongs, cutOffAfter = 4, 4 * time.Second
	// A carrier that returns after rejoinAfter joins afresh. That takes no longer than
	// a probe, and a Welcome says what has become of the session and of the relays.
	rejoinAfter = 20 * time.Second
)

// A link is one of the pool's carriers, with what the sessions make of it.
type link struct {
	*pool.Carrier
	errand      dialer.Errand
	history     []change
	path        session.PathStatus // of its newest join
	revivedAt   Time               // when it last came back from a failure
	bunchAt     Time               // when its latest bunch of pongs began
	askedExitAt Time               // when an idle session's heartbeat last followed its keep-alive

	// silentPongs have come since silentAt, while its paths were down and others were not.
	silentPongs int
	silentAt    Time
	askedAt     Time // when an idle session last asked the exit for its sake
	share       share

	backup      bool // see uplinks.go
	backupSince Time
	demotedTo   Time // the system has just come to prefer another uplink to its own

	bytesSent, bytesReceived uint64 // of session packets
}

func (p *Pilot) link(id CarrierID) *link {
	for _, l := range p.links {
		if l.ID == id {
			return l
		}
	}
	return nil
}

// paused reports whether sessions must leave l alone. Pings tell whether a quic
// carrier is back, but TCP may be about to deliver what it holds.
func (l *link) paused() bool {
	return l.Held || l.AwaitsAddress() || l.State == pool.Failed && l.Kind.Movable()
}

// cutOffAfter is longer for an ordered carrier, which can hold a packet up for seconds.
func (l *link) cutOffAfter() time.Duration {
	if l.Kind.Ordered() {
		return 5 * cutOffAfter
	}
	return cutOffAfter
}

// retired reports whether l should be used only while no other delivers.
func (l *link) retired() bool { return l.backup || l.Unfit != "" && l.Unfit != unfitCutOff }

// planCarriers tells the pool what the sessions know, and the sessions what the pool decides.
func (p *Pilot) planCarriers(now Time) {
	for _, l := range p.links {
		p.readPaths(now, l)
	}
	if p.activity.saveData {
		p.planSaving(now)
	}
	conditions := pool.Conditions{
		InUse: !p.due(now, p.idleAt()), AllFreeze: p.history.AllFreeze(), SaveData: p.activity.saveData,
		ExitSilent: p.sessions.Troubled(), WantPongs: p.sessions.NeedsPongs(), NextDial: pool.Never,
		DialsFirst: p.pool.Outage() && p.situation(now).NeedsParkedPlaces(), Freezes: p.pool.Outage() && p.situation(now).Freezes(),
	}
	if !p.ended() {
		conditions.InUse = p.userWaits(now) || conditions.InUse
		conditions.Backlogged, conditions.Rate = p.sessions.Backlogged(), p.speed.rate
		conditions.Congested, conditions.AskBy = p.sessions.Overloaded() && !p.comparesForBulk(), p.sessions.Lead().Heard()+session.KeepAlive
		conditions.WantPongs = conditions.WantPongs && (!conditions.Congested && !conditions.AllFreeze || p.sessions.TakeoverAwaitsPongs())
	}
	if p.next.Wanted {
		conditions.NextDial = p.next.At
	}
	p.wake = min(p.wake, p.pool.Tick(now, conditions))
	p.planUplinks(now)
	for _, l := range slices.Clone(p.links) {
		if l.Unfit == "" && p.pool.Narrow(l.Carrier) {
			p.retireNarrow(now, l)
		}
		p.tellPaths(now, l)
		l.record(now)
		if l.Unfit == unfitDraining && p.pool.Any(func(c *pool.Carrier) bool { return c.State == pool.Active && c.Unfit == "" }) {
			p.pool.Close(now, l.Carrier, l.Unfit)
		}
	}
}

// retireNarrow turns to TCP, which finds a path's size by itself, once no quic carrier passes large packets.
func (p *Pilot) retireNarrow(now Time, l *link) {
	p.retire(now, l, unfitNarrow)
	// Once a second is narrow too, one that has yet to be tested is no reason to spend more dials on its kind.
	again := slices.ContainsFunc(slices.Concat(p.links, p.closed), func(o *link) bool {
		return o != l && o.Unfit == unfitNarrow && now < o.Changed+dial.Window
	})
	if !p.pool.Any(func(c *pool.Carrier) bool {
		return !c.Kind.Ordered() && c.Alive() && c.Unfit == "" && (!again || c.Wide(now))
	}) {
		p.history.Record.Shun(now, l.Kind.Transport())
	}
}

// readPaths sums up l's joins. A session in trouble counts only if no other can
// tell, as the fault may be its exit's.
func (p *Pilot) readPaths(now Time, l *link) {
	was, lost, worked := l.Path, false, Time(0)
	l.Path, l.Busy = pool.NoPath, false
	for _, j := range p.joins.On(l.ID) {
		status, joined := j.Status()
		down := status.State == session.Benched || status.State == session.Abandoned
		switch {
		case !joined:
		case !down && l.Path == pool.NoPath, down && (l.Path == pool.NoPath || !j.Group.Troubled):
			l.Path = [...]pool.Path{pool.Delivers, pool.Silent}[status.State/session.Benched]
		case !down && !lost:
			l.Path = pool.Delivers
		}
		if joined {
			l.Used(j.Group.Core.LastActive())
			l.path, worked = status, max(worked, status.Worked)
		}
		overdue := status.State == session.Abandoned || !joined && now > j.OverdueAt()
		lost = lost || (down || overdue) && !j.Group.Troubled
		// While an exit is silent each carrier tries once, and then one does for all.
		l.Busy = l.Busy || !overdue && (!joined || (status.Awaiting || down) && !j.Group.Troubled && l.Unfit != unfitCutOff) ||
			j.Group.Troubled && (l.Ponged() < j.Group.Changed || !l.Held && status.State == session.Benched)
	}
	// An idle session asks no abandoned path, and its relay must not be blamed for a silence in which nobody asked.
	if lost && l.path.State == session.Abandoned && l.Alive() && l.Unfit == "" && !p.pool.InUse && !p.pool.Congested {
		l.Busy = true
		if !l.Held && p.due(now, l.askedAt+health.MinGap) {
			l.askedAt = now
			p.probeAll(now)
		}
	}
	p.pool.RoundTrip(now, l.Carrier, worked) // a carrier that this revives may drop its joins
	switch {
	case !lost:
		l.silentPongs, l.silentAt = 0, now
		if l.Unfit == unfitCutOff && l.Path == pool.Delivers {
			l.Unfit = ""
		}
	case l.silentPongs >= cutOffPongs && l.Unfit == "" && now > l.silentAt+l.cutOffAfter() && !p.pool.Congested:
		p.retire(now, l, unfitCutOff)
	}
	// Whether the relay or the exit is to blame shows in who else answers.
	if l.Path == pool.Silent && was == pool.Delivers && l.Alive() && !p.pool.Congested {
		l.Check(now)
		if p.pool.InUse && !p.sessions.Troubled() && now > p.sessions.Lead().Heard()+2*l.path.RTT {
			p.probeAll(now)
		}
	}
}

// tellPaths gives l's status to the sessions that have a path through it.
func (p *Pilot) tellPaths(now Time, l *link) {
	for _, j := range p.joins.On(l.ID) {
		if j.Keys == nil {
			continue
		}
		core := j.Group.Core
		core.PausePath(now, j.Path, l.paused())
		core.PlacePath(now, j.Path, session.UplinkID(l.Uplink), p.uplinks.both && l.backup && l.Trusted() && l.Unfit == "")
		if l.Trusted() {
			core.ProvePath(now, j.Path)
		}
		// A carrier that waits for its turn would hide from a session that its exit is silent.
		// One that was silent before the exit last answered through another shows nothing of that.
		hides := l.Held && p.pool.Any(func(c *pool.Carrier) bool {
			telling := c.Path == pool.Silent && c.Changed > core.Worked() && c.Ponged() > max(c.Changed, core.LastHeard())
			return !c.Held && c.Alive() && telling && !p.pool.Any(speaks)
		})
		// A successor's few packets would otherwise be gone before the session turned to it.
		succeeded := p.pool.Any(func(c *pool.Carrier) bool { return c.Succeeds(l.Carrier) })
		if j.State != session.Abandoned && (hides || succeeded || l.paused() && !l.Alive()) {
			core.AbandonPath(now, j.Path)
			p.dirty = true
		}
	}
}

func speaks(c *pool.Carrier) bool { return !c.Held && c.State == pool.Active }

func (p *Pilot) dropJoins(now Time, l *link) {
	for _, j := range slices.Clone(p.joins.On(l.ID)) {
		p.joins.Drop(now, j)
	}
}

// dropOldQuestions has them asked again. TCP may be about to deliver answers that their exits have long forgotten.
func (p *Pilot) dropOldQuestions(now Time, l *link) {
	for _, j := range slices.Clone(p.joins.On(l.ID)) {
		if j.Keys == nil && j.Intent != join.Resume && now > j.Started+rejoinAfter {
			p.joins.Drop(now, j)
		}
	}
}

// retire has l replaced although its relay answers.
func (p *Pilot) retire(now Time, l *link, why string) {
	l.Unfit, p.dirty = why, true
	for _, j := range p.joins.On(l.ID) {
		if j.Keys != nil && l.retired() {
			j.Group.Core.RetirePath(now, j.Path)
		}
	}
}

// handleMessages takes what an Unsealer left as it was.
func (p *Pilot) handleMessages(now Time, id CarrierID, msgs []carrier.Message) {
	l := p.link(id)
	for _, m := range msgs {
		if l == nil || !l.Up() {
			return
		}
		if m.Type == carrier.Pong || m.Type == carrier.MoreFiller {
			p.hear(now, l, len(m.Payload))
		} else if !p.onlyWarns(now, l, m) {
			p.hear(now, l, 0)
		}
		switch m.Type {
		case carrier.Data:
			if !p.joins.Handle(now, id, m.Exit, m.Payload) {
				p.sessions.HandleStray(now, m.Exit, m.Payload)
			}
			continue
		case carrier.Pong:
			p.handlePong(now, l, m.Payload)
		case carrier.MoreFiller:
			l.GotFiller()
		case carrier.Moved:
			p.pool.Moved(now, l.Carrier, m.Payload)
		case carrier.Overdue:
			p.pool.Overdue(now, l.Carrier, m.Payload)
		case carrier.NoExit:
			p.sessions.HandleNoExit(now, id, m.Exit)
		case carrier.Exits:
			p.handleExits(now, m.Payload)
		case carrier.Draining:
			if l.Unfit != unfitDraining {
				p.retire(now, l, unfitDraining)
			}
		}
		p.dirty = true
	}
}

// onlyWarns reports whether m is word of a lost exit, to a session that has no user waiting. To count it as
// heard would have every carrier of every such session pinged, just when the others are failing over.
func (p *Pilot) onlyWarns(now Time, l *link, m carrier.Message) bool {
	if p.pool.InUse || p.ended() || !l.Confirmed || l.State != pool.Active {
		return false
	}
	return m.Type == carrier.Data && join.LooksLikeNotice(m.Payload) || m.Type == carrier.NoExit && p.sessions.Lead().AwaitsItsTurn(now)
}

func (p *Pilot) hear(now Time, l *link, size int) {
	if now > l.Heard+rejoinAfter {
		p.dropOldQuestions(now, l)
	}
	p.speed.bytes += uint64(size)
	p.dirty = p.pool.Heard(now, l.Carrier, size) || p.dirty
}

func (p *Pilot) handlePong(now Time, l *link, payload []byte) {
	source := l.Source()
	if !p.pool.Pong(now, l.Carrier, payload) || !l.Up() || p.ended() {
		return
	}
	l.silentPongs++
	// The client is where all its relays say that it is.
	public := l.Source().Addr()
	elsewhere := func(c *pool.Carrier) bool {
		return c.Alive() && c.Source().IsValid() && !c.Relay.Proxied() && c.Source().Addr() != public
	}
	if source != l.Source() && !l.Relay.Proxied() && l.Uplink == p.pool.Main() && !p.pool.AnyOn(l.Uplink, elsewhere) {
		p.history.Record.Locate(public)
	}
	// TCP delivers an outage's pongs all at once. No probe that the exit could have answered went with those.
	if !l.Kind.Ordered() || l.State != pool.Failed && l.Ponged() >= l.revivedAt {
		p.sessions.HandlePong(now, failover.Pong{On: l.ID, PathFailed: l.path.State == session.Abandoned, Bunched: l.bunched(now)})
	}
	for _, s := range p.sessions.All() {
		if !l.Kind.Ordered() {
			s.Core.NoteQueue(now, p.pool.Queue(now))
		}
		// An idle session's heartbeat follows a keep-alive on the same carrier, so that it wakes no other.
		if !p.pool.InUse && !l.Sentinel() && now > max(s.Heard(), p.roundAt)+p.heartbeatAfter(l) {
			s.Core.HeartbeatOn(now, l.path.ID)
			defer func() { p.roundAt, l.askedExitAt = now, now }()
		}
	}
}

// bunched takes a pong, and reports whether TCP may have held it along with the last. A loss holds up all
// that follows it, and while TCP recovers from a failure, it does so for a round trip at a time.
func (l *link) bunched(now Time) bool {
	const together, recovery = 2 * time.Millisecond, 10 * time.Second
	recovering := l.revivedAt > 0 && now < l.revivedAt+recovery
	if l.Kind.Ordered() && (now < l.bunchAt+together || recovering && l.Ponged() < l.bunchAt) {
		return true
	}
	l.bunchAt = now
	return false
}

// heartbeatAfter returns how long after the last heartbeat another may follow l's keep-alive.
func (p *Pilot) heartbeatAfter(l *link) time.Duration {
	switch {
	case p.pool.Any((*pool.Carrier).Sentinel):
		// If the next keep-alive is lost, there may be no room to ask another carrier before the exit misses the session.
		return time.Second
	case l.askedExitAt == p.roundAt || p.pool.SaveData:
		return session.KeepAlive / 2
	}
	return session.KeepAlive * 5 / 6 // the carrier that had the last has missed its turn
}

func (p *Pilot) maySend(now Time, l *link) bool {
	allowed, tick := p.pool.Sent(now, l.Carrier)
	p.dirty = p.dirty || tick
	return allowed
}

func (p *Pilot) send(l *link, m carrier.Message) {
	if p.maySend(p.now, l) {
		owner{p}.Send(l.Carrier, m)
	}
}

// repeatAfter returns how long to wait before repeating a question, given the
// wait that loss alone would call for. Its answer may still be in a queue.
func (p *Pilot) repeatAfter(now Time, wait time.Duration) time.Duration {
	wait = max(wait, min(p.pool.Queue(now)/2, 2*time.Second))
	return wait*7/8 + time.Duration(p.rng.Int64N(int64(wait/4)+1))
}

func (p *Pilot) logLink(l *link, name report.EventName, reason string) {
	e := report.Event{Name: name, Carrier: uint32(l.ID), Relay: l.Relay.Addr.String(), Kind: l.Kind.String(), Reason: reason}
	e.ServerName, e.Hello, e.Uplink = l.Disguise.Name, l.unusualHello(), l.Route.Device
	if l.errand != dialer.NoErrand {
		e.Relay, e.Kind = "", [...]string{dialer.FetchRelays: "mirror", dialer.FindPrefix: "dns", dialer.AskAdvice: "advice"}[l.errand]
	}
	p.log(e)
}
