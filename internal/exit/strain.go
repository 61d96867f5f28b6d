package exit

import (
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/loop"
)

// An exit that is short of CPU answers late, and to a client a late answer is a
// lost one, which calls for more packets. So that the load does not feed itself,
// the exit's work is bounded by its sessions and not by their packets, and it
// tells them to wait.

const (
	// strainedAfter is longer than a hiccup.
	strainedAfter = 500 * time.Millisecond
	// A strain of falterAfter slows admission for falterMemory, unless the loop's load is
	// under falterLoad percent. Its cores are then far from full, and the delay was the machine's.
	falterAfter, falterMemory = 100 * time.Millisecond, 5 * time.Second
	falterLoad                = 60
	// turnLateness is more than the longest that a receipt is put off on purpose.
	turnLateness = 25 * time.Millisecond
	// slowRations is the wait for a spare turn that leaves each download about 2 Mbit/s.
	slowRations = 300 * time.Millisecond
	// overloadMemory outlasts the gaps between a starved process's turns on a core.
	overloadMemory = 2 * time.Second
	// overloadEase is the gap between an overloaded exit's own probes. Its clients' tell it enough.
	overloadEase = 4 * time.Second

	// After shedAfter of being overloaded, the exit asks a session to move every shedGap.
	// One that has only just come stays, so that none is passed round and round.
	shedAfter = 3 * time.Second
	shedGap   = 10 * time.Millisecond
	settleIn  = 20 * time.Second
)

// An overload is a stretch of time in which answers have had to wait. Each field is a session.Time.
type overload struct {
	to, nextShed, falteredTo atomic.Int64
	since                    atomic.Int64 // when the first began, of those that have come less than settleIn apart
}

// strained reports that the cores have been behind for longer than a hiccup.
func (x *Exit) strained() bool { return x.loop.Strain() >= strainedAfter }

// hasCPU reports whether other exits should send sessions here. If none has, each
// keeps its own. An overloaded exit may catch up for a moment, which does not count,
// so it must keep up for as long as it was behind, up to settleIn.
func (x *Exit) hasCPU() bool {
	to := session.Time(x.overload.to.Load())
	behind := to - overloadMemory - session.Time(x.overload.since.Load())
	return !x.strained() && (to == 0 || x.now() > to+min(behind, settleIn))
}

// overloaded reports that rationing bulk is not enough, and even answers have to wait.
func (x *Exit) overloaded(now session.Time) bool { return int64(now) < x.overload.to.Load() }

// saturated reports that more sessions would cost those that are here more than some of their downloads' speed.
func (x *Exit) saturated() bool { return x.overloaded(x.now()) || x.loop.SpareWait() > slowRations }

// noteWait begins the session's turn.
func (s *live) noteWait(now session.Time, t loop.Turn) {
	x := s.exit
	if x.loop.Strain() >= falterAfter && x.loop.Load() >= falterLoad {
		x.overload.falteredTo.Store(int64(now + falterMemory))
	}
	if t.Class == loop.Spare || t.Waited <= turnLateness || !x.strained() {
		return
	}
	x.overload.extend(now)
	s.shed(now)
}

// extend follows an answer that has had to wait.
func (o *overload) extend(now session.Time) {
	ended := session.Time(o.to.Swap(int64(now + overloadMemory)))
	if ended <= now {
		o.nextShed.Store(int64(now + shedAfter))
	}
	if ended == 0 || ended+settleIn <= now {
		o.since.Store(int64(now))
	}
}

// shed asks a session that is in use to open its new streams at an exit that keeps up, if most do.
func (s *live) shed(now session.Time) {
	x := s.exit
	next := x.overload.nextShed.Load()
	if int64(now) < next || !s.movable() || s.core.Idle() || now < s.opened+settleIn {
		return
	}
	if admission.MostAreOpen(x.env.Mesh) && x.overload.nextShed.CompareAndSwap(next, int64(max(session.Time(next), now-time.Second)+shedGap)) {
		s.move(now)
	}
}

// followStrain has the session do less while the exit is short of CPU. What an
// overloaded exit misses was dropped at its own socket, so copies would not help.
func (s *live) followStrain(now session.Time, t loop.Turn) {
	s.core.Ration(s.exit.loop.Strain() > 0, t.Class == loop.Spare)
	var ease time.Duration
	if s.exit.overloaded(now) {
		ease = overloadEase
	}
	s.core.BackOff(ease)
}
