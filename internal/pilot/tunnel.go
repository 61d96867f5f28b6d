package pilot

import (
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// goodbyeWait is how long a goodbye is repeated.
	goodbyeWait = time.Second
	// askEvery is the pause between questions about the primary.
	askEvery = 300 * time.Millisecond
)

// A tunnel is a session core, and whichever session and epoch it now serves.
// It outlives them: streams that were never sent move on to the next.
type tunnel struct {
	core     *session.Session
	paths    []*joint // the accepted joints; none unless serving
	lastPath session.PathID
	streams  int // not yet done, the unsent included

	key         *join.StaticKey
	proof       []byte
	id          join.SessionID
	exit        uint16 // the primary
	epoch       uint32 // 0 until an exit accepts the session
	ticket      join.Ticket
	firstStream session.StreamID
	// search is set while the tunnel looks for an exit, and nil while one serves it.
	search *search

	generation     uint32
	standby        uint16
	standbyMissing bool

	entered   Time // when this epoch began
	heard     Time // the primary's last authentic word
	notBefore Time // the primary asked for no Hello until then

	troubled bool // no path delivers
	changed  Time // when that last changed
	missed   bool // it has been in use since, so a user may be waiting however idle it now looks
	absence
	inquest

	draining  bool
	leaveBy   Time // set once it has said goodbye
	announced bool // this epoch's exit knows which relay list the client has
}

// An inquest is the state of the questions about one silence of the primary.
type inquest struct {
	arbiter
	of      Time    // the value of heard that it is about
	opened  reading // the relays' answers when it began
	nextAsk Time
	cutOff  bool          // these relays may be the trouble
	ease    time.Duration // as last ruled
	// Until these times, a relay's word stands that it cannot reach that exit.
	noPrimary, noStandby Time
}

func (p *Pilot) lead() *tunnel { return p.tunnels[len(p.tunnels)-1] }

func (p *Pilot) logSession(t *tunnel, e report.Event) {
	e.Draining = t.draining
	p.log(e)
}

func (p *Pilot) addTunnel(now Time, first []uint16) *tunnel {
	t := &tunnel{core: session.New(now, session.Config{Role: session.Client, Pool: p.pool, Seed: p.rng.Uint64()})}
	t.core.SetThrifty(p.thrifty)
	p.tunnels = append(p.tunnels, t)
	p.beginSession(t, first)
	return t
}

// beginSession looks for an exit to start a new session, trying first those named.
func (p *Pilot) beginSession(t *tunnel, first []uint16) {
	var seed [16]byte
	for i := 0; i < len(seed); i += 8 {
		binary.LittleEndian.PutUint64(seed[i:], p.rng.Uint64())
	}
	t.key = join.NewKey(sha256.Sum256(seed[:]))
	t.id = t.key.Session()
	t.proof = p.dir.Prove(t.id)
	t.epoch, t.generation, t.ticket, t.absence = 0, 0, join.Ticket{}, absence{}
	p.beginSearch(t, join.Start, first...)
}

// leaveEpoch is irrevocable: nothing more is heard from the primary.
func (p *Pilot) leaveEpoch(now Time, t *tunnel) {
	for _, l := range p.links {
		l.recallPath()
	}
	t.paths = nil
	t.core.Detach(now)
	p.dropJoints(now, t, anyJoint)
}

// endSession resets the streams that were sent, and starts again.
func (p *Pilot) endSession(now Time, t *tunnel, name report.EventName, reason session.Reason, finals []session.Final, why string) {
	p.logSession(t, report.Event{Name: name, Exit: t.exit, Epoch: uint64(t.epoch), Reason: why})
	p.expired = name == report.SessionExpired
	p.leaveEpoch(now, t)
	t.core.Restart(now, reason, finals)
	p.beginSession(t, nil)
}

func (p *Pilot) takeOver(now Time, t *tunnel) {
	t.overdue = now > t.deadline() && t.core.LastHeard() <= t.entered
	p.leaveEpoch(now, t)
	if t.generation == 0 {
		p.beginSearch(t, join.Takeover) // a copy may exist that was not yet announced
	} else {
		p.beginSearch(t, join.Takeover, t.standby)
	}
}

// enterEpoch makes j's exit the primary.
func (p *Pilot) enterEpoch(now Time, j *joint, w join.Welcome, keys *join.Keys, finals []session.Final) {
	t := j.tunnel
	p.dropJoints(now, t, anyJoint)
	t.search, t.exit, t.ticket = nil, j.exit, w.Ticket
	t.epoch, t.entered = t.epoch+1, now
	t.generation, t.standby, t.standbyMissing, t.ease = 0, 0, false, 0
	t.heard, t.notBefore, t.announced, t.cutOff = now, 0, false, false
	p.refusal, p.expired = "", false

	name := report.SessionStarted
	if j.intent == join.Takeover {
		name = report.Failover
		t.core.Restart(now, session.ReasonFailover, finals)
	}
	p.logSession(t, report.Event{Name: name, Exit: t.exit, Epoch: uint64(t.epoch)})
	t.core.SetThrifty(p.thrifty)
	p.addPath(now, j, keys)
}

