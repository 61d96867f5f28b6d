package pool

import (
	"context"
	"errors"
	"math/rand/v2"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/joiner"
	"larchway.example/larchway/internal/pilot/ways"
	"larchway.example/larchway/internal/sys/sockerr"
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
	Name  string // the server name, which need not be the relay's own
	Hello carrier.Hello
	// Disguise is what Kind, Name and Hello were made from. Evasive says that it was chosen because others
	// freeze at every relay, so that the carrier is a test of it.
	Disguise carrier.Disguise
	Evasive  bool
	Route    dial.Route
	Uplink   dial.UplinkID // that the route leaves by
	Lean     bool          // its handshake is kept small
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
	Path        Path
	Busy        bool           // a session has something to send through it, or awaits an answer
	Expected    advice.Verdict // of its relay, from history and the fleet
	SingledOut  bool           // the fleet has found its address blocked, by some kind
	Home        bool           // it carries a trickle, and waits for no turn
	BeganBy     Time           // the packet that its relay first answered had left, if the driver can tell
	Repeated    bool           // its handshake made good a lost packet
	BehindProxy bool           // its TCP ends before the relay
	Vouched     bool           // it needs no validation
	Unfit       string         // why it should be replaced although its relay answers

	flow       *dial.Flow
	ending     dial.Ending
	unsent     bool // its first packet has yet to leave
	answeredAt Time
	sentinel   bool // see idle.go
	finishing  bool // it is held, but for the pings that it still owes
	unparked   Time // when it last sent again with nothing to vouch for it
	detector
	validation
	width
}

// Through reports whether c was dialled to r, at r's address.
func (c *Carrier) Through(r *fleet.Relay) bool { return ways.PlaceOf(&c.Relay) == ways.PlaceOf(r) }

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
	return c.Unanswered() && !c.Kind.Ordered() && c.Patience <= c.silentFor()
}

// SingleShot is the patience of a dial that is given up before its first repeat.
const SingleShot = 950 * time.Millisecond

// silentFor returns how long the dial waits before its first repeat, less a margin for timers.
func (d *Dial) silentFor() time.Duration {
	if d.Patient {
		return SingleShot + d.Longer
	}
	return d.Kind.FirstRepeat() - (time.Second - SingleShot)
}

// Add returns the carrier of a new dial, or nil if the budget does not allow one.
func (p *Pool) Add(now Time, d Dial) *Carrier {
	hop, _, _ := d.Relay.Hop()
	flow := p.Budget.Open(now, dial.Traits{Movable: d.Kind.Movable(), SilentFor: d.silentFor(), Proxied: d.Relay.Proxied(), Hopped: hop != "", Uplink: d.Uplink})
	if flow == nil {
		return nil
	}
	p.lastID++
	c := &Carrier{ID: p.lastID, Dial: d, Changed: now, Dialled: now, firstStamp: rand.Uint32(), flow: flow, unsent: true}
	p.Carriers = append(p.Carriers, c)
	p.turns.speaker, p.turns.began = c, now
	return c
}

// Started says that the count is saved, and c's first packet is about to leave.
func (p *Pool) Started(now Time, c *Carrier) {
	c.Dialled = now
	c.flow.Starts(now)
}

// Left says that a dial's first packet has left. If that took long, its time runs from now.
func (p *Pool) Left(now Time, id ID) {
	p.Budget.Hold(now)
	if c := p.Find(id); c != nil {
		c.flow.Left(now)
		c.unsent, c.Dialled = false, c.flow.Opened()
	} else {
		p.Budget.LeftLate(now)
	}
}

// Answer says that c's dial has had its first sign of the relay.
func (p *Pool) Answer(now Time, c *Carrier) {
	if c.Answered {
		return
	}
	c.Answered, c.Judged, c.answeredAt = true, false, now
	p.Budget.Answered(now, c.flow, c.BeganBy)
	p.timeAnswer(c)
	p.witness(now, c)
}

// Up says that c's dial has succeeded.
func (p *Pool) Up(now Time, c *Carrier) {
	if twin := p.Twin(c); twin != nil {
		p.Close(now, twin, "replaced")
	}
	p.Answer(now, c)
	c.Heard, p.heard, p.answered, p.unheard, c.watched = now, now, now, 0, now
	c.restart(now)
	if !c.Kind.Movable() {
		c.first = now + p.jitter(joinFirst)
	}
	p.awaitFirstPong(c)
	p.enter(now, c, Joining)
}

