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
	// lastShot is the first of an outage's dials that has room to repeat beside a parked flow.
	lastShot = quickDials + 2
	// How long an unanswered dial lasts. TCP repeats its first packet only once a second.
	singleShot, shortDial, longDial = pool.SingleShot, 2400 * time.Millisecond, 4400 * time.Millisecond
	// firstDial is how long a new client waits for UDP.
	firstDial = 1300 * time.Millisecond
	// leastWait is between the dials that are spread.
	leastWait = 16 * time.Second
	// lookEvery is the least time between an outage's quic dials where UDP was blocked.
	lookEvery = 55 * time.Second
	// savesAfter is how long an outage has lasted before a promised dial may be saved for its last call.
	savesAfter = 221 * time.Second
	// savingTime before a deadline, what is sent would still take a place in the last call.
	savingTime = 72 * time.Second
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
	if free := budget.Free(s.Now); free <= dial.Limit-quickDials {
		w.notBefore = h.last + min((budget.Refills(s.Now)-h.last)/time.Duration(free+1), dial.Window/dial.Limit)
	}
	if s.Pool.Outage() {
		if s.Pool.Lossy() {
			w.notBefore = s.Pool.AffordsAt(max(s.Now, w.notBefore), pool.Use{Dial: true, Sends: shortDial})
		}
		w.notBefore, w.Dial.Patient = min(w.notBefore, s.Pool.Promised()), true // an earlier repeat could be a new flow within the second
	}
	return w
}

func (s *Situation) rescue() want {
	h, now, budget := s.History, s.Now, s.Pool.Budget(s.Now)
	w := in(Outage, s.likeliestKind())
	owed := s.Pool.Undialled()
	w.Alone, w.Dial.Patient, w.Dial.Lean = true, true, h.allFreeze
	w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.Up() || now > c.Dialled+longDial || owed && !c.Answered })
	// The relays that were in use get a dial now and then, in case it was only the link.
	w.blocked = h.everUp && h.attempts >= 2 && (h.attempts <= lastShot || h.attempts%4 != 3)

	uplink, n := s.uplink(h.attempts)
	w.uplink, w.Dial.Kind = uplink, s.outageKind(n)
	if s.tooSlowForOneSYN() && h.attempts < quickDials && s.likeliestKind() == carrier.QUIC && !s.Pool.Affords(now, pool.Use{Dial: true, Sends: shortDial}) {
		w.Dial.Kind = carrier.QUIC
	}
	quick := quickDials
	if h.answered == [2]bool{} {
		quick++ // each kind twice
	}

	// The dials go as early as they can without putting off the one that must follow.
	due := s.Pool.Promised()
	switch {
	case owed:
	case s.looksAtUDP():
		w.notBefore = s.Pool.AffordsAt(now, pool.Use{Dial: true})
	case h.attempts >= quick || h.attempts > 0 && s.Pool.Congested:
		w.notBefore = s.Pool.AffordsAt(max(now, s.lastTurn()+leastWait), pool.Use{Dial: true, Sends: s.repeats(w.Dial.Kind), Probe: s.parked()})
	default:
		w.notBefore = s.Pool.AffordsAt(now, pool.Use{Dial: true, Sends: s.repeats(w.Dial.Kind)})
	}
	if s.Pool.Knockable(now) && s.parkedFlows() > 1 && w.uplink == 0 {
		w.reserve = 1 // when several fall silent together it is mostly the link, and the answer at its return needs a place
	}
	w.notBefore, w.Dial.Patience = min(w.notBefore, due), s.patience(w.Dial.Kind)
	if s.aimAtDeadline(&w, &budget); due < s.Pool.Began()+savesAfter {
		w.notBefore = min(w.notBefore, due) // the deadline may be earlier than that, as after a sleep
	}
	if w.Dial.Kind == carrier.QUIC {
		if w.Dial.Longer = s.slowness(); (h.attempts >= quick || w.lastCall) && w.Dial.Patience == singleShot {
			w.Dial.Longer = shortDial // the link may have become slower, and listening takes no place
		}
		w.Dial.Patience = max(w.Dial.Patience, singleShot+w.Dial.Longer)
	}
	s.addErrand(&w)

	for _, c := range s.Pool.Carriers {
		switch {
		case owed, w.lastCall && c.Listening():
		case c.Unanswered():
			w.notBefore = max(w.notBefore, c.Dialled+min(c.Patience, [...]time.Duration{carrier.QUIC: shortDial + c.Longer, carrier.TLS: longDial}[c.Kind]))
		case c.State == pool.Dialing && w.lastCall:
			if c.Kind == carrier.QUIC { // the next dial would end it
				w.notBefore = max(w.notBefore, c.Dialled+shortDial+2*c.Longer)
			}
		case c.State == pool.Dialing:
			// The network is up, and this may yet finish. Over TCP the next can go beside it.
			w.notBefore = max(w.notBefore, c.Dialled+[...]time.Duration{carrier.QUIC: longDial, carrier.TLS: shortDial}[c.Kind])
		}
	}
	return w
}