func (p *Pilot) handleWelcome(now Time, j *joint, w join.Welcome, keys *join.Keys) {
	t := j.tunnel
	switch {
	case w.Verdict == join.Revoked:
		p.revoke(now, w.Reason)
	case t.search != nil:
		p.handleSearchAnswer(now, j, w, keys)
	case j.intent == join.Ask:
		if w.Verdict == join.Answer {
			t.hear(t.generation > 0 && j.exit == t.standby, w)
			if t.ease > 0 && t.willing > 0 {
				t.core.Probe(now)
			}
		}
		p.dropJoints(now, t, func(o *joint) bool { return o.intent == join.Ask && o.exit == j.exit })
		t.nextAsk = now + p.repeatAfter(now, askEvery+min(p.answers.since(t.opened).time/4, time.Second))
	default:
		p.handleResumeAnswer(now, j, w, keys)
	}
}

func (p *Pilot) handleResumeAnswer(now Time, j *joint, w join.Welcome, keys *join.Keys) {
	t := j.tunnel
	if t.leaveBy != 0 && w.Verdict != join.Accepted {
		t.leaveBy = now // the goodbye has arrived
		return
	}
	switch w.Verdict {
	case join.Accepted:
		if t.heard = now; w.News && !t.core.Delivering() {
			t.core.YieldToNotes(now, true)
		}
		p.addPath(now, j, keys)
	case join.NotHere, join.Stale:
		p.takeOver(now, t)
	case join.Expired:
		p.leaveEpoch(now, t)
		p.beginSearch(t, join.Resume, t.exit)
		p.handleSearchAnswer(now, j, w, keys)
	case join.Refused:
		p.refusal = w.Reason
		p.endSession(now, t, report.SessionLost, session.ReasonRevoked, nil, w.Reason)
	default:
		t.heard, t.lost, t.notBefore = now, now, now+p.retryWait(w)
	}
}

// retryWait spreads out the clients that were all told the same wait.
func (p *Pilot) retryWait(w join.Welcome) time.Duration {
	wait := min(max(w.Wait, 100*time.Millisecond), 10*time.Second)
	return p.between(wait, wait*5/4)
}

func (p *Pilot) planTrouble(now Time) {
	troubled := false
	for _, t := range p.tunnels {
		if is := !t.core.Delivering() && t.leaveBy == 0; is != t.troubled {
			t.troubled, t.changed, t.missed = is, now, false
			p.reopenInquest(now, t)
		}
		troubled = troubled || t.troubled
	}
	switch {
	case troubled && !p.troubled:
		p.answers.last = now - muteAfter // the first pong proves no stretch of time
	case !troubled && p.troubled && len(p.tunnels) > 0 && p.lead().waiting:
		p.recovered = now
	}
	p.troubled = troubled
}

func (p *Pilot) reopenInquest(now Time, t *tunnel) {
	t.inquest = inquest{of: t.heard, opened: p.answers.reading}
	p.dropJoints(now, t, func(j *joint) bool { return j.intent == join.Ask })
}

// cutOff reports whether relays answer, but others should be tried to reach an exit.
func (p *Pilot) cutOff() bool {
	return slices.ContainsFunc(p.tunnels, func(t *tunnel) bool { return t.cutOff })
}

// matchPong has a primary that may be taken for dead probed once for each pong, as
// the arbiter assumes. An abandoned path, or an old Hello, asks only once a second.
func (p *Pilot) matchPong(now Time, l *link) {
	for _, t := range p.tunnels {
		accused := t.testimony == standbySaysDead || t.testimony == othersSayDead
		unheard := t.testimony == nobodyKnows && l.state == report.Abandoned && p.wantsPongs() && !p.congested(now)
		if t.troubled && t.search == nil && t.ease == 0 && (accused || unheard) {
			t.core.Probe(now)
			for _, j := range l.joints {
				if j.tunnel == t && j.intent == join.Resume && j.hello != nil {
					j.nextHello = now
				}
			}
		}
	}
}

// exitSilent reports whether the exit is silent, and the relays may not be.
// Links on trial that answer no ping have more likely frozen.
func (p *Pilot) exitSilent(now Time) bool {
	t := p.lead()
	proven := slices.ContainsFunc(p.links, func(l *link) bool { return l.proven && p.alive(now, l) })
	return t.epoch > 0 && (t.search != nil || t.troubled && (proven || p.answers.since(t.opened).pongs > 0))
}

func (p *Pilot) planTunnel(now Time, t *tunnel) {
	p.planLapse(now, t)
	switch {
	case p.planLeaving(now, t):
		return
	case t.epoch > 0 && t.troubled && p.due(now, max(t.heard+giveUpAfter, p.woke+wakeGrace)):
		p.endSession(now, t, report.SessionExpired, session.ReasonExpired, nil, "no exit could be reached in time")
	case t.search != nil:
		p.planSearch(now, t)
	default:
		if t.troubled {
			p.planInquest(now, t)
		}
		if t.search == nil && p.due(now, t.notBefore) {
			p.greet(now, t, t.exit, join.Resume, 0)
		}
		p.planNotes(now, t)
	}
	t.core.Ease(p.ease(t))
	p.planHellos(now, t)
	p.planWaiting(now, t)
}

