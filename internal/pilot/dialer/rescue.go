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
	// longestListen is the most that a single shot can be given beyond its own time.
	longestListen = carrier.DialTimeout - singleShot
	// firstDial is how long a new client waits for UDP.
	firstDial = 1300 * time.Millisecond
	// leastWait is between the dials that are spread.
	leastWait = 16 * time.Second
	// savesAfter is how long an outage has lasted before a promised dial may be saved for its last call.
	savesAfter = 221 * time.Second
	// savingTime before a deadline, what is sent would still take a place in the last call.
	savingTime = 72 * time.Second
)

// start tries each kind in turn, since UDP may be blocked.
func (s *Situation) start() want {
	uplink, device := s.uplink(s.History.attempts)
	w := s.in(Start, s.rescueKind(device))
	w.uplink, w.Dial.Patience = uplink, longDial
	if w.Dial.Kind.FirstRepeat() < singleShot {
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
	h, budget := s.History, s.Pool.Budget.Worst(s.Now)
	w := s.in(AllFreeze, s.richestKind())
	w.Victim, w.Dial.Lean, w.Dial.Patience = s.leastValuable(anyCarrier), true, longDial
	w.uplink, _ = s.uplink(0)
	if free := budget.Free(s.Now); free <= dial.Limit-quickDials && !w.prospect.promising() {
		w.notBefore = h.last + min((budget.Refills(s.Now)-h.last)/time.Duration(free+1), dial.Window/dial.Limit)
	}
	if s.Pool.Outage() {
		if s.Pool.Lossy() {
			w.notBefore = s.Pool.Budget.AffordsAt(max(s.Now, w.notBefore), dial.Use{Dial: true, Sends: shortDial})
		}
		w.notBefore, w.Dial.Patient = min(w.notBefore, s.Pool.Budget.Promised()), true // an earlier repeat could be a new flow within the second
	}
	if s.OtherRelays && s.mirrorsTurn() {
		w.fetchRelays(w.longest)
	}
	return w
}

func (s *Situation) rescue() want {
	h, now, budget := s.History, s.Now, s.Pool.Budget.Worst(s.Now)
	uplink, device := s.rescueUplink()
	w := s.in(Outage, s.rescueKind(device))
	owed := s.Pool.Budget.Undialled()
	w.uplink, w.Alone, w.Dial.Patient, w.Dial.Lean = uplink, true, true, h.allFreeze
	w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.Up() || now > c.Dialled+longDial || owed && !c.Answered })
	// The relays that were in use get a dial now and then, in case it was only the link.
	w.blocked = h.everUp && h.attempts >= 2 && (h.attempts <= lastShot || h.attempts%4 != 3)

	s.followRelay(&w)

	quick := quickDials
	if !h.anyAnswered() {
		quick++ // each kind twice
	}

	if w.prospect.promising() && h.dialAnswered {
		quick = dial.Limit // the link is up, and these dials were only unlucky
	}

	// The dials go as early as they can without putting off the one that must follow.
	due := s.Pool.Budget.Promised()
	switch {
	case owed:
	case h.attempts == 0 && h.errand != 0 && h.errand == h.last:
		// The last dial has brought new addresses, which are worth the place of a later one.
	case s.looks(w.Dial.Kind):
		w.notBefore = s.Pool.Budget.AffordsAt(now, dial.Use{Dial: true})
	case s.owesRepeats(w.Dial.Kind):
		w.notBefore = s.Pool.Budget.AffordsAt(now, dial.Use{Dial: true, Sends: shortDial, Probe: true})
	case h.attempts >= quick || h.attempts > 0 && s.overrun():
		w.notBefore = s.Pool.Budget.AffordsAt(max(now, s.lastTurn()+leastWait), dial.Use{Dial: true, Sends: s.repeats(w.Dial.Kind), Probe: s.parked()})
	default:
		w.notBefore = s.Pool.Budget.AffordsAt(now, dial.Use{Dial: true, Sends: s.repeats(w.Dial.Kind), Elsewhere: s.mayWorkElsewhere(uplink)})
	}
	w.notBefore, w.Dial.Patience = min(w.notBefore, due), s.patience(w.prospect)
	s.lookForUsers(&w)
	s.aimAtDeadline(&w, budget)
	if due < s.Pool.Began()+savesAfter {
		w.notBefore = min(w.notBefore, due) // the deadline may be earlier than that, as after a sleep
	}
	s.listenLonger(&w, h.attempts >= quick)
	s.addErrand(&w)

	for _, c := range s.Pool.Carriers {
		switch {
		case owed, (w.lastCall || s.restarting()) && c.Listening():
		case c.Unanswered() && listens(c.Kind):
			w.notBefore = max(w.notBefore, c.Dialled+min(c.Patience, shortDial+c.Longer))
		case c.Unanswered():
			w.notBefore = max(w.notBefore, c.Dialled+min(c.Patience, longDial))
		case c.State != pool.Dialing:
		case hasFullHello(c) && !h.everUp: // a new client has too few quick dials to stake two on one hello
			w.notBefore = max(w.notBefore, c.Dialled+shortDial, s.stallsAt(c))
		case !c.Kind.Movable():
			if !w.lastCall { // the network is up and this may yet finish, but the next can go beside it
				w.notBefore = max(w.notBefore, c.Dialled+shortDial)
			}
		case w.lastCall: // the next dial would end it
			w.notBefore = max(w.notBefore, c.Dialled+shortDial+2*c.Longer)
		default:
			w.notBefore = max(w.notBefore, c.Dialled+longDial)
		}
	}
	return w
}

// overrun reports whether a queue is the likely cause of the outage, since carriers have lately come back from behind it.
// A queue alone is no such sign: many links have one, and their relays are blocked like any others.
func (s *Situation) overrun() bool {
	return s.Pool.Congested && s.Now < s.History.returned+congestedWait
}

