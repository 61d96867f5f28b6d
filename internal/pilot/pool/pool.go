// Package pool keeps a client's carriers: it probes them, decides when one has
// failed and whose fault that is, and says which may send.
//
//	Dialing → Joining → Active ⇄ Suspect → Failed → Closed
//	                       ↑──────────────────┘ a fresh round trip
//
// A carrier's liveness is a matter between the client and the relay. It outlives
// joins, drains and takeovers, and an exit's silence does not touch it.
//
// A [Pool] does no I/O and reads no clock. Inputs only record what happened, and
// [Pool.Tick] acts on it. To follow a carrier, read carrier.go (its states),
// detector.go (its probes), stall.go, slowroute.go, pauses.go, validate.go, width.go, verdict.go (whose fault), and then
// turns.go, idle.go, parked.go and uplinks.go (which may send). What a censor may count of it is
// left to a [dial.Budget], which the pool tells of every flow.
package pool

import (
	"math"
	"math/rand/v2"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/ways"
)

// Time is a reading of a monotonic clock that also runs during sleep.
type Time = dial.Time

// Never is the time of a timer that is not set.
const Never Time = math.MaxInt64

// Size is how many carriers are open at once, failed ones and dials included.
const Size = 4

// congestionMemory is how long a queue is believed in while nothing arrives.
const congestionMemory = 40 * time.Second

// An Owner is told what a Pool decides. It must not call Tick or Close meanwhile.
type Owner interface {
	// Send sends a message of the Pool's own.
	Send(c *Carrier, m carrier.Message)
	// Changed follows each change of c.State. On Closed, the socket must be closed.
	Changed(now Time, c *Carrier, from State)
	// Judged gives the outcome of a carrier at its relay.
	Judged(now Time, c *Carrier, outcome dial.Outcome)
}

// Conditions are what a Pool is told of the rest of the client at each Tick.
type Conditions struct {
	// InUse is set while a user relies on the carriers. All are then watched, and
	// otherwise only kept alive.
	InUse bool
	// Congested says that a queue delays every carrier, and more probes would add to it.
	Congested bool
	// AllFreeze says that every carrier freezes, so that each byte counts.
	AllFreeze bool
	// DialsFirst says that an outage's dials need the places that a parked flow would take.
	DialsFirst bool
	// Freezes says that some carriers freeze on this network, so that dials are scarce.
	Freezes bool
	// SaveData leaves spares to be validated by the traffic itself, and an idle
	// session's packets to be followed up by the session.
	SaveData bool
	// ExitSilent asks for steady pings, in which patience with an exit is counted,
	// and WantPongs for dense ones, to tell its silence from loss.
	ExitSilent, WantPongs bool
	// Backlogged says that one end has more to send than the carriers take.
	Backlogged bool
	// Rate is how many bytes a second all carriers have brought of late.
	Rate float64
	// AskBy is when the exit starts to count an idle session's five minutes, unless it hears from it.
	AskBy Time
	// NextDial is when the next dial is planned, or Never.
	NextDial Time
}

// A Pool is a client's carriers.
type Pool struct {
	// Carriers are the open ones, each through a different relay, but for a dial beside a failed one.
	Carriers []*Carrier
	// Budget says when a new flow may start.
	Budget *dial.Budget
	// Preferred is the uplink that the system would use. The owner sets it.
	Preferred dial.UplinkID

	uplink *dial.Uplink
	owner  Owner
	random *rand.Rand
	Conditions
	bare time.Duration // some carrier's round trip, from before any queue
	// slowTrip is the round trip of a link that is known to be slow, or zero; see slowroute.go.
	slowTrip time.Duration
	loss     lossRate
	turns    turns

	lastID         ID
	backlogFrom    Time
	worked         Time         // when the latest round trip began, on any carrier
	answered       Time         // when one last ended, or a dial succeeded
	heard          Time         // from any relay
	unheard        Time         // the first packet sent since then
	resumed        Time         // when the process last woke from a pause
	overrun        Time         // when a queue last kept every carrier failed
	sparedTo       Time         // the pings of short last calls will have been earned again then
	stallsUntil    Time         // the link is known to stall until then; see stall.go
	convalescent   bool         // that was lately, and a crowd's filler would bring it back
	lost           []ways.Place // see WasInUse
	lastUnanswered Time         // when a dial was last given up
	suspects       []*Carrier   // closed, and waiting for a witness; see verdict.go
	ignoredDial    *Carrier     // likewise
	pauses         []pause      // the latest; see pauses.go
	wake           Time
}

