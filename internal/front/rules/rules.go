// Package rules sends chosen destinations outside the tunnel, or nowhere.
package rules

import (
	"crypto/sha256"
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

	// Published lists have millions of entries. These keys take under half of the room
	// that names would, and the collector need not read them (journal/client-memory.md).
	domains map[digest]domainRule
	ranges  map[rangeKey]Action
	lengths []int // the prefix lengths in ranges, ascending
}

// A digest stands for a name in lower case with no final dot.
type digest [16]byte

func digestOf(name string) digest {
	var room [dest.MaxLen]byte
	sum := sha256.Sum256(append(room[:0], name...))
	return digest(sum[:])
}

// A domainRule is for the name itself, and if isSuffix for those under it too.
type domainRule struct {
	self, under Action
	isSuffix    bool
}

type rangeKey struct {
	addr [16]byte
	bits uint8
	is4  bool
}

func keyOf(p netip.Prefix) rangeKey {
	return rangeKey{p.Addr().As16(), uint8(p.Bits()), p.Addr().Is4()}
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
	domain, ok := parseDomain(strings.TrimPrefix(strings.TrimLeft(pattern, "*+"), "."))
	if !ok {
		return fmt.Errorf("%q is not a domain, an IP address or a range such as 192.0.2.0/24", pattern)
	}
	if s.domains == nil {
		s.domains = make(map[digest]domainRule)
	}
	key, rule := digestOf(domain), domainRule{action, action, true}
	if hostOnly {
		rule = s.domains[key]
		rule.self = action
	}
	s.domains[key] = rule
	return nil
}

func parseDomain(text string) (domain string, ok bool) {
	if validDomain(text) && !strings.Contains(text, "xn--") { // as nearly every line of a list is
		return text, true
	}
	domain, err := asBrowsersDo.ToASCII(text)
	domain = canonical(domain)
	return domain, err == nil && validDomain(domain)
}

func (s *Set) addRange(action Action, p netip.Prefix) {
	if p.Addr().Is4In6() { // destinations never have this form
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
	}
	if s.ranges == nil {
		s.ranges = make(map[rangeKey]Action)
	}
	s.ranges[keyOf(p)] = action
	if i, found := slices.BinarySearch(s.lengths, p.Bits()); !found {
		s.lengths = slices.Insert(s.lengths, i, p.Bits())
	}
}

func canonical(name string) string { return strings.ToLower(strings.TrimSuffix(name, ".")) }

// validDomain refuses what can only be a slip: a URL, a port, a mistyped address or a span of them.
func validDomain(domain string) bool {
	return strings.Trim(domain, "abcdefghijklmnopqrstuvwxyz0123456789-_.") == "" &&
		strings.Trim(domain, "0123456789.-") != "" &&
		domain[0] != '.' && !strings.HasSuffix(domain, ".") && !strings.Contains(domain, "..")
}

// Has reports whether any rule has this action.
func (s *Set) Has(action Action) bool {
	for _, rule := range s.domains {
		if rule.self == action || rule.isSuffix && rule.under == action {
			return true
		}
	}
	return slices.Contains(slices.Collect(maps.Values(s.ranges)), action)
}

// Match returns the action for a destination. A name is matched only against
// domains: to try ranges it would have to be looked up, outside the tunnel.
func (s *Set) Match(to dest.Addr) Action {
	action, _ := s.Find(to)
	return action
}

// Find is Match, and also reports whether a rule decided and not the default.
func (s *Set) Find(to dest.Addr) (action Action, found bool) {
	if to.IP.IsValid() {
		for _, bits := range slices.Backward(s.lengths) {
			prefix, err := to.IP.Prefix(bits) // which may be a length of the other family
			if action, ok := s.ranges[keyOf(prefix)]; ok && err == nil {
				return action, true
			}
		}
		return s.Default, false
	}
	name := canonical(to.Name)
	if rule, ok := s.domains[digestOf(name)]; ok {
		return rule.self, true
	}
	for name != "" {
		_, name, _ = strings.Cut(name, ".")
		if rule := s.domains[digestOf(name)]; rule.isSuffix {
			return rule.under, true
		}
	}
	return s.Default, false
}
