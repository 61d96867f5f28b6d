package dialer

import (
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

// Behind a proxy that ends TCP, loss keeps each carrier's window small, and a session's rate grows with the number
// of its carriers. So dials go to filling the pool. See journal/overload-behind-a-proxy.md.

const (
	// Carriers are scarce while a backlog moves through them at under scarceRate bytes a second.
	scarceRate = 250e3
	// A silent one then keeps its place for scarceHope. Nearly all that come back do so sooner.
	scarceHope = 4 * time.Second
)

// behindProxy reports whether the session or a carrier's handshake has found such a proxy.
func (s *Situation) behindProxy() bool {
	return s.Proxied || s.Pool.Any(func(c *pool.Carrier) bool { return c.BehindProxy && c.Alive() })
}

// scarce reports that the user waits for want of carriers.
func (s *Situation) scarce() bool {
	return s.Pool.Backlogged && s.Pool.Rate < scarceRate && s.behindProxy()
}

// hope returns how long a silent ordered carrier keeps its place.
func (s *Situation) hope() time.Duration {
	if s.scarce() {
		return scarceHope
	}
	return orderedHope
}

// fillsFirst reports whether another tls carrier comes before the next try of UDP. It does until
// the first minute's dials have been spent, and after that for all but the last place while carriers are scarce.
func (s *Situation) fillsFirst(hopeful int) bool {
	if !s.behindProxy() || s.answered(carrier.QUIC) || !s.udpWasTried() {
		return false
	}
	return s.History.count < dial.Limit && hopeful < s.size() || s.scarce() && hopeful < s.size()-1
}

// owedTry returns when a full pool is to make room for the try of UDP that it has put off, if there is one.
func (s *Situation) owedTry() (at Time, owed bool) {
	owed = s.behindProxy() && !s.answered(carrier.QUIC) && !s.isBlocked(carrier.QUIC) && s.advised(carrier.QUIC)
	return s.History.lastOf[carrier.QUIC] + dial.Window, owed
}
