package exit

import (
	"bytes"
	"runtime"
	"sync"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/ring"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/exit/accounts"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/trunk"
)

const (
	maxUnread   = 4096
	maxDeferred = 1024
	// Beyond this backlog, a session that still has a carrier gives way.
	busyBacklog = 128
	// maxDeferral is how long it gives way, which leaves its client time to hear the answer. It is never
	// told to come back: that costs as much as to accept it, so a backlog would feed itself.
	maxDeferral = time.Second

	// One origin gets a handshake every helloGap through each relay, after a burst
	// that lets all of an account's sessions fail over at once.
	helloGap, helloBurst = 50 * time.Millisecond, 200
	// A relay can invent origins, so handshakes that lead to no join have a rate for
	// each relay too. Beyond it they wait, still in fair order, and the core stays free.
	// Most of an honest crowd's lead to none after a crash, so an account's count only while CPU is short.
	wasteGap, wasteBurst = 5 * time.Millisecond, 2048

	// A worker that only yields its core gets it straight back, and Go meanwhile neither
	// polls sockets there nor takes over goroutines that wait behind the loop. So it
	// sleeps for a moment after each stint, which is longer in a true storm of joins.
	stint, stormStint, breather = time.Millisecond, 10 * time.Millisecond, 50 * time.Microsecond
	// A loop that is behind takes a whole batch whenever it is given way to, which would
	// leave time for one Hello in each. A worker then keeps its core for about as long.
	strainedStint = 2 * time.Millisecond
)

// helloQueue keeps a storm of joins off the goroutines that carry data. Relays
// take turns in it, and so do the origins at each. If a Hello is dropped, the
// client's next copy tries again.
type helloQueue struct {
	unread   *share.Nested[relay, origin, *unreadHello]
	ready    chan struct{} // holds a value for each that is unread, unless it had to wait
	deferred deferrals
	rates    share.Rates[relayedOrigin]
	waste    share.Rates[relay]
	// unjoined has the same rate as rates, for Hellos on any carrier that lead to no join.
	unjoined share.Rates[relayedToken]
	foreign  rate.Sometimes // warnings of clients of another version
}

type relayedToken struct {
	relay
	credential uint64
}

type relayedOrigin struct {
	relay
	origin
}

type unreadHello struct {
	binding *binding
	from    origin
	packet  []byte
}

type openedHello struct {
	binding *binding
	request *join.Request
	opened  session.Time
}

// deferrals are the Hellos that have given way, oldest first.
type deferrals struct {
	mu    sync.Mutex
	queue ring.Queue[openedHello]
}

func (d *deferrals) add(h openedHello) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.queue.Push(h)
}

// take returns the oldest if it was opened by then, or if there are too many.
func (d *deferrals) take(openedBy session.Time) (h openedHello, ok bool) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if n := d.queue.Len(); n == 0 || n < maxDeferred && d.queue.At(0).opened > openedBy {
		return h, false
	}
	return d.queue.Pop(), true
}

func (d *deferrals) count() int {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.queue.Len()
}

func newHelloQueue() *helloQueue {
	return &helloQueue{
		unread:  share.NewNested[relay, origin, *unreadHello]("hello queue", maxUnread),
		ready:   make(chan struct{}, maxUnread),
		foreign: rate.Sometimes{Interval: time.Minute},
	}
}

// busy reports a backlog that is not of one relay's making.
func (q *helloQueue) busy() bool {
	_, largest := q.unread.Largest()
	return q.unread.Used()-largest > busyBacklog
}

// refund follows a Hello that was no waste.
func (q *helloQueue) refund(b *binding) { q.waste.Refund(relay(b.route.Relay), wasteGap) }

// joined follows a Hello that led to a join.
func (q *helloQueue) joined(b *binding, h *join.Hello) {
	q.refund(b)
	q.refundToken(b, h)
}

func (q *helloQueue) refundToken(b *binding, h *join.Hello) {
	q.unjoined.Refund(relayedToken{relay(b.route.Relay), credentialOf(h)}, helloGap)
}

// helloWorkers leaves about half of the cores to the sessions already running.
func helloWorkers() int { return (runtime.GOMAXPROCS(0) + 1) / 2 }

func (x *Exit) onHello(p trunk.Packet, slot join.Slot) {
	q, via, now := x.hellos, relay(p.Route.Relay), x.now()
	b, from, welcome := x.bindings.hello(now, p, slot)
	if len(welcome) > 0 {
		x.send(p.Route, welcome)
	}
	if b == nil {
		return
	}
	if from.read && !q.rates.Allow(now, relayedOrigin{via, from}, helloGap, helloBurst) {
		// The binding stays a while, so that its carrier does not pass for a new one.
		x.bindings.ignore(now, b)
		q.unread.Dropped(via, from)
		x.stats.hellosDropped.Add(1)
		return
	}
	b.network.Store(p.Label)
	if victim, evicted := q.unread.Add(via, from, &unreadHello{b, from, bytes.Clone(p.Data)}); evicted {
		x.bindings.evict(victim.binding)
		x.stats.hellosDropped.Add(1)
	}
	select {
	case q.ready <- struct{}{}:
	default:
	}
}

