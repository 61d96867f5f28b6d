package middlebox

import (
	"cmp"
	"fmt"
	"net/netip"
	"strings"
)

// MaxProviders is the most that Policy.Providers may be.
const MaxProviders = 16

// ProviderPolicy is what sets one provider apart. Nil fields are the Policy's own.
type ProviderPolicy struct {
	Freeze, Block *float64
	BlockUDP      *bool
}

// ProviderOf returns a subscriber's provider, counting from 0. Each /16 of IPv4,
// and each /32 of IPv6, belongs to the next provider in turn.
func (p *Policy) ProviderOf(subscriber netip.Addr) int {
	ip, last := subscriber.As16(), 3
	if subscriber.Unmap().Is4() {
		last = 13
	}
	return int(ip[last]) % max(p.Providers, 1)
}

func (p *Policy) blocksUDP(provider int) bool {
	return *cmp.Or(p.ByProvider[provider].BlockUDP, &p.BlockUDP)
}

// setProvider handles NUMBER.KEY=VALUE.
func (p *Policy) setProvider(key, value string) error {
	which, key, _ := strings.Cut(key, ".")
	var number int
	if err := parseCount(&number, which, 1); err != nil || number > p.Providers {
		return fmt.Errorf("%q is not a provider's number, from 1 to the %d that providers= has set", which, p.Providers)
	}
	own, err := p.ByProvider[number-1], errUnknownKey
	switch key {
	case "freeze":
		own.Freeze = new(float64)
		err = parseShare(own.Freeze, value)
	case "block":
		own.Block = new(float64)
		err = parseShare(own.Block, value)
	case "block-udp":
		own.BlockUDP = new(bool)
		err = parseBool(own.BlockUDP, value)
	}
	p.ByProvider[number-1] = own
	return err
}

// A Treatment is what one provider does to one relay's flows, faults aside.
type Treatment struct{ Freezes, Blocked bool }

// treat applies a provider's shares to a relay. The two are taken from opposite
// ends of that provider's ranking, so they overlap only if they must.
func (p *Policy) treat(provider int, rank float64) Treatment {
	own := p.ByProvider[provider]
	return Treatment{Freezes: rank < *cmp.Or(own.Freeze, &p.Freeze), Blocked: 1-rank <= *cmp.Or(own.Block, &p.Block)}
}

// Treatment returns what a subscriber's provider does to a relay.
func (e *Engine) Treatment(subscriber netip.Addr, relay netip.AddrPort) Treatment {
	return e.relay(relay).treated[e.policy.ProviderOf(subscriber)]
}
