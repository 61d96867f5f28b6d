package pool

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"syscall"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/joiner"
)

// An ID names a carrier. IDs count dials from 1.
type ID = joiner.CarrierID

// A State is a step in a carrier's life.
type State uint8

// The states.
const (
	Dialing State = iota // its handshake is under way
	Joining              // the relay answers, and no session has a path through it
	Active               // a session's packets pass
	Suspect              // the relay's answers or the exit's are overdue
	Failed               // the relay has been silent for longer than loss explains
	Closed
)

// A Path is what the sessions make of a carrier.
type Path uint8

// The kinds of Path.
const (
	NoPath Path = iota
	Delivers
	Silent
)

// Errors with which a driver ends a carrier for a reason of the machine's own.
var (
	// ErrNoRoute ends a dial of which no packet has left. It costs nothing.
	ErrNoRoute = errors.New("no route to the relay")
	// ErrRouteGone ends a carrier whose local address or route is no longer in use.
	ErrRouteGone = errors.New("the local address is gone")
)

// A Dial is what a carrier is made from.
type Dial struct {
	Relay fleet.Relay
	Kind  carrier.Kind
	Route dial.Route
	Lean  bool // its handshake is kept small
	// Patient has it repeat itself only once a second, and a quic one wait for Longer at first; see carrier.Options.
	Patient bool
	Longer  time.Duration
	// Wary has a patient spare given up before its first repeat, unless some relay still answers.
	Wary bool
	// Patience is how long it may go unanswered.
	Patience time.Duration
	// Again says that it is to clear the name of a relay that has restarted, and so is joined and validated even if data is saved.
	Again bool
}

// A Carrier is one connection to a relay, from its dial to its close.
type Carrier struct {
	ID ID
	Dial

	State   State
	Changed Time   // when it entered that state
	Reason  string // why it was closed

	Dialled    Time
	firstStamp uint32 // no decision depends on it, so it need not come from the seed
	Answered   bool   // its dial has had a first sign of the relay
	Confirmed  bool   // a message has arrived, so the relay has accepted it
	Heard      Time
	Received   uint64 // bytes of messages
	// Validated says that it has outlived a freeze allowance.
	Validated bool
	// Judged says that its failure has been held against its relay.
	Judged bool
	// Held says that it must send nothing for now; see turns.go.
	Held bool

	// The owner sets these.
	Path     Path
	Busy     bool           // a session has something to send through it, or awaits an answer
	Expected advice.Verdict // of its relay, from history and the fleet
	Home     bool           // it carries a trickle, and waits for no turn
	BeganBy  Time           // the packet that its relay first answered had left, if the driver can tell
	Vouched  bool           // it needs no validation
	Unfit    string         // why it should be replaced although its relay answers

	pass       dial.Pass
	unsent     bool // its first packet has yet to leave
	answeredAt Time
	detector
	validation
	width
	flow
}

// Up reports whether c's handshake is done and its socket open.
func (c *Carrier) Up() bool { return c.State != Dialing && c.State != Closed }

// Alive reports whether c's relay answers, as far as is known.
func (c *Carrier) Alive() bool { return c.Up() && c.State != Failed }

// Trusted reports whether c is not expected to freeze.
func (c *Carrier) Trusted() bool { return c.Validated || c.Expected == advice.Works }

// Unanswered reports whether c is a dial that has had no sign of its relay.
func (c *Carrier) Unanswered() bool { return c.State == Dialing && !c.Answered }

// Listening reports whether c is a dial that sends nothing more unless it is answered.
func (c *Carrier) Listening() bool {
	return c.Unanswered() && c.Kind == carrier.QUIC && c.Patience <= c.silentFor()
}

// Add counts a dial at the gate, and returns its carrier, or nil if the gate is shut.
func (p *Pool) Add(now Time, d Dial) *Carrier {
	pass, ok := p.Gate.Take(now, now+carrier.DialTimeout)
	if !ok {
		return nil
	}
	p.lastID, p.lastDial = p.lastID+1, now
	c := &Carrier{ID: p.lastID, Dial: d, Changed: now, Dialled: now, firstStamp: rand.Uint32(), pass: pass, unsent: true}
	if c.exposure = (exposure{of: c.ID, public: p.address.public, sure: now}); p.outage {
		c.unexcusedAt = Never
	}
	p.Carriers = append(p.Carriers, c)
	p.turns.speaker, p.turns.began = c, now
	return c
}

