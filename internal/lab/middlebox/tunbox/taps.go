package tunbox

import (
	"fmt"
	"math/rand/v2"
)

// A censor can tell a relay that acknowledges across holes by TCP's numbers: bytes are acknowledged that never
// passed. But a tap that misses packets sees the same in any connection, so this counts through several taps.

// tapLosses are the shares of packets that the taps miss.
var tapLosses = [...]float64{0, 0.001, 0.01}

// reportEvery is how many of a client's segments each report covers.
const reportEvery = 200

// taps follow a client's half of one connection.
type taps struct {
	streams  [len(tapLosses)]stream
	unseen   [len(tapLosses)]int // holes that were acknowledged, since the last report
	segments int
}

// sent takes a client's segment, and returns a report if one is due.
func (t *taps) sent(seg segment) (report string) {
	seg.ip = nil
	for i, loss := range tapLosses {
		s := &t.streams[i]
		if !s.open {
			*s = stream{open: true, next: seg.to}
		} else if rand.Float64() >= loss {
			s.take(seg)
		}
	}
	t.segments++
	if t.segments%reportEvery != 0 {
		return ""
	}
	report = fmt.Sprintf("of %d segments, holes acknowledged at tap losses %v: %v", reportEvery, tapLosses, t.unseen)
	clear(t.unseen[:])
	return report
}

// acknowledged takes the relay's acknowledgement number.
func (t *taps) acknowledged(ack uint32) {
	for i := range t.streams {
		for s := &t.streams[i]; s.open && before(s.next, ack); t.unseen[i]++ {
			end := ack
			if len(s.waiting) > 0 && before(s.waiting[0].from, ack) {
				end = s.waiting[0].from
			}
			s.take(segment{from: s.next, to: end})
		}
	}
}
