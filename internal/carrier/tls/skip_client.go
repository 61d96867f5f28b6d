package tls

import (
	"bytes"
	"slices"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/usertcp"
)

// A client whose kernel slows down for loss asks its relay to skip holes. The session then paces and repairs its own
// packets, as over UDP. The carrier only gives each record a segment of its own, and resends the few messages
// whose senders rely on TCP. See journal/skipping-holes.md.

const (
	// A kernel starts with a window of so many segments, and has less only after a loss.
	initialWindow = 10
	// So many messages that are not expendable are kept, in case the relay has skipped them.
	maxKept = 64
	// What has waited in the queue for two round trips, and at least this long, is stale.
	leastStale = 200 * time.Millisecond
	// A full window is looked at so often, and less often as it stays full.
	looksPerRound, longestLook = 48, 100 * time.Millisecond
)

// A skipAsker is the client's end.
type skipAsker struct {
	user   atomic.Pointer[carrier.SkipHandler] // nil while it may not ask
	state  atomic.Uint32                       // a carrier.Skipping; only the reader takes it out of SkipAsked
	barred atomic.Bool                         // it must ask no more

	// These are the writer's.
	askedAtOnce, offered, tookBack bool

	kept   []keptMessage // the stream's lock guards it
	proven bool          // its siblings count it as such; the reader's
}

// A keptMessage left in the record between two offsets.
type keptMessage struct {
	usertcp.Hole
	carrier.Message
}

var _ carrier.Skipper = (*conn)(nil)

// AllowSkipping implements carrier.Skipper. It does nothing through a proxy, whose records cannot be read behind a hole.
func (c *conn) AllowSkipping(h carrier.SkipHandler) {
	if _, direct := c.framing.(*records); direct {
		c.user.Store(&h)
	}
}

// StopSkipping implements carrier.Skipper. The relay is told after the next write, before which it has no hole to skip.
func (c *conn) StopSkipping() { c.barred.Store(true) }

func (a *skipAsker) changed(state carrier.Skipping) { (*a.user.Load()).SkippingChanged(state) }

func (a *skipAsker) skipping() carrier.Skipping { return carrier.Skipping(a.state.Load()) }

// heldBackByKernel reports that loss has cut the window.
func (r reading) heldBackByKernel() bool {
	return r.timedOut || r.window < initialWindow || r.recovering
}

// offerUndoing adds to a client's first bundle that the relay may have its kernel undo its cuts.
func (s *stream) offerUndoing(next *bundle) {
	if !s.offered && s.user.Load() != nil && len(next.data) <= maxBundle-controlSize {
		s.offered = true
		next.data = appendControl(next.data, mayUndo)
	}
}

// askToSkip follows a write. On a system that gives no readings it asks anyway, which changes nothing until a loss.
func (s *stream) askToSkip() {
	state := s.skipping()
	if s.barred.Load() || !s.socket.inKernel() {
		s.takeBack(state)
		return
	}
	if s.user.Load() == nil || state != carrier.SkipOff && (!state.Pending() || s.askedAtOnce) {
		return
	}
	g := &s.governor
	known := s.siblings.AnyProven(addrPort(s.socket.LocalAddr()).Addr())
	request := uint16(skipAtOnce)
	switch {
	case known:
	case state == carrier.SkipOff && (g.pace == 0 || g.last.heldBackByKernel()):
		request = skipAfterTest
	default:
		return
	}
	s.askedAtOnce = known
	if s.state.CompareAndSwap(uint32(carrier.SkipOff), uint32(carrier.SkipAsked)) {
		s.changed(carrier.SkipAsked)
	}
	_ = s.tell(request) // the next write fails too
}

// takeBack ends a request that the relay may still hold.
func (s *stream) takeBack(state carrier.Skipping) {
	if !s.tookBack && state != carrier.SkipOff && state != carrier.SkipRefused {
		s.tookBack = true
		_ = s.tell(stopSkipping) // the next write fails too
	}
}

// toldOfSkipping takes the relay's word of how it treats holes.
func (s *stream) toldOfSkipping(payload []byte) {
	if s.user.Load() == nil || len(payload) == 0 {
		return
	}
	told := usertcp.Skipping(payload[0])
	if told == usertcp.SkipRefused && s.socket.own.Load() != nil {
		told = usertcp.SkipOff // our own TCP answers no test, which says nothing of the path
	}
	switch told {
	case usertcp.SkipOff:
		s.setSkipping(carrier.SkipOff)
	case usertcp.SkipTesting:
		s.setSkipping(carrier.SkipTesting)
	case usertcp.SkipOn:
		if !s.skipping().Loses() {
			s.setSkipping(carrier.SkipOn)
		}
	default:
		s.setSkipping(carrier.SkipRefused)
	}
}

