package tls

import (
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// Most of a browser's hellos are for pages, and offer HTTP/2. A relay then chooses HTTP/1.1 for its clients. A reverse
// proxy would choose HTTP/2, and make the carrier ordinary requests, which serve calls worse. So it gets the hello for a WebSocket,
// which offers only HTTP/1.1. So does any other server once such requests have failed there. See journal/the-first-packets.md.

// offerMemory is how long a lesson lasts. A proxy's settings change, and relays are upgraded.
const offerMemory = time.Hour

// offers holds what this process's dials have learned.
var offers offerLessons

type offerLessons struct {
	mu sync.Mutex
	// failed has the addresses at which the hello for a page led nowhere, and when.
	failed map[netip.AddrPort]time.Time
	// A server that refuses the first request may be a relay that cannot read a signed hello, and then
	// the network's others are likely to be too. So that time counts for every address, until a relay shows otherwise.
	refused time.Time
}

// forPage reports whether a dial should send the hello for a page. Only Chrome's has been compared with a capture.
func (l *offerLessons) forPage(t carrier.Target, o carrier.Options) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	warned := time.Since(l.failed[t.Addr]) < offerMemory || time.Since(l.refused) < offerMemory
	return !warned && !o.Lean && !t.BehindProxy && t.Fingerprint.Current() == carrier.Chrome
}

// fail notes that ordinary requests do not serve at addr.
func (l *offerLessons) fail(addr netip.AddrPort, refused bool) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.failed == nil {
		l.failed = map[netip.AddrPort]time.Time{}
	}
	l.failed[addr] = time.Now()
	if refused {
		l.refused = time.Now()
	}
}

// readsSignatures notes that some relay has answered as only one does that reads signed hellos.
func (l *offerLessons) readsSignatures() {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.refused = time.Time{}
}
