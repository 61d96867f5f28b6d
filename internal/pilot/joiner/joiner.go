// Package joiner makes and keeps a client's joins: it sends each Hello until it
// is answered, hands the accepted ones to their session cores as paths, and
// sorts the packets that arrive. Which exits to greet is for its caller to say.
//
// It does no I/O, reads no clock, and is not safe for concurrent use.
package joiner

import (
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

// Time is a reading of the client's clock.
type Time = session.Time

// A CarrierID names a carrier.
type CarrierID uint32

// rejoinAfter bounds how often a forged hint can cause a handshake.
const rejoinAfter = 500 * time.Millisecond

// A Carrier is how one open carrier stands.
type Carrier struct {
	ID    CarrierID
	Relay uint16
	Kind  carrier.Kind
	Heard Time          // from its relay
	RTT   time.Duration // to its relay; zero if unknown

	Confirmed bool // its relay has been heard at all
	Alive     bool // its relay can be reached, as far as is known
	Failed    bool // it has been given up, unless it revives
	Validated bool // it has outlived a freeze allowance
	Paused    bool // it must send nothing just now
	Barred    bool // it must begin no join either
	Draining  bool // its relay is about to stop
}

// Conditions describe the client's network as a whole.
type Conditions struct {
	Lossy     bool // questions are likely to need repeating
	Congested bool // answers come late, not never
	AllFreeze bool // every connection freezes, so every byte counts
	// SlowTrip is the round trip of a link that is known to take seconds, and otherwise zero.
	SlowTrip time.Duration
}

// Network is what joins need of the carriers.
type Network interface {
	// Carriers returns those whose dials have succeeded. The slice is the caller's.
	Carriers(now Time) []Carrier
	Conditions(now Time) Conditions
	Send(on CarrierID, m carrier.Message)
	// RepeatAfter returns how long to wait before repeating a question, given the
	// wait that loss alone would call for.
	RepeatAfter(now Time, wait time.Duration) time.Duration
	// Due reports whether the time has come, and if not has the plan made again then.
	Due(now, at Time) bool
	// Replan has the plan made again at once.
	Replan()
}

// A Join is first a handshake and then, if the exit accepts it, a path of a core.
type Join struct {
	Group       *Group
	Carrier     CarrierID
	Exit        uint16
	Intent      join.Intent
	Path        session.PathID
	Started     Time
	FirstStream session.StreamID  // as its Hello said
	Keys        *join.Keys        // nil until it is a path
	State       session.PathState // as the core last reported

	slot      join.Slot
	hello     *join.Initiator // nil once answered
	hellos    int
	heeded    float64 // repeats sent while the relay was answering
	nextHello Time
	unknown   bool // the exit hinted that it has lost these keys
	suspect   bool // its Welcome may have been held back
	unreached bool // its own relay has said that it cannot reach the exit
}

// Status returns the core's figures for j, if it is a path.
func (j *Join) Status() (session.PathStatus, bool) {
	if j.Keys == nil {
		return session.PathStatus{}, false
	}
	return j.Group.Core.Path(j.Path)
}

// A Table holds all of a client's joins.
type Table struct {
	net      Network
	carriers []*slots
	budget   budget
}

// slots are the joins of one carrier, oldest first.
type slots struct {
	id    CarrierID
	joins []*Join
	next  join.Slot
}

// NewTable returns an empty table.
func NewTable(net Network) *Table { return &Table{net: net} }

func (t *Table) slotsOf(id CarrierID) *slots {
	for _, s := range t.carriers {
		if s.id == id {
			return s
		}
	}
	return nil
}

// On returns a carrier's joins, oldest first. The slice is good until a join is added or dropped.
func (t *Table) On(id CarrierID) []*Join {
	if s := t.slotsOf(id); s != nil {
		return s.joins
	}
	return nil
}

// freeSlot returns the slot for a carrier's next join.
func (t *Table) freeSlot(id CarrierID) (*slots, join.Slot) {
	s := t.slotsOf(id)
	if s == nil {
		s = &slots{id: id}
		t.carriers = append(t.carriers, s)
	}
	for {
		slot := s.next
		s.next = (slot + 1) % join.Slots
		if !slices.ContainsFunc(s.joins, func(j *Join) bool { return j.slot == slot }) {
			return s, slot
		}
	}
}

// Drop ends one join.
func (t *Table) Drop(now Time, j *Join) {
	is := func(o *Join) bool { return o == j }
	if s := t.slotsOf(j.Carrier); s != nil {
		s.joins = slices.DeleteFunc(s.joins, is)
	}
	if g := j.Group; slices.Contains(g.paths, j) {
		g.paths = slices.DeleteFunc(g.paths, is)
		g.Core.RemovePath(now, j.Path)
	}
	t.net.Replan()
}

// Closed drops the joins of a carrier that has ended.
func (t *Table) Closed(now Time, id CarrierID) {
	for _, j := range slices.Clone(t.On(id)) {
		t.Drop(now, j)
	}
	t.carriers = slices.DeleteFunc(t.carriers, func(s *slots) bool { return s.id == id })
}

// Handle takes a join packet that came from an exit, and may overwrite it. It
// reports false if the packet belongs to no join.
func (t *Table) Handle(now Time, on CarrierID, exit uint16, packet []byte) bool {
	kind, slot, ok := join.Peek(packet)
	j := find(t.On(on), exit, slot)
	switch {
	case !ok || j == nil || kind == join.TypeUnknown && len(packet) > 1:
		return false
	case kind == join.TypeData && j.Keys != nil:
		if p, ok := j.unseal(packet); ok {
			j.Group.owner.HandlePacket(now, p)
		}
	case kind == join.TypeWelcome && j.hello != nil:
		w, keys, err := j.hello.Finish(packet)
		if errors.Is(err, join.ErrVersion) {
			w = join.Welcome{Verdict: join.Refused, Reason: "the exit runs another release of Larchway, so one of the two must be upgraded"}
		} else if err != nil {
			break
		}
		t.budget.answered()
		t.Drop(now, j)
		j.hello = nil
		j.Group.owner.HandleWelcome(now, j, w, keys)
	case kind == join.TypeUnknown && j.Keys != nil && now >= j.Started+rejoinAfter && !j.unknown:
		j.unknown = true
		j.Group.owner.KeysLost()
		t.net.Replan()
	}
	return true
}

func find(joins []*Join, exit uint16, slot join.Slot) *Join {
	for _, j := range joins {
		if j.slot == slot && j.Exit == exit {
			return j
		}
	}
	return nil
}
