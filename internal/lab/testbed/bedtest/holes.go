package bedtest

import (
	"context"
	"net/netip"
	"strings"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed"
)

// HolesProfile is a link on which relays skip holes for a phone that lets them, and the middlebox counts those.
const HolesProfile = "tcp-only,loss=10%,rtt=20ms,tcp-check=watch"

// StartHelpers gives every relay its TCP helper, without which it cannot skip holes.
func StartHelpers(t testing.TB, bed *testbed.Bed) {
	Need(t, "setpriv")
	for _, relay := range bed.Relays {
		testkit.Must(relay.StartHelper())
	}
}

// Holes follows the middlebox's reports of bytes that relays have acknowledged though they never passed.
// Give Note to the network as its OnEvent. The zero value works.
type Holes struct {
	mu           sync.Mutex
	reports      map[netip.Addr]int // by subscriber
	acknowledged map[netip.Addr]bool
}

// Note takes an event of the middlebox.
func (h *Holes) Note(ev middlebox.Event) {
	if ev.Event != middlebox.EventFlowWatched {
		return
	}
	h.mu.Lock()
	defer h.mu.Unlock()
	if h.reports == nil {
		h.reports, h.acknowledged = map[netip.Addr]int{}, map[netip.Addr]bool{}
	}
	h.reports[ev.Subscriber]++
	if !strings.Contains(ev.Detail, ": [0 ") { // the first count is of the tap that misses nothing
		h.acknowledged[ev.Subscriber] = true
	}
}

// AreAcknowledged has a user upload, and reports whether any hole of a subscriber's is acknowledged in its first thousand or so segments.
func (h *Holes) AreAcknowledged(t testing.TB, subscriber *testbed.Host, user *load.User) bool {
	const enoughReports = 5
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Minute) // plain TCP is slow on this link
	var uploading sync.WaitGroup
	defer uploading.Wait()
	defer cancel()
	uploading.Go(func() { user.Run(ctx, load.Mix{Uploads: 1}, time.Hour, 1) })
	for ; ctx.Err() == nil; time.Sleep(50 * time.Millisecond) {
		h.mu.Lock()
		found, reports := h.acknowledged[subscriber.Addr], h.reports[subscriber.Addr]
		h.mu.Unlock()
		if found || reports >= enoughReports {
			return found
		}
	}
	t.Fatal("too few segments have passed to tell")
	return false
}
