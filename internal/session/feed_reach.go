package session

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/base/steer"
)

// A proxy that ends TCP acknowledges at once, and its reports say nothing of the last hop.
// So a path is steered only if the relay's TCP is thought to end at the client.

const (
	// A receipt that takes under sameEnd longer than TCP's acknowledgement proves that it does.
	sameEnd = 6 * time.Millisecond
	// After so many that all took longer, it is taken to end at a proxy.
	proxyReceipts = 4
	// Under heavy loss nearly every receipt waits for some hole. But it is mostly the last hop that
	// loses, so once the relay has seen assumingLosses, the proof may take assumedFor.
	assumingLosses, assumedFor = 2, 10 * time.Second
)

// A reach is where a relay's TCP is thought to end. Only reachClient is final.
type reach uint8

const (
	reachUnknown reach = iota
	reachProxy
	reachAssumed // the client
	reachClient
)

// A reachTest finds that out.
type reachTest struct {
	reach     reach
	receipts  int // that have been compared with the link's delay
	losses    int // up to assumingLosses
	assumedTo Time
}

func (t *reachTest) countLosses(now Time, firsts []steer.First) {
	for _, first := range firsts {
		if !first.Lost || t.losses == assumingLosses || t.reach == reachClient {
			continue
		}
		t.losses++
		if t.losses == assumingLosses {
			t.reach, t.assumedTo = reachAssumed, now+assumedFor
		}
	}
}

// compareReach takes the round trip of a packet's receipt.
func (s *Session) compareReach(p *path, e *sentPacket, rtt time.Duration) {
	f := p.feed
	if e.At > f.heardAt+reportSilence {
		p.feed = nil
		return
	}
	if f.reach == reachClient || f.trunk == 0 {
		return
	}
	link := f.trunk + f.least
	if f.delay.Measured() {
		link = f.delay.Least()
	}
	f.receipts++
	direct := func(o *path) bool { return o.uplink == p.uplink && o.feed != nil && o.feed.reach == reachClient }
	switch {
	case rtt < link+sameEnd+f.delay.Noise:
		f.reach = reachClient
	case slices.ContainsFunc(s.paths, direct):
		f.reach = reachAssumed // a queue or jitter can put the proof off for long
	case f.reach == reachAssumed && s.now < f.assumedTo:
	case f.receipts >= proxyReceipts:
		f.reach = reachProxy
	}
	if last := p.fed(f.through - 1); last != nil && !last.charged && p.steered() {
		s.uplink(p.uplink).control.Arrived(s.now, last.Stamp, 0) // the path may be taking over from a frozen one
	}
}
