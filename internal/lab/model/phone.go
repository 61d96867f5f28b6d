package model

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/neighbour"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/usertcp"
)

const (
	// framing is what a join and a tls carrier add to a session packet, and tcpHeaders what IP and TCP add to a segment.
	framing, tcpHeaders = 45, 52
	// A phone takes about so many round trips to notice a loss, ask for skipping and have its path tested.
	skipRounds = 4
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
		return newProxied(p, id)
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
// reads in order. Soon after the phone's first loss the relay skips its holes, and until then it never slows down.
type direct struct {
	pair  *Pair
	id    session.PathID
	sides [2]side // by the direction in which each sends
	news  alarm

	lost  bool // a segment of the phone's has been
	asked bool // and a later one has arrived, so the relay will skip holes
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
		label := usertcp.Label{Size: int(size)}
		if dir == middlebox.Down {
			label.Owner, label.Number, label.Care = 1, uint32(p.Number), p.Care
		}
		end := s.Write(w.Now, label)
		s.messages = append(s.messages, &message{end - size, end, size, deliver})
		s.flush.wake(w, w.Now, func() { c.flush(dir) })
	}
	if w.EarlierRelays && p.Care != steer.Governed {
		return
	}
	if dir == middlebox.Up {
		write()
		c.flush(dir) // each record has a segment of its own
	} else if w.TrunkLoss == 0 || w.Random.Float64() >= w.TrunkLoss {
		w.After(w.trunkDelay(), write)
	}
}

func (c *direct) flush(dir middlebox.Dir) {
	w, s := c.pair.w, &c.sides[dir]
	for segment := s.Poll(w.Now); segment != nil; segment = s.Poll(w.Now) {
		at, ok := w.offerSegment(c.pair.flows[c.id], dir, segment.Size()+tcpHeaders)
		if ok {
			w.After(at-w.Now, func() { c.arrive(dir, segment) })
		}
		if dir == middlebox.Up && segment.Size() > 0 {
			c.watchForHole(ok)
		}
	}
	s.timer.wake(w, s.Deadline(), func() { c.flush(dir) })
}

// watchForHole takes the fate of a phone's segment.
func (c *direct) watchForHole(arrives bool) {
	c.lost = c.lost || !arrives
	if arrives && c.lost && !c.asked && !c.pair.w.EarlierRelays {
		c.asked = true
		c.pair.w.After(skipRounds*c.pair.link.RTT, c.skip)
	}
}

func (c *direct) skip() {
	client := c.pair.Client
	c.sides[middlebox.Down].Skip(c.pair.w.Now)
	client.take(func() {
		client.SetSkipped(client.Now(), c.id, true)
		client.Flush()
	})
}

func (c *direct) arrive(dir middlebox.Dir, segment *usertcp.Segment) {
	w, from := c.pair.w, &c.sides[dir]
	c.sides[1-dir].Handle(w.Now, segment, from.arrived)
	c.flush(1 - dir)
	if dir == middlebox.Up {
		c.report()
		read := c.sides[middlebox.Down].Expected()
		from.messages = slices.DeleteFunc(from.messages, func(m *message) bool {
			if m.missing == 0 {
				w.After(w.trunkDelay(), m.deliver)
			}
			return m.missing == 0 || m.end <= read
		})
		return
	}
	for len(from.messages) > 0 && from.messages[0].missing == 0 {
		first := from.messages[0]
		from.messages = from.messages[1:]
		first.deliver()
	}
}

func (c *direct) report() {
	w := c.pair.w
	next := c.sides[middlebox.Down].Report(w.Now, func(_ uint32, r *steer.Report) { c.pair.tell(c.id, r) })
	c.news.wake(w, next, c.report)
}

// tell sends a relay's report over the trunk.
func (p *Pair) tell(id session.PathID, r *steer.Report) {
	w, exit, encoded := p.w, p.Exit, r.Append(nil)
	if w.EarlierRelays || w.TrunkLoss > 0 && w.Random.Float64() < w.TrunkLoss {
		return
	}
	w.After(w.trunkDelay(), func() {
		exit.take(func() {
			var r steer.Report
			r.Parse(encoded)
			if w.Tamper != nil {
				w.Tamper(id, &r)
			}
			exit.HandleReport(exit.Now(), id, &r)
			exit.Flush()
		})
	})
}

// trunkDelay returns the time between a relay and its exit, one way.
func (w *World) trunkDelay() time.Duration { return max(w.TrunkTrip/2, 200*time.Microsecond) }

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
	w       *World
	pair    *Pair
	id      session.PathID
	reports uint32
	tcps    [2]*neighbour.Download
	timers  [2]alarm
}

func newProxied(p *Pair, id session.PathID) *proxied {
	c, flow := &proxied{w: p.w, pair: p, id: id}, p.flows[id]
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
	if dir == middlebox.Down {
		// The proxy acknowledges at once.
		c.reports++
		now, number := steer.MicrosOf(c.w.Now+c.w.trunkDelay()), uint32(p.Number)
		r := &steer.Report{Serial: c.reports, Flags: steer.HasThrough, Clock: now, Least: 100, Taken: number, TakenAt: now, Through: number, Room: 128 << 10}
		c.w.After(c.w.trunkDelay(), func() { c.pair.tell(c.id, r) })
	}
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
