package tls

import "time"

// Where losses come in runs, one run can take every segment in flight, or every
// acknowledgement. Only TCP's timer ends the silence that follows. It leaves a
// window of one segment, which the next run takes more easily still, and each
// time the timer doubles. No option restores the window, so a connection that
// has timed out is cautious for a while, and is kept from sending all that it
// may at one moment.

const (
	cautiousFor = 20 * time.Second
	// The last segments of the window leave one at a time, a few to a round trip.
	reserveSegments, reservePerRound = 6, 4
	// The kernel spaces its window over most of a round trip, and over two
	// while it has more to resend than the window holds.
	spreadGain, resendGain = 1.25, 0.5
	minSpread              = 4 // segments
	// The kernel's timer waits at least so long beyond a round trip: by default,
	// and at the least on a cautious connection, where it must outlast a delayed acknowledgement.
	usualPatience, leastPatience = 200 * time.Millisecond, 60 * time.Millisecond
	// After more timeouts in a row the cause is no loss, and the timer may back off.
	promptTimeouts = 16
)

// caution is what keeps a cautious connection from its next timeout.
type caution struct {
	cautiousTo time.Duration
	taken      int // segments of the window: as last read, and what was written since
	wroteAt    time.Duration
}

func (f *caution) observe(now time.Duration, r reading) {
	if r.timedOut {
		f.cautiousTo = now + cautiousFor
	}
	f.taken = r.outstanding + r.unsent/r.segment
}

func (g *governor) cautious() bool { return g.readAt < g.cautiousTo }

// backedUp reports that the kernel has enough to send until the next reading.
// What waits in our queue can be dropped when it goes stale; in the kernel's it cannot.
func (g *governor) backedUp(now time.Duration) bool {
	r := &g.last
	switch {
	case !g.cautious():
		return r.unsent > (8+r.window/2)*r.segment
	case g.taken < r.window-min(reserveSegments, r.window/2):
		return false
	}
	return r.unsent >= r.segment || now-g.wroteAt < g.roundTrip()/reservePerRound
}

// spread returns the most that the kernel should send, in bytes a second, or 0
// for no limit. BBR keeps its old rate through a timeout, and would send the
// small window in one burst.
func (g *governor) spread() float64 {
	if !g.lossy || !g.cautious() {
		return 0
	}
	gain := spreadGain
	if g.last.outstanding > g.last.window {
		gain = resendGain
	}
	return gain * float64(max(g.last.window, minSpread)*g.last.segment) / g.roundTrip().Seconds()
}

// patience returns the least that the kernel's timer should wait beyond a round
// trip. A cautious connection has little window to lose, and tries sooner.
func (g *governor) patience() time.Duration {
	if !g.lossy || !g.cautious() {
		return usualPatience
	}
	return min(max(g.roundTrip()*4/5, leastPatience), usualPatience)
}