// owesRepeats reports whether this is the first dial over TCP that has room to repeat its SYN, and
// loss may explain the silence of all the single shots before it. It then goes as soon as it has that room.
func (s *Situation) owesRepeats(kind carrier.Kind) bool {
	unsettled := !listens(kind) && s.byChance(kind) > mereChance
	return unsettled && s.History.attempts == lastShot && s.parked() && !s.Pool.Congested
}

// listenLonger has a single shot that can listen wait for longer than the link is known to need, since
// that takes no place and the link may have become slower. With spread, no other dial is near.
func (s *Situation) listenLonger(w *want, spread bool) {
	if !listens(w.Dial.Kind) {
		return
	}
	w.Dial.Longer = s.slowness()
	switch {
	case w.Dial.Patience != singleShot:
	case spread && !w.lastCall && !s.parked(): // a parked flow would find a slow link too, and cannot probe beside a dial
		w.Dial.Longer = longestListen
	case spread || w.lastCall || s.restarting() || s.Pool.MayStall(s.Now):
		w.Dial.Longer = max(w.Dial.Longer, shortDial)
	}
	w.Dial.Patience = max(w.Dial.Patience, singleShot+w.Dial.Longer)
}

// restarting reports whether these are the first two dials of a process. It is in an outage
// only because the one before dialled within the minute, and so may have just two places.
func (s *Situation) restarting() bool { return s.History.count < 2 && !s.History.everUp }

// listens reports whether a dial can wait for its answer without sending again. Over TCP the system repeats it.
func listens(kind carrier.Kind) bool { return kind.Transport() != carrier.TCP }

// slowness returns by how much a single shot is too short for the link's round trip.
func (s *Situation) slowness() time.Duration {
	return min(max(s.roundTrip()*5/4+100*time.Millisecond-singleShot, 0), longestListen)
}

// roundTrip returns the best guess at the link's.
func (s *Situation) roundTrip() time.Duration { return max(s.History.rtt, s.Pool.SlowTrip()) }

// tooSlowForOneSYN reports whether a SYN would be repeated before its answer could come.
func (s *Situation) tooSlowForOneSYN() bool { return s.roundTrip() > singleShot*9/10 }

// repeats returns for how long a dial is worth waiting to repeat. At heavy loss half of
// single shots fail over TCP, and all do if the link has become slow.
func (s *Situation) repeats(kind carrier.Kind) time.Duration {
	if listens(kind) || s.restarting() || s.History.justAnswered(s.Now, kind) {
		return 0
	}
	if !s.parked() || s.tooSlowForOneSYN() || s.History.attempts >= lastShot {
		return shortDial
	}
	return 0
}

// patience returns how long a dial in an outage may go unanswered.
func (s *Situation) patience(p prospect) time.Duration {
	kind := p.Kind
	affords := func(d time.Duration, probe bool) bool {
		return s.Pool.Budget.Affords(s.Now, dial.Use{Dial: true, Sends: d, Probe: probe})
	}
	// A quic dial's single shot is as long as the link needs.
	switch slow := s.overrun() || !listens(kind) && s.roundTrip() > singleShot*2/3; {
	case listens(kind) && (s.looks(kind) || !slow && s.History.everUp && s.Censored()):
		return singleShot // the place of its repeats is worth more to a dial to another relay
	case listens(kind) && s.restarting():
		return singleShot // likewise, and it listens on beside that dial
	case s.restarting() && s.History.attempts == 0 && !slow && s.Pool.Budget.Worst(s.Now).Free(s.Now) <= quickDials:
		return singleShot // its repeats would take every place, and its relay may be blocked
	case !s.parked() && s.History.attempts >= quickDials && !s.Censored() && affords(carrier.DialTimeout, false):
		return carrier.DialTimeout // or until the next dial, which costs no more
	case (slow || !listens(kind) && (!s.History.everUp || p.evasive)) && affords(longDial, true):
		return longDial
	case affords(shortDial, s.repeats(kind) == 0) && (slow || !s.parked() || !listens(kind)):
		return shortDial
	}
	return singleShot // a parked flow covers the time between
}

// Censored reports whether an outage's silent relays are to be taken for blocked.
// Where flows freeze that is so once a relay has been blocked too, and in time for the last call.
func (s *Situation) Censored() bool {
	return (s.saving() || s.History.Record.Has(dial.Unreachable)) && s.Freezes()
}

// parked reports whether a parked flow is to have a place.
func (s *Situation) parked() bool { return s.parkedFlows() > 0 }

func (s *Situation) parkedFlows() (n int) {
	for _, c := range s.Pool.Carriers {
		if c.Up() && c.Kind.Movable() && c.Trusted() {
			n++
		}
	}
	return n
}

// addErrand gives a dial to the search for a way to the relays, once plain dials have failed.
func (s *Situation) addErrand(w *want) {
	switch h := s.History; {
	case w.lastCall || w.Errand != NoErrand || s.ranErrand():
	case s.Prefix && h.attempts > 0:
		w.Errand, w.Dial = FindPrefix, pool.Dial{Kind: carrier.QUIC, Patience: shortDial}
	case s.Mirror && h.fruitless >= quickDials:
		w.fetchRelays(w.longest)
	}
}

// ranErrand reports whether it is too soon for another.
func (s *Situation) ranErrand() bool {
	return s.History.errand != 0 && s.Now < s.History.errand+dial.Window
}

func (w *want) fetchRelays(patience time.Duration) {
	w.Errand, w.Dial = FetchRelays, pool.Dial{Kind: carrier.TLS, Patience: patience}
}

func anyCarrier(*pool.Carrier) bool { return true }
