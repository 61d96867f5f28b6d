package trunk

import (
	"sync/atomic"
	"time"
)

// A path that drops every large datagram, or nearly all of any size, still lets an answer through now and then, and so
// looks alive to the relay and to its clients. So an exit sends datagrams of the largest size, which the relay echoes.
// If too few come back, the exit falls silent on that trunk, and the relay and the clients act as if it were cut.
// A poor trunk is better than none, so a relay asks for probes only while it reaches another exit.

const (
	// probeEvery is the seconds between single probes of a trunk that is in use.
	probeEvery = 10
	// After a miss, probesInRound go every second, until enoughEchoes of one round come back.
	probesInRound, enoughEchoes = 8, 5
	// They go probeGap apart, since a policer may pass no burst.
	probeGap = 60 * time.Millisecond
	// A trunk is unfit once a fifth or less have come back in trialRounds.
	trialRounds = 5
)

// probeBody pads a record to the largest datagram.
var probeBody = make([]byte, MaxPacket)

// A trial finds out whether a channel's path can carry traffic.
type trial struct {
	echoes atomic.Int32 // since the last round
	unfit  atomic.Bool

	// Only admit's goroutine uses these.
	sent           int // in the last round
	rounds, echoed int // full rounds since the last verdict, and their echoes
}

func (t *trial) clear() {
	t.unfit.Store(false)
	t.echoes.Store(0)
	t.sent, t.rounds, t.echoed = 0, 0, 0
}

// skipRound has the next step count nothing, and go on with a trial that has begun.
func (t *trial) skipRound() {
	if t.sent > 1 {
		t.sent = 1
		t.echoes.Store(0)
	}
}

func (t *trial) hearEcho() {
	if t.echoes.Add(1) == enoughEchoes {
		t.unfit.Store(false)
	}
}

// step ends a second, and returns how many probes to send in the next. If due, that is at least one.
func (t *trial) step(due bool) int {
	echoes := int(t.echoes.Swap(0))
	switch {
	case echoes >= min(t.sent, enoughEchoes) && (t.sent > 0 || !t.unfit.Load()):
		t.clear()
		if due {
			t.sent = 1
		}
		return t.sent
	case t.sent == probesInRound:
		t.rounds, t.echoed = t.rounds+1, t.echoed+echoes
	}
	if t.rounds == trialRounds {
		t.unfit.Store(5*t.echoed <= trialRounds*probesInRound)
		t.rounds, t.echoed = 0, 0
	}
	t.sent = probesInRound
	return t.sent
}

// probe is part of each sweep, and reports whether c is unfit. A channel that is silent needs
// no trial, and an exit that is behind may be losing the echoes itself.
func (l *Listener) probe(c *accepted) (unfit bool) {
	unfit = c.unfit.Load()
	switch {
	case c.flags.Load()&flagEchoes == 0, !unfit && c.silence > 0:
		c.clear()
		return false
	case !unfit && l.behind():
		c.skipRound()
		return false
	}
	// One unfit trunk casts doubt on the idle ones, which clients would be told to use instead.
	due := c.served%probeEvery == 0 && (c.forwarded.Load() || l.unfit > 0) || l.unfit > l.wasUnfit
	probes, k := c.step(due), kindPong
	unfit = c.unfit.Load()
	if unfit {
		k = kindUnheard // so that the relay does not take the few that arrive for answers
	}
	for i := range time.Duration(probes) {
		time.AfterFunc(i*probeGap, func() { c.signal(k, 0, probeBody...) })
	}
	return unfit
}

// pong answers the relay, unless the trunk should count as cut.
func (c *accepted) pong() {
	if !c.unfit.Load() {
		c.signal(kindPong, 0)
	}
}

// echo is the relay's answer to a probe.
func (c *channel) echo() {
	body := make([]byte, len(probeBody))
	body[0] = flagIsEcho
	c.signal(kindPing, 0, body...)
}
