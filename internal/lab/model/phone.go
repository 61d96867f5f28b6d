package model

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/neighbour"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/usertcp"
)

const (
	// framing is what a join and a tls carrier add to a session packet, and tcpHeaders what IP and TCP add to a segment.
	framing, tcpHeaders = 45, 52
	// trunkDelay is the time between a relay and its exit, one way.
	trunkDelay = 200 * time.Microsecond
)

// A phoneCarrier is a tls carrier between a phone and a relay that runs TCP itself.
type phoneCarrier interface {
	send(dir middlebox.Dir, p session.Packet, deliver func())
}

func (p *Pair) dialTCP(id session.PathID) phoneCarrier {
	w, flow := p.w, p.flows[id]
	flow.Proto = middlebox.TCP
	p.flows[id] = flow
	w.Offer(middlebox.Packet{Flow: flow, Dir: middlebox.Up, Size: tcpHeaders, SYN: true, Reliable: true})
	if w.proxy != "" {
		return newProxied(p, flow)
	}
	return newDirect(p, id)
}

// offerSegment returns when a segment with so many bytes of IP arrives, if it does.
func (w *World) offerSegment(flow middlebox.FlowKey, dir middlebox.Dir, size int) (time.Duration, bool) {
	v := w.Offer(middlebox.Packet{Flow: flow, Dir: dir, Size: size, Payload: max(size-tcpHeaders, 0)})
	return v.At.Sub(Origin), v.Action == middlebox.Deliver
}

// An alarm calls a function at the earliest of the times that it is set to.
type alarm struct {
	set bool
	at  time.Duration
}

func (a *alarm) wake(w *World, at time.Duration, f func()) {
	if at == session.Never || a.set && a.at <= at {
		return
	}
	a.set, a.at = true, at
	w.After(at-w.Now, func() {
		if a.set && a.at == at {
			a.set = false
			f()
		}
	})
}

// A direct carrier has the relay's own TCP at one end. The same code stands in for the phone's kernel, which
// reads in order. It sends as if it never slowed down for loss, so this is no model for uploads.
type direct struct {
	pair  *Pair
	id    session.PathID
	sides [2]side // by the direction in which each sends
}

// A side is one end of a direct carrier, with the messages that it has written and the other has yet to read.
type side struct {
	usertcp.End
	messages []*message
	timer    alarm
	flush    alarm
}

type message struct {
	start, end int64
	missing    int64 // bytes
	deliver    func()
}

func newDirect(p *Pair, id session.PathID) *direct {
	c := &direct{pair: p, id: id}
	for dir, end := range usertcp.Pair(p.link.RTT) {
		c.sides[dir].End = end
		rate := p.link.Rate[dir] / 8
		if rate == 0 {
			rate = 1e9
		}
		end.Set(usertcp.Settings{Rate: rate, OutOfOrder: middlebox.Dir(dir) == middlebox.Up})
	}
	return c
}

func (c *direct) send(dir middlebox.Dir, p session.Packet, deliver func()) {
	w, s, size := c.pair.w, &c.sides[dir], int64(p.Len+framing)
	write := func() {
		end := s.Write(int(size))
		s.messages = append(s.messages, &message{end - size, end, size, deliver})
		s.flush.wake(w, w.Now, func() { c.flush(dir) })
	}
	if dir == middlebox.Down {
		w.After(trunkDelay, write)
	} else {
		write()
	}
}

func (c *direct) flush(dir middlebox.Dir) {
	w, s := c.pair.w, &c.sides[dir]
	for segment := s.Poll(w.Now); segment != nil; segment = s.Poll(w.Now) {
		if at, ok := w.offerSegment(c.pair.flows[c.id], dir, segment.Size()+tcpHeaders); ok {
			w.After(at-w.Now, func() { c.arrive(dir, segment) })
		}
	}
	s.timer.wake(w, s.Deadline(), func() { c.flush(dir) })
}

func (c *direct) arrive(dir middlebox.Dir, segment *usertcp.Segment) {
	w, from := c.pair.w, &c.sides[dir]
	c.sides[1-dir].Handle(w.Now, segment, from.arrived)
	c.flush(1 - dir)
	if dir == middlebox.Up {
		from.messages = slices.DeleteFunc(from.messages, func(m *message) bool {
			if m.missing == 0 {
				w.After(trunkDelay, m.deliver)
			}
			return m.missing == 0
		})
		return
	}
	for len(from.messages) > 0 && from.messages[0].missing == 0 {
		first := from.messages[0]
		from.messages = from.messages[1:]
		first.deliver()
	}
}

func (s *side) arrived(offset int64, n int) {
	end := offset + int64(n)
	i, _ := slices.BinarySearchFunc(s.messages, offset+1, func(m *message, at int64) int { return int(m.end - at) })
	for ; i < len(s.messages) && s.messages[i].start < end; i++ {
		m := s.messages[i]
		m.missing -= min(m.end, end) - max(m.start, offset)
	}
}

// A proxied carrier has a stock TCP in each direction, between the phone and a proxy beside the relay.
type proxied struct {
	w      *World
	tcps   [2]*neighbour.Download
	timers [2]alarm
}

func newProxied(p *Pair, flow middlebox.FlowKey) *proxied {
	c := &proxied{w: p.w}
	for dir, algorithm := range map[middlebox.Dir]neighbour.Algorithm{middlebox.Up: neighbour.CUBIC, middlebox.Down: p.w.proxy} {
		way := func(dir middlebox.Dir) neighbour.Path {
			return func(_ time.Duration, size int) (time.Duration, bool) { return p.w.offerSegment(flow, dir, size) }
		}
		c.tcps[dir] = neighbour.Start(algorithm, p.w.Now-p.link.RTT, p.link.RTT, way(dir), way(1-dir), p.w.Random).Finite()
	}
	return c
}

func (c *proxied) send(dir middlebox.Dir, p session.Packet, deliver func()) {
	c.tcps[dir].Write(c.w.Now, p.Len+framing, deliver)
	c.plan(dir)
}

func (c *proxied) plan(dir middlebox.Dir) {
	tcp := c.tcps[dir]
	c.timers[dir].wake(c.w, tcp.Next(), func() {
		for tcp.Next() <= c.w.Now {
			tcp.Step()
		}
		c.plan(dir)
	})
}
