package pool

import (
	"net/netip"
	"time"

	"larchway.example/larchway/internal/dial"
)

// Some NATs forget a silent flow well before natTimeout, and each keep-alive is then a
// new flow. That shows as a new port on the same address, after a silence. The client
// then keeps them alive three times as often, and the flows that were silent too must pass the gate.

const (
	leastKeepAlive = 4 * time.Second
	// lapseMemory is how long that is believed, since a NAT that restarts looks the same.
	lapseMemory = 30 * time.Minute
)

type lapse struct {
	at        Time // when a flow was last found forgotten, or zero
	keepAlive time.Duration
}

// noteLapse takes c's new source.
func (p *Pool) noteLapse(now Time, c *Carrier, source netip.AddrPort) {
	switch {
	case source.Addr() != c.source.Addr():
		p.lapse = lapse{} // it is another NAT's
	case source != c.source && c.rested > leastKeepAlive && c.reborn == 0:
		p.lapse = lapse{now, max(min(c.rested/3, p.keepAlive(now)), leastKeepAlive)}
	}
}

// lapsed reports whether c has been silent since another flow was found forgotten.
func (p *Pool) lapsed(c *Carrier) bool { return c.sent+leastKeepAlive < p.lapse.at }

// keepAlive returns how long an idle carrier may go unpinged.
func (p *Pool) keepAlive(now Time) time.Duration {
	if now > p.lapse.at+lapseMemory && p.Gate.Free(now) == dial.Limit { // the next lapse has room
		p.lapse = lapse{}
	}
	if p.lapse.at == 0 {
		return keepAlive
	}
	return p.lapse.keepAlive
}