// outageKind returns the kind of an outage's nth dial. The kinds alternate, but
// one that is known to work gets the first two.
func (s *Situation) outageKind(n int) carrier.Kind {
	h, kind := s.History, s.likeliestKind()
	_, udpBlocked := h.Record.UDPBlocked()
	switch {
	case h.answered == [2]bool{} && n == 2 && kind == carrier.QUIC:
		return carrier.TLS // if this one is answered, the gate still has room for a second
	case h.answered == [2]bool{} && n == 3:
		return kind
	case h.answered == [2]bool{}:
		n++
	case n >= quickDials && !h.triedTLS, n == lastShot && s.parked():
		return carrier.TLS // it has missed its turn, or had only single shots
	case n > 0 && !h.triedTLS && s.Now > s.Pool.Began()+leastWait && s.Pool.Outage() && !s.Pool.Lossy() && !s.tooSlowForOneSYN():
		return carrier.TLS // the gate is so full that its turn is a minute off, and here a single shot will do
	case s.looksAtUDP():
		return carrier.QUIC
	case udpBlocked && kind == carrier.TLS:
		return kind
	case kind == carrier.QUIC && s.parked() && s.Pool.Lossy() && n <= lastShot && h.lost+leastWait < s.Now && n > 1:
		return carrier.TLS // half of its single shots fail, so it gets several
	case n < 2, n == 2 && kind == carrier.QUIC && s.parked() && s.Pool.Lossy():
		return kind
	case n > lastShot && n%4 != 0:
		return kind // the other has had its chance, and needs only a look now and then
	}
	if n%2 == 0 {
		return other(kind)
	}
	return kind
}

// looksAtUDP reports whether a quic dial is due although UDP was blocked. The network that comes back may be another.
func (s *Situation) looksAtUDP() bool {
	h := s.History
	_, blocked := h.Record.UDPBlocked()
	last, began := h.lastOf[carrier.QUIC], s.Pool.Began()
	return blocked && (h.attempts > quickDials && last < began || h.attempts >= quickDials && s.Now >= max(last, began)+lookEvery)
}

// lastTurn returns when the last dial began that was no mere look at UDP.
func (s *Situation) lastTurn() Time {
	if _, blocked := s.History.Record.UDPBlocked(); blocked {
		return s.History.lastOf[carrier.TLS]
	}
	return s.History.last
}

// slowness returns by how much a single shot is too short for the link's round trip.
func (s *Situation) slowness() time.Duration {
	return min(max(s.History.rtt*5/4+100*time.Millisecond-singleShot, 0), shortDial)
}

// tooSlowForOneSYN reports whether a SYN would be repeated before its answer could come.
func (s *Situation) tooSlowForOneSYN() bool { return s.History.rtt > singleShot*9/10 }

// repeats returns for how long a dial is worth waiting to repeat. At heavy loss half of
// single shots fail over TCP, and all do if the link has become slow.
func (s *Situation) repeats(kind carrier.Kind) time.Duration {
	if kind == carrier.TLS && (!s.parked() || s.tooSlowForOneSYN() || s.History.attempts >= lastShot) {
		return shortDial
	}
	return 0
}

// patience returns how long a dial in an outage may go unanswered.
func (s *Situation) patience(kind carrier.Kind) time.Duration {
	affords := func(d time.Duration, probe bool) bool {
		return s.Pool.Affords(s.Now, pool.Use{Dial: true, Sends: d, Probe: probe})
	}
	// A quic dial's single shot is as long as the link needs.
	switch slow := s.Pool.Congested || kind == carrier.TLS && s.History.rtt > singleShot*2/3; {
	case kind == carrier.QUIC && (s.looksAtUDP() || !slow && s.History.everUp && s.Censored()):
		return singleShot // the place of its repeats is worth more to a dial to another relay
	case !s.parked() && s.History.attempts >= quickDials && !s.Censored() && affords(carrier.DialTimeout, false):
		return carrier.DialTimeout // or until the next dial, which costs no more
	case (slow || kind == carrier.TLS && !s.History.everUp) && affords(longDial, true):
		return longDial
	case affords(shortDial, s.repeats(kind) == 0) && (slow || !s.parked() || kind == carrier.TLS):
		return shortDial
	}
	return singleShot // a parked flow covers the time between
}

// Censored reports whether dials to other relays are the better use of a parked flow's places.
// Where flows freeze that is so once a relay has been blocked too, and in time for the last call.
func (s *Situation) Censored() bool {
	ending := s.Deadline != 0 && s.Now > s.Deadline-savingTime
	return (ending || s.History.Record.Has(dial.Unreachable)) && s.Freezes()
}

// parked reports whether a parked flow is to have a place.
func (s *Situation) parked() bool { return s.parkedFlows() > 0 }

func (s *Situation) parkedFlows() (n int) {
	for _, c := range s.Pool.Carriers {
		if c.Up() && c.Kind == carrier.QUIC && c.Trusted() {
			n++
		}
	}
	return n
}

// addErrand gives a dial to the search for a way to the relays, once plain dials have failed.
func (s *Situation) addErrand(w *want) {
	switch h := s.History; {
	case w.lastCall || s.ranErrand():
	case s.Prefix && h.attempts > 0:
		w.Errand, w.Dial = FindPrefix, pool.Dial{Kind: carrier.QUIC, Patience: shortDial}
	case s.Mirror && h.fruitless >= quickDials:
		w.fetchRelays()
	}
}

// ranErrand reports whether it is too soon for another.
func (s *Situation) ranErrand() bool {
	return s.History.errand != 0 && s.Now < s.History.errand+dial.Window
}

func (w *want) fetchRelays() {
	w.Errand, w.Dial = FetchRelays, pool.Dial{Kind: carrier.TLS, Patience: carrier.DialTimeout}
}

func other(k carrier.Kind) carrier.Kind { return carrier.QUIC + carrier.TLS - k }

func anyCarrier(*pool.Carrier) bool { return true }
