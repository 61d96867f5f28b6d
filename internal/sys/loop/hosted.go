package loop

// host is what a hosted loop has in place of workers.
type host struct {
	timer Timer
	armed Time // when it fires, or Never
	batch []outing
}

// Host returns a loop with no goroutine and no sockets, which is never batching.
// It runs tasks in its clock's callbacks and in RunReady, all as worker 0. These
// and every other call must come from one goroutine, so a simulator can run it.
func Host(cfg Config) *Loop {
	l := newLoop(cfg)
	l.host = host{armed: Never, timer: l.clock.AfterFunc(Never, func() {
		l.host.armed = Never
		l.schedule.wheel.expire(l.clock.Now(), l.schedule.enqueue)
		l.RunReady()
	})}
	return l
}

// RunReady runs the tasks of a hosted loop that have been woken.
func (l *Loop) RunReady() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.busy > 0 || l.closed {
		return
	}
	l.busy++
	now, h := l.clock.Now(), &l.host
	for h.batch = l.schedule.take(now, h.batch[:0], 1); len(h.batch) > 0; h.batch = l.schedule.take(now, h.batch[:0], 1) {
		l.runLocked(0, now, h.batch)
	}
	l.busy--
	h.arm(now, l.schedule.wheel.next())
}

func (h *host) arm(now, at Time) {
	if at < h.armed {
		h.armed = at
		h.timer.Reset(at - now)
	}
}
