package failover

import (
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/joiner"
)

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
	// leastPongsIfDied, over waitIfDied, will do if its port is closed too. Only a firewall that
	// refuses connections between the exits could then make the verdict wrong.
	leastPongsIfDied = 10
	waitIfDied       = 150 * time.Millisecond

	// How long the primary is given, by what other exits say of it. If none
	// answers, it is left only once relays cannot reach it or its standby.
	waitIfStandbySaysDead = 650 * time.Millisecond
	waitIfOthersSayGone   = 3 * time.Second
	waitIfAlive           = 40 * time.Second
	// One that is alive, but that no relay reaches, is left once leastNewRelays
	// more have been dialled in vain, or if they cannot be, after waitIfUnreachable.
	waitIfUnreachable = 8 * time.Second
	leastNewRelays    = 2
	// detourTime is what a dial and a join need. Later than that before a takeover, no known way is dialled.
	detourTime = 2500 * time.Millisecond
	// An answer from before waysKnownAfter may be too early to name the relays that reach the primary.
	waysKnownAfter = 2750 * time.Millisecond
	// tellingTime is how long a silence lasts before the primary counts as slow.
	tellingTime = 700 * time.Millisecond

	// waitIfLastHope is how long new streams wait for a silent exit that may hold all
	// that is left of the session; see holders.go.
	waitIfLastHope = 25 * time.Second
	// waitIfBothDark will do if neither its machine nor the standby's answers anybody.
	// A paused process leaves a kernel that does.
	waitIfBothDark = 10 * time.Second

	// waitAfterReturn is for a primary whose standby was out of reach too, and has just
	// come back. What has let one back may be letting both, and each trunk finds that out alone.
	waitAfterReturn = 3 * time.Second

	// An exit calls a silent one alive for join.Silence of its own running time, so
	// after a pause of both it does so at first. Its word counts once it has stood
	// for vouchAfter, with no gap of vouchGap between answers.
	vouchAfter, vouchGap = join.Silence + 200*time.Millisecond, 2 * time.Second

	// How long before other relays are dialled, in case only these are cut off.
	redialIfAlive       = 3500 * time.Millisecond // an exit that no relay reaches has said so by then
	redialIfNobodyKnows = 6 * time.Second

	// A primary that is only slow is given slowPatience before any of that, and is
	// asked ever more rarely. With no user waiting, both are idleFactor times as long.
	slowPatience = 20 * time.Second
	idleFactor   = 4
	// It is left only for a standby that answers this often. The primary is probed
	// after each, so one that is no worse off would almost surely be heard first.
	leastAnswers = 10
)

// primaryStatus is what other exits last said about the primary.
type primaryStatus uint8

const (
	nobodyKnows primaryStatus = iota
	saidAlive
	othersSayDead   // said by an exit that could not take over
	standbySaysDead // said by one that could
)

// An arbiter weighs one silence of the primary. The zero value has no evidence.
type arbiter struct {
	primaryStatus primaryStatus
	copied        bool           // its author holds a copy
	condition     join.Condition // the primary's, as its author sees it
	deafFor       time.Duration  // before this silence it sent for so long, and answered nothing
	// It has been said alive from aliveFrom to aliveTo, in the relays' answers.
	aliveFrom, aliveTo time.Duration
	// In those too, when the standby last answered, and until when its return protects the primary.
	standbyHeard, spared time.Duration
	lastChance           int  // the count of pongs at which that protection ends, once its time is over
	standbyMissed        bool // some relay has said since then that it cannot reach the standby
	fromStandby          bool // the standby has answered, so other exits are not believed
	doubted              bool // some relay has said that it cannot reach the primary
	unreached            bool // two have, or the only one
	unreachable          bool // all keep saying so
	gone                 bool // and of the standby too
	newRelays            int  // of those, how many were dialled during the silence
	warned               bool // the standby has sent notice that it has lost the primary
	way                  way  // what is left, by the primary's own word
	deadEnd              bool // no lasting way can be had in time, and every relay has been cut off for waitIfUnreachable
	willing              int  // how many answers in a row have come from a standby with CPU to spare
}

// hear takes an exit's answer to the question whether the primary is alive. One
// that holds a copy counts as the standby.
func (a *arbiter) hear(r reading, standby bool, w join.Welcome) {
	if a.fromStandby && !standby {
		return
	}
	if standby {
		if a.standbyAway(r) && w.Primary != join.Gone {
			a.spared = r.time + waitAfterReturn
		}
		a.standbyHeard, a.standbyMissed = r.time, false
	}
	a.copied, a.fromStandby, a.condition = w.HasCopy, standby, w.Primary
	switch {
	case w.Overloaded && !a.unreached && w.Primary != join.Gone:
		a.primaryStatus = nobodyKnows // it may only have missed the heartbeats, and would serve no better
	case w.Primary.Heard():
		if a.primaryStatus == othersSayDead {
			a.spared = r.time + waitAfterReturn // it is back among the exits, and its trunks may follow
		}
		if a.primaryStatus != saidAlive || r.time >= a.aliveTo+vouchGap && !a.vouched() {
			a.aliveFrom = r.time
		}
		a.primaryStatus, a.aliveTo = saidAlive, r.time
	case w.HasCopy:
		a.primaryStatus = standbySaysDead
	default:
		a.primaryStatus = othersSayDead
	}
	a.willing++
	if !standby || a.primaryStatus == nobodyKnows {
		a.willing = 0
	}
}

// standbyAway reports whether the standby has stopped answering, and relays miss it too.
func (a *arbiter) standbyAway(r reading) bool {
	return a.standbyMissed && r.time >= a.standbyHeard+vouchGap
}

// vouched reports whether the primary has been called alive for so long that it is.
func (a *arbiter) vouched() bool { return a.aliveTo-a.aliveFrom >= vouchAfter }

