package exit

import (
	"bytes"
	"runtime"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/trunk"
)

const (
	maxUnread   = 4096
	maxDeferred = 1024
	// Beyond this backlog, a session that still has a carrier gives way.
	busyBacklog = 128
	// maxDeferral is how long it gives way before it is told to come back.
	maxDeferral = 2 * time.Second
)

// helloQueue keeps a storm of joins off the goroutines that carry data. A Hello
// that finds it full is dropped, and the client's next copy tries again.
type helloQueue struct {
	unread   chan unreadHello
	deferred chan openedHello
}

type unreadHello struct {
	binding *binding
	packet  []byte
}

type openedHello struct {
	binding *binding
	request *join.Request
	opened  session.Time
}

func newHelloQueue() helloQueue {
	return helloQueue{make(chan unreadHello, maxUnread), make(chan openedHello, maxDeferred)}
}

// helloWorkers leaves half of the cores to the sessions already running.
func helloWorkers() int { return max(1, runtime.GOMAXPROCS(0)/2) }

func (x *Exit) onHello(p trunk.Packet, slot join.Slot) {
	b, welcome := x.bindings.hello(x.now(), p.Route, slot, p.Data)
	if welcome != nil {
		x.send(p.Route, welcome)
	}
	if b == nil {
		return
	}
	b.network.Store(p.Label)
	select {
	case x.hellos.unread <- unreadHello{b, bytes.Clone(p.Data)}:
	default:
		x.bindings.remove(b)
		x.stats.hellosDropped.Add(1)
	}
}

func (x *Exit) answerHellos() {
	for {
		deferred := x.hellos.deferred
		if len(x.hellos.unread) > busyBacklog {
			deferred = nil
		}
		select {
		case <-x.ctx.Done():
			return
		case h := <-x.hellos.unread:
			if x.bindings.wanted(x.now(), h.binding) {
				x.read(h)
			} else {
				x.stats.hellosDropped.Add(1)
			}
		case h := <-deferred:
			x.answer(h, x.now()-h.opened > maxDeferral)
		}
		if x.loop.Rest() > 0 {
			runtime.Gosched() // sessions that are running are waiting for the core too
		}
	}
}

// read opens a Hello, which is about a quarter of the work of answering it.
func (x *Exit) read(u unreadHello) {
	request, err := join.Receive(&x.key, u.packet)
	if err != nil {
		x.bindings.remove(u.binding)
		x.stats.junk.Add(1)
		return
	}
	h := openedHello{u.binding, request, x.now()}
	if request.Hello.Urgent || len(x.hellos.unread) <= busyBacklog {
		x.answer(h, false)
		return
	}
	select {
	case x.hellos.deferred <- h:
	default:
		x.answer(h, true)
	}
}

func (x *Exit) answer(h openedHello, overloaded bool) {
	w, account := x.judge(h.request, overloaded)
	var advised advice.Advice
	if w.Verdict == join.Accepted {
		advised = x.welcomeAdvice(h.binding, &h.request.Hello, account)
		w.Advice = advised.Marshal()
	}
	packet, keys, err := h.request.Answer(w)
	if err != nil {
		x.bindings.remove(h.binding)
		return
	}
	var o *offer
	if keys != nil {
		o = &offer{h.request.Hello, account, w.Ticket, advised}
	}
	x.stats.verdicts[w.Verdict].Add(1)
	x.bindings.answered(x.now(), h.binding, packet, keys, o)
	x.send(h.binding.route, packet)
}

// retryAfter spreads the return of those who were turned away together.
func (x *Exit) retryAfter(wait time.Duration) join.Welcome {
	return join.Welcome{Verdict: join.RetryAfter, Wait: wait + time.Duration(x.random.Int64N(int64(wait)))}
}
