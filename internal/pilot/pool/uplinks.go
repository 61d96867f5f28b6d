package pool

import (
	"slices"

	"larchway.example/larchway/internal/dial"
)

// A machine may have several uplinks. Traffic uses the main one. An uplink is down while no
// carrier on it is alive, and that is no outage as long as another uplink works. One failed
// carrier then goes on pinging there, which finds the uplink's return without a dial.

// Main returns the uplink that traffic is to use.
func (p *Pool) Main() dial.UplinkID { return p.uplink.Main }

// OnMain returns a view of the pool, only to be read, that has just the main uplink's carriers.
func (p *Pool) OnMain() *Pool {
	elsewhere := func(c *Carrier) bool { return c.Uplink != p.Main() }
	if !p.Any(elsewhere) {
		return p
	}
	view := *p
	view.Carriers = slices.DeleteFunc(slices.Clone(p.Carriers), elsewhere)
	return &view
}

// AnyOn reports whether some open carrier on that uplink matches.
func (p *Pool) AnyOn(id dial.UplinkID, match func(*Carrier) bool) bool {
	return p.Any(func(c *Carrier) bool { return c.Uplink == id && match(c) })
}

// Dependable reports whether c carries a session's packets and is likely to go on doing so.
func (c *Carrier) Dependable() bool { return c.State == Active && c.Trusted() && c.Unfit == "" }

// chooseMain returns to the preferred uplink once that can be depended on, and leaves any that is down.
func (p *Pool) chooseMain() {
	if p.AnyOn(p.Preferred, (*Carrier).Dependable) {
		p.uplink.Main = p.Preferred
	} else if i := slices.IndexFunc(p.Carriers, (*Carrier).Alive); i >= 0 && !p.AnyOn(p.Main(), (*Carrier).Alive) {
		p.uplink.Main = p.Carriers[i].Uplink
	}
}

// Stranded reports whether c has failed with its whole uplink, while another works.
func (p *Pool) Stranded(c *Carrier) bool {
	return c.State == Failed && !p.Outage() && !p.AnyOn(c.Uplink, (*Carrier).Alive)
}

// muted reports whether c is stranded and may not send. A late answer must not revive it, since it would only fail again.
func (p *Pool) muted(c *Carrier) bool { return c.flow.Parked && p.Stranded(c) }

// Watcher returns the stranded carrier that is to ping on that uplink, or nil.
// An idle session has none, since only one of its flows may send at a time.
func (p *Pool) Watcher(id dial.UplinkID) (best *Carrier) {
	for _, c := range p.Carriers {
		if !p.InUse || c.Uplink != id || !p.Stranded(c) {
			continue
		}
		fit := c.Kind.Movable() && c.Trusted() && !c.Judged
		if fit && (best == nil || c.promises(best)) {
			best = c
		}
	}
	return best
}

// watchUplinks lets each watcher send, and parks the other stranded flows, so that they stop counting against dials.
func (p *Pool) watchUplinks(now Time) {
	p.chooseMain()
	for _, c := range slices.Clone(p.Carriers) {
		switch {
		case !p.Stranded(c):
		case p.due(now, c.Heard+parkedLife):
			p.Close(now, c, "silent")
		case !c.Trusted() || !c.Kind.Movable():
		case c != p.Watcher(c.Uplink):
			c.flow.Parked = true
		case c.flow.Parked && !c.flow.Forgotten(now) && !p.pausesForDial(now, c) && p.due(now, p.Budget.AdmitsBeside(now, c.flow)):
			p.Budget.Admit(now, c.flow, false)
			p.Budget.Hold(now)
			c.flow.Parked, c.unparked, c.Held = false, now, false
			p.Ping(now, c)
		}
	}
}

// pausesForDial reports whether c must keep a second away from a dial. Its uplink has been
// down for so long that its first ping to get through may be a new flow.
func (p *Pool) pausesForDial(now Time, c *Carrier) bool {
	mayBeNew := c.State == Failed && c.Uplink != p.Main() && !p.Outage() && c.flow.Unseen(now)
	return mayBeNew && (p.dialNear(now) || p.Any((*Carrier).Unanswered) || !p.due(now, p.Budget.Spaced()))
}

// speaksFor reports whether a round trip on c shows that o's link is up. One that has yet to
// outlive a freeze allowance was answered a moment ago, so its silence is more likely its own.
func (c *Carrier) speaksFor(o *Carrier) bool { return c.Uplink == o.Uplink || o.Up() && !o.Trusted() }
