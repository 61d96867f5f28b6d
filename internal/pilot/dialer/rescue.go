package dialer

import (
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

// When no relay answers, the client cannot tell blocked relays from a dead link.
// A few quick dials get past the first. The rest are spread over the minute, or
// the second would leave it blind, and one place stays for the pool's parked flow.
//
// A dial that repeats itself counts twice if a NAT moves it meanwhile. A single
// shot, which is given up before its first repeat, cannot.

const (
	quickDials = 3
	// How long an unanswered dial lasts. TCP repeats its first packet only once a second.
	singleShot, shortDial, longDial = pool.SingleShot, 2400 * time.Millisecond, 4400 * time.Millisecond
	// firstDial is how long a new client waits for UDP.
	firstDial = 1550 * time.Millisecond
	// leastWait is between the dials that are spread.
	leastWait = 16 * time.Second
	// lastDials are made in the lastCall before a waiting session expires.
	lastDials = 3
	lastCall  = 9500 * time.Millisecond
	// answerWithin is how long after a relay's last packet it still counts as answering.
	answerWithin = 1300 * time.Millisecond
)

// start tries each kind in turn, since UDP may be blocked.
func (s *Situation) start() want {
	w := in(Start, s.likeliestKind())
	n := s.History.attempts
	w.uplink, n = s.uplink(n)
	if n == 1 && !s.Pool.Any(func(c *pool.Carrier) bool { return c.Answered }) {
		w.Dial.Kind = other(w.Dial.Kind)
	}
	if w.Dial.Patience = longDial; w.Dial.Kind == carrier.QUIC {
		w.Dial.Patience = firstDial
	}
	if s.Pool.Any((*pool.Carrier).Unanswered) {
		w.notBefore = s.History.last + firstDial
	}
	s.addErrand(&w)
	return w
}

// trickle plans the next carrier where each lasts a few kilobytes. A steady
// trickle serves better than a gush and a drought.
func (s *Situation) trickle() want {
	h, budget := s.History, s.Pool.Budget(s.Now)
	w := in(AllFreeze, h.richerKind())
	w.Victim, w.Dial.Lean, w.Dial.Patience = s.leastValuable(anyCarrier), true, longDial
	w.uplink, _ = s.uplink(0)
	if free := budget.Free(s.Now); free <= dial.Limit-quickDials && !h.hadRoom(h.lost) {
		w.notBefore = h.last + min((budget.Refills(s.Now)-h.last)/time.Duration(free+1), dial.Window/dial.Limit)
	}
	return w
}

func (s *Situation) rescue() want {
	h, now, budget := s.History, s.Now, s.Pool.Budget(s.Now)
	w := in(Outage, s.likeliestKind())
	owed := h.last < h.lost-answerWithin
	w.Alone, w.Dial.Patient, w.Dial.Lean = true, true, h.allFreeze
	w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.Up() || now > c.Dialled+longDial || owed && !c.Answered })
	w.blocked = h.everUp && h.attempts >= 2

	// The kinds alternate, but one that is known to work gets the first two.
	uplink, n := s.uplink(h.attempts)
	quick, known := quickDials, h.answered != [2]bool{}
	if w.uplink = uplink; known && n > 0 && n%2 == 0 || !known && n%2 == 1 {
		w.Dial.Kind = other(w.Dial.Kind)
	}
	if !known {
		quick++
	}

	// The dials go as early as they can without putting off the one that must follow.
	due, exposed := s.Pool.DialDue(), s.Pool.Exposed(now)
	if w.promised = due; owed {
		w.promised = h.lost
	}
	switch free := budget.Free(now); {
	case owed:
	case !s.Pool.Affords(now, true, max(exposed, s.parked())) && h.attempts > 1 || !s.Pool.Affords(now, true, exposed):
		w.notBefore = min(due, max(budget.Refills(now), h.last+leastWait))
	case h.attempts >= quick || h.attempts > 0 && s.Pool.Congested:
		w.notBefore = min(due, h.last+max((budget.Refills(now)-h.last)/time.Duration(max(free, 1)+1), leastWait))
	}
	// Half of single shots fail over TCP at heavy loss, so a longer one is worth a wait.
	if w.Dial.Kind == carrier.TLS && h.attempts >= quick && !owed && !s.Pool.Affords(now, true, max(exposed, s.parked()+1)) {
		w.notBefore = max(w.notBefore, min(due, budget.Refills(now)))
	}
	// While something arrives, a parked flow is the better bet.
	if !owed {
		w.notBefore = max(w.notBefore, min(s.Pool.LastHeard()+answerWithin, max(due, h.lost+answerWithin)))
	}
	// Behind a full queue carriers fail and return by turns, and each handshake adds to it.
	// The first dial is promised all the same, since the queue may be a throttle's.
	// After another such dial, the carriers get a second in which to return.
	switch again := h.everCongested && now < h.last+dial.Window; {
	case !s.Pool.Congested:
	case owed && again && h.hadRoom(h.lost):
		w.notBefore = max(w.notBefore, h.lost+dial.Gap)
	case owed && again:
		w.notBefore = max(w.notBefore, h.lost+2*pool.CongestedSilence, due)
	case !owed && (again || h.delay > longQueue || now < h.revived+dial.Window):
		w.notBefore = max(w.notBefore, due)
	}
	w.Dial.Patience = s.patience(&w, exposed)
	s.aimAtDeadline(&w, &budget)
	s.addErrand(&w)

	for _, c := range s.Pool.Carriers {
		switch {
		case owed:
		case c.Unanswered():
			w.notBefore = max(w.notBefore, c.Dialled+min(c.Patience, longDial))
		case c.State == pool.Dialing:
			// The network is up, and this may yet finish. Over TCP the next can go beside it.
			w.notBefore = max(w.notBefore, c.Dialled+[...]time.Duration{carrier.QUIC: longDial, carrier.TLS: shortDial}[c.Kind])
		}
	}
	return w
}