func (p *Pilot) planInquest(now Time, t *tunnel) {
	if t.of != t.heard {
		p.reopenInquest(now, t)
	}
	t.gone = p.exitsGone(now, t)
	t.missed = t.missed || !t.core.Idle()
	r := t.rule(p.answers.since(t.opened), t.missed, t.core.Swamped())
	if t.cutOff, t.ease = r.tryOtherRelays, r.ease; r.takeOver {
		p.takeOver(now, t)
		return
	}
	if !r.askStandby || !p.due(now, t.nextAsk) {
		return
	}
	if t.generation > 0 {
		p.greet(now, t, t.standby, join.Ask, 0)
	}
	if r.askOthers || t.generation == 0 {
		p.dir.WantExits(now)
		witnesses := p.witnesses(t)
		p.dropJoints(now, t, func(j *joint) bool {
			return j.intent == join.Ask && j.exit != t.standby && !slices.Contains(witnesses, j.exit)
		})
		for _, exit := range witnesses {
			p.greet(now, t, exit, join.Ask, 0)
		}
	}
}

// exitsGone reports whether no relay reaches t's primary, and relays are saying
// just now that they reach neither it nor the standby. A starved exit would be
// heard by some of them, some of the time.
func (p *Pilot) exitsGone(now Time, t *tunnel) bool {
	reaches := func(l *link) bool { return p.alive(now, l) && l.confirmed && !l.held && !l.noExit }
	return now < t.noPrimary && (t.generation == 0 || now < t.noStandby) && !slices.ContainsFunc(p.links, reaches)
}

// witnesses returns the exits to ask beside the standby: the two best ranked,
// and the next two whenever those have been silent for long.
func (p *Pilot) witnesses(t *tunnel) []uint16 {
	const atOnce = 2
	others := slices.DeleteFunc(p.dir.Ranked(t.id), func(e uint16) bool { return e == t.exit || e == t.standby })
	if len(others) <= atOnce {
		return others
	}
	first := atOnce * int(p.answers.since(t.opened).time/exitPatience) % len(others)
	return []uint16{others[first], others[(first+1)%len(others)]}
}

// planLeaving says goodbye once t has no more work, and reports whether t is leaving.
func (p *Pilot) planLeaving(now Time, t *tunnel) bool {
	if t.leaveBy == 0 {
		// Calls stay with a draining exit until the next one is ready for them.
		done := p.stopped != "" || t.draining && (t.troubled || p.lead().search == nil)
		cut := p.stopped != "" && (t.troubled || p.due(now, p.stopBy))
		if !done || t.streams > 0 && !cut {
			return false
		}
		t.core.SetNote(now, join.NoteGoodbye, []byte{0})
		if p.stopped == "" {
			p.probeAll(now) // t will be gone before it can tell that a link froze
		}
		t.leaveBy = now + min(goodbyeWait, 50*time.Millisecond+5*t.core.Stats().RTT)
		if t.troubled {
			t.leaveBy = max(now, 1)
		}
	}
	if p.due(now, t.leaveBy) || t.core.NoteDelivered(join.NoteGoodbye) {
		p.removeTunnel(now, t)
	}
	return true
}

func (p *Pilot) removeTunnel(now Time, t *tunnel) {
	p.leaveEpoch(now, t)
	t.core.Fail(now, session.ReasonClosed)
	p.drainEvents(now, t)
	stats := t.core.Stats()
	p.past.sent += stats.PayloadSent
	p.past.received += stats.PayloadReceived
	t.core.Close()
	p.tunnels = slices.DeleteFunc(p.tunnels, func(o *tunnel) bool { return o == t })
	if p.dirty = true; len(p.tunnels) == 0 {
		for _, l := range p.openLinks() {
			p.close(now, l, string(p.stopped))
		}
	}
}

// drainEvents acts on the core's events, and passes on those about traffic.
func (p *Pilot) drainEvents(now Time, t *tunnel) {
	for e, ok := t.core.PollEvent(); ok; e, ok = t.core.PollEvent() {
		switch e.Kind {
		case session.PathChanged:
			if j := t.jointOf(e.Path); j != nil {
				j.state, p.dirty = e.State, true
			}
		case session.PathClosed:
			if j := t.jointOf(e.Path); j != nil {
				p.dropJoint(now, j)
			}
		case session.NoteReceived:
			if t.search == nil {
				p.handleNote(now, t, e.Note, e.Data)
			}
		default:
			p.outputs.Push(Output{Kind: Traffic, Session: e})
			if e.Kind == session.StreamDone {
				t.streams--
				p.dirty = p.dirty || t.draining || p.stopped != ""
			}
		}
	}
}