// Ended says that c's dial has failed, or that the carrier has ended.
func (p *Pool) Ended(now Time, c *Carrier, err error) {
	reason := err.Error()
	switch {
	case errors.Is(err, ErrNoRoute):
		c.Answered, c.Judged, c.ending = true, true, dial.Unsent
	case errors.Is(err, ErrRouteGone):
		c.Judged, c.ending = true, dial.RouteGone
	case errors.Is(err, context.DeadlineExceeded):
		reason = c.timeoutReason()
	case errors.Is(err, carrier.ErrUsedUp) && now > c.Dialled+dial.Window/(dial.Limit-1):
		c.Judged = true // a relay whose connections are shorter must rest, or it would take every dial
	case c.Unfit != "":
	case now < p.askedAgainBy(c): // its relay, or a NAT, has forgotten it in the outage
	case errors.Is(err, carrier.ErrRefused), p.othersWork(now, c), errors.Is(err, carrier.ErrCertificate) && p.Any((*Carrier).Alive):
		// While no relay answers, a wrong certificate may be a captive portal's.
		p.blame(now, c, dial.Unreachable)
	}
	if c.Alive() {
		c.Reason = reason
		if c.Kind.Movable() {
			p.noteMiss(now, c)
		}
		p.enter(now, c, Failed)
	}
	if c.refusedBy(err) {
		c.ending = dial.Refused
	} else if c.Up() && c.ending == dial.Dropped && !errors.Is(err, carrier.ErrUsedUp) && !errors.Is(err, carrier.ErrRefused) {
		c.ending = dial.Cut
	}
	p.Close(now, c, reason)
}

// refusedBy reports whether err is a reset that came in place of the answer to c's SYN.
func (c *Carrier) refusedBy(err error) bool {
	givenUp := errors.Is(err, ErrRouteGone) || errors.Is(err, context.DeadlineExceeded)
	return c.Kind.Transport() == carrier.TCP && (errors.Is(err, sockerr.ConnRefused) || c.Unanswered() && !givenUp)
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
	p.Budget.Closed(now, c.flow, c.ending)
	if !c.Answered {
		p.lastUnanswered = now
	}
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
		p.Budget.Works(now, c.flow)
	case from != Dialing && from != Failed && !c.Alive():
		if p.Budget.Abandoned(now, c.flow) {
			p.beginOutage(c.Reason != "" && c.Kind.Transport() == carrier.TCP)
		}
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
	p.noteMiss(now, c)
	p.enter(now, c, Failed)
}

// Sent takes a packet that is about to leave on c. It reports whether it may,
// and whether Tick must follow.
func (p *Pool) Sent(now Time, c *Carrier) (allowed, tick bool) {
	if c.Held || !c.Up() {
		return false, false
	}
	if c.flow.Forgotten(now) {
		// The process was stopped, perhaps with a packet in hand that is a new flow now.
		p.Budget.Hold(now)
		c.Held = true
		return false, true
	}
	if p.InUse || !p.SaveData {
		tick = p.watch(now, c)
	}
	if p.unheard == 0 {
		p.unheard = now
	}
	p.Budget.Sent(now, c.flow)
	return true, tick
}

// watch starts c's time with a packet, if nothing else has, and reports whether it did.
func (p *Pool) watch(now Time, c *Carrier) (started bool) {
	if started = !p.InUse && !c.awaiting(); started && now >= c.watchTo {
		c.since = now
	}
	c.watched = now
	if c.Kind.Ordered() && c.pinged == now && !p.InUse {
		c.watched++ // it follows that ping, whose pong may come while TCP still resends it
	}
	return started
}

// Heard takes an authentic packet from c's relay, and reports whether Tick must follow.
func (p *Pool) Heard(now Time, c *Carrier, size int) (tick bool) {
	tick = !c.Confirmed || !p.InUse || c.Held || c.State == Failed
	if !c.StillHeard(now) {
		c.heardSince = now
	}
	c.Confirmed, c.Heard, p.heard, p.unheard = true, now, now, 0
	c.Received += uint64(size)
	if !c.Validated {
		tick = p.countPassed(now, c, size) || tick
		c.flow.MayFreeze = !c.Validated
	}
	return tick
}
