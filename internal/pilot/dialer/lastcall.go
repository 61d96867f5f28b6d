package dialer

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// An outage can end at any time, and the network that comes back may pass only one
// kind. So the places in the gate that a session's last minute has go to its last
// seconds, which are after nearly all outages, and to both kinds.

// A slot is one dial of that last call.
type slot struct {
	kind     carrier.Kind
	before   time.Duration // the deadline
	patience time.Duration
}

// places returns how many it takes in the gate if it goes unanswered.
func (s slot) places() int {
	switch {
	case s.patience > shortDial:
		return 3
	case s.patience > singleShot:
		return 2
	}
	return 1
}

// lastCalls has the slots for each likeliest kind, the most valuable first. The last two
// of each come after a whole five minutes. At heavy loss a tls dial needs its repeats,
// and up to ten seconds for its handshake.
var lastCalls = [...][]slot{
	carrier.QUIC: {
		{carrier.QUIC, 2100 * time.Millisecond, singleShot},
		{carrier.TLS, 3400 * time.Millisecond, singleShot},
		{carrier.TLS, 9500 * time.Millisecond, shortDial},
		{carrier.QUIC, 4700 * time.Millisecond, singleShot},
		{carrier.QUIC, 6000 * time.Millisecond, singleShot},
	},
	carrier.TLS: {
		{carrier.TLS, 10200 * time.Millisecond, 7400 * time.Millisecond},
		{carrier.TLS, 14000 * time.Millisecond, singleShot},
		{carrier.QUIC, 11500 * time.Millisecond, singleShot},
		{carrier.QUIC, 1700 * time.Millisecond, singleShot},
		{carrier.TLS, 4900 * time.Millisecond, shortDial},
	},
}

const (
	// midCall is how long before the deadline the places for the slots are counted.
	midCall = 4850 * time.Millisecond
	// savedPlaces are kept for them at least. An earlier single shot may have the other, unless a parked flow needs it.
	savedPlaces = 5
)

// aim returns the time from which the slots count back. They leave a quick link the
// time for a handshake and a join, and a slow one needs more.
func (s *Situation) aim() Time {
	const quick = 400 * time.Millisecond
	rounds := [...]time.Duration{carrier.QUIC: 3, carrier.TLS: 2}[s.likeliestKind()]
	return s.Deadline - rounds*min(max(s.History.rtt-quick, 0), shortDial)
}

// callBegins returns the time of the first slot.
func (s *Situation) callBegins() Time { return s.aim() - earliest(lastCalls[s.likeliestKind()]).before }

// aimAtDeadline keeps dials for the last call, and then makes them.
func (s *Situation) aimAtDeadline(w *want, budget *dial.Gate) {
	kind, call := s.likeliestKind(), s.callBegins()
	// Where relays are being blocked, or a dial needs its repeats, the slots need every place.
	needsAll := s.Freezes() || kind == carrier.TLS
	spare := call - dial.Window - max(s.Now, w.notBefore) // a dial that ends in this time takes no place from them
	switch {
	case s.Deadline == 0 || s.Now > s.Deadline:
	case spare > singleShot:
		w.Dial.Patience = min(w.Dial.Patience, spare)
	case s.Now >= call-dial.Gap:
		next, ok := s.nextSlot(s.placesForCall(budget))
		w.lastCall, w.blocked, w.spread, w.reserve = true, true, 0, 0
		if w.notBefore = s.Deadline + 1; ok {
			w.notBefore, w.Dial.Kind, w.Dial.Patience = s.aim()-next.before, next.kind, next.patience
		}
	case s.parked() || needsAll || budget.Free(call) < savedPlaces+1:
		w.notBefore = call - dial.Gap
	default:
		w.notBefore, w.Dial.Patience = min(w.notBefore, call-dial.Gap), singleShot
	}
}

// placesForCall returns how many the slots may still take. If the call for a reprieve
// follows within the minute, up to half of the gate is left to that.
func (s *Situation) placesForCall(budget *dial.Gate) int {
	free, later := budget.Free(s.aim()-midCall), s.Reprieve-s.Deadline
	if later <= 0 || later >= dial.Window {
		return free
	}
	left := 0
	for _, c := range lastCalls[s.likeliestKind()] {
		if c.before < later && left+c.places() <= dial.Limit/2 {
			left += c.places()
		}
	}
	return min(free, budget.Free(s.aim()+later-midCall)-left)
}

// nextSlot returns the earliest of the best slots that are still to come, and fit in so many places.
func (s *Situation) nextSlot(free int) (slot, bool) {
	var chosen []slot
	for _, c := range lastCalls[s.likeliestKind()] {
		if c.kind == carrier.TLS && s.slowness() > 0 {
			c.patience = max(c.patience, shortDial)
		}
		made := s.History.last >= s.aim()-c.before
		missed := s.Now > s.aim()-c.before+max(c.patience, dial.Gap) && len(chosen) > 0
		if !made && !missed && c.places() <= free {
			chosen, free = append(chosen, c), free-c.places()
		}
	}
	if len(chosen) == 0 {
		return slot{s.likeliestKind(), shortDial / 2, singleShot}, free > 0
	}
	return earliest(chosen), true
}

func earliest(slots []slot) slot {
	return slices.MaxFunc(slots, func(a, b slot) int { return cmp.Compare(a.before, b.before) })
}
