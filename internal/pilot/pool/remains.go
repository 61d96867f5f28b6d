package pool

import (
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/carrier"
)

// A process may be killed just after a NAT has moved its flows, and before any relay
// has said so. The next one finds that out from its own first pong.

// Remains are the flows that a process may have had moved unseen. The zero value is none.
type Remains struct {
	Public netip.Addr `json:"public"`
	Flows  int        `json:"flows"`
}

// Remains returns those that a kill would leave now.
func (p *Pool) Remains() Remains {
	r := Remains{Public: p.address.public}
	if p.Any(func(c *Carrier) bool { return c.Kind == carrier.QUIC && c.Alive() }) {
		if r.Flows = 1; p.InUse {
			r.Flows = len(slices.DeleteFunc(slices.Clone(p.Carriers), func(c *Carrier) bool { return c.Kind != carrier.QUIC }))
		}
	}
	if r.Flows == 0 || !r.Public.IsValid() {
		return p.remains
	}
	return r
}

// noteHush has the gate saved as a silence of all the relays begins and ends, if the flows in use could
// fill it. The next process's first dial could then be a seventh flow, so its pong would come too late.
func (p *Pool) noteHush(now Time) {
	hushed := p.InUse && !p.outage && p.unheard != 0 && p.Gate.Free(now) <= Size && now >= p.unheard+p.bare+minGap
	if hushed != p.hushed {
		p.hushed = hushed
		p.owner.Counted()
	}
}

// hushedFlows returns a date for each flow that may send in such a silence, and is not among those counted.
func (p *Pool) hushedFlows(now Time, counted []exposure) (dates []Time) {
	for _, c := range p.Carriers {
		if p.hushed && c.Kind == carrier.QUIC && c.Alive() && !slices.ContainsFunc(counted, func(e exposure) bool { return e.of == c.ID }) {
			dates = append(dates, now+failAfter)
		}
	}
	return dates
}

// Inherit takes the Remains of the process before, which ended by now.
func (p *Pool) Inherit(now Time, r Remains) { p.remains, p.inherited = r, now }

// settleRemains takes the address that a relay sees.
func (p *Pool) settleRemains(public netip.Addr) {
	if r := p.remains; r.Flows > 0 && r.Public != public {
		p.Gate = p.Gate.With(slices.Repeat([]Time{p.inherited}, min(r.Flows, Size))...)
		p.owner.Counted()
	}
	p.remains = Remains{}
}
