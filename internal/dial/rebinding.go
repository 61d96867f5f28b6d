package dial

import (
	"math"
	"net/netip"
	"slices"
	"time"
)

// When a NAT changes the client's address, every flow that sends afterwards is
// a new one to the censor, though one over TCP is then reset. The client learns of that only
// from a relay, and in a blackout from nobody. So each span of packets that no relay
// has verified counts as a possible flow, or as two if it is long, until a relay sees
// the same address again.
//
// The promise excuses some moved flows: those in use, and the first of an idle session.
// They still count against later flows, but not in an outage.

const (
	// spell is how long a flow can send before the address may have changed twice. A carrier fails sooner.
	spell = 3 * time.Second
	// Fresh is how long a sighting of the address speaks for the present.
	Fresh = 800 * time.Millisecond
	// overdue is longer than a flow in use goes without one.
	overdue = 1600 * time.Millisecond
	// timerSlack is how much later than promised a dial first repeats itself.
	timerSlack = 50 * time.Millisecond
	// freezesWithin is the age up to which a flow's silence is taken for a freeze.
	freezesWithin = 5400 * time.Millisecond

	forever Time = math.MaxInt64
)

// A span is a time in which one flow may have become a new one unseen.
type span struct {
	flow     int
	on       UplinkID
	address  netip.Addr // where it is believed to come from; zero before any relay has said
	verified Time       // it had not moved by then
	// first and last are its packets since then that could begin a new flow.
	first, last Time
	// unexcusedAt is the last of them that the promise would not excuse, or forever for an outage's dial.
	unexcusedAt Time
	// repeatsAfter, if not zero, is when a dial's earlier repeats were set aside.
	repeatsAfter Time
	ofDial       bool // it is of a dial's repeats
	// refused says that a reset ended its dial. A SYN that crossed the reset was a new
	// flow from the same address, which no relay can clear and no outage excuses.
	refused bool
	// hidden says that its address is a proxy's, which stays the same whatever a NAT does.
	hidden bool
	// overtaken says that relays have shown two changes since it was verified, and it sent between them.
	// It has then all but surely moved, so an outage does not excuse it.
	overtaken bool
}

func (s *span) unexcused() bool { return s.unexcusedAt > s.verified || s.overtaken }

func (s *span) open(now Time) bool { return s.last > s.verified && now < s.last+Window }

func (s *span) long() bool { return s.last > max(s.first, s.verified)+spell || s.overtaken }

// brief reports whether s counts once, although it has packets enough to be moved twice.
func (s *span) brief() bool { return !s.long() && s.last > s.first+HelloTime }

// afterSilence reports whether s is of a flow that was idle before it.
func (s *span) afterSilence() bool { return s.first > s.verified+overdue }

// unseenAt reports whether a packet at that time would be a new flow, if none since s was verified has reached the censor.
func (s *span) unseenAt(at Time) bool { return at >= s.verified+NATTimeout }

// sends takes a packet that could begin a new flow.
func (s *span) sends(now Time) {
	if s.last <= s.verified {
		s.first = now
	}
	s.last = now
}

// excuses reports whether the promise would excuse f, should the packet that it now sends be a new flow.
func (b *Budget) excuses(now Time, f *Flow) bool {
	if u := &b.Uplink; u.outage || b.InUse {
		return !u.outage
	}
	other := func(s *span) bool { return s.last > f.verified && s.flow != f.serial }
	return !f.unexcused() && f.first < f.verified+NATTimeout && len(b.spans(now, f, other)) == 0
}

func (f *Flow) yetToRepeat(now Time) bool {
	return f.stage == dialling && now < f.opened+f.SilentFor+timerSlack
}

// lastPacket returns when f last sent something that could begin a new flow.
func (f *Flow) lastPacket(now Time) Time {
	switch {
	case f.yetToRepeat(now):
		return min(now, f.opened+HelloTime)
	case f.stage == dialling || f.stage == answered && f.Movable:
		return now
	}
	return f.last
}

// current returns f's span as it stands. A dial's first packets are the dial itself.
func (f *Flow) current(now Time) span {
	s := f.span
	s.ofDial = f.stage == dialling
	if !f.yetToRepeat(now) && now > s.repeatsAfter {
		s.first, s.last = max(s.first, f.opened, s.repeatsAfter), f.lastPacket(now)
	}
	return s
}

// probing returns f's span, had it sent a packet now that nothing excuses.
func (f *Flow) probing(now Time) span {
	s := f.span
	if !s.unexcused() || !s.open(now) {
		s.first = now
	}
	s.last, s.unexcusedAt = now, now
	return s
}

// Probing reports whether f has sent something that no relay has answered and nothing excuses.
func (f *Flow) Probing() bool { return f.Movable && f.unexcused() }

// setAside keeps f's span so far, whatever becomes of f.
func (u *Uplink) setAside(now Time, f *Flow) {
	u.past = slices.DeleteFunc(append(u.past, f.current(now)), func(s span) bool { return !s.open(now) })
}

// leftBehind reports whether a relay has seen the client on another address than s's, and none since on that.
func (u *Uplink) leftBehind(s *span) bool {
	n := u.nat(s.on)
	return s.verified < n.changed && s.address != n.address
}

// LeftBehind reports whether f will be a new flow as soon as it sends.
func (u *Uplink) LeftBehind(f *Flow) bool { return u.leftBehind(&f.span) }

// counts reports whether s counts against a flow that starts now.
func (u *Uplink) counts(s *span) bool { return s.unexcused() || !u.outage }

// spans returns the open spans that match, but for one flow's current one.
func (b *Budget) spans(now Time, besides *Flow, match func(*span) bool) (found []span) {
	u := &b.Uplink
	add := func(s span) {
		if s.open(now) && match(&s) {
			found = append(found, s)
		}
	}
	for _, s := range u.past {
		add(s)
	}
	for _, f := range u.flows {
		// Had a NAT moved a young flow that has just frozen, it would have thawed and its relay said so.
		if frozen := f.alive() && f.MayFreeze && now < f.opened+freezesWithin; f != besides && (!frozen || u.LeftBehind(f)) {
			add(f.current(now))
		}
	}
	return found
}

// possibleFlows returns the dates of the new flows that a NAT may have made of those spans.
func possibleFlows(spans ...span) (dates []Time) {
	var unplaced []Time
	for _, s := range spans {
		list := &dates
		if !s.address.IsValid() {
			list = &unplaced
		}
		*list = append(*list, s.last)
		if s.long() {
			*list = append(*list, s.last)
		}
	}
	// Before any relay has answered, a client sends on one flow at a time, so two changes move two at most.
	slices.Sort(unplaced)
	return append(dates, unplaced[max(len(unplaced)-2, 0):]...)
}
