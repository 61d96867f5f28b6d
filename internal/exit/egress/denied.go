package egress

import (
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet/deny"
)

// SetDenied gives the rules for the whole fleet, which come before a Policy's Allow.
func (e *Egress) SetDenied(list *deny.List) { e.denied.Store(list) }

func (e *Egress) denies(to dest.Addr) bool {
	list := e.denied.Load()
	behind := dest.Addr{IP: dest.BehindNAT64(to.IP), Port: to.Port}
	return list != nil && (list.Denies(to) || behind.IP != to.IP && list.Denies(behind))
}

// Denied reports whether those rules now cover the connection's name or address.
func (t *TCP) Denied() bool {
	return t.egress != nil && (t.egress.denies(t.to) || t.sock != nil && t.egress.denies(dest.FromAddrPort(t.sock.claim.to)))
}
