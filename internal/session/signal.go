package session

import (
	"time"

	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/session/wire"
)

type signalKind uint8

const (
	openSignal signalKind = iota
	windowSignal
	resetSignal
	limitSignal
	flowSignal
	noteSignal
	pathSignal
	uplinkSignal
)

// signal is a control frame that is sent until its newest version is
// receipted. The frame is made when it leaves, from the state as it is then.
type signal struct {
	kind               signalKind
	urgent, queued     bool
	version, delivered uint64

	stream *Stream
	path   *path
	note   *note
	flow   FlowID
}

func (g *signal) settled() bool { return g.delivered == g.version }

// signals wait to be sent. Urgent ones go first, with repair. Lazy ones gather
// for a moment, and ride with receipts.
type signals struct {
	urgent, lazy ring.Queue[*signal]
	lazyAt       Time
}

// raise sends a new version of g ahead of all data.
func (s *Session) raise(g *signal) {
	g.version++
	if !g.urgent {
		g.urgent, g.queued = true, false
	}
	s.enqueue(g)
}

// raiseLazily sends a new version of g soon.
func (s *Session) raiseLazily(g *signal) {
	g.version++
	if !g.queued {
		g.urgent = false
	}
	s.enqueue(g)
}

func (s *Session) enqueue(g *signal) {
	switch {
	case g.queued:
	case g.urgent:
		s.signals.urgent.Push(g)
	default:
		s.signals.lazy.Push(g)
		s.signals.lazyAt = min(s.signals.lazyAt, s.now+s.lazyDelay())
	}
	g.queued = true
}

func (s *Session) lazyDelay() time.Duration {
	return max(min(max(s.rtt()/3, time.Millisecond), 50*time.Millisecond), s.gathering(), s.answer.spacing)
}

func (s *Session) signalDelivered(g *signal, version uint64) {
	if g.kind == windowSignal && version > g.delivered {
		g.stream.window.unheardSince = s.now
	}
	g.delivered = max(g.delivered, version)
	if g.stream != nil {
		g.stream.review()
	}
}

func (s *Session) signalLost(g *signal, version uint64) {
	if version == g.version && !g.settled() {
		// An Ordered path loses only by stalling, so it has waited long already.
		g.urgent = g.urgent || s.turns.ordered && !g.queued
		s.enqueue(g)
	}
}

// pending reports whether q has a signal to send, after dropping from its
// front those that have become needless.
func pending(q *ring.Queue[*signal]) bool {
	for q.Len() > 0 {
		g := *q.At(0)
		if g.queued && !g.settled() {
			return true
		}
		g.queued = false
		q.Pop()
	}
	return false
}

// addSignals moves signals from q to the draft while they fit.
func (s *Session) addSignals(d *draft, q *ring.Queue[*signal]) {
	for pending(q) && (*q.At(0)).maxSize() <= d.room() {
		g := q.Pop()
		g.queued = false
		s.addSignal(d, g)
	}
}

// addLazySignals adds the lazy signals to a packet on p, if they are due within that time.
func (s *Session) addLazySignals(d *draft, p *path, within time.Duration) {
	if g := &s.signals; p.health.Delivering() && s.now >= g.lazyAt-within {
		s.addSignals(d, &g.lazy)
		if !pending(&g.lazy) {
			g.lazyAt = Never
		}
	}
}

func (s *Session) addSignal(d *draft, g *signal) {
	d.bytes = s.appendSignal(d.bytes, g)
	d.carry(content{signal: g, start: g.version})
}

// signalSize bounds a signal's frame, apart from a destination or a note's value.
const signalSize = 40

func (g *signal) maxSize() int {
	switch g.kind {
	case openSignal:
		return signalSize + len(g.stream.destination)
	case noteSignal:
		return signalSize + len(g.note.value)
	}
	return signalSize
}

func (s *Session) appendSignal(b []byte, g *signal) []byte {
	switch g.kind {
	case openSignal:
		return g.stream.openFrame().Append(b)
	case windowSignal:
		return g.stream.windowFrame().Append(b)
	case resetSignal:
		return g.stream.cut.frame.Append(b)
	case limitSignal:
		return wire.Append(b, wire.TypeStreamLimit, uint64(s.streamLimit.offer()))
	case flowSignal:
		return wire.Append(b, wire.TypeFlowClosed, uint64(g.flow))
	case noteSignal:
		return wire.Note{Kind: uint64(g.note.kind), Version: g.version, Bytes: g.note.value}.Append(b)
	case uplinkSignal:
		return g.path.uplinkFrame().Append(b)
	}
	return g.path.verdictFrame().Append(b)
}
