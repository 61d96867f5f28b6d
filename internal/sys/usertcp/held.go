package usertcp

import (
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

// Some middleboxes hold a segment until every byte before it has come. Nobody then sees a hole, or
// reports one, and only the sender's timer repairs a loss. This file has the receiver's answer to
// such a box, and unsacked.go the sender's. See journal/bugs/a-box-that-reassembles.md.

const (
	// releaseGap is the most that lies between the segments which a box lets go at once.
	releaseGap = 2 * time.Millisecond
	// A resend by the peer's timer follows a silence of at least timerSilence.
	timerSilence = 100 * time.Millisecond
	// After so many releases with no hole between them, there is such a box.
	sureReleases = 2
)

// releases follows what such a box lets go. A release is a resend and the segments that had waited for it. They get one acknowledgement
// for all. The peer would take any other for a round trip as long as their wait, and its
// timer, which is all that it has, would grow with each loss.
type releases struct {
	dataAt   time.Duration // of the latest new bytes
	holdTo   time.Duration // the acknowledgement number stands still until then
	resentAt time.Duration // of the last segment that ended a silence, until a held one follows it
	count    int           // since the last hole
	guess    guess
}

// watchRelease takes a segment with new bytes, before they are recorded.
func (m *machine) watchRelease(now time.Duration, offset int64, s *segment) {
	r := &m.release
	wasHeld := m.Timestamps && int32(m.recent-s.timestamp) > int32(timerSilence.Milliseconds()/2)
	switch {
	case offset > m.expected || len(m.runs) > 0:
		r.count, r.holdTo = 0, 0
	case now-r.dataAt >= timerSilence:
		r.holdTo, r.resentAt = now+releaseGap, now
	case wasHeld:
		if r.resentAt > 0 {
			r.count++
		}
		r.holdTo, r.resentAt = now+releaseGap, 0
	}
	r.dataAt = now
}

// reassembled reports that a box holds the peer's segments behind holes.
func (r *releases) reassembled() bool { return r.count >= sureReleases }

// Reassembled reports that a box holds the peer's segments behind holes.
func (c *Conn) Reassembled() bool {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.m.release.reassembled()
}

// A guess is a SACK for bytes that have not come. A bare acknowledgement passes such a box, and its sequence number tells how far the peer has sent. If that is beyond
// what has come, there is a hole, and what left later most likely waits in the box. A SACK for a little of that has the
// peer resend at once. Should it have been lost too, the peer finds the SACK reneged on, and resends that as well.
type guess struct {
	sentTo int64 // the highest such number
	held   run   // what is reported
	at     time.Duration
	told   bool
}

// guessHeld takes a segment with no data. It acts only where the peer lets its kernel be steered; see undo.go.
func (m *machine) guessHeld(now time.Duration, offset int64, s *segment) {
	g := &m.release.guess
	if !m.undo.on || !m.release.reassembled() || offset <= max(g.sentTo, m.expected) || s.fin {
		return
	}
	// Each guess may be wrong, so another follows only if the resend seems lost.
	if g.sentTo > m.expected && (g.held.start <= m.expected || now > g.at+m.smoothed*5/4) {
		g.held, g.at, g.told, m.ackAt = run{g.sentTo, offset}, now, false, now
		m.undo.add(stampedHole{g.sentTo, s.timestamp})
	}
	g.sentTo = offset
}

// addGuess completes a segment that has so many bytes to spare. If that is too few, a bare one follows.
func (m *machine) addGuess(now time.Duration, s *segment, room int) {
	const optionSize = 12
	g := &m.release.guess
	switch {
	case g.held.start <= m.expected || len(m.runs) > 0:
	case room >= optionSize:
		start := seqnum.Value(m.RecvNext + uint32(g.held.start))
		s.sacks = append(s.sacks, header.SACKBlock{Start: start, End: start.Add(seqnum.Size(g.held.end - g.held.start))})
		g.told = true
	case !g.told:
		m.ackAt = now
	}
}
