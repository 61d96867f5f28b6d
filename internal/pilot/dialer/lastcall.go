package dialer

import (
	"cmp"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/ways"
)

// An outage can end at any time, and the network that comes back may be slower and pass
// only one transport. So the six places of a session's last minute go to its last seconds.
//
// Five whole minutes leave 4.7 s, and no two dials may send within a second of each other.
// TCP needs three and a half round trips to bring a Hello to the exit, and UDP one and a half.
// So a dial over TCP has a SYN just after the five minutes, and those over UDP come behind it.
// See journal/bugs/the-last-call.md.

// A slot is one dial of that last call.
type slot struct {
	transport carrier.Transport
	before    time.Duration // the deadline
	patience  time.Duration
	uplink    int  // how many past the last that worked
	mirror    bool // it asks for addresses
	cdn       bool // in a mixed network, it is for the relays behind a CDN and not for the plain ones
	used      bool // it is for the relays that were in use, and not for those that the censor has yet to see
}

func udp(before, patience time.Duration) slot {
	return slot{transport: carrier.UDP, before: before, patience: patience}
}

func tcp(before, patience time.Duration) slot {
	return slot{transport: carrier.TCP, before: before, patience: patience}
}

func (s slot) by(uplink int) slot {
	s.uplink = uplink
	return s
}

func (s slot) toCDN() slot {
	s.cdn = true
	return s
}

func (s slot) toUsed() slot {
	s.used = true
	return s
}

// places returns how many it takes in the budget if it goes unanswered.
func (s slot) places() int {
	switch {
	case s.patience > shortDial:
		return 3
	case s.patience > singleShot:
		return 2
	}
	return 1
}

// later returns s with its start put off by d, and its end as it was.
func (s slot) later(d time.Duration) slot {
	s.before, s.patience = s.before-d, max(s.patience-d, singleShot)
	return s
}

// A forecast is what is known of the network that went away.
type forecast struct {
	likeliest carrier.Transport
	lossy     bool
	mixed     bool // some relays that may work are behind a CDN, and some are not
}

// lastCalls has the slots for each forecast, the most valuable first. Every system repeats a SYN
// after one second and after three, so with no loss the long dial starts three seconds before the
// SYN that matters. At heavy loss it needs more SYNs, and several seconds for its handshake.
var lastCalls = map[forecast][]slot{
	{likeliest: carrier.UDP}:              {udp(2050*ms, singleShot), tcp(4250*ms, 1150*ms).toCDN(), tcp(9150*ms, shortDial).toUsed(), udp(5650*ms, singleShot).toUsed()},
	{likeliest: carrier.UDP, lossy: true}: {udp(2200*ms, singleShot), tcp(10300*ms, 7050*ms).toCDN(), udp(1100*ms, singleShot), udp(11650*ms, singleShot), tcp(5300*ms, 2050*ms)},
	{likeliest: carrier.TCP}:              {tcp(7300*ms, 4050*ms).toCDN(), udp(2200*ms, singleShot), udp(8650*ms, singleShot).toUsed(), tcp(1000*ms, singleShot).toUsed()},
	{likeliest: carrier.TCP, lossy: true}: {tcp(9300*ms, 7300*ms), udp(950*ms, singleShot).by(1), tcp(13000*ms, shortDial).by(1).toCDN(), tcp(4900*ms, shortDial)},
}

// sharedCalls are for several uplinks, by the likelier transport. Either uplink may be the one
// that comes back, so each has a try of each transport after the five minutes.
var sharedCalls = map[carrier.Transport][]slot{
	carrier.UDP: {udp(2000*ms, singleShot), udp(900*ms, singleShot).by(1), tcp(4250*ms, singleShot).toCDN(), tcp(3125*ms, singleShot).by(1), udp(5650*ms, singleShot).by(1), udp(7000*ms, singleShot).by(2)},
	carrier.TCP: {tcp(4250*ms, singleShot).toCDN(), tcp(3125*ms, singleShot).by(1), udp(2000*ms, singleShot).by(1), udp(900*ms, singleShot), tcp(7000*ms, singleShot).by(1).toCDN(), tcp(8200*ms, singleShot).by(2)},
}