func (x *Exit) answerHellos() {
	retry := time.NewTimer(0)
	defer retry.Stop()
	var worked time.Duration
	breathe := func(since time.Time) {
		limit, behind := stint, x.loop.Strain() > 0
		if behind {
			limit = strainedStint
		} else if x.hellos.busy() {
			limit = stormStint
		}
		if worked += time.Since(since); worked >= limit {
			worked = 0
			time.Sleep(breather)
		} else if !behind {
			runtime.Gosched()
		}
	}
	for {
		select {
		case <-x.ctx.Done():
			return
		case <-x.hellos.ready:
		case <-retry.C:
		}
		for more := true; more; {
			began := time.Now()
			more = x.serveHello() && len(x.hellos.ready) == 0 && x.ctx.Err() == nil
			breathe(began)
		}
		if x.hellos.unread.Used() > 0 {
			retry.Reset(wasteGap)
		}
	}
}

// serveHello reports whether there was one to serve. Those that have given way
// do so only to Hellos that can be read now, and not to those that wait for a rate.
func (x *Exit) serveHello() bool {
	now := x.now()
	if x.hellos.busy() && (x.answerDeferred(now-maxDeferral) || x.readNext()) {
		return true
	}
	return x.answerDeferred(now) || x.readNext()
}

func (x *Exit) answerDeferred(openedBy session.Time) bool {
	h, ok := x.hellos.deferred.take(openedBy)
	if ok {
		x.answer(h)
	}
	return ok
}

// readNext reports whether some Hello could have its turn.
func (x *Exit) readNext() bool {
	q, now := x.hellos, x.now()
	h, ok := q.unread.Pop(func(r relay) bool { return q.waste.Allow(now, r, wasteGap, wasteBurst) })
	switch {
	case !ok:
	case x.bindings.wanted(now, h.binding):
		x.read(*h)
	default:
		q.refund(h.binding)
		x.stats.hellosDropped.Add(1)
	}
	return ok
}

// read opens a Hello, which is about a third of the work of answering it.
func (x *Exit) read(u unreadHello) {
	request, err := join.Receive(&x.key, u.packet)
	if err != nil {
		x.bindings.answered(x.now(), u.binding, 0, []byte{}, nil, nil)
		x.stats.junk.Add(1)
		return
	}
	if request.Foreign {
		x.hellos.foreign.Do(func() { x.log.Warn("a client runs another release, and cannot be served", "version", join.Version) })
	}
	if x.passHello(u, &request.Hello) {
		x.bindings.remove(u.binding)
		return
	}
	h, via := openedHello{u.binding, request, x.now()}, relay(u.binding.route.Relay)
	if !request.Inquiry && !x.hellos.unjoined.Allow(h.opened, relayedToken{via, credentialOf(&request.Hello)}, helloGap, helloBurst) {
		x.bindings.ignore(h.opened, u.binding)
		x.hellos.unread.Dropped(via, u.from)
		x.stats.hellosDropped.Add(1)
		return
	}
	if request.Hello.Urgent || !x.hellos.busy() {
		x.answer(h)
	} else {
		x.hellos.deferred.add(h)
	}
}

func (x *Exit) answer(h openedHello) {
	x.family.answering.RLock()
	defer x.family.answering.RUnlock()
	if x.family.disowns(h.request.Hello.Session) {
		x.bindings.remove(h.binding) // the head answers its next copy
		return
	}
	w, account := x.judge(h.request)
	if account.ID == 0 { // any exit that has seen a token can send it, but only its owner has the proof
		x.hellos.refundToken(h.binding, &h.request.Hello)
	} else if !x.strained() {
		x.hellos.refund(h.binding)
	}
	if w.Verdict == join.Accepted {
		if lost, settled := x.applyForSeat(h, account); !settled {
			return
		} else if lost {
			w = tooManyDevices(account)
		}
	}
	var advised advice.Advice
	if w.Verdict == join.Accepted {
		advised = x.welcomeAdvice(h.binding, &h.request.Hello, account)
		w.Advice = advised.Marshal()
		if h.request.Hello.Intent != join.Takeover { // whose finals need the room
			w.Substitutes = x.substitutes(account, advised)
		}
		w.Leads = x.leads(network(h.binding), account.ID, h.request.Hello.Ballot, w.Room())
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
	x.noteHello(&h.request.Hello, account.ID, &w)
	for range x.bindings.answered(x.now(), h.binding, accounts.Holder(account.ID), packet, keys, o) {
		x.send(h.binding.route, packet)
	}
}