// New returns an empty pool.
func New(now Time, budget *dial.Budget, owner Owner, random *rand.Rand) *Pool {
	return &Pool{Budget: budget, uplink: &budget.Uplink, owner: owner, random: random, heard: now - dial.Window, resumed: now - dial.Window}
}

// Tick does what has fallen due, and returns when it must run again. It must also
// follow every input but [Pool.Sent] and [Pool.Heard], which say when it must.
func (p *Pool) Tick(now Time, c Conditions) Time {
	p.notePause(now)
	p.wake = Never
	if c.InUse && !p.InUse {
		for _, c := range p.Carriers {
			c.rely(now, now+time.Duration(p.random.Int64N(int64(minGap/2)))) // pings that go together would link the flows
		}
	}
	// Nothing is measured in an outage, so what was true before it stands for a while.
	c.Congested = c.Congested || p.Congested && p.Outage() && !p.due(now, p.heard+congestionMemory)
	if !p.Backlogged {
		p.backlogFrom = now
	}
	p.Budget.InUse = c.InUse
	p.Conditions = c
	if c.Congested && p.Outage() {
		p.overrun = now
	}
	p.convalescent = p.overrun > 0 && now < p.overrun+convalescence
	p.detectOutage(now)
	for _, c := range slices.Clone(p.Carriers) {
		if twin := p.Twin(c); c.State == Dialing && twin != nil && twin.Alive() {
			c.Judged = true
			p.Close(now, c, "the carrier before it is back")
			continue
		}
		p.allowForIdleness(c)
		p.update(now, c)
		p.judge(now, c)
		if c.Judged && c.State == Failed {
			p.judge(now, c)
		}
	}
	p.uplink.MayStall = p.MayStall(now)
	p.watchUplinks(now)
	p.takeTurns(now)
	for _, c := range p.Carriers {
		if c.Up() && !c.Held {
			p.validate(now, c)
			p.testWidth(now, c)
		}
		if c.Up() && (!c.Held || c.finishing) {
			p.probe(now, c)
		}
	}
	p.Budget.Review(now, p.unheard != 0 && now >= p.unheard+p.bare+minGap)
	return p.wake
}

// Paused says that the process has not run for a while, so that no silence
// meanwhile means anything, and what arrives next may be old.
func (p *Pool) Paused(now Time) {
	p.resumed, p.unheard = now, 0
	var first *Carrier
	for _, c := range p.Carriers {
		c.restart(now)
		if c.Alive() && c.Kind.Movable() && !c.flow.Parked && (first == nil || c.promises(first)) {
			first = c
		}
	}
	// The address may well have changed, so one flow goes ahead to see.
	for _, c := range p.Carriers {
		if c != first && c.Up() && c.Kind.Movable() && now > c.flow.LastSent()+failAfter {
			c.flow.Parked, c.Held = true, true
			if !p.InUse {
				c.watched = min(c.watched, c.ponged) // or it would finish an old exchange out of turn
			}
		}
	}
	if first != nil && (p.InUse || p.Budget.Vouched(now, first.flow)) { // or else it waits for its turn
		p.turns.speaker = first
	}
}

// Find returns the open carrier with that id, or nil.
func (p *Pool) Find(id ID) *Carrier {
	for _, c := range p.Carriers {
		if c.ID == id {
			return c
		}
	}
	return nil
}

// Twin returns the other carrier to c's relay, or nil. Whichever first works ends the other.
func (p *Pool) Twin(c *Carrier) *Carrier {
	for _, o := range p.Carriers {
		if o != c && o.Through(&c.Relay) && c.Relay.Addr.IsValid() {
			return o
		}
	}
	return nil
}

// Any reports whether some open carrier matches.
func (p *Pool) Any(match func(*Carrier) bool) bool { return slices.ContainsFunc(p.Carriers, match) }

// Outage reports whether the last carrier has failed, and no other has come up.
func (p *Pool) Outage() bool { return p.uplink.Outage() }

// Began returns when the latest outage did.
func (p *Pool) Began() Time { return p.uplink.Began() }

// due reports whether the time has come, and if not has Tick run again then.
func (p *Pool) due(now, at Time) bool {
	if at > now {
		p.wake = min(p.wake, at)
	}
	return at <= now
}

// jitter shortens d by up to a sixth, so that nothing has a fixed beat.
func (p *Pool) jitter(d time.Duration) time.Duration {
	return d - time.Duration(p.random.Int64N(int64(d/6)+1))
}

// SilentSince returns when the first packet left that no relay's word has followed, or zero.
func (p *Pool) SilentSince() Time { return p.unheard }

// Worked returns when the latest round trip began, on any carrier.
func (p *Pool) Worked() Time { return p.worked }
