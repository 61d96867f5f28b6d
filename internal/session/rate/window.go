package rate

import "time"

const (
	// TCP needs a few packets in flight to notice a loss without its timer.
	minWindow = 16 * packet
	maxWindow = 16 << 20
)

// Window bounds the bytes in flight on a path whose carrier has congestion
// control of its own. Its only job is to keep that carrier busy without
// queueing far ahead of it. The zero value is ready to use.
type Window struct {
	bytes     int
	delivered int
	since     time.Duration
}

// Bytes returns the window.
func (w *Window) Bytes() int { return max(w.bytes, minWindow) }

// Delivered counts size bytes as receipted. The window follows three times
// what the path delivers in its least round trip: up at once, down slowly.
func (w *Window) Delivered(now time.Duration, size int, least time.Duration) {
	round := max(least, minRound)
	w.delivered += size
	took := now - w.since
	target := int(3 * float64(w.delivered) * round.Seconds() / max(took, round).Seconds())
	w.bytes = min(max(w.bytes, target), maxWindow)
	if took >= round {
		w.bytes -= (w.bytes - min(target, w.bytes)) / 8
		w.delivered, w.since = 0, now
	}
}
