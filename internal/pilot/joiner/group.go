package joiner

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// maxJoins keeps a carrier far from running out of slots. Questions may go
	// beyond it, or a client with that many sessions could never learn that an exit has died.
	maxJoins, maxWithQuestions = join.Slots / 2, join.Slots * 3 / 4
	// maxLeaving joins do not count against maxJoins, since their sessions will soon end by themselves.
	maxLeaving = join.Slots / 8
	// AskEvery is the pause between questions to one exit.
	AskEvery = 300 * time.Millisecond

	// Inquiry stands for an intent in a join that only asks for the exit's version.
	Inquiry join.Intent = 0xff
)

// An Owner is the session that a group's joins serve.
type Owner interface {
	// Hello returns the key of an exit, and the session's part of a Hello to it.
	Hello(exit uint16, intent join.Intent) (exitKey [32]byte, h join.Hello, ok bool)
	// HandleWelcome takes the answer to j, which has left the table. AddPath puts it back.
	HandleWelcome(now Time, j *Join, w join.Welcome, keys *join.Keys)
	HandlePacket(now Time, p Packet)
	// KeysLost follows an exit's hint that it no longer knows a path.
	KeysLost()
}

// A Group is the joins of one session core.
type Group struct {
	Core *session.Session

	// The owner keeps these up to date.
	Troubled bool // no path delivers
	Changed  Time // when that last changed
	Leaving  bool // its exit has given it a deadline
	// Sparing has a start asked for like a question, since the exits have said that they are full.
	Sparing bool

	table    *Table
	owner    Owner
	paths    []*Join
	lastPath session.PathID
}

// NewGroup returns a group with no joins.
func (t *Table) NewGroup(core *session.Session, owner Owner) *Group {
	return &Group{Core: core, table: t, owner: owner}
}

// JoinOf returns the join that is this path of the core, or nil.
func (g *Group) JoinOf(path session.PathID) *Join {
	for _, j := range g.paths {
		if j.Path == path {
			return j
		}
	}
	return nil
}

// matching returns g's joins that match, in a new slice.
func (g *Group) matching(match func(*Join) bool) (joins []*Join) {
	for _, s := range g.table.carriers {
		for _, j := range s.joins {
			if j.Group == g && match(j) {
				joins = append(joins, j)
			}
		}
	}
	return joins
}

// Drop ends those of g's joins that match.
func (g *Group) Drop(now Time, match func(*Join) bool) {
	for _, j := range g.matching(match) {
		g.table.Drop(now, j)
	}
}

// DropAll ends all of g's joins.
func (g *Group) DropAll(now Time) { g.Drop(now, func(*Join) bool { return true }) }

// Detach ends the core's epoch, and all of g's joins but those that ask to start another session.
func (g *Group) Detach(now Time) {
	g.paths = nil
	g.Core.Detach(now)
	g.Drop(now, func(j *Join) bool { return j.Intent != join.Start || j.Keys != nil })
}

// Greet sees to it that every carrier has a handshake with this intent under way
// to the exit, or a path that it can use. A question needs only one answer, and
// each handshake costs the exit a key exchange, so it begins on the carrier
// that was heard last, and takes one more whenever that has been slow.
func (g *Group) Greet(now Time, exit uint16, intent join.Intent) {
	carriers, question := g.table.net.Carriers(now), intent == join.Ask || intent == Inquiry
	oneByOne := question || g.Sparing && intent == join.Start
	if oneByOne {
		slices.SortStableFunc(carriers, func(a, b Carrier) int { return cmp.Compare(b.Heard, a.Heard) })
	}
	serves := func(j *Join) bool {
		if j.Group != g || j.Exit != exit {
			return false
		}
		if j.Keys != nil {
			return intent == join.Resume && !j.unknown
		}
		return j.Intent == intent
	}
	for _, c := range carriers {
		if joins := g.table.On(c.ID); c.Barred || !hasRoom(joins, question) || slices.ContainsFunc(joins, serves) {
			continue
		}
		if oneByOne && !g.mayAskAgain(now, g.matching(serves)) {
			return
		}
		g.begin(now, c, exit, intent)
	}
}

// hasRoom reports whether a carrier that has these joins may have another.
func hasRoom(joins []*Join, question bool) bool {
	if question {
		return len(joins) < maxWithQuestions
	}
	leaving := 0
	for _, j := range joins {
		if j.Group.Leaving {
			leaving++
		}
	}
	return len(joins) < maxJoins+min(leaving, maxLeaving)
}

func (g *Group) mayAskAgain(now Time, asked []*Join) bool {
	var last Time
	for _, j := range asked {
		last = max(last, j.Started)
	}
	return len(asked) == 0 || g.table.net.Due(now, last+AskEvery)
}

// Ask begins one more handshake on a carrier, for the sake of its answer alone. It returns nil if there is no room.
func (g *Group) Ask(now Time, c Carrier, exit uint16, intent join.Intent) *Join {
	if !hasRoom(g.table.On(c.ID), true) {
		return nil
	}
	return g.begin(now, c, exit, intent)
}

func (g *Group) begin(now Time, c Carrier, exit uint16, intent join.Intent) *Join {
	key, h, ok := g.owner.Hello(exit, intent)
	if !ok {
		return nil
	}
	g.lastPath++
	s, slot := g.table.freeSlot(c.ID)
	j := &Join{Group: g, Carrier: c.ID, Exit: exit, Intent: intent, Path: g.lastPath, Started: now, FirstStream: session.StreamID(h.FirstStream), slot: slot}
	h.Intent, h.Path, h.Ordered, h.Urgent = intent, uint32(j.Path), c.Kind.Ordered(), g.Troubled
	var err error
	if intent == Inquiry {
		j.hello, err = join.Inquire(key, slot)
	} else {
		j.hello, err = join.Initiate(key, slot, h)
	}
	if err != nil {
		return nil // an exit whose key is unusable is as good as silent
	}
	s.joins = append(s.joins, j)
	return j
}

// AddPath hands an accepted join to the core, in place of any earlier one on its carrier.
func (g *Group) AddPath(now Time, j *Join, keys *join.Keys) {
	net := g.table.net
	carriers, s := net.Carriers(now), g.table.slotsOf(j.Carrier)
	i := slices.IndexFunc(carriers, func(c Carrier) bool { return c.ID == j.Carrier })
	if i < 0 || s == nil || slices.ContainsFunc(s.joins, func(o *Join) bool { return o.slot == j.slot }) {
		return
	}
	c := carriers[i]
	g.Drop(now, func(o *Join) bool { return o.Carrier == c.ID && o.Keys != nil })
	j.Keys, j.State = keys, session.Trial
	if c.Validated {
		j.State = session.Proven
	}
	s.joins, g.paths = append(s.joins, j), append(g.paths, j)

	// If the Hello was repeated, the answer may be to any copy.
	rtt := now - j.Started
	if (j.hellos > 1 || net.Conditions(now).AllFreeze) && c.RTT > 0 {
		rtt = min(rtt, c.RTT)
	}
	g.Core.AddPath(now, j.Path, session.TraitsOf(c.Kind.Ordered()), rtt, c.Validated)
	g.Core.PausePath(now, j.Path, c.Paused)
	if c.Draining {
		g.Core.RetirePath(now, j.Path)
	}
}
