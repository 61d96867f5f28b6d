package share

import (
	"maps"
	"sync"
	"time"
)

// Rates gives each holder a token bucket. It remembers only those that are not
// full, once Sweep has run. The zero value is ready.
type Rates[H comparable] struct {
	mu     sync.Mutex
	fullAt map[H]time.Duration
}

// Allow takes a token if there is one. A holder regains one every gap, up to burst.
func (r *Rates[H]) Allow(now time.Duration, id H, gap time.Duration, burst int) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	fullAt := max(r.fullAt[id], now) + gap
	if fullAt > now+time.Duration(burst)*gap {
		return false
	}
	if r.fullAt == nil {
		r.fullAt = map[H]time.Duration{}
	}
	r.fullAt[id] = fullAt
	return true
}

// Refund gives back a token.
func (r *Rates[H]) Refund(id H, gap time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if at, ok := r.fullAt[id]; ok {
		r.fullAt[id] = at - gap
	}
}

// Sweep forgets the buckets that are full.
func (r *Rates[H]) Sweep(now time.Duration) {
	r.mu.Lock()
	defer r.mu.Unlock()
	maps.DeleteFunc(r.fullAt, func(_ H, at time.Duration) bool { return at <= now })
}
