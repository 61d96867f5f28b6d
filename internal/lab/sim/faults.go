package sim

import (
	"fmt"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// exitWarmUp is the most that a restarted or long-paused exit takes to catch up.
const exitWarmUp = 2 * time.Second

// hurt records a fault that lasts d, and calls undo at its end.
func (w *world) hurt(kind, role, target string, d time.Duration, undo func()) {
	w.trace("FAULT %s %s %s for %v", kind, role, target, d.Round(time.Millisecond))
	w.result.Faults[role+" "+kind]++
	r := history.Record{Fault: &history.Fault{Kind: kind, Role: role, Target: target, Until: w.Wall().Add(d)}}
	if role == "client" {
		r.Client = target
	}
	w.record(r)
	w.calmAt = max(w.calmAt, w.Now+d+time.Millisecond)
	w.After(d, undo)
}

// hurt is for the faults after which the exit's clients may take over elsewhere.
func (x *exitNode) hurt(kind string, d time.Duration, undo func()) {
	x.hurtUntil = max(x.hurtUntil, x.w.Now+d)
	x.w.hurt(kind, "exit", x.name, d, undo)
}

// kill stops the exit for d. With a power loss, the other exits are not told.
func (x *exitNode) kill(kind string, d time.Duration, emptyDisk bool) {
	if x.run.dead {
		return
	}
	if emptyDisk {
		x.w.result.Faults["exit empty disk"]++
	}
	x.run.die(kind == history.PowerLoss)
	x.hurt(kind, d, func() { x.start(exitWarmUp, emptyDisk) })
}

func (x *exitNode) pause(d time.Duration) {
	w, r := x.w, x.run
	if !r.running() {
		return
	}
	r.paused, r.silentSince = true, w.Now
	x.hurt(history.Pause, d, func() {
		if d > 5*time.Second {
			r.readyAt = w.Now + w.between(0, exitWarmUp)
		}
		r.resume()
	})
}

// drain stops the exit politely, and starts it again d later.
func (x *exitNode) drain(d time.Duration) {
	r := x.run
	if !r.running() || r.draining {
		return
	}
	r.draining = true
	x.hurt("drain", x.node.DrainTime+4*time.Second, func() {})
	r.Drain(func() { x.kill("stop", d, false) })
}

// block cuts hops between servers, and returns what heals them.
func (w *world) block(hops []hop) (heal func()) {
	for _, h := range hops {
		w.cuts[h]++
	}
	return func() {
		for _, h := range hops {
			if w.cuts[h]--; w.cuts[h] == 0 {
				delete(w.cuts, h)
			}
		}
	}
}

// A way is which of an exit's packets a partition stops.
type way int

const (
	bothWays way = iota
	outward
	inward
)

func (y way) hops(exit, other uint16) []hop {
	switch y {
	case outward:
		return []hop{{exit, other}}
	case inward:
		return []hop{{other, exit}}
	}
	return []hop{{exit, other}, {other, exit}}
}

// partFromExits is no reason for a takeover, since clients still reach the exit.
func (x *exitNode) partFromExits(others []*exitNode, y way, d time.Duration) {
	w := x.w
	var hops []hop
	for _, o := range others {
		if o != x {
			hops = append(hops, y.hops(x.node.ID, o.node.ID)...)
			// Either may be the one that a client loses by it.
			w.record(history.Record{Fault: &history.Fault{Kind: history.Partition, Role: "exit", Target: o.name, Until: w.Wall().Add(d)}})
		}
	}
	w.trace("the next cuts %v", hops)
	w.hurt(history.Partition, "exit", x.name, d, w.block(hops))
}

func (x *exitNode) partFromRelays(relays []*relay, y way, d time.Duration) {
	var hops []hop
	for _, r := range relays {
		hops, r.cutAt = append(hops, y.hops(x.node.ID, r.ID)...), x.w.Now
	}
	x.w.trace("the next cuts %v", hops)
	x.hurt("trunk cut", d, x.w.block(hops))
}

// kill stops the relay for d, after a warning of that length if it is to drain.
func (r *relay) kill(warning, d time.Duration) {
	w := r.w
	if r.dead || r.draining {
		return
	}
	kind := history.Kill
	if warning > 0 {
		kind = "drain"
		r.drain()
		r.after(warning, r.die)
	} else {
		r.die()
	}
	w.hurt(kind, "relay", r.Addr.String(), warning+d, func() { r.process = w.newProcess() })
}

func (c *client) kill(d time.Duration, unreadable bool) {
	if c.run.running() {
		c.run.die()
		c.w.hurt(history.Kill, "client", c.name, d, func() { c.start(unreadable) })
	}
}

func (c *client) sleep(d time.Duration) {
	r := c.run
	if !r.running() {
		return
	}
	r.paused = true
	c.w.hurt(history.Pause, "client", c.name, d, func() {
		if d > 5*time.Second { // a shorter one goes unnoticed
			r.pilot.Wake(r.Now())
		}
		r.resume()
		r.drive()
	})
}

func (w *world) newAddress() netip.Addr {
	w.moves++
	return netip.AddrFrom4([4]byte{100, 64, byte(w.moves >> 8), byte(w.moves)})
}

// rebind has a NAT give the client another address, of which it is not told.
func (c *client) rebind() {
	for _, wire := range c.run.wires {
		if !wire.closed && !wire.tcp() {
			c.w.rebound[wire.key] = true
		}
	}
	c.censor("rebind", fmt.Sprint("to=", c.w.newAddress()), 0)
}

// move takes the client to another network, where its old sockets are of no use.
func (c *client) move() {
	r, to := c.run, c.w.newAddress()
	if c.port == 0 {
		return // the middlebox does not know it yet
	}
	c.censor("move", fmt.Sprint("to=", to), 0)
	c.addr = to
	r.after(c.w.between(0, roamEvery), r.noticeMove)
}

// censor has the middlebox do a fault to one client for d.
func (c *client) censor(kind, settings string, d time.Duration) {
	c.w.censor(kind, fmt.Sprintf("subscriber=%v %s", c.name, settings), d)
}

// censor ignores a fault that finds no flow or subscriber to act on.
func (w *world) censor(kind, settings string, d time.Duration) {
	if d > 0 {
		settings += fmt.Sprint(" for=", d)
	}
	if err := w.Fault(kind + " " + settings); err != nil {
		w.trace("no %s: %v", kind, err)
		return
	}
	w.result.Faults["middlebox "+kind]++
	w.calmAt = max(w.calmAt, w.Now+d)
}
