package middlebox

import (
	"cmp"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/neighbour"
)

// NeighbourRange holds the addresses that [Config].Neighbours is given.
var NeighbourRange = netip.MustParsePrefix("198.19.128.0/17")

// A bottleneck is a [Link] in use.
type bottleneck struct {
	Link
	first   netip.Addr // the subscriber that drew it
	policy  *Policy    // of a further uplink: what its Link is drawn from
	access  *Policy    // the network's, with the first subscriber's own settings
	users   int
	began   time.Time
	queue   [2]queue
	policer [2]policer
	beside  *neighbours // nil until it has had any
	// withoutUsers are the queues as they would be with the neighbours' packets alone in them.
	withoutUsers [2]queue
}

// neighbours are all those of one link. They meet its queues, loss and delay, and no censor.
type neighbours struct {
	addr     netip.Addr            // if they are real
	modelled []*neighbour.Download // if they are not
	rng      *rand.Rand
	loss     [2]lossChain
	lastAt   [2]time.Time
}

// bottleneckFor returns the link of a new subscriber.
func (e *Engine) bottleneckFor(now time.Time, subscriber netip.Addr) *bottleneck {
	if len(e.links) == 0 || e.links[len(e.links)-1].users >= e.policy.Shared {
		b := &bottleneck{first: subscriber, began: now}
		e.links = append(e.links, b)
		e.refit(now, b)
	}
	b := e.links[len(e.links)-1]
	b.users++
	return b
}

// refit gives a link what the policy now says. What is in its queues stays there.
func (e *Engine) refit(now time.Time, b *bottleneck) {
	was := b.Link
	b.access = e.policy.For(b.first)
	b.Link = cmp.Or(b.policy, &e.policy).LinkOf(e.seed, b.first)
	for d := range b.queue {
		if b.Recording[d] != was.Recording[d] || b.Vary[d] != was.Vary[d] || b.TraceFrom != was.TraceFrom {
			b.queue[d].follow(now, b.Trace(Dir(d)), b.began.Add(-b.TraceFrom))
			b.withoutUsers[d].follow(now, b.queue[d].trace, b.queue[d].origin)
		}
	}
	if !slices.Equal(b.Neighbours, was.Neighbours) {
		e.replaceNeighbours(now, b)
	}
}

func (e *Engine) replaceNeighbours(now time.Time, b *bottleneck) {
	if b.beside == nil {
		b.beside = &neighbours{rng: rand.New(rand.NewPCG(b.seed, neighbourStream))}
	}
	n := b.beside
	if e.realNeighbours != nil {
		if !n.addr.IsValid() {
			e.lastNeighbour = cmp.Or(e.lastNeighbour, NeighbourRange.Addr()).Next()
			n.addr, e.neighbours[e.lastNeighbour] = e.lastNeighbour, b
		}
		e.realNeighbours(n.addr, b.Neighbours)
		return
	}
	path := func(d Dir) neighbour.Path {
		return func(age time.Duration, size int) (time.Duration, bool) {
			v := e.carryBeside(b.began.Add(age), b, d, size)
			return v.At.Sub(b.began), v.Action == Deliver
		}
	}
	n.modelled = nil
	for _, a := range b.Neighbours {
		n.modelled = append(n.modelled, neighbour.Start(a, now.Sub(b.began), b.RTT, path(Down), path(Up), n.rng))
	}
}

func (e *Engine) catchUp(now time.Time) {
	for _, b := range e.links {
		b.catchUp(now)
	}
}

// catchUp lets modelled neighbours do all that was due by now. Nothing else
// depends on them, so they can wait until a subscriber's packet comes.
func (b *bottleneck) catchUp(now time.Time) {
	if b.beside == nil {
		return
	}
	for age := now.Sub(b.began); ; {
		var first *neighbour.Download
		at := age + 1
		for _, d := range b.beside.modelled {
			if next := d.Next(); next < at {
				first, at = d, next
			}
		}
		if first == nil {
			return
		}
		first.Step()
	}
}

// carryBeside decides what becomes of a neighbour's packet.
func (e *Engine) carryBeside(now time.Time, b *bottleneck, d Dir, size int) Verdict {
	pol, n := b.access, b.beside
	if !b.policer[d].admit(now, size, pol.Police[d], pol.PoliceBurst) {
		return Verdict{Cause: CausePolicer}
	}
	out, ok := pass(now, size, []limit{{&b.queue[d], b.Rate[d], b.Queue, b.Bucket}})
	if !ok {
		return Verdict{Cause: CauseQueue}
	}
	b.join(&b.withoutUsers[d], now, d, size)
	if n.loss[d].lose(out, b.Loss[d], pol, n.rng) {
		return Verdict{Cause: CauseLoss}
	}
	e.beside[d].add(size)
	n.lastAt[d] = later(n.lastAt[d], out.Add(b.roundTrip(out.Sub(b.began))/2+pol.jitter(n.rng)))
	return Verdict{Action: Deliver, At: n.lastAt[d], Source: n.addr}
}

// skew returns the change in a packet's delay that looks like the link's Drift to
// both ends: one direction gains what the other loses, until that has nothing left.
func (b *bottleneck) skew(now time.Time, d Dir) time.Duration {
	gained := min(max(time.Duration(float64(now.Sub(b.began))*b.Drift), -b.RTT/2), b.RTT/2)
	if d == Up {
		return -gained
	}
	return gained
}

// Link returns a subscriber's link, or the one that it would draw.
func (e *Engine) Link(subscriber netip.Addr) Link {
	if s := e.subscribers[subscriber]; s != nil {
		return s.link.Link
	}
	return e.policy.LinkOf(e.seed, subscriber)
}
