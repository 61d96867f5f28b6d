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
// A flight that has lost a part cannot wait for that, and leaves after replyWithin.
type reply struct {
	begun   sync.Once
	holding atomic.Bool
	mu      sync.Mutex
	kept    [][]byte
}

// hold begins the wait, the first time that it is called.
func (r *reply) hold(write func([]byte)) {
	r.begun.Do(func() {
		r.holding.Store(true)
		time.AfterFunc(replyWithin, func() { r.release(write) })
	})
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
