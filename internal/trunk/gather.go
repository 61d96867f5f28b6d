package trunk

import (
	"sync"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/loop"
)

// A gatherer holds records until the loop's next batch of turns. Each tls carrier brings
// a packet or a report at a time, and a send costs far more than a record does.
type gatherer struct {
	task loop.Task

	mu  sync.Mutex
	out *outbox // nil while nothing waits
}

// withOutbox has what fill adds sent, for a carrier of that kind.
func (d *Dialer) withOutbox(kind carrier.Kind, fill func(*outbox)) {
	l, g := d.cfg.Loop, &d.gathered
	if kind == carrier.QUIC || l == nil || !l.Batching() {
		out := newOutbox(l)
		fill(out)
		out.send()
		return
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.out == nil {
		g.out = newOutbox(l)
		l.Wake(&g.task, loop.Urgent)
	}
	fill(g.out)
}

func (g *gatherer) run(loop.Turn) (loop.Time, loop.Class) {
	g.send()
	return loop.Never, loop.Urgent
}

func (g *gatherer) send() {
	g.mu.Lock()
	defer g.mu.Unlock()
	if g.out != nil {
		g.out.send()
		g.out = nil
	}
}
