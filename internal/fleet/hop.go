package fleet

import (
	"fmt"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"larchway.example/larchway/internal/carrier"
)

// A hop is a client inside the censored country, which carries its users' carriers unread to
// its inner relays. Its own carriers go to its gates, which are the relays of its account's pool.
const (
	// gatePoolPrefix has a character that no other pool's name can, so no earlier account is taken for a hop's.
	gatePoolPrefix = "hop:"
	// InnerHost is the only destination of a hop's account. The port says which inner relay is meant: the one that
	// users reach at that port of the hop. Only exits know the address, and no resolver answers for the name.
	InnerHost = "inner.invalid"
)

var hopNamePattern = regexp.MustCompile(`^[a-z0-9][a-z0-9-]{0,7}$`)

// CheckHopName reports why a hop cannot have a name. It must be short, since each endpoint repeats it.
func CheckHopName(name string) error {
	if !hopNamePattern.MatchString(name) {
		return fmt.Errorf("hop %q: use 1 to 8 small letters, digits and dashes", name)
	}
	return nil
}

// GatePool returns the pool of a hop's gates and of its account.
func GatePool(hop string) string { return gatePoolPrefix + hop }

// IsGatePool reports whether a pool is a hop's.
func IsGatePool(pool string) bool { return strings.HasPrefix(pool, gatePoolPrefix) }

// IsHop reports whether the account is a hop's, and so may reach only that hop's inner relays.
func (a Account) IsHop() bool { return IsGatePool(a.Pool) }

func checkPool(pool string) error {
	if hop, isGates := strings.CutPrefix(pool, gatePoolPrefix); isGates {
		return CheckHopName(hop)
	}
	if pool == NameServerPool {
		return nil
	}
	return checkLabel("pool", pool)
}

// EndpointsAtHop returns the list of an inner relay: tls, and with udp quic too, at each of the hop's addresses. There must be one at least.
func EndpointsAtHop(hop string, addrs []netip.AddrPort, udp bool) Endpoints {
	var list []Endpoint
	for _, addr := range addrs {
		if udp {
			list = append(list, Endpoint{Kind: carrier.QUIC, Addr: addr, Proxied: true, Hop: hop})
		}
		list = append(list, Endpoint{Kind: carrier.TLS, Addr: addr, Proxied: true, Hop: hop})
	}
	return ListEndpoints(list[0], list[1:]...)
}

// Hop undoes EndpointsAtHop. The name is empty unless r is an inner relay.
func (r *Relay) Hop() (name string, addrs []netip.AddrPort, udp bool) {
	for e := range r.listed() {
		if e.Hop != "" && !slices.Contains(addrs, e.Addr) {
			name, addrs = e.Hop, append(addrs, e.Addr)
		}
		udp = udp || e.Hop != "" && e.Kind == carrier.QUIC
	}
	return name, addrs, udp
}

// InnerRelays has the addresses of one hop's inner relays, by the ports at which users reach them.
type InnerRelays map[uint16]netip.AddrPort

// noteInner lists r for its hop's account, if it is an inner relay.
func (ro *Roster) noteInner(r *Relay) {
	hop, addrs, _ := r.Hop()
	for _, addr := range addrs {
		pool := GatePool(hop)
		if ro.inner[pool] == nil {
			ro.inner[pool] = InnerRelays{}
		}
		ro.inner[pool][addr.Port()] = r.Addr
	}
}
