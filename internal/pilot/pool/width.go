package pool

import (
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

func (p *Pool) testWidth(now Time, c *Carrier) {
	// A full queue, too, has room for small packets only.
	if !p.Backlogged || p.Congested || p.AllFreeze || c.Kind != carrier.QUIC || c.State != Active || !c.Trusted() || c.Unfit != "" {
		return
	}
	if !p.due(now, max(p.backlogFrom+backlogFor, c.wideTo, c.widePinged+wideGap)) {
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
	if len(echo) == carrier.MaxPing {
		c.wideTo, c.wideMisses = now+wideFor, 0
	}
	return len(echo) == carrier.MaxPing
}
