package quic

import (
	"bytes"
	"sync"
	"sync/atomic"
	"time"
)

// replyWithin is how long a whole flight may take to verify on a busy machine.
const replyWithin = 40 * time.Millisecond

// A reply is a patient dial's second flight, kept until the carrier's first
// message. If a NAT has moved the flow meanwhile, it then moves as a carrier's
// does, which the dial limit excuses, and not as a second dial within a second.
// A flight that has lost a part cannot wait for that, and leaves a second after the hello.
type reply struct {
	until   time.Time // when it leaves at the latest
	holding atomic.Bool
	mu      sync.Mutex
	kept    [][]byte
}

// hold begins the wait. It is called at most once.
func (r *reply) hold(d time.Duration, write func([]byte)) {
	r.until = time.Now().Add(d)
	r.holding.Store(true)
	time.AfterFunc(d, func() { r.release(write) })
}

// wait returns how much longer it may be held.
func (r *reply) wait() time.Duration {
	if !r.holding.Load() {
		return 0
	}
	return time.Until(r.until)
}

// keeps reports whether datagram must wait, and if so keeps a copy.
func (r *reply) keeps(datagram []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.holding.Load() {
		r.kept = append(r.kept, bytes.Clone(datagram))
	}
	return r.holding.Load()
}

func (r *reply) release(write func([]byte)) {
	if !r.holding.Load() {
		return
	}
	r.mu.Lock()
	kept := r.kept
	r.kept = nil
	r.holding.Store(false)
	r.mu.Unlock()
	for _, datagram := range kept {
		write(datagram)
	}
}
