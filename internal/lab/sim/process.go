package sim

import (
	"time"

	"larchway.example/larchway/internal/exit"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/session"
)

// timerSlop is how late a timer may fire.
const timerSlop = time.Millisecond

// A process is one run of a program. It can be paused, and it can die.
type process struct {
	w       *world
	born    time.Duration
	clock   middlebox.Clock
	dead    bool
	paused  bool
	stalled bool     // its pause is one of a busy machine, and not a sleep
	backlog []func() // what came while it was paused
}

func (w *world) newProcess() *process { return &process{w: w, born: w.Now} }

// Now reads the process's own clock, whose origin no other process shares.
func (p *process) Now() session.Time { return p.clock.Reads(p.w.Now-p.born) + time.Millisecond }

func (p *process) running() bool { return !p.dead && !p.paused }

// do runs f as soon as the process can.
func (p *process) do(f func()) {
	if p.running() {
		f()
	} else if !p.dead {
		p.backlog = append(p.backlog, f)
	}
}

func (p *process) after(d time.Duration, f func()) { p.w.After(d, func() { p.do(f) }) }

// stall takes the processor away for d. What arrives meanwhile waits in the process's sockets.
func (p *process) stall(d time.Duration) {
	p.paused, p.stalled = true, true
	p.w.After(d, p.resume)
}

// hears reports whether datagrams and connections reach the process.
func (p *process) hears() bool { return p.running() || p.stalled && !p.dead }

func (p *process) resume() {
	backlog := p.backlog
	p.paused, p.stalled, p.backlog = false, false, nil
	for _, f := range backlog {
		p.do(f)
	}
}

// AfterFunc implements exit.Clock.
func (p *process) AfterFunc(d time.Duration, f func()) exit.Timer {
	t := &timer{process: p, f: f}
	t.Reset(d)
	return t
}

type timer struct {
	*process
	f       func()
	setting int // only the latest one fires
	set     bool
}

func (t *timer) Reset(d time.Duration) bool {
	was := t.Stop()
	if d > session.Never/2 {
		return was
	}
	t.set = true
	setting := t.setting
	t.after(t.clock.Takes(max(d, 0))+t.w.between(time.Microsecond, timerSlop), func() {
		if t.setting == setting {
			t.set = false
			t.f()
		}
	})
	return was
}

func (t *timer) Stop() bool {
	was := t.set
	t.set = false
	t.setting++
	return was
}
