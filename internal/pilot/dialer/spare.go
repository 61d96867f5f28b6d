package dialer

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

const (
	// otherRelayEvery is the pace of dials in search of a relay that reaches the exit.
	otherRelayEvery = 3 * time.Second
	// mirrorAfter is how long that search lasts before a mirror has a turn in it.
	mirrorAfter = 20 * time.Second
	// longQueue is a delay that only a full link or a throttle adds.
	longQueue = 600 * time.Millisecond
	// congestedWait is between dials beside a lone carrier behind a queue, which may be its own.
	congestedWait = 30 * time.Second
	// orderedHope is how long a silent ordered carrier keeps its place beside others that work. It is blamed only later.
	orderedHope = 20 * time.Second
)

// A census counts the carriers that are not to be replaced.
type census struct {
	kept    int
	hopeful int // likely to deliver
	heard   int // of late, failed or not
	trusted int // of those, not expected to freeze
	// unordered is set if a relay answers by a kind that one lost packet does not hold up.
	unordered bool
}

func (s *Situation) census() (n census) {
	for _, c := range s.Pool.Carriers {
		if c.Up() && (c.Alive() || s.Now < c.Heard+congestedWait) {
			n.heard++
		}
		n.unordered = n.unordered || !c.Kind.Ordered() && answers(c)
	}
	for _, c := range s.Pool.Carriers {
		if s.spent(c) {
			continue
		}
		// Where UDP works, a tls carrier is too slow at heavy loss to count as a spare.
		// Where carriers have been failing and returning, one is given its retrial.
		alive := c.State != pool.Failed && !c.Stalled(s.Now) || !c.Kind.Ordered() && c.Trusted() && s.Now < s.History.returned+congestedWait
		n.kept++
		if !alive || c.Kind.Ordered() == n.unordered {
			continue
		}
		n.hopeful++
		if c.Trusted() {
			n.trusted++
		}
	}
	return n
}

// spare plans a dial for when some relay answers.
func (s *Situation) spare() (want, bool) {
	h, n := s.History, s.census()
	mode := Steady
	if n.hopeful < 2 {
		mode = Degraded
	}
	w := s.in(mode, s.spareKind(n.hopeful))
	w.Victim, w.urgent, w.Leisurely = s.leastValuable(s.spent), n.hopeful == 0, mode == Steady && n.trusted > 0 || !s.Pool.InUse
	w.uplink = max(slices.Index(s.Uplinks, s.Pool.Main()), 0)
	freezes, back, untried := s.Freezes(), s.back(), s.untriedOverTCP()
	if s.Pool.Congested {
		w.Dial.Patient, w.Dial.Patience = true, longDial
	} else if n.trusted == 0 && !w.Dial.Kind.Ordered() && h.answered[w.Dial.Kind] && freezes {
		// The others may freeze meanwhile, and then nothing could show that this relay is blocked.
		w.Dial.Patience = firstDial
	} else if !w.Dial.Kind.Ordered() && n.unordered && h.count > 1 && h.count < pool.Size && s.soundLink() {
		// Should an outage have begun, repeats would take a young client's last place, which its probe needs.
		// The first spare's repeats leave it room.
		w.Dial.Patient, w.Dial.Wary = true, true
	}

	switch {
	case h.allFreeze:
		w = s.trickle()
		return w, n.kept == 0 || w.Errand != NoErrand
	case s.callGoesOn() && !n.unordered:
		w.Dial.Kind, w.reserve, w.spread, w.urgent, w.Leisurely = s.kindOver(carrier.UDP), 0, 0, true, false
	case s.OtherRelays:
		w.urgent, w.Leisurely, w.reserve, w.spread, w.notBefore = true, false, 1, 0, h.last+otherRelayEvery
		if len(s.Detours) > 0 {
			w.reserve = 0 // only this dial can spare the streams a takeover
		}
		if s.NoSession {
			w.notBefore = h.last + modes[Steady].spread // more likely, every exit is down
		}
		w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.Up() && c.Path != pool.Delivers })
		if s.mirrorsTurn() {
			w.fetchRelays(w.longest)
		}
	case s.Wait:
		return w, false
	case s.Pool.Congested && !s.Proxied && (n.heard >= 2 || s.Now < h.last+congestedWait && h.everCongested):
		w.notBefore = s.Now + otherRelayEvery // a new carrier would share the queue
		return w, false
	case s.Pool.Congested && !s.Proxied && h.everCongested:
		w.spread = 4 * congestedWait // or a crowd would dial in step
	case s.Compare:
		w.Dial.Kind, w.reserve, w.spread, w.urgent = s.Kind, 0, 0, true
		w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.Up() && (!c.Kind.Ordered() || !n.unordered) })
	case back != nil && n.hopeful > 0 && (mode == Steady || s.noOther(&w)):
		s.tryAgain(&w, back)
	case untried != nil && n.unordered && (mode == Steady || s.noOther(&w)):
		w.Dial.Kind = carrier.TLS
		s.tryAgain(&w, untried)
	case s.tryPlainer(&w, n):
	case n.kept >= s.size():
		return s.lookAgain(w)
	case mode == Degraded && (freezes || n.hopeful == 0 || w.Dial.Kind.Ordered() || s.Pool.Queue(s.Now) > longQueue):
		// A dial may freeze, and a lone carrier stall, so a spare is worth more than a reserve.
		w.reserve, w.spread = 0, 0
	case !n.unordered && s.scarce():
		w.reserve, w.spread = 0, 0
	case !n.unordered:
		w.reserve, w.spread = 1, 0 // each tls carrier adds its share of the rate
	case h.count < pool.Size && (mode == Degraded || !s.Pool.Slow()) || freezes && n.trusted < 2:
		w.spread = 0
	}
	// If it goes unanswered it may count twice, and an idle carrier then needs a place to speak again.
	if !s.Pool.InUse && s.Pool.CanAsk() && n.unordered {
		w.reserve = max(w.reserve, 2)
	}
	return w, true
}

