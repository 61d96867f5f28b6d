package pool

import (
	"bytes"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// A path may begin to drop large packets, and say nothing. Pings and small resends then
// keep a quic carrier alive while its streams crawl. So under a lasting backlog each
// carrier is now and then sent a full-size ping, whose pong is as large.

const (
	// backlogFor is how long a backlog lasts before that, and wideFor how long an answer stands.
	backlogFor, wideFor = 2 * time.Second, 30 * time.Second
	wideGap             = 150 * time.Millisecond
)

type width struct {
	wideTo     Time // it is not tested until then
	widePinged Time
	wideMisses int // full-size pings in a row, each followed by the pong of a small one
}

// Narrow reports whether c passes small packets, and no full-size ones.
func (p *Pool) Narrow(c *Carrier) bool { return c.wideMisses > 2*p.tries() }

// Wide reports whether c has lately passed a full-size packet.
func (c *Carrier) Wide(now Time) bool { return now < c.wideTo+wideFor && c.wideTo > 0 }

func (p *Pool) testWidth(now Time, c *Carrier) {
	// A full queue, too, has room for small packets only.
	queueFull := p.Congested || p.choked(now, c) && c.Delay() > chokedQueue
	sound := c.State == Active && c.Trusted() && c.Unfit == ""
	if queueFull || p.AllFreeze || c.Kind.Ordered() || !sound {
		return
	}
	// The exit's word of its backlog mostly travels in the very packets that are lost, so a doubt does not wait for more of it.
	doubted := p.InUse && p.Any(func(o *Carrier) bool { return o.wideMisses > 1 })
	if !doubted && (!p.Backlogged || !p.due(now, p.backlogFrom+backlogFor)) || !p.due(now, max(c.wideTo, c.widePinged+wideGap)) {
		return
	}
	if c.wideMisses > 1 {
		c.Check(now)
	}
	if c.ponged < c.widePinged {
		return
	}
	// Once it is in doubt, two go at a time.
	for range min(c.wideMisses+1, 2) {
		if allowed, _ := p.Sent(now, c); allowed {
			c.widePinged, c.wideMisses = now, c.wideMisses+1
			p.owner.Send(c, carrier.Message{Type: carrier.Ping, Payload: make([]byte, carrier.MaxPing)})
		}
	}
}

// widePong reports whether a pong's echo is that of a full-size ping, and takes it if so.
func (c *Carrier) widePong(now Time, echo []byte) bool {
	wide := len(echo) == carrier.MaxPing && bytes.Count(echo, []byte{0}) == len(echo) // filler follows its own length
	if wide {
		c.wideTo, c.wideMisses = now+wideFor, 0
	}
	return wide
}
