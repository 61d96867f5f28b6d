package pilot

import "time"

// The client alone decides when its primary exit is to be replaced. A takeover
// resets streams, so a needless one is a fault: the arbiter acts only on
// positive evidence that the way to the exits is open and the primary is not
// using it. All its waits are counted in answers from relays, never in plain time.

const (
	// askAfter is how long relays answer before the standby is asked.
	askAfter = 200 * time.Millisecond
	// witnessAfter is how long before a silent standby's place is taken by any other exit.
	witnessAfter = 1200 * time.Millisecond
	// leastPongs is the evidence that loss is not to blame. The primary is probed
	// about as often as relays are, so if it were answering, the chance of this
	// many pongs before a word from it would be near one in ten thousand. It must
	// coincide with a break between the exits to do any harm.
	leastPongs = 14

	// How long the primary is given, by what other exits say of it.
	waitIfStandbySaysDead = 700 * time.Millisecond
	waitIfOthersSayDead   = 3 * time.Second
	waitIfNobodyKnows     = 15 * time.Second
	waitIfAlive           = 40 * time.Second

	// How long before other relays are dialled, in case only these are cut off.
	redialIfAlive       = 2500 * time.Millisecond
	redialIfNobodyKnows = 6 * time.Second
)

// testimony is what other exits last said about the primary.
type testimony uint8

const (
	nobodyKnows testimony = iota
	saidAlive
	othersSayDead   // said by an exit that could not take over
	standbySaysDead // said by one that could
)

// An arbiter weighs one silence of the primary. The zero value has no evidence.
type arbiter struct {
	testimony   testimony
	fromStandby bool // the standby has answered, so other exits are not believed
}

// hear takes an exit's answer to the question whether the primary is alive.
func (a *arbiter) hear(standby, alive, hasCopy bool) {
	if a.fromStandby && !standby {
		return
	}
	a.fromStandby = standby
	switch {
	case alive:
		a.testimony = saidAlive
	case hasCopy:
		a.testimony = standbySaysDead
	default:
		a.testimony = othersSayDead
	}
}

// A ruling is what to do about the silence.
type ruling struct {
	askStandby, askOthers bool
	tryOtherRelays        bool
	takeOver              bool
}

// rule decides, given how much relays have answered since the primary was last heard.
func (a *arbiter) rule(r reading) ruling {
	wait, redial := waitIfNobodyKnows, r.time >= redialIfNobodyKnows
	switch a.testimony {
	case standbySaysDead:
		wait, redial = waitIfStandbySaysDead, false
	case othersSayDead:
		wait, redial = waitIfOthersSayDead, false
	case saidAlive:
		wait, redial = waitIfAlive, r.time >= redialIfAlive
	}
	return ruling{
		askStandby:     r.time >= askAfter,
		askOthers:      r.time >= witnessAfter && !a.fromStandby,
		tryOtherRelays: redial,
		takeOver:       r.time >= wait && r.pongs >= leastPongs,
	}
}