// slowSharedCall has one long dial for the two earliest shots, which a slow uplink could not answer in time.
var slowSharedCall = slices.Concat(sharedCalls[carrier.TCP][:4], []slot{tcp(9150*ms, shortDial).by(2)})

// A censor blocks a CDN's relays together, or all the others. So in a mixed network each sort has a try
// over TCP beside a parked flow, if single shots will do. The CDN's handshake is the longer one.
var mixedCall = []slot{udp(2000*ms, singleShot), tcp(4250*ms, singleShot).toCDN(), tcp(3125*ms, singleShot), udp(5650*ms, singleShot), tcp(9150*ms, shortDial)}

// On a slow or lossy link those tries must repeat, and need the parked flow's two places as well. One place
// is then left for a look at the link half way through the saving. See journal/bugs/a-last-call-with-one-slot-over-tcp.md.
var (
	slowMixedCall  = []slot{udp(2050*ms, singleShot), tcp(4250*ms, 1150*ms).toCDN(), tcp(9150*ms, shortDial), udp(5650*ms, singleShot)}
	lossyMixedCall = []slot{udp(2200*ms, singleShot), tcp(5600*ms, 2350*ms).toCDN(), tcp(9050*ms, shortDial), udp(1100*ms, singleShot)}
)

// lookBefore is how long before the deadline that look is made.
const lookBefore = 33 * time.Second

// Two uplinks to a mixed network make six ways, so each has a single shot, and neither a parked flow nor a look
// has a place. Only four shots fit after the five minutes. The parked flow's uplink has its shot over UDP first,
// in case it comes back slow. At heavy loss a handshake over TCP needs more time, so those shots come first instead.
var (
	sharedMixedCall = []slot{
		udp(4250*ms, singleShot), udp(900*ms, singleShot).by(1),
		tcp(3125*ms, singleShot).toCDN(), tcp(2000*ms, singleShot).by(1),
		tcp(5375*ms, singleShot), tcp(6500*ms, singleShot).by(1).toCDN(),
	}
	lossySharedMixedCall = []slot{
		udp(3125*ms, singleShot), udp(2000*ms, singleShot).by(1),
		tcp(4250*ms, singleShot).toCDN(), tcp(5375*ms, singleShot).by(1),
		tcp(9000*ms, singleShot), tcp(11000*ms, singleShot).by(1).toCDN(),
	}
)

// mirrorCalls are for a client whose addresses may have moved, and whose link may still be down.
// The mirror has the first try after the five minutes, and the dials behind it go where it says.
var mirrorCalls = map[carrier.Transport][]slot{
	carrier.UDP: {udp(2000*ms, singleShot), askMirror, tcp(3125*ms, singleShot), udp(900*ms, singleShot).by(1)},
	carrier.TCP: {tcp(3125*ms, singleShot), askMirror, tcp(2000*ms, singleShot).by(1), udp(900*ms, singleShot)},
}

var askMirror = slot{transport: carrier.TCP, before: 4250 * ms, patience: singleShot, mirror: true}

const ms = time.Millisecond

// lastErrand is how long before the first slot a mirror is asked once more.
const lastErrand = 5 * time.Second

// midCall is how long before the deadline the places for the slots are counted.
const midCall = 4850 * time.Millisecond

// forecast stays as it is once the last call has begun, since its slots only fit each other.
func (s *Situation) forecast() forecast {
	h, kind := s.History, s.likeliestKind()
	if h.call != (forecast{}) && s.Now < h.last+leastWait {
		return h.call
	}
	if kind.Ordered() { // it resends unseen, so loss shows only as delay
		return forecast{kind.Transport(), h.handshake > h.rtt*time.Duration(kind.RoundTrips()+1)+dial.HelloTime, s.mixed()}
	}
	return forecast{kind.Transport(), s.Pool.Lossy(), s.mixed()}
}

func (s *Situation) mixed() bool {
	has := func(cdn bool) bool {
		return slices.ContainsFunc(s.Directory.Relays(), func(r fleet.Relay) bool { return r.Proxied() == cdn && s.mayWork(&r) })
	}
	return has(true) && has(false)
}

// mayWork reports whether a relay is not known to be blocked.
func (s *Situation) mayWork(r *fleet.Relay) bool { return s.wear(r, s.likeliestKind()) <= costBlocked }

