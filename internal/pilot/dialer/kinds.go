package dialer

import (
	"iter"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// A dial's kind is chosen first, since it decides how long the dial lasts and when the
// budget affords it. Each kind has a cost, in units of one unanswered dial, and the
// lowest wins. What is known against a kind gives the others a lead, and each dial
// that brings no carrier uses some of that lead up.

const (
	// lead is what the likeliest kind starts with, if some dial has been answered on this network.
	lead = 1.2
	// costBlockedKind is added for a kind that this network has been seen to block.
	costBlockedKind = 2
	// costLossy is added for an ordered kind's quick dials on a lossy link, where an old flow's probes leave them no place to repeat.
	// That is only where flows freeze and a lone carrier was lost, since a blocked relay is then far likelier than blocked UDP.
	costLossy = 1.2
	// costSilent is added for UDP's quick dials when its carriers have fallen silent together.
	costSilent = 0.4
	// costDeaf is added for a kind whose dial would be given up before its answer could come.
	costDeaf = 2
	// mereChance is how unlikely loss must be to explain a kind's silence, before an outage leaves it.
	mereChance = 0.05
	// tryLife is the time in which a failed dial's weight falls to 1/e, since the link may have been down.
	tryLife = time.Minute
	// lookEvery is the longest that an outage leaves a kind untried. The network that comes back may be another.
	lookEvery = 55 * time.Second
)

// silenceWeights has a silence count for less over TCP, which fewer networks block.
var silenceWeights = map[carrier.Transport]float64{carrier.UDP: 1, carrier.TCP: 0.75}

// kinds yields those that are in play, in the order of their numbers.
func (s *Situation) kinds() iter.Seq[carrier.Kind] {
	return func(yield func(carrier.Kind) bool) {
		for kind := range carrier.Kinds() {
			if s.inPlay(kind) && !yield(kind) {
				return
			}
		}
	}
}

// inPlay reports whether a kind is worth a thought. The schedules of dials count on
// quic and tls, and any other takes no turn unless one of the account's relays offers it.
func (s *Situation) inPlay(kind carrier.Kind) bool {
	return kind <= carrier.TLS || slices.ContainsFunc(s.Directory.Relays(), func(r fleet.Relay) bool {
		_, offered := r.Endpoint(kind)
		return offered
	})
}

// kindAfter returns the next kind that is in play, or else the first, which is the zero Kind.
func (s *Situation) kindAfter(kind carrier.Kind) (next carrier.Kind) {
	for later := range s.kinds() {
		if later > kind {
			return later
		}
	}
	return 0
}

// cheapest returns the kind with the lowest cost. Ties go to the one with the lower number.
func (s *Situation) cheapest(cost func(carrier.Kind) float64) (best carrier.Kind) {
	lowest := math.Inf(1)
	for kind := range s.kinds() {
		if c := cost(kind); c < lowest {
			best, lowest = kind, c
		}
	}
	return best
}

// blocked reports whether this network seems to block every way of a kind, and if so when one is worth a look.
func (s *Situation) blocked(kind carrier.Kind) (retry Time, blocked bool) {
	retry, relays := pool.Never, s.Directory.Relays()
	for i := range relays {
		for way := range ways.To(&relays[i]) {
			if way.Kind != kind {
				continue
			}
			at, blocked := s.History.Record.Blocked(s.Now, way)
			if !blocked {
				return 0, false
			}
			retry = min(retry, at)
		}
	}
	return retry, retry != pool.Never
}

func (s *Situation) isBlocked(kind carrier.Kind) bool {
	_, blocked := s.blocked(kind)
	return blocked
}

// UDPBlocked reports whether this network seems to block every way over UDP.
func (s *Situation) UDPBlocked() bool {
	for kind := range s.kinds() {
		if kind.Transport() == carrier.UDP && !s.isBlocked(kind) {
			return false
		}
	}
	return true
}

// advised reports whether the fleet holds out any hope for that kind.
func (s *Situation) advised(kind carrier.Kind) bool {
	var rated [advice.Blocked + 1]int
	for _, r := range s.Directory.Relays() {
		rated[s.Directory.Advice(r.Addr, kind).Verdict]++
	}
	return rated[advice.Works]+rated[advice.Freezes] > 0 || rated[advice.Blocked] < min(3, len(s.Directory.Relays()))
}

// objections counts what is known against a kind on this network.
func (s *Situation) objections(kind carrier.Kind) (n float64) {
	h := s.History
	if s.isBlocked(kind) {
		n += 2
	}
	// An ordered kind is dialled only when the others fail, so it may have had no chance of an answer.
	if h.anyAnswered() && !s.answered(kind) && !kind.Ordered() {
		n++
	}
	if !s.advised(kind) {
		n++
	}
	return n
}

// answered reports whether the last dial of a kind that told anything was answered.
func (s *Situation) answered(kind carrier.Kind) bool {
	return s.History.answered[kind] && (!overUDP(kind) || s.udp() != udpLost)
}

// likeliestKind is the kind to try first when no relay answers.
func (s *Situation) likeliestKind() carrier.Kind {
	if s.History.allFreeze {
		return s.richestKind()
	}
	return s.cheapest(s.objections)
}

// richestKind is the kind whose recent carriers brought most before they froze.
// Handshakes differ in size, and censors in what they count. A kind that has not
// been tried lately gets a turn. An ordered kind's bytes count half if loss has been slowing its
// handshakes, since its streams then stand for seconds too. See journal/all-freeze.md.
func (s *Situation) richestKind() carrier.Kind {
	const lately, perObjection, untried = 0.35, 1 << 30, -1 << 24
	return s.cheapest(func(kind carrier.Kind) float64 {
		cost := perObjection * s.objections(kind)
		if y := s.History.yield[kind]; y.weight > lately {
			if kind.Ordered() && s.Pool.Lossy() && s.History.handshake > kind.FirstRepeat() {
				y.bytes /= 2
			}
			return cost - y.bytes/y.weight
		}
		return cost + untried
	})
}

// rescueKind returns the kind of the next dial by that device, while no relay answers.
func (s *Situation) rescueKind(device string) carrier.Kind {
	if kind, due := s.overdueKind(); due {
		return kind
	}
	h, likeliest := s.History, s.likeliestKind()
	if s.tcpLeads() {
		likeliest = s.kindOver(carrier.TCP)
	}
	return s.cheapest(func(kind carrier.Kind) (cost float64) {
		if kind == likeliest && (h.anyAnswered() || s.justProven(kind)) {
			cost -= lead
		} else if kind == likeliest {
			cost -= lead / 100 // only to break a tie
		}
		if s.isBlocked(kind) {
			cost += costBlockedKind
		}
		switch {
		case h.attempts >= quickDials || !s.Freezes():
		case s.udp() == udpSilent && overUDP(kind):
			cost += costSilent
		case s.udp() == udpWorks && kind.Ordered() && s.parked() && s.Pool.Lossy():
			cost += costLossy
		}
		if s.deaf(kind) {
			cost += costDeaf
		}
		for _, t := range h.tries {
			if t.Kind == kind && t.device == device {
				cost += t.weight(s.Now) * s.telling(t) * silenceWeights[kind.Transport()]
			}
		}
		if began := s.Pool.Began(); s.Pool.Outage() && h.everUp && h.attempts > 0 && h.lastOf[kind] < began && s.Now > began+leastWait {
			cost -= lead // the budget is so tight that its turn may be a minute off
		}
		return cost
	})
}

// justProven reports whether a carrier of that kind proved itself within the minute, as it may have in the process before.
func (s *Situation) justProven(kind carrier.Kind) bool {
	return !s.History.everUp && slices.ContainsFunc(s.History.Record.Entries(), func(e ways.Entry) bool {
		return e.Kind == kind && e.Outcome == dial.Proven && s.Now < e.At+dial.Window
	})
}

// telling returns the chance that t would have had an answer on a sound path, given the link's loss.
func (s *Situation) telling(t try) float64 {
	if listens(t.Kind) {
		return 1 // its first packet goes in several copies
	}
	passes, packets := 1-s.Pool.Loss(), 1+float64(t.patience/t.Kind.FirstRepeat())
	return 1 - math.Pow(1-passes*passes, packets)
}

// deaf reports whether one of an outage's quick dials would be given up before its answer could come.
// A kind that repeats by itself can only wait if the budget has a place for its repeats.
func (s *Situation) deaf(kind carrier.Kind) bool {
	return !listens(kind) && s.tooSlowForOneSYN() && s.History.attempts < quickDials &&
		!s.Pool.Budget.Affords(s.Now, dial.Use{Dial: true, Sends: shortDial})
}

// overdueKind returns a kind that the outage has left untried for too long, or else one whose
// silence so far may be mere chance. The quick dials come first.
func (s *Situation) overdueKind() (carrier.Kind, bool) {
	h, began := s.History, s.Pool.Began()
	for kind := range s.kinds() {
		every := lookEvery
		switch {
		case !s.parked():
		case kind.Movable():
			every *= 2 // an old flow is looking all the time, but only at one relay
		case !listens(kind):
			every += lookEvery / 2 // its repeats take a second place, and that flow has two
		}
		if h.attempts >= quickDials && s.Now >= max(h.lastOf[kind], began)+every {
			return kind, true
		}
	}
	for kind := range s.kinds() {
		from := quickDials
		if s.isBlocked(kind) {
			from++
		}
		if h.attempts >= from && h.attempts <= lastShot && s.byChance(kind) > mereChance {
			return kind, true
		}
	}
	return 0, false
}

// byChance returns how likely it is that the dials of a kind would all have failed on a path that works.
func (s *Situation) byChance(kind carrier.Kind) float64 {
	chance := 1.0
	for _, t := range s.History.tries {
		switch {
		case t.Kind != kind:
		case !listens(kind) && t.patience <= singleShot && s.History.attempts > quickDials:
			chance *= 1 - s.telling(t)/2 // by now it is as likely that the link has become too slow for it
		default:
			chance *= 1 - s.telling(t)
		}
	}
	return chance
}

// looks reports whether a dial of that kind is only a look at whether it is still blocked.
// That is a single shot, and takes no other dial's turn.
func (s *Situation) looks(kind carrier.Kind) bool {
	return kind != s.likeliestKind() && s.isBlocked(kind) && s.History.attempts >= quickDials
}

// lastTurn returns when the last dial began that was no mere look.
func (s *Situation) lastTurn() (last Time) {
	for kind := range s.kinds() {
		if !s.looks(kind) {
			last = max(last, s.History.lastOf[kind])
		}
	}
	return last
}

// answers reports whether c shows that its kind works.
func answers(c *pool.Carrier) bool { return !c.Unanswered() && c.State != pool.Failed && c.Unfit == "" }

// spareKind returns the first kind that is worth a spare, or else the last. A lone ordered
// carrier stalls for seconds at heavy loss, so a second comes before another try of a kind that has failed.
// But if a start with both would leave no place for a restart, that try comes first, since it may make the other needless.
func (s *Situation) spareKind(hopeful int) (kind carrier.Kind) {
	if s.lacksFallback() && !s.isBlocked(carrier.TLS) {
		return carrier.TLS
	}
	if s.fillsFirst(hopeful) {
		return carrier.TLS
	}
	// A start with a second carrier and a try of that kind could leave no place for a restart.
	tight := s.History.count == 2 && s.Pool.Budget.Worst(s.Now).Free(s.Now) <= 2 && !s.Freezes()
	// But the user has no service yet if the lone carrier freezes, and a relay that does not is known.
	doubted := !s.Pool.Any((*pool.Carrier).Trusted) && s.vouchedIsFree()
	canSpare := tight && !doubted || !s.lacksSecond(hopeful)
	for kind = range s.kinds() {
		var works, trusted, trying bool
		for _, c := range s.Pool.Carriers {
			if c.Kind == kind {
				works, trusted, trying = works || answers(c), trusted || answers(c) && c.Alive() && c.Trusted(), trying || c.Unanswered()
			}
		}
		retry, blocked := s.blocked(kind)
		switch {
		case trusted, works && !blocked:
			return kind
		case trying:
		case blocked && retry <= s.Now && hopeful >= 2:
			return kind
		case !blocked && s.advised(kind) && (canSpare || s.answered(kind) && (!overUDP(kind) || s.udp() == udpWorks)):
			return kind
		}
	}
	return kind
}

// lacksSecond reports whether only one of the hopeful carriers can be counted on. One that is still
// shaking hands may never finish, and one that is not trusted may not last. That
// matters where flows are known to freeze, or where the fleet vouches for a relay that is still free.
func (s *Situation) lacksSecond(hopeful int) bool {
	shaking, trusted := false, 0
	for _, c := range s.Pool.Carriers {
		shaking = shaking || c.Kind.Ordered() && c.State == pool.Dialing
		if c.Alive() && c.Trusted() {
			trusted++
		}
	}
	doubted := trusted < 2 && (s.Freezes() || s.vouchedIsFree())
	return hopeful == 1 || hopeful == 2 && shaking || doubted
}

// vouchedIsFree reports whether the fleet vouches for a relay that has no carrier.
func (s *Situation) vouchedIsFree() bool {
	return slices.ContainsFunc(s.Directory.Relays(), func(r fleet.Relay) bool { return s.worksSomehow(r.Addr) && s.carrierTo(&r) == nil })
}

// lookAgain gives up one carrier of a full set, now and then, to see whether a better
// kind works again.
func (s *Situation) lookAgain(w want) (want, bool) {
	retry, blocked := Time(0), false
	for kind := range s.kinds() {
		if blocked || s.Pool.Any(func(c *pool.Carrier) bool { return c.Kind == kind && answers(c) }) {
			break
		}
		retry, blocked = s.blocked(kind)
		w.Dial.Kind = kind
	}
	if at, owed := s.owedTry(); owed {
		w.Dial.Kind, retry, blocked = carrier.QUIC, at, true
	}
	if !blocked || !s.Pool.InUse || s.Pool.Any((*pool.Carrier).Unanswered) {
		return w, false
	}
	w.notBefore, w.reserve, w.Victim = retry, 3, s.leastValuable((*pool.Carrier).Up)
	return w, s.Now >= retry
}

// Freezes reports whether this network is known to freeze some connections.
func (s *Situation) Freezes() bool {
	for _, r := range s.Directory.Relays() {
		for kind := range s.kinds() {
			if s.Directory.Advice(r.Addr, kind).Verdict == advice.Freezes {
				return true
			}
		}
	}
	return s.History.Record.Has(dial.Froze) || s.Doomed(carrier.Disguise{})
}