// helloTime is what making a hello can take on a busy machine.
const helloTime = 250 * time.Millisecond

// Started says that the gate is saved, and c's first packet is about to leave.
func (p *Pool) Started(now Time, c *Carrier) {
	c.Dialled, c.sure = now, now
}

// Left says that a dial's first packet has left. If that took long, its time runs from now.
func (p *Pool) Left(now Time, id ID) {
	p.Gate.Started(now)
	if c := p.Find(id); c != nil {
		if c.unsent = false; !c.Answered {
			c.Dialled = max(c.Dialled, now-helloTime)
		}
	}
}

// began returns the latest that the packet can have left which began c's flow.
func (c *Carrier) began() Time {
	if c.Answered && c.BeganBy > 0 {
		return min(c.BeganBy, max(c.Dialled+helloTime, c.answeredAt-c.least*7/8))
	}
	if c.Answered {
		// A handshake can be answered sooner than any ping, as by a proxy on the way.
		return max(min(c.Dialled+helloTime, c.answeredAt), c.answeredAt-c.least*7/8)
	}
	return c.Dialled + helloTime
}

// Answer says that c's dial has had its first sign of the relay.
func (p *Pool) Answer(now Time, c *Carrier) {
	if c.Answered {
		return
	}
	c.ofDial = true
	p.setAside(now, c) // it may have been repeated, perhaps from two addresses
	c.Answered, c.Judged, c.ofDial, c.sure, c.last = true, false, false, now, now
	c.answeredAt = now
	p.Gate.Settle(now, c.pass)
	p.owner.Counted()
	p.witness(now, c)
}

// Up says that c's dial has succeeded.
func (p *Pool) Up(now Time, c *Carrier) {
	if twin := p.Twin(c); twin != nil {
		p.Close(now, twin, "replaced")
	}
	if p.Answer(now, c); c.Kind == carrier.QUIC && now > c.answeredAt+helloTime {
		p.setAside(now, c) // it has asked again, perhaps from a new address
	}
	c.Heard, p.heard, p.answered, p.unheard, c.sent, c.watched = now, now, now, 0, now, now
	if c.restart(now); c.Kind == carrier.QUIC {
		c.sends(now)
	} else if !p.AllFreeze { // there a Hello waits for a pong
		c.first = now + p.jitter(joinFirst)
	}
	p.enter(now, c, Joining)
}

// Ended says that c's dial has failed, or that the carrier has ended.
func (p *Pool) Ended(now Time, c *Carrier, err error) {
	reason := err.Error()
	switch {
	case errors.Is(err, ErrNoRoute):
		p.Gate.Refund(c.pass)
		c.Answered, c.Judged = true, true // so that nothing of it is exposed
	case errors.Is(err, ErrRouteGone):
		if c.Judged = true; c.reborn > 0 && now < c.reborn+2*patientFor {
			p.Gate.Doubt(c.reborn) // the route may have gone before it set out
		}
	case errors.Is(err, context.DeadlineExceeded):
		reason = c.timeoutReason()
	case c.Unfit != "":
	case errors.Is(err, carrier.ErrRefused), p.othersWork(now, c), errors.Is(err, carrier.ErrCertificate) && p.Any((*Carrier).Alive):
		// While no relay answers, a wrong certificate may be a captive portal's.
		p.blame(now, c, dial.Unreachable)
	}
	if c.Alive() {
		c.Reason = reason
		p.enter(now, c, Failed)
	}
	refused := c.refusedBy(err)
	if p.Close(now, c, reason); refused {
		p.noteRefusal(c)
	}
}

// refusedBy reports whether err is a reset that came in place of the answer to c's SYN.
func (c *Carrier) refusedBy(err error) bool {
	givenUp := errors.Is(err, ErrRouteGone) || errors.Is(err, context.DeadlineExceeded)
	return c.Kind == carrier.TLS && (errors.Is(err, syscall.ECONNREFUSED) || c.Unanswered() && !givenUp)
}

