package model

import (
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

const (
	// tcpRate stands for congestion control, in bytes a second before resends.
	// Four such connections fit the standard link at 30% loss.
	tcpRate = 400e3
	// tcpQueue is how much a tls carrier queues before it drops.
	tcpQueue = 1500 * time.Millisecond
	tcpTries = 60
)

// tcp is one direction of an ideal tls carrier: it resends what the middlebox
// drops, and delivers in order.
type tcp struct {
	w      *World
	flow   middlebox.FlowKey
	dir    middlebox.Dir
	oneWay time.Duration

	free    time.Duration // when all that is queued will have left
	waiting []*inTransit
}

type inTransit struct {
	size, tries int
	arrived     bool
	deliver     func()
}

func (t *tcp) send(size int, deliver func()) {
	wait := max(t.free-t.w.Now, 0)
	if wait > tcpQueue {
		return
	}
	t.free = t.w.Now + wait + time.Duration(float64(size)/tcpRate*float64(time.Second))
	s := &inTransit{size: size, deliver: deliver}
	t.waiting = append(t.waiting, s)
	t.w.After(wait, func() { t.try(s) })
}

func (t *tcp) try(s *inTransit) {
	sent := t.w.send(t.flow, t.dir, s.size, func() {
		for s.arrived = true; len(t.waiting) > 0 && t.waiting[0].arrived; {
			first := t.waiting[0]
			t.waiting = t.waiting[1:]
			first.deliver()
		}
	})
	s.tries++
	if !sent && s.tries < tcpTries {
		t.w.After(t.oneWay*5/2, func() { t.try(s) })
	}
}