// patience returns how long a dial in an outage may go unanswered.
func (s *Situation) patience(w *want, exposed int) time.Duration {
	h := s.History
	slow := s.Pool.Congested || h.rtt > singleShot*2/3
	switch {
	case h.attempts == 0 && s.Pool.Gate.Free(s.Now) <= 2 && h.explained && (w.Dial.Kind == carrier.TLS || h.rtt > singleShot*2/3):
		// It is among the last that the client has, the network is most likely up, and a single shot would often miss.
	case !s.Pool.Affords(s.Now, true, max(exposed, s.parked()+1)):
		return singleShot
	case w.Dial.Kind == carrier.QUIC && s.parked() > 0 && !slow:
		return singleShot // the parked flow covers the time between
	}
	if slow {
		return longDial
	}
	if w.Dial.Kind == carrier.QUIC {
		return shortDial
	}
	return longDial
}

// parked is 1 if a parked flow is to have a place.
func (s *Situation) parked() int {
	if s.Pool.Any(func(c *pool.Carrier) bool { return c.Up() && c.Kind == carrier.QUIC && c.Trusted() }) {
		return 1
	}
	return 0
}

// aimAtDeadline keeps dials for the last seconds of a waiting session. An outage
// can end at any time, and those dials are after nearly all of them.
func (s *Situation) aimAtDeadline(w *want, budget *dial.Gate) {
	call := s.Deadline - lastCall
	switch {
	case s.Deadline == 0 || s.Now > s.Deadline || max(s.Now, w.notBefore) < call-dial.Window-longDial:
	case s.Now >= call-dial.Gap && s.History.last > s.Deadline-longDial:
		w.notBefore = max(w.notBefore, s.Deadline+dial.Gap)
	case s.Now >= call-dial.Gap:
		w.lastCall, w.blocked, w.spread, w.notBefore = true, true, 0, 0
		w.Dial.Kind, w.Dial.Patience = s.likeliestKind(), shortDial-singleShot/4
		if s.Now > s.Deadline-longDial {
			w.Dial.Patience = longDial // there is no time for another
		}
	case budget.Free(call) <= lastDials+1:
		w.notBefore = call - dial.Gap
	default:
		w.notBefore = min(w.notBefore, call-dial.Gap)
	}
}

// addErrand gives a dial to the search for a way to the relays, once plain dials have failed.
func (s *Situation) addErrand(w *want) {
	switch h := s.History; {
	case w.lastCall || h.errand != 0 && s.Now < h.errand+dial.Window:
	case s.Prefix && h.attempts > 0:
		w.Errand, w.Dial = FindPrefix, pool.Dial{Kind: carrier.QUIC, Patience: shortDial}
	case s.Mirror && h.fruitless >= quickDials:
		w.Errand, w.Dial = FetchRelays, pool.Dial{Kind: carrier.TLS, Patience: carrier.DialTimeout}
	}
}

func other(k carrier.Kind) carrier.Kind { return carrier.QUIC + carrier.TLS - k }

func anyCarrier(*pool.Carrier) bool { return true }