func (c *Carrier) timeoutReason() string {
	if c.Answered {
		return "the handshake stalled"
	}
	return "no answer"
}

// Close forgets c, and has the owner close it.
func (p *Pool) Close(now Time, c *Carrier, reason string) {
	p.judgeClosed(now, c)
	c.ofDial = c.Unanswered()
	if p.setAside(now, c); c.Answered {
		p.Gate.Started(c.began())
	} else {
		// A new client's only flow would be excused for the next dial, and its user is waiting.
		if p.Gate.Settle(c.lastPacket(now), c.pass); c.ID > 1 || p.outage {
			p.Gate.Started(c.lastPacket(now))
		}
		p.lastUnanswered = now
	}
	p.owner.Counted()
	p.Carriers = slices.DeleteFunc(p.Carriers, func(o *Carrier) bool { return o == c })
	c.Reason = reason
	p.enter(now, c, Closed)
}

func (p *Pool) enter(now Time, c *Carrier, state State) {
	from := c.State
	if state == from {
		return
	}
	c.State, c.Changed = state, now
	switch {
	case c.Alive() && (from == Dialing || from == Failed):
		if p.outage {
			p.outage, p.ended = false, now
		}
		if from == Dialing {
			c.unexcusedAt = 0
		}
	case from != Dialing && from != Failed && !p.Any((*Carrier).Alive):
		p.reset = c.Reason != "" && c.Kind == carrier.TLS
		p.beginOutage(now)
	}
	p.owner.Changed(now, c, from)
}

// update moves c on to the state that the evidence calls for.
func (p *Pool) update(now Time, c *Carrier) {
	switch {
	case !c.Alive():
	case p.due(now, c.failsAt(p.InUse)):
		p.fail(now, c)
	case c.Path == Silent || p.overdue(c):
		p.enter(now, c, Suspect)
	case c.Path == NoPath:
		p.enter(now, c, Joining)
	default:
		p.enter(now, c, Active)
	}
}

func (p *Pool) fail(now Time, c *Carrier) {
	c.ignored = 0
	p.enter(now, c, Failed)
}

// Sent takes a packet that is about to leave on c. It reports whether it may,
// and whether Tick must follow.
func (p *Pool) Sent(now Time, c *Carrier) (allowed, tick bool) {
	if c.Held || !c.Up() {
		return false, false
	}
	if c.forgotten(now) {
		// The process was stopped, perhaps with a packet in hand that is a new flow now.
		p.Gate.Started(now)
		c.Held = true
		return false, true
	}
	if p.InUse || !p.SaveData {
		tick = p.watch(now, c)
	}
	if p.unheard == 0 {
		p.unheard = now
	}
	if now > c.sent+failAfter {
		c.rested = now - c.sent
	}
	if c.sent = now; c.Kind == carrier.QUIC {
		if c.sends(now); p.outage || !p.InUse {
			if !c.unexcused() && now > c.sure+outageAfter && p.Gate.Free(now) <= 1 {
				p.owner.Counted() // after a kill, this doubt would take the last place
			}
			c.unexcusedAt = now
		}
	}
	return true, tick
}

// watch starts c's time with a packet, if nothing else has, and reports whether it did.
func (p *Pool) watch(now Time, c *Carrier) (started bool) {
	if started = !p.InUse && !c.awaiting(); started && now >= c.watchTo {
		c.since = now
	}
	c.watched = now
	return started
}

// Heard takes an authentic packet from c's relay, and reports whether Tick must follow.
func (p *Pool) Heard(now Time, c *Carrier, size int) (tick bool) {
	tick = !c.Confirmed || !p.InUse || c.Held || c.State == Failed
	if !c.StillHeard(now) {
		c.heardSince = now
	}
	c.Confirmed, c.Heard, p.heard, p.unheard = true, now, now, 0
	if c.Received += uint64(size); !c.Validated {
		tick = p.countPassed(now, c, size) || tick
	}
	return tick
}
