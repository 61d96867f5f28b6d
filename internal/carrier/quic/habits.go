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
	// Blanks should not come out of a freezing censor's allowance. So they wait until a carrier
	// has sent more than that, or has gone for so long without using it.
	allowance, unhurried = 24 << 10, 5 * time.Second
	// Probes are about five round trips apart.
	probeGap = 300 * time.Millisecond
	// Before each of so many messages, a bare acknowledgement is sent with this chance.
	ackedMessages, ackPercent = 48, 25
	// Chrome sends a few tiny packets for each long one that comes, and otherwise one in 15 s.
	tinyRun = 5 * time.Second
)

// probeSizes are those with which Caddy searches for the path's MTU.
var probeSizes = [...]int{1366, 1409, 1430}

// siteHabits has a relay's young carrier probe and acknowledge as its site's server
// would. The packets are blank, so nothing is lost with them. The zero value works.
type siteHabits struct {
	bytes, messages, probes int
	probed                  time.Time
}

// before returns the size of a blank to send before m on a carrier of that age, or 0.
func (h *siteHabits) before(m carrier.Message, age time.Duration) int {
	h.bytes += len(m.Payload)
	if h.bytes < allowance && age < unhurried {
		return 0
	}
	switch h.messages++; {
	case h.probes < len(probeSizes) && time.Since(h.probed) > probeGap:
		h.probes, h.probed = h.probes+1, time.Now()
		return probeSizes[h.probes-1]
	case h.messages <= ackedMessages && chance(ackPercent):
		return caddyAck
	}
	return 0
}

func (h *siteHabits) over() bool { return h.probes == len(probeSizes) && h.messages > ackedMessages }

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
