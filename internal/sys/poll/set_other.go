//go:build !linux

package poll

import "time"

// A Set has only to keep time on this system, where sockets notify by themselves.
type Set struct{ kicked chan struct{} }

// NewSet returns an empty set.
func NewSet() (*Set, error) { return &Set{make(chan struct{}, 1)}, nil }

// Close does nothing on this system.
func (*Set) Close() {}

// Poll does nothing on this system.
func (*Set) Poll() {}

// Wait returns after d or at a Kick.
func (s *Set) Wait(d time.Duration, _ bool) {
	select {
	case <-s.kicked:
	case <-time.After(d):
	}
}

// Nap sleeps for d.
func Nap(d time.Duration) { time.Sleep(d) }

// Yield does nothing on this system, where a nap lets other goroutines run.
func (*Set) Yield() {}

// CPUTime is not known on this system, and so counts a whole core.
func CPUTime() time.Duration { return time.Since(origin) }

var origin = time.Now()

// Kick ends the Wait that is in progress, or else the next.
func (s *Set) Kick() {
	select {
	case s.kicked <- struct{}{}:
	default:
	}
}