func (s *Situation) slots() []slot {
	if call := s.crowdedCall(); call != nil {
		return call
	}
	f := s.forecast()
	switch {
	case f.likeliest == carrier.TCP && f.lossy: // no single shot would be in time
	case s.mayHaveMoved() && !s.mirrorAnswers():
		return mirrorCalls[f.likeliest]
	case len(s.mostRoutes()) > 1 && f.likeliest == carrier.TCP && s.tooSlowForOneSYN():
		return slowSharedCall
	case len(s.mostRoutes()) > 1:
		return sharedCalls[f.likeliest]
	case f == forecast{likeliest: carrier.UDP, mixed: true}:
		return mixedCall
	}
	return lastCalls[forecast{likeliest: f.likeliest, lossy: f.lossy}]
}

// crowdedCall returns the slots of a mixed network's last call if they leave no place for a parked flow, and otherwise nil.
func (s *Situation) crowdedCall() []slot {
	f, shared := s.forecast(), len(s.mostRoutes()) > 1
	switch {
	case !f.mixed || f.likeliest != carrier.UDP:
	case s.mayHaveMoved() && !s.mirrorAnswers():
	case shared && s.tooSlowForOneSYN(): // no single shot over TCP could be answered
	case shared && f.lossy:
		return lossySharedMixedCall
	case shared:
		return sharedMixedCall
	case f.lossy:
		return lossyMixedCall
	case s.tooSlowForOneSYN():
		return slowMixedCall
	}
	return nil
}

// saving reports whether what is sent now would still take a place in the last call.
func (s *Situation) saving() bool { return s.Deadline != 0 && s.Now > s.Deadline-savingTime }

// NeedsParkedPlaces reports whether dials are the better use of a parked flow's places.
func (s *Situation) NeedsParkedPlaces() bool {
	return s.Censored() || s.saving() && s.crowdedCall() != nil
}

// owesLook reports whether the look that stands in for a parked flow is still to come.
func (s *Situation) owesLook() bool {
	at := s.aim() - lookBefore
	hasPlace := s.crowdedCall() != nil && len(s.mostRoutes()) < 2
	return hasPlace && s.History.last < at && s.Now < at+longDial
}

// mayHaveMoved reports whether all the addresses that may work are cells', and a mirror would name their successors.
// The accounts service cannot tell an outage from a burn, and may replace the address of a silent cell.
func (s *Situation) mayHaveMoved() bool {
	cell := func(r fleet.Relay) bool { return s.Directory.Advice(r.Addr, carrier.QUIC).Cell }
	stays := func(r fleet.Relay) bool { return !cell(r) && s.mayWork(&r) }
	return s.Mirror && slices.ContainsFunc(s.Directory.Relays(), cell) && !slices.ContainsFunc(s.Directory.Relays(), stays)
}

// mirrorAnswers reports whether one did when it was last asked before the call, in this outage. The link is then up.
func (s *Situation) mirrorAnswers() bool {
	h := s.History
	return h.mirrored && h.errand > s.Pool.Began() && !h.errandInCall
}

// aim returns the time from which the slots count back. That is before the deadline if the link
// was too slow for the best slot to finish its handshake, with one round trip to spare, and join.
func (s *Situation) aim() Time {
	needs := max(min(s.History.rtt, shortDial), s.Pool.SlowTrip()) * time.Duration(2*s.kindOver(s.forecast().likeliest).RoundTrips()+3) / 2
	return s.Deadline - max(needs-s.slots()[0].before, 0)
}

// callBegins returns the time of the first slot.
func (s *Situation) callBegins() Time { return s.aim() - earliest(s.slots()).before }