// soundLink reports whether a relay that can be reached is all but sure to answer well within a single shot.
func (s *Situation) soundLink() bool {
	slow := func(c *pool.Carrier) bool { return c.Alive() && (c.RTT() == 0 || c.RTT() > singleShot/3) }
	return s.Pool.Lossless() && !s.Losing && !s.Pool.Any(slow)
}

// mirrorsTurn reports whether the search for a relay that reaches an exit should ask a mirror.
// It goes by time, since there may be no other relay to dial. The fetch would take places
// from a last call that is near, should the relays that answer fall silent.
func (s *Situation) mirrorsTurn() bool {
	h := s.History
	saving := s.Deadline != 0 && s.Now+carrier.DialTimeout+dial.Window > s.callBegins()
	return s.Mirror && h.cutOff <= s.Now-mirrorAfter && !s.ranErrand() && !saving
}

func (s *Situation) trustedUnordered() bool {
	return s.Pool.Any(func(c *pool.Carrier) bool {
		return !c.Kind.Ordered() && c.Alive() && c.Trusted() && c.Unfit == ""
	})
}

// spent reports whether c should be replaced, given that some relay answers.
func (s *Situation) spent(c *pool.Carrier) bool {
	switch {
	case c.Judged || c.Unfit != "":
		return true
	case c.State == pool.Dialing:
		return c.Answered && s.Now > c.Dialled+longDial && !c.Kind.Ordered()
	case c.State == pool.Failed && c.Kind.Ordered() && s.Now > max(c.Changed, c.Heard, s.Pool.Budget.Uplink.Ended())+s.hope():
		return true
	case c.Expected == advice.Freezes && !c.Validated && !s.History.allFreeze:
		return true
	case c.Kind.Ordered() && !c.Relay.Proxied() && s.trustedUnordered() && !s.isFallback(c):
		return true
	}
	return !s.Directory.Listed(c.Relay.Addr)
}

// leastValuable picks among the eligible carriers the one to close first.
func (s *Situation) leastValuable(eligible func(*pool.Carrier) bool) (worst *pool.Carrier) {
	value := func(c *pool.Carrier) (v int) {
		for _, good := range []bool{c.Alive() || c.State == pool.Dialing && c.Answered, c.Unasked(), c.Probing(), !c.Judged && c.Unfit == "", c.Trusted(), c.Sentinel()} {
			v *= 2
			if good {
				v++
			}
		}
		return v
	}
	for _, c := range s.Pool.Carriers {
		if eligible(c) && (worst == nil || value(c) < value(worst) || value(c) == value(worst) && c.Heard < worst.Heard) {
			worst = c
		}
	}
	return worst
}
