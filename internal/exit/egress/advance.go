package egress

import (
	"net/netip"
	"time"
)

const (
	// leftIdle ports are never advanced. One account's allowance cannot make them all rest from a peer.
	leftIdle = 2 * freshBurst
	// Nor are the last leftRested that do not rest from the flow's peer. After a crash most idle ports
	// can rest from it, while the account that used them has its allowance again.
	leftRested = freshBurst
)

// An advance is what an account has taken beyond its allowance of idle ports. Many short flows to
// one peer need that, since each one's port must rest before it can serve another. The account then
// goes round these ports, so that it turns the common queue no faster than its allowance does.
type advance struct {
	size int
	from netip.Addr // of the last port taken
	// kept are at most size settled ports, the longest unused first. No record has them as idle.
	kept []uint16
}

// advanceLocked gives an idle port to an account that has spent its allowance, if there are many.
func (ps *ports) advanceLocked(now time.Time, who member, from netip.Addr, to netip.AddrPort) (p *port, err error) {
	q, account := &ps.queue, who.Holder
	a := q.advances[account]
	if a == nil {
		a = new(advance)
	}
	way := way{from, classOf(to)}
	own := min(int(ps.quota.HeldBy(who)), a.size) // one of several users leaves some for the others
	if ps.affordsLocked(a.size+own+1, q.advanced+1, from) && ps.restedLocked(now, way) > leftRested+own/4 {
		p, err = ps.bindLocked(now, from, to, &q.reserved)
	}
	if p == nil {
		ps.quota.Dropped(account)
		return nil, err
	}
	ps.quota.ChargeFor(who, 1)
	a.size, a.from, q.advances[account] = a.size+1, from, a
	p.advance, q.advanced = a, q.advanced+1
	q.rested[way]--
	return p, nil
}

// affordsLocked reports whether one account may have an advance of a size while all have a
// total. That gives one under half of the ports, and any number under two thirds.
func (ps *ports) affordsLocked(size, total int, from netip.Addr) bool {
	q := &ps.queue
	owned := ps.forFlows() / (1 + len(ps.neighbours) + len(ps.sharersLocked(from)))
	idle := len(q.idle) + len(q.pending) + len(q.reserved) - (q.size() - owned)
	return idle >= leftIdle && 3*(size+total) <= 5*idle
}

// A way leads from one of the exit's addresses to a class of peers.
type way struct {
	from netip.Addr
	to   classes
}

// restedLocked returns how many idle ports could go a way, or twice leftRested if more could.
func (ps *ports) restedLocked(now time.Time, w way) int {
	q := &ps.queue
	n, counted := q.rested[w]
	if counted {
		return n
	}
	sharers := ps.sharersLocked(w.from)
	for _, list := range [][]uint16{q.reserved, q.pending, q.idle} {
		for i := 0; i < len(list) && n < 2*leftRested; i++ {
			if p := list[i]; ps.ownsLocked(p) && ps.winsLocked(p, sharers) && ps.past[p].restsFrom(now).classes&w.to == 0 {
				n++
			}
		}
	}
	q.rested[w] = n
	return n
}

// keepLocked reports whether a port that has settled stays with its account. One that was taken from
// another account does not, or it could meet that one's peers before the others have had their turn.
func (ps *ports) keepLocked(p *port) bool {
	a := ps.queue.advances[p.user.Account]
	if a == nil || p.advance != a || len(a.kept) >= a.size {
		return false
	}
	a.kept = append(a.kept, p.local.Port())
	return true
}

// repayLocked pays advances off with their accounts' allowances, and calls them in when ports run short.
func (ps *ports) repayLocked(now time.Time) {
	q := &ps.queue
	for account, a := range q.advances {
		for a.size > 0 && ps.fresh.Allow(now.Sub(ps.began), account, freshGap, freshBurst) {
			a.size, q.advanced = a.size-1, q.advanced-1
			if len(a.kept) > a.size {
				ps.requeueLocked(a.kept[a.size])
				a.kept = a.kept[:a.size]
			}
		}
		for a.size > 0 && !ps.affordsLocked(a.size, q.advanced, a.from) {
			a.size, q.advanced = a.size-1, q.advanced-1
			if len(a.kept) > a.size {
				ps.requeueLocked(a.kept[0]) // others will soon need it, and it has rested longest
				a.kept = a.kept[1:]
			}
		}
		if a.size == 0 {
			delete(q.advances, account)
		}
	}
}
