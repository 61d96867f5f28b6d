package pilot

import "time"

// A saturated link looks much like a censor: answers stop. Asking more often
// and dialling get past a censor, but keep a link saturated, and a crowd that
// does so never recovers. Three things hold the Pilot back:
//
//   - Pings draw on one allowance, and Hellos on another. Each covers a failover
//     or a mass blocking at full speed. After that, only answers buy more than
//     a trickle. This needs no diagnosis.
//   - A question is not repeated while its answer may still be in a queue.
//   - After signs of congestion, dials wait. A new carrier would share the queue.
//
// An exit that is short of CPU is a saturated link too. The exit says so, or the
// arbiter finds it slow, and then all questions to it are eased.
//
// None of this delays an abandonment, which goes by time alone.

const (
	// questionCost is how long the allowance takes to regain one question.
	questionCost  = 400 * time.Millisecond
	questionBurst = 80
	// answerWorth questions are regained with each answer. At 30% loss each way
	// that pays for them all.
	answerWorth = 2

	// lateBy is the queueing delay that counts as congestion.
	lateBy = 600 * time.Millisecond
	// congestionMemory is how long a sign of congestion is believed.
	congestionMemory = 30 * time.Second
	// congestedSilence is how long a congested network may deliver nothing.
	congestedSilence = 12 * time.Second
	// congestedSpread is the longest wait to replace a carrier meanwhile.
	congestedSpread = 90 * time.Second
)

// An allowance is a token bucket of questions, kept as the time when it will be full.
type allowance Time

func (a *allowance) spend(now Time) {
	const deepest = (questionBurst + MaxCarriers) * questionCost
	*a = allowance(min(max(Time(*a), now)+questionCost, now+deepest))
}

func (a *allowance) answered() { *a -= allowance(answerWorth * questionCost) }

func (a allowance) exhausted(now Time) bool { return Time(a) > now+questionBurst*questionCost }

type pace struct {
	pings allowance

	quickest time.Duration // of all pongs on this network; 0 before the first
	queue    time.Duration // how much longer the latest took
	measured Time          // when that was

	// The last sign of congestion that nothing has yet confirmed.
	signOn CarrierID
	signAt Time

	congestedUntil Time
}

func (p *Pilot) congested(now Time) bool {
	if now < p.pace.congestedUntil || p.ended() {
		return now < p.pace.congestedUntil
	}
	return p.sessions.Lead().Overloaded()
}

// notePong takes the round trip of a ping.
func (p *Pilot) notePong(now Time, on *link, took time.Duration) {
	c := &p.pace
	if c.quickest == 0 || took < c.quickest {
		c.quickest = took
	}
	c.queue, c.measured = took-c.quickest, now
	switch {
	case c.queue >= lateBy && p.sessions.Troubled():
		c.congestedUntil = now + congestionMemory // this is the best that any carrier does
	case c.queue >= lateBy:
		p.noteSign(now, on)
	}
}

// noteSign takes a late answer, or the return of a carrier that was given up.
// Signs from one carrier speak only of its relay, unless no other does better,
// and signs that all come at once of an outage that has ended.
func (p *Pilot) noteSign(now Time, on *link) {
	c := &p.pace
	recent := c.signOn != 0 && now < c.signAt+congestionMemory
	switch {
	case recent && now < c.signAt+muteAfter:
		return
	case recent && (on.id != c.signOn || !p.deliversBesides(on)):
		c.congestedUntil = now + congestionMemory
	}
	c.signOn, c.signAt = on.id, now
}

// repeatAfter returns how long to wait before repeating a question, given the
// wait that loss alone would call for.
func (p *Pilot) repeatAfter(now Time, wait time.Duration) time.Duration {
	if c := &p.pace; now < c.measured+congestedSilence {
		wait = max(wait, min(c.queue/2, muteAfter))
	}
	return p.between(wait*7/8, wait*9/8)
}

// lossy reports whether questions are likely to need repeating. Until a session
// has been through its first exchanges, nothing says that they will not.
func (p *Pilot) lossy() bool {
	t := p.sessions.Lead()
	return !t.Started() || t.Core.Stats().ExpectedLoss > 0.02
}
