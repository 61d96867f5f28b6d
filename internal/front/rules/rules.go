// Package rules sends chosen destinations outside the tunnel, or nowhere.
package rules

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/idna"

	"larchway.example/larchway/internal/base/dest"
)

// An Action says what happens to traffic.
type Action uint8

// Tunnel is the zero Action.
const (
	Tunnel Action = iota
	Direct
	Block
)

// asBrowsersDo gives a name the one spelling in which programs ask for it,
// however its accents, case and dots were typed.
var asBrowsersDo = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

// Set holds rules. The most specific one that matches wins, whatever their
// order. The zero value is empty. Reading is safe once all are added.
type Set struct {
	// Default is the action when no rule matches.
	Default Action

	domains map[string]Action // lower case, no final dot
	hosts   map[string]Action // likewise, but not what is under them
	ranges  map[netip.Prefix]Action
	lengths []int // the prefix lengths in ranges, ascending
}

// Add adds a rule for each pattern: an IP address, a range such as 192.0.2.0/24,
// or a domain and everything under it. It replaces any rule for the same pattern.
func (s *Set) Add(action Action, patterns ...string) error {
	for _, pattern := range patterns {
		if err := s.add(action, pattern); err != nil {
			return err
		}
	}
	return nil
}

func (s *Set) add(action Action, pattern string) error {
	prefix, err := netip.ParsePrefix(pattern)
	if ip, ipErr := netip.ParseAddr(pattern); ipErr == nil {
		prefix, err = ip.Prefix(ip.BitLen())
	}
	if err != nil {
		return s.addDomain(action, pattern, false)
	}
	s.addRange(action, prefix.Masked())
	return nil
}

func (s *Set) addDomain(action Action, pattern string, hostOnly bool) error {
	domain, err := asBrowsersDo.ToASCII(strings.TrimPrefix(strings.TrimLeft(pattern, "*+"), "."))
	if domain = canonical(domain); err != nil || !validDomain(domain) {
		return fmt.Errorf("%q is not a domain, an IP address or a range such as 192.0.2.0/24", pattern)
	}
	if s.domains == nil {
		s.domains, s.hosts = make(map[string]Action), make(map[string]Action)
	}
	if delete(s.hosts, domain); hostOnly {
		s.hosts[domain] = action
	} else {
		s.domains[domain] = action
	}
	return nil
}

func (s *Set) addRange(action Action, p netip.Prefix) {
	if p.Addr().Is4In6() { // destinations never have this form
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
	}
	if s.ranges == nil {
		s.ranges = make(map[netip.Prefix]Action)
	}
	s.ranges[p] = action
	if i, found := slices.BinarySearch(s.lengths, p.Bits()); !found {
		s.lengths = slices.Insert(s.lengths, i, p.Bits())
	}
}

func canonical(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// validDomain refuses what can only be a slip: a URL, a port or a mistyped address.
func validDomain(domain string) bool {
	return strings.Trim(domain, "abcdefghijklmnopqrstuvwxyz0123456789-_.") == "" &&
		strings.Trim(domain, "0123456789.") != "" &&
		!slices.Contains(strings.Split(domain, "."), "")
}

// Has reports whether any rule has this action.
func (s *Set) Has(action Action) bool {
	return slices.Contains(slices.Concat(slices.Collect(maps.Values(s.domains)),
		slices.Collect(maps.Values(s.hosts)), slices.Collect(maps.Values(s.ranges))), action)
}

// Match returns the action for a destination. A name is matched only against
// domains: to try ranges it would have to be looked up, outside the tunnel.
func (s *Set) Match(to dest.Addr) Action {
	if to.IP.IsValid() {
		for _, bits := range slices.Backward(s.lengths) {
			prefix, _ := to.IP.Prefix(bits) // a length of the other family gives a prefix that is in no rule
			if action, ok := s.ranges[prefix]; ok {
				return action
			}
		}
		return s.Default
	}
	if action, ok := s.hosts[canonical(to.Name)]; ok {
		return action
	}
	for name := canonical(to.Name); name != ""; _, name, _ = strings.Cut(name, ".") {
		if action, ok := s.domains[name]; ok {
			return action
		}
	}
	return s.Default
}