func (s *stream) setSkipping(state carrier.Skipping) {
	s.countAsProven(state == carrier.SkipProven)
	if s.state.Swap(uint32(state)) != uint32(state) {
		s.changed(state)
	}
}

func (s *stream) countAsProven(proven bool) {
	if proven == s.proven {
		return
	}
	n := -1
	if proven {
		n = 1
	}
	s.proven = proven
	s.siblings.AddProven(addrPort(s.socket.LocalAddr()).Addr(), n)
}

// toldOfHoles sends again the kept messages that lay in holes.
func (s *stream) toldOfHoles(payload []byte) {
	if s.skipping() == carrier.SkipOn {
		s.setSkipping(carrier.SkipProven)
	}
	holes, now := parseHoles(payload), time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	s.kept = slices.DeleteFunc(s.kept, func(k keptMessage) bool {
		lost := slices.ContainsFunc(holes, func(h usertcp.Hole) bool { return h.Start < k.End && k.Start < h.End })
		if lost {
			s.pushLocked(s.renewed(k.Message), now)
		}
		return lost
	})
}

// renewed returns what to send in place of m, which was lost.
func (s *stream) renewed(m carrier.Message) carrier.Message {
	if m.Type == carrier.Control && (m.Exit == orderSmall || m.Exit == orderFull) {
		m.Exit = orderSmall
		if s.socket.fill.Load() {
			m.Exit = orderFull
		}
	}
	return m
}

// keep takes messages that are about to leave between two offsets.
func (s *stream) keep(messages []byte, start, end int64) {
	if state := s.skipping(); state == carrier.SkipOff || state == carrier.SkipRefused {
		return
	}
	add := func(m carrier.Message) {
		m.Payload = bytes.Clone(m.Payload)
		s.mu.Lock()
		defer s.mu.Unlock()
		s.kept = append(s.kept[max(len(s.kept)+1-maxKept, 0):], keptMessage{usertcp.Hole{Start: start, End: end}, m})
	}
	var room [8]carrier.Message
	msgs, _ := parseBundle(room[:0], messages, func(m carrier.Message) (carrier.Message, bool) { // they are our own
		return m, m.Exit == orderSmall || m.Exit == orderFull || m.Exit == outOfOrder || m.Exit == stopSkipping
	})
	for _, m := range msgs {
		if !s.expendable(m) {
			add(m)
		}
	}
}

// writeUnpaced is writeBundle while the relay skips holes. A hole must take whole records, so each is a segment.
func (s *stream) writeUnpaced(b *bundle) error {
	g := &s.governor
	if !s.socket.apart {
		s.socket.apart, s.limit, g.lossy, g.caution = true, 0, false, caution{}
		limitRate(s.socket.raw, 0)
		limitPatience(s.socket.raw, usualPatience)
	}
	data := b.data
	if time.Since(b.started) > max(2*g.last.rtt, leastStale) {
		data = s.withoutExpendable(data)
	}
	for len(data) > 0 {
		n := wholeMessages(data, s.socket.safeSegment()-sackRoom-ownOverhead)
		if err := s.framing.write(data[:n], n); err != nil {
			return err
		}
		data = data[n:]
	}
	s.awaitWindow()
	return nil
}

// withoutExpendable leaves only the other messages in data. The session has given stale packets up, and sent them again.
func (s *stream) withoutExpendable(data []byte) []byte {
	left := data[:0]
	for len(data) > 0 {
		n := wholeMessages(data, 0)
		if m, _ := carrier.ParseMessage(data[lengthSize:n]); !s.expendable(m) {
			left = append(left, data[:n]...)
		}
		data = data[n:]
	}
	return left
}

func (s *stream) expendable(m carrier.Message) bool {
	return m.Type == carrier.Data && (*s.user.Load()).Expendable(m.Payload)
}

// awaitWindow waits while the kernel's window is full and bytes wait behind it. The session holds its packets or takes
// another path meanwhile. In our queue they would pass for the link's, and urgent ones could not overtake them.
func (s *stream) awaitWindow() {
	if !s.windowIsFull() {
		return
	}
	user, began := *s.user.Load(), clock()
	user.Blocked(true)
	defer user.Blocked(false)
	for s.windowIsFull() {
		time.Sleep(min(max(s.governor.last.minRTT, clock()-began)/looksPerRound+time.Millisecond, longestLook))
	}
}

func (s *stream) windowIsFull() bool {
	r, ok := inspect(s.socket.raw)
	if !ok {
		return false
	}
	s.hastenTimeouts(r)
	s.governor.last, s.governor.readAt = r, clock()
	s.vouch(s.governor.readAt, r)
	return r.unsent > 0 && r.outstanding >= r.window
}