// telling reports whether relays have answered so much that loss cannot explain a silence.
// Bunched pongs will do, since a long wait follows, and more pings would use up a carrier that freezes.
func (r reading) telling() bool { return r.pongs+r.bunched >= leastPongs && r.time >= tellingTime }

// convincing reports whether they have answered enough to bear out the standby's word.
func (r reading) convincing() bool { return r.pongs >= leastPongs && r.time >= waitIfStandbySaysDead }

// A ruling is what to do about the silence.
type ruling struct {
	askStandby, askOthers bool
	tryOtherRelays        bool
	// takeOver says that the primary has had its time, whether or not there is a copy to turn to.
	takeOver bool
	// ease is the gap between questions to an exit that is only slow, or else zero.
	ease time.Duration
}

// rule decides, given how much relays have answered since the primary was last
// heard, whether a user may be waiting, and whether the primary last said that it was overloaded.
func (a *arbiter) rule(r reading, inUse, overloaded bool) ruling {
	if a.fromStandby && a.primaryStatus <= saidAlive && a.standbyAway(r) {
		a.fromStandby, a.copied = false, false // other exits know better by now
	}
	ruled := a.weigh(r, inUse, overloaded)
	if r.time < a.spared {
		a.lastChance = r.pongs + leastPongs
	}
	ruled.takeOver = ruled.takeOver && !a.sparing(r)
	return ruled
}

// sparing reports whether the primary may have come back with its standby. The pongs
// from before then are no evidence against it.
func (a *arbiter) sparing(r reading) bool { return r.pongs < a.lastChance }

func (a *arbiter) weigh(r reading, inUse, overloaded bool) ruling {
	if died := a.condition == join.Gone; a.primaryStatus == standbySaysDead && (a.unreached || !overloaded || died) {
		return ruling{askStandby: true, takeOver: r.convincing() || died && r.pongs >= leastPongsIfDied && r.time >= waitIfDied}
	}
	telling := r.telling()
	if !a.unreached && (overloaded || telling) {
		slow := a.ruleSlow(r, inUse, overloaded)
		slow.askStandby = slow.askStandby || a.warned && !a.fromStandby
		return slow
	}
	wait, redial := waitIfLastHope, r.time >= redialIfNobodyKnows && !a.warned
	switch a.primaryStatus {
	case othersSayDead:
		// With no copy to turn to, the end of this wait only sends new streams elsewhere.
		// A port that refuses is reason enough for that, though a firewall may be behind it.
		if redial = false; a.condition == join.Gone || a.condition == join.Refusing && a.unreachable {
			wait = waitIfOthersSayGone
		} else if a.condition == join.BothDark && a.gone {
			wait = waitIfBothDark
		}
	case saidAlive:
		wait, redial = waitIfAlive, r.time >= redialIfAlive && (a.vouched() || r.time >= a.aliveTo+redialIfNobodyKnows)
		if a.fromStandby {
			wait, redial = a.weighPartition(r, redial)
		} else if a.standbyHeard > 0 && a.way != detour {
			redial = redial && r.time >= a.standbyHeard+redialIfNobodyKnows // it may only be restarting
		}
	}
	ask := inUse || a.doubted
	return ruling{
		askStandby:     ask && r.time >= askAfter || a.warned,
		askOthers:      r.time >= witnessAfter && !a.copied,
		tryOtherRelays: redial,
		takeOver:       (a.primaryStatus != nobodyKnows || a.gone) && r.time >= wait && telling,
	}
}

// weighPartition returns how long a primary is given that its standby calls alive, and
// whether other relays are to be dialled. By the wait alone, redial says so.
func (a *arbiter) weighPartition(r reading, redial bool) (time.Duration, bool) {
	wait := max(waitIfUnreachable-a.deafFor, redialIfAlive)
	switch {
	case a.way == ownWay:
		return waitIfAlive, r.time >= waitIfUnreachable // it may only await its turn, and a dial could replace it
	case a.deadEnd && a.unreachable && a.condition != join.Isolated:
		return redialIfAlive, false // a carrier that had only paused is back by then
	case a.way == detour && a.unreachable:
		wait = max(wait, redialIfAlive+detourTime)
		return wait, a.vouched() && r.time < wait-detourTime
	case a.unreached && a.condition == join.Isolated && a.way != detour:
		return 0, false
	case !a.unreachable || !a.vouched():
		wait = waitIfAlive
	case a.newRelays >= leastNewRelays:
		wait = redialIfAlive
	}
	mayYetLearn := a.way == unknownWay && a.unreached && a.aliveTo < waysKnownAfter && r.time < redialIfNobodyKnows
	return wait, redial && a.way != noWay && !mayYetLearn
}

// ruleSlow is rule for a primary that every relay still reaches. Its other
// clients are waiting too, and whatever they all do about it adds to its load.
// Relays are not trusted, though, so in the end the client acts regardless.
func (a *arbiter) ruleSlow(r reading, inUse, overloaded bool) ruling {
	patience, longest := slowPatience, joiner.LongestEase
	if !inUse {
		patience, longest = idleFactor*patience, idleFactor*longest
	}
	redial := patience
	if inUse && !overloaded && !a.warned {
		// It may be that these relays' packets do not reach it, and that they do not say so.
		redial, longest = redialIfNobodyKnows, joiner.LeastEase
	}
	better := a.willing >= leastAnswers || a.primaryStatus == othersSayDead
	return ruling{
		askStandby:     r.time >= patience,
		askOthers:      r.time >= patience+exitPatience && !a.copied,
		tryOtherRelays: r.time >= redial,
		takeOver:       better && r.time >= patience+slowPatience,
		ease:           min(max(r.time, joiner.LeastEase), longest),
	}
}
