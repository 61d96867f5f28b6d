// Package rules sends chosen destinations outside the tunnel, or nowhere.
package rules

import (
	"bufio"
	"fmt"
	"io"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/idna"
	"golang.org/x/text/encoding/unicode"
	"golang.org/x/text/transform"

	"larchway.example/larchway/internal/dest"
)

// An Action says what happens to traffic.
type Action uint8

// Tunnel is the action when no rule matches.
const (
	Tunnel Action = iota
	Direct
	Block
)

var actions = map[string]Action{"tunnel": Tunnel, "direct": Direct, "block": Block}

// asBrowsersDo gives a name the one spelling in which programs ask for it,
// however its accents, case and dots were typed.
var asBrowsersDo = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))

// Set holds rules. The most specific one that matches wins, whatever their
// order. The zero value is empty. Reading is safe once all are added.
type Set struct {
	// Local domains' hosts, such as printer.lan, are direct unless a rule says
	// otherwise. Deeper names are not: when a look-up of news.example fails or
	// times out, resolvers try news.example.lan, which must not leave in the clear.
	Local []string

	domains map[string]Action // lower case, no final dot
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
	if s.domains == nil {
		s.domains, s.ranges = make(map[string]Action), make(map[netip.Prefix]Action)
	}
	prefix, err := netip.ParsePrefix(pattern)
	if ip, ipErr := netip.ParseAddr(pattern); ipErr == nil {
		prefix, err = ip.Prefix(ip.BitLen())
	}
	if err == nil {
		s.addRange(action, prefix.Masked())
		return nil
	}
	domain, err := asBrowsersDo.ToASCII(strings.TrimPrefix(strings.TrimPrefix(pattern, "*"), "."))
	if domain = canonical(domain); err != nil || !validDomain(domain) {
		return fmt.Errorf("%q is not a domain, an IP address or a range such as 192.0.2.0/24", pattern)
	}
	s.domains[domain] = action
	return nil
}

func (s *Set) addRange(action Action, p netip.Prefix) {
	if p.Addr().Is4In6() { // destinations never have this form
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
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

// Read adds the rules in r: an action and a pattern a line, with # for comments.
func (s *Set) Read(r io.Reader) error {
	lines := bufio.NewScanner(transform.NewReader(r, unicode.BOMOverride(transform.Nop))) // as Windows saves text
	for n := 1; lines.Scan(); n++ {
		if strings.Contains(strings.TrimRight(lines.Text(), "\r"), "\r") { // a comment would hide all that follows
			return fmt.Errorf("line %d: it has a carriage return and no line feed; save the file with Unix or Windows line ends", n)
		}
		line, _, _ := strings.Cut(lines.Text(), "#")
		words := strings.Fields(line)
		if len(words) == 0 {
			continue
		}
		action, ok := actions[words[0]]
		if !ok || len(words) != 2 {
			return fmt.Errorf("line %d: want direct, block or tunnel, and then one domain or range", n)
		}
		if err := s.Add(action, words[1]); err != nil {
			return fmt.Errorf("line %d: %w", n, err)
		}
	}
	return lines.Err()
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
		return Tunnel
	}
	for name := canonical(to.Name); name != ""; _, name, _ = strings.Cut(name, ".") {
		if action, ok := s.domains[name]; ok {
			return action
		}
	}
	if _, parent, _ := strings.Cut(canonical(to.Name), "."); slices.Contains(s.Local, parent) {
		return Direct
	}
	return Tunnel
}
