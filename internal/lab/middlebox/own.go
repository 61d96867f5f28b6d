package middlebox

import (
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
)

// For returns the policy with a subscriber's own settings over it. If the subscriber has none, that is p itself.
func (p *Policy) For(subscriber netip.Addr) *Policy {
	settings := p.bySubscriber[subscriber]
	if settings == nil {
		return p
	}
	own := *p
	own.bySubscriber = nil
	for _, s := range settings {
		_ = own.setAccess(s.key, s.value) // setSubscriber has checked it
	}
	return &own
}

// Named returns the subscribers that have settings of their own, in order.
func (p *Policy) Named() []netip.Addr {
	return slices.SortedFunc(maps.Keys(p.bySubscriber), netip.Addr.Compare)
}

// setSubscriber handles ADDRESS.KEY=VALUE.
func (p *Policy) setSubscriber(key, value string) error {
	dot := strings.LastIndexByte(key, '.')
	addr, err := netip.ParseAddr(key[:max(dot, 0)])
	if err != nil {
		return errors.New("want subscriber.ADDRESS.KEY, such as subscriber.198.19.0.1.rtt")
	}
	key = key[dot+1:]
	if err := new(Policy).setAccess(key, value); errors.Is(err, errUnknownKey) {
		return fmt.Errorf("%q is not a setting that one subscriber can have", key)
	} else if err != nil {
		return err
	}
	if p.bySubscriber == nil {
		p.bySubscriber = map[netip.Addr][]setting{}
	}
	p.bySubscriber[addr] = append(slices.Clip(p.bySubscriber[addr]), setting{key, value}) // copies of the policy keep theirs
	return nil
}

// checkLinks returns an error if anyone's link makes no sense.
func (p *Policy) checkLinks() error {
	for _, addr := range p.Named() {
		if err := p.For(addr).check(); err != nil {
			return fmt.Errorf("subscriber %v: %w", addr, err)
		}
	}
	return p.check()
}

// adoptOwn gives a subscriber its provider's rules, as its own settings change them.
func (e *Engine) adoptOwn(s *subscriber) {
	s.rules = &e.rules[s.provider]
	if own := e.policy.For(s.id); own != &e.policy {
		s.rules = new(own.RulesOf(s.provider))
	}
}

// LinksAlone returns the policy without its censor and its script.
func (p Policy) LinksAlone() Policy {
	p.Rules, p.byProvider = Rules{}, [MaxProviders][]setting{}
	p.BurnEvery, p.Penalty = 0, 0
	p.Script = nil
	return p
}