// aimAtDeadline keeps dials for the last call, and then makes them.
func (s *Situation) aimAtDeadline(w *want, budget dial.Gate) {
	if s.Deadline == 0 || s.Now > s.Deadline {
		return
	}
	call := s.callBegins()
	switch spare := call - dial.Window - max(s.Now, w.notBefore); {
	case spare > singleShot: // a dial that ends in this time takes no place from the slots
		w.Dial.Patience, w.longest = min(w.Dial.Patience, spare), min(w.longest, spare)
	case s.Now < call-shortDial-dial.Gap && (s.mirrorAnswers() || s.mayHaveMoved()) && s.History.errand < call-dial.Window:
		// The call is worth most with the latest addresses.
		w.fetchRelays(shortDial)
		w.notBefore, w.spread, w.reserve = call-lastErrand, 0, 0
	case s.hopLook() < call:
		w.notBefore, w.Dial.Kind, w.Dial.Patience = s.hopLook(), s.kindOver(carrier.TCP), singleShot
		w.lastCall, w.spread, w.reserve = true, 0, 0
	case s.owesLook():
		w.notBefore, w.Dial.Kind, w.Dial.Patience = s.aim()-lookBefore, s.kindOver(carrier.UDP), singleShot
		w.lastCall, w.spread, w.reserve = true, 0, 0
	case s.Now < call-dial.Gap:
		w.notBefore = call - dial.Gap
	default:
		next, ok := s.nextSlot(s.placesForCall(budget))
		w.lastCall, w.call, w.blocked, w.spread, w.reserve = true, s.forecast(), !next.used, 0, 0
		w.notBefore = s.Deadline + 1
		if ok {
			w.notBefore, w.Dial.Kind, w.Dial.Patience = s.aim()-next.before, s.kindOver(next.transport), next.patience
			w.uplink, w.cdn, w.forUsed = s.uplinkAfter(next.uplink), next.cdn, next.used
			if next.mirror {
				w.fetchRelays(next.patience)
			}
		}
	}
}

// callGoesOn reports whether a last call still has use for its slot over UDP, though it has brought
// a carrier. At heavy loss, the join on a new TCP connection can take more time than is left.
func (s *Situation) callGoesOn() bool {
	return s.History.call.likeliest == carrier.UDP && s.History.call.lossy && s.Now < s.Deadline
}

// poorLastHope reports whether a last dial should rather go to a relay of the other sort. A CDN's take no UDP.
func (s *Situation) poorLastHope(w *want, r *fleet.Relay) bool {
	return w.lastCall && (r.Proxied() && listens(w.Dial.Kind) || r.Proxied() != w.cdn && s.forecast().mixed)
}

// triedInCall reports whether an earlier slot of the last call has gone to r.
func (s *Situation) triedInCall(r *fleet.Relay) bool {
	return slices.ContainsFunc(s.History.tries, func(t try) bool { return t.Place() == ways.PlaceOf(r) && s.Now < t.at+leastWait })
}

// kindOver returns the likeliest kind over a transport.
func (s *Situation) kindOver(t carrier.Transport) carrier.Kind {
	return s.cheapest(func(kind carrier.Kind) float64 {
		if kind.Transport() != t {
			return math.Inf(1)
		}
		return s.objections(kind)
	})
}

// placesForCall returns how many the slots may still take. If the call for a reprieve
// follows within the minute, up to half of the budget is left to that.
func (s *Situation) placesForCall(budget dial.Gate) int {
	free, later := budget.Free(s.aim()-midCall), s.Reprieve-s.Deadline
	if later <= 0 || later >= dial.Window {
		return free
	}
	left := 0
	for _, c := range s.slots() {
		if c.before < later {
			left = min(left+c.places(), dial.Limit/2)
		}
	}
	return min(free, budget.Free(s.aim()+later-midCall)-left)
}

// nextSlot returns the earliest of the best slots that are still to come, and fit in so many places.
// A long one starts late if it must, since its last seconds are the ones that count.
func (s *Situation) nextSlot(free int) (slot, bool) {
	var chosen []slot
	left := s.aim() - s.Now
	for _, c := range s.slots() {
		made := s.History.last >= s.aim()-c.before
		missed := left < c.before-max(c.patience, dial.Gap) && len(chosen) > 0
		for c = c.later(max(c.before-left, 0)); c.places() > max(free, 1); {
			c = c.later(time.Second)
		}
		if !made && !missed && c.places() <= free {
			chosen, free = append(chosen, c), free-c.places()
		}
	}
	if len(chosen) == 0 {
		return slot{transport: s.likeliestKind().Transport(), before: shortDial / 2, patience: singleShot, uplink: s.History.attempts}, free > 0
	}
	return earliest(chosen), true
}

func earliest(slots []slot) slot {
	return slices.MaxFunc(slots, func(a, b slot) int { return cmp.Compare(a.before, b.before) })
}
