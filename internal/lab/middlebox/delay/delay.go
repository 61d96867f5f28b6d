// Package delay holds packets until they are due.
package delay

import (
	"container/heap"
	"sync"
	"time"
)

// A Line delivers packets at given times, and those due at the same time in the
// order given. It is safe for concurrent use, and delivers one packet at a time.
type Line[To any] struct {
	deliver func(packet []byte, to To)
	alarm   *alarm
	done    chan struct{}

	mu      sync.Mutex
	waiting items[To]
	count   uint64
	spare   [][]byte // buffers to reuse
}

const (
	bufferSize = 1536
	maxSpare   = 256
)

// NewLine starts a line. deliver must not keep its packet, block or call the line.
func NewLine[To any](deliver func(packet []byte, to To)) (*Line[To], error) {
	a, err := newAlarm()
	if err != nil {
		return nil, err
	}
	l := &Line[To]{deliver: deliver, alarm: a, done: make(chan struct{})}
	go func() {
		defer close(l.done)
		for a.wait() {
			for l.deliverOne() {
			}
		}
	}()
	return l, nil
}

// Add copies a packet to be delivered at a time, or delivers it if it is due.
func (l *Line[To]) Add(at time.Time, packet []byte, to To) {
	l.mu.Lock()
	defer l.mu.Unlock()
	wait := time.Until(at)
	first := len(l.waiting) == 0 || at.Before(l.waiting[0].at)
	if first && wait <= 0 {
		l.deliver(packet, to)
		return
	}
	var buffer []byte
	if n := len(l.spare) - 1; n >= 0 {
		buffer, l.spare = l.spare[n], l.spare[:n]
	} else {
		buffer = make([]byte, 0, bufferSize)
	}
	l.count++
	// Appending and fixing avoids the allocation of heap.Push's argument.
	l.waiting = append(l.waiting, item[To]{at, l.count, append(buffer, packet...), to})
	heap.Fix(&l.waiting, len(l.waiting)-1)
	if first {
		l.alarm.set(wait)
	}
}

// deliverOne delivers the first packet if it is due, and otherwise sets the alarm.
func (l *Line[To]) deliverOne() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.waiting) == 0 {
		return false
	}
	first := l.waiting[0]
	if wait := time.Until(first.at); wait > 0 {
		l.alarm.set(wait)
		return false
	}
	heap.Pop(&l.waiting)
	l.deliver(first.packet, first.to)
	if len(l.spare) < maxSpare {
		l.spare = append(l.spare, first.packet[:0])
	}
	return true
}

// Close stops the line. Packets that are still waiting are never delivered.
func (l *Line[To]) Close() {
	l.alarm.close()
	<-l.done
}

type item[To any] struct {
	at     time.Time
	order  uint64
	packet []byte
	to     To
}

type items[To any] []item[To]

func (h *items[To]) Len() int      { return len(*h) }
func (h *items[To]) Swap(i, j int) { (*h)[i], (*h)[j] = (*h)[j], (*h)[i] }
func (h *items[To]) Push(x any)    { *h = append(*h, x.(item[To])) }

func (h *items[To]) Less(i, j int) bool {
	a, b := &(*h)[i], &(*h)[j]
	return a.at.Before(b.at) || a.at.Equal(b.at) && a.order < b.order
}

// Pop returns nothing: the caller has already read the first item.
func (h *items[To]) Pop() any {
	last := len(*h) - 1
	(*h)[last] = item[To]{}
	*h = (*h)[:last]
	return nil
}
