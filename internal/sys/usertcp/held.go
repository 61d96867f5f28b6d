package usertcp

import "time"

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
