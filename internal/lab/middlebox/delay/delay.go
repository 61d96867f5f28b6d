// Package delay holds packets until they are due.
package delay

import (
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/agenda"
)

// A Line delivers packets at given times, and those due at the same time in the
// order given. It is safe for concurrent use, and delivers one packet at a time.
type Line[To any] struct {
	deliver func(packet []byte, to To)
	alarm   *alarm
	done    chan struct{}
	origin  time.Time // of the times in waiting

	mu         sync.Mutex
	waiting    agenda.Agenda[item[To]]
	spare      [][]byte // buffers to reuse
	delivering bool     // a packet that has left waiting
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
	l := &Line[To]{deliver: deliver, alarm: a, done: make(chan struct{}), origin: time.Now()}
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
	next, busy := l.waiting.Next()
	first := !busy || at.Sub(l.origin) < next
	if first && wait <= 0 && !l.delivering {
		l.deliver(packet, to)
		return
	}
	var buffer []byte
	if n := len(l.spare) - 1; n >= 0 {
		buffer, l.spare = l.spare[n], l.spare[:n]
	} else {
		buffer = make([]byte, 0, bufferSize)
	}
	l.waiting.Add(at.Sub(l.origin), item[To]{append(buffer, packet...), to})
	if first {
		l.alarm.set(wait)
	}
}

// deliverOne delivers the first packet if it is due, and otherwise sets the alarm.
func (l *Line[To]) deliverOne() bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	next, busy := l.waiting.Next()
	if !busy {
		return false
	}
	if wait := next - time.Since(l.origin); wait > 0 {
		l.alarm.set(wait)
		return false
	}
	first := l.waiting.Take()
	// Under load a delivery is always in progress, and Add must not queue behind it.
	l.delivering = true
	l.mu.Unlock()
	l.deliver(first.packet, first.to)
	l.mu.Lock()
	l.delivering = false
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
	packet []byte
	to     To
}
