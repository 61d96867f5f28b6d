package sim

import (
	"fmt"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

// exitWarmUp is the most that a restarted or long-paused exit takes to catch up.
const exitWarmUp = 2 * time.Second

// hurt records a fault that lasts d, once for each of its parts, and calls undo at its end.
func (w *world) hurt(name string, d time.Duration, undo func(), parts ...history.Fault) {
	w.result.Faults[name]++
	for _, f := range parts {
		w.trace("FAULT %s: %s %v %s for %v", name, f.Target, f.Exits, f.Relay, d.Round(time.Millisecond))
		f.Until = w.Wall().Add(d)
		w.note(f)
	}
	w.calmAt = max(w.calmAt, w.Now+d+time.Millisecond)
	w.After(d, undo)
}

// note records a fault, and returns what records its end.
func (w *world) note(f history.Fault) (over func()) {
	r := history.Record{Fault: &f}
	if f.Role == "client" {
		r.Client = f.Target
	}
	w.record(r)
	return func() {
		end := f
		end.Over, r.Fault = true, &end
		w.record(r)
	}
}

func (x *exitNode) fault(kind string) history.Fault {
	return history.Fault{Kind: kind, Role: "exit", Target: x.name, Exits: []uint16{x.node.ID}}
}

func (c *client) fault(kind string) history.Fault {
	return history.Fault{Kind: kind, Role: "client", Target: c.name}
}

// hurt is for the faults after which the exit's clients may take over elsewhere.
func (x *exitNode) hurt(kind string, d time.Duration, undo func()) {
	x.hurtUntil = max(x.hurtUntil, x.w.Now+d)
	x.w.hurt("exit "+kind, d, undo, x.fault(kind))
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
	x.hurt(kind, d, func() {
		restart := x.fault(history.Kill)
		restart.Over = true // which ends a pause too
		x.w.record(history.Record{Fault: &restart})
		x.start(exitWarmUp, emptyDisk)
	})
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
	r.Drain(func() { x.kill(history.Kill, d, false) })
}

// block cuts hops between servers, and returns what heals them.
func (w *world) block(hops []hop) (heal func()) {
	for _, h := range hops {
		w.cuts[h]++
	}
	return func() {
		for _, h := range hops {
			w.cuts[h]--
			if w.cuts[h] == 0 {
				delete(w.cuts, h)
			}
		}
	}
}

// A way is which of an exit's packets a partition stops.
type way string

const (
	bothWays way = ""
	outward  way = " (outward)"
	inward   way = " (inward)"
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
	var hops []hop
	var parts []history.Fault
	for _, o := range others {
		if o != x {
			f := x.fault(history.Partition)
			f.Target, f.Exits = x.name+"-"+o.name, append(f.Exits, o.node.ID)
			hops, parts = append(hops, y.hops(x.node.ID, o.node.ID)...), append(parts, f)
		}
	}
	if len(parts) > 0 {
		x.w.hurt("exit from exits"+string(y), d, x.w.block(hops), parts...)
	}
}

func (x *exitNode) partFromRelays(relays []*relay, y way, d time.Duration) {
	var hops []hop
	var parts []history.Fault
	for _, r := range relays {
		f := x.fault(history.Partition)
		f.Relay, f.Outward, r.cutAt = r.Addr.String(), y == outward, x.w.Now
		hops, parts = append(hops, y.hops(x.node.ID, r.ID)...), append(parts, f)
	}
	x.hurtUntil = max(x.hurtUntil, x.w.Now+d)
	x.w.hurt("exit from relays"+string(y), d, x.w.block(hops), parts...)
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
	w.hurt("relay "+kind, warning+d, func() { r.process = w.newProcess() }, history.Fault{Kind: kind, Role: "relay", Target: r.Addr.String()})
}

// pause has the relay keep all that comes for d, and then handle it at once.
func (r *relay) pause(d time.Duration) {
	if p := r.process; p.running() {
		p.paused = true
		r.w.hurt("relay pause", d, p.resume, history.Fault{Kind: history.Pause, Role: "relay", Target: r.Addr.String()})
	}
}

func (c *client) kill(d time.Duration, unreadable bool) {
	if c.run.running() {
		c.run.die()
		c.w.hurt("client kill", d, func() { c.start(unreadable) }, c.fault(history.Kill))
		if unreadable {
			c.w.note(c.fault(history.Wipe))
		}
	}
}

func (c *client) sleep(d time.Duration) {
	r := c.run
	if !r.running() {
		return
	}
	r.paused = true
	c.w.hurt("client sleep", d, func() {
		if d > 5*time.Second { // a shorter one goes unnoticed
			r.driver.Woke(r.Now())
		}
		r.resume()
		r.drive()
	}, c.fault(history.Pause))
}

// censor has the middlebox do a fault to one client for d.
func (c *client) censor(kind, settings string, d time.Duration) {
	if kind == "hold" {
		c.holdsEnd = append(c.holdsEnd, c.w.Now+d)
	}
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
