package quic

import (
	"math/rand/v2"
	"slices"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// After its opening a real connection has a few habits, whose absence would mark a carrier.

const (
	// A probe waits for so many packets, by when a censor's freeze has begun if it will, and
	// for about five round trips after the last.
	probesFrom, probeGap = 12, 300 * time.Millisecond
	// Before each of so many further packets, a bare acknowledgement is sent with this chance.
	ackedPackets, ackPercent = 48, 20
	// Chrome sends a few tiny packets for each long one that comes, and otherwise one in 15 s.
	tinyRun = 5 * time.Second
)

// probeSizes are those with which Caddy searches for the path's MTU.
var probeSizes = [...]int{1366, 1409, 1430}

// siteHabits has a relay's young carrier probe and acknowledge as its site's server
// would. The packets are blank, so nothing is lost with them. The zero value works.
type siteHabits struct {
	messages, probes int
	probed           time.Time
}

// next returns the size of a blank to send before the next message, or 0.
func (h *siteHabits) next() int {
	switch h.messages++; {
	case h.messages <= probesFrom:
		h.probed = time.Now()
	case h.probes < len(probeSizes) && time.Since(h.probed) > probeGap:
		h.probes, h.probed = h.probes+1, time.Now()
		return probeSizes[h.probes-1]
	case h.messages <= probesFrom+ackedPackets && chance(ackPercent):
		return caddyAck
	}
	return 0
}

func (h *siteHabits) over() bool {
	return h.probes == len(probeSizes) && h.messages > probesFrom+ackedPackets
}

// A poller breaks up a client's runs of pings. Over HTTP/3 tiny packets only acknowledge,
// and a page that polls sends requests. A nil one does nothing.
type poller struct {
	heardLong atomic.Bool  // since the last packet was sent
	tinyAt    [2]time.Time // when the last two left, unless a longer packet has passed since, either way
}

func isLong(m carrier.Message) bool { return len(m.Payload) >= carrier.TinyPayload }

// received may be called while another goroutine sends.
func (p *poller) received(msgs []carrier.Message) {
	if p != nil && slices.ContainsFunc(msgs, isLong) {
		p.heardLong.Store(true)
	}
}

// padding takes each message that is sent. It returns what makes a poll of it, or 0.
func (p *poller) padding(m carrier.Message) int {
	if p == nil {
		return 0
	}
	if p.heardLong.Swap(false) || isLong(m) {
		p.tinyAt = [2]time.Time{}
	}
	if isLong(m) {
		return 0
	}
	if now := time.Now(); now.Sub(p.tinyAt[1]) > tinyRun {
		p.tinyAt = [2]time.Time{now, p.tinyAt[0]}
		return 0
	}
	p.tinyAt = [2]time.Time{}
	return carrier.MaxPad/2 + rand.IntN(carrier.MaxPad/2)
}
