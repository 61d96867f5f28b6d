// Package rules sends chosen destinations outside the tunnel, or nowhere.
package rules

import (
	"cmp"
	"crypto/sha256"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"sync/atomic"
	"unicode"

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
	// guards4 and guards6 say that a range of that family has been tunnelled or blocked.
	guards4, guards6 bool

	expressions []expression // the latest wins

	domestic atomic.Pointer[Domestic] // see SetDomestic
	draft    *Draft                   // if set, it gets every entry in place of this Set
}

// A digest stands for a name in lower case with no final dot.
type digest [16]byte

func digestOf(name string) digest {
	var room [dest.MaxLen]byte
	sum := sha256.Sum256(append(room[:0], name...))
	return digest(sum[:])
}

// A scope is which names a domain's rule is for. Of those that cover a name, the
// earlier is the more specific.
type scope uint8

const (
	exact    scope = iota // the name itself
	listed                // the same, in a hosts file or a Clash rule set, where it is spelt as a user's suffix is
	children              // those one label under it
	below                 // all under it
	suffix                // the name and all under it
)

// A domainRule has, for each scope, its action plus one, or zero.
type domainRule [suffix + 1]uint8

func (r domainRule) first(scopes ...scope) (Action, bool) {
	for _, sc := range scopes {
		if r[sc] != 0 {
			return Action(r[sc] - 1), true
		}
	}
	return 0, false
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
// a domain and everything under it, or full: and one host. It replaces any rule
// for the same pattern, and a list's that is spelt the same. Unless it is Direct, it also
// replaces a list's other spellings for its domain, which are narrower but do not look so.
func (s *Set) Add(action Action, patterns ...string) error {
	for _, pattern := range patterns {
		if err := s.add(action, pattern); err != nil {
			return err
		}
		domain, spelt := cutWildcard(pattern)
		if name, ok := parseDomain(domain); ok {
			rule := s.domains[digestOf(name)]
			for _, sc := range []scope{listed, children, below} {
				if sc == spelt || action != Direct {
					rule[sc] = 0
				}
			}
			s.domains[digestOf(name)] = rule
		}
	}
	return nil
}

func (s *Set) add(action Action, pattern string) error {
	if host, ok := strings.CutPrefix(pattern, "full:"); ok {
		return s.addDomain(action, host, exact)
	}
	prefix, err := netip.ParsePrefix(pattern)
	if ip, ipErr := netip.ParseAddr(pattern); ipErr == nil {
		prefix, err = ip.Prefix(ip.BitLen())
	}
	if err != nil {
		domain, _ := cutWildcard(pattern)
		return s.addDomain(action, domain, suffix)
	}
	if s.draft != nil {
		return s.draft.addRange(prefix.Masked())
	}
	s.addRange(action, prefix.Masked())
	return nil
}

// cutWildcard returns a pattern's domain, and what its form means to Clash.
func cutWildcard(pattern string) (domain string, means scope) {
	for _, form := range [...]struct {
		prefix string
		means  scope
	}{{"+.", suffix}, {"*.", children}, {".", below}} {
		if domain, ok := strings.CutPrefix(pattern, form.prefix); ok {
			return domain, form.means
		}
	}
	return pattern, listed
}

func (s *Set) addDomain(action Action, text string, sc scope) error {
	domain, ok := parseDomain(text)
	if !ok {
		return fmt.Errorf("%q is not a domain, an IP address or a range such as 192.0.2.0/24", text)
	}
	if s.draft != nil {
		return s.draft.addDomain(domain, sc)
	}
	if s.domains == nil {
		s.domains = make(map[digest]domainRule)
	}
	key := digestOf(domain)
	rule := s.domains[key]
	if sc == listed { // the same pattern, in another spelling
		rule[exact] = 0
	}
	rule[sc] = uint8(action) + 1
	s.domains[key] = rule
	return nil
}

func parseDomain(text string) (domain string, ok bool) {
	if validDomain(text) && !strings.Contains(text, "xn--") { // as nearly every line of a list is
		return text, true
	}
	domain, err := asBrowsersDo.ToASCII(text)
	domain = strings.TrimSuffix(domain, ".")
	return domain, err == nil && validDomain(domain) && strings.ContainsFunc(text, unicode.IsLetter) && !strings.ContainsFunc(text, isStray) && strings.IndexAny(text, withinWords) != 0
}

// isStray reports whether a character is a sign that package idna would encode, though
// it is rather a bullet or a comma. Those spared are dots, hyphens and parts of words.
func isStray(c rune) bool {
	return c > unicode.MaxASCII && unicode.In(c, unicode.P, unicode.S) && !strings.ContainsRune(otherDots+"－＿"+withinWords, c)
}

const otherDots, withinWords = "。．｡", "·・׳״་"

func (s *Set) addRange(action Action, p netip.Prefix) {
	if p.Addr().Is4In6() { // destinations never have this form
		// Lists of reserved IPv6 ranges have all of it, and do not mean the whole of IPv4.
		if p.Bits() == 96 && action != Tunnel {
			return
		}
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
	}
	if s.ranges == nil {
		s.ranges = make(map[rangeKey]Action)
	}
	s.ranges[keyOf(p)] = action
	if action != Direct {
		s.guards4, s.guards6 = s.guards4 || p.Addr().Is4(), s.guards6 || p.Addr().Is6()
	}
	if i, found := slices.BinarySearch(s.lengths, p.Bits()); !found {
		s.lengths = slices.Insert(s.lengths, i, p.Bits())
	}
}

// canonical spells a destination's name as rules are spelt.
func canonical(name string) string {
	if strings.ContainsFunc(name, func(c rune) bool { return c > unicode.MaxASCII }) {
		name, _ = asBrowsersDo.ToASCII(name) // it converts the labels that it can
	}
	return strings.ToLower(strings.TrimRight(name, "."))
}

// validDomain refuses what can only be a slip: a URL, a port, a mistyped address or a span of them.
func validDomain(domain string) bool {
	return strings.Trim(domain, "abcdefghijklmnopqrstuvwxyz0123456789-_.") == "" &&
		strings.Trim(domain, "0123456789.-") != "" &&
		domain[0] != '.' && !strings.HasSuffix(domain, ".") && !strings.Contains(domain, "..")
}

// Has reports whether any rule has this action.
func (s *Set) Has(action Action) bool {
	for _, rule := range s.domains {
		if slices.Contains(rule[:], uint8(action)+1) {
			return true
		}
	}
	return slices.Contains(slices.Collect(maps.Values(s.ranges)), action) ||
		slices.ContainsFunc(s.expressions, func(e expression) bool { return e.action == action })
}

// Match returns the action for a destination. A name is matched only against
// domains: to try ranges it would have to be looked up, outside the tunnel.
func (s *Set) Match(to dest.Addr) Action {
	action, _ := s.Find(to)
	return action
}

// Find is Match, and also reports whether a rule decided and not the default.
func (s *Set) Find(to dest.Addr) (action Action, found bool) {
	if !to.IP.IsValid() {
		action, _, found = s.findName(to.Name)
		return action, found
	}
	action, found = s.findAddress(to.IP, 0)
	if domestic := s.fallback(); !found && domestic != nil {
		return domestic.findAddress(to.IP, 0)
	}
	return action, found
}

// ForAddressesOf returns the rules that judge the addresses of a destination which goes direct. It is nil if the
// user's own rule has settled the matter. A name on the domestic list still meets the user's rules for its addresses.
func (s *Set) ForAddressesOf(to dest.Addr) *Set {
	if _, found := s.Find(to); !found {
		return s
	}
	if to.IP.IsValid() {
		return nil
	}
	if _, _, isOwn := s.findOwnName(to.Name); isOwn {
		return nil
	}
	return &Set{Default: Direct, ranges: s.ranges, lengths: s.lengths, guards4: s.guards4, guards6: s.guards6}
}

// findAddress passes over ranges whose prefixes have fewer bits than least.
func (s *Set) findAddress(addr netip.Addr, least int) (action Action, found bool) {
	action, found = s.findRange(addr, least)
	if inner := dest.BehindNAT64(addr); inner != addr {
		behind, ok := s.findRange(inner, least)
		if ok && behind.strictness() > action.strictness() {
			return behind, true
		}
	}
	return action, found
}

func (s *Set) findRange(addr netip.Addr, least int) (action Action, found bool) {
	for _, bits := range slices.Backward(s.lengths) {
		prefix, err := addr.Prefix(bits) // which may be a length of the other family
		if action, ok := s.ranges[keyOf(prefix)]; ok && err == nil && bits >= least {
			return action, true
		}
	}
	return s.Default, false
}

func (a Action) strictness() int { return [...]int{Direct: 0, Tunnel: 1, Block: 2}[a] }

// Guards reports for each family whether an address of it may keep a host from going direct.
func (s *Set) Guards() (ipv4, ipv6 bool) { return s.guards4, s.guards6 }

// Strictest returns those of a host's addresses that have the strictest action among
// them, so that the host does not escape the rule for one address by another. A block of a whole family says nothing of the host.
func (s *Set) Strictest(addrs []netip.Addr) (kept []netip.Addr) {
	most := -1
	for _, addr := range addrs {
		to := dest.FromAddrPort(netip.AddrPortFrom(addr, 0))
		n := s.Match(to).strictness()
		if family, _ := to.IP.Prefix(0); n == Block.strictness() && s.ranges[keyOf(family)] == Block {
			if action, found := s.findAddress(to.IP, 1); !found || action != Block {
				n = -1
			}
		}
		switch {
		case n > most:
			most, kept = n, []netip.Addr{addr}
		case n == most:
			kept = append(kept, addr)
		}
	}
	return kept
}

// DomainOf returns the domain of the rule that decides on a name, or nothing if that is no domain's.
func (s *Set) DomainOf(name string) string {
	_, domain, _ := s.findName(name)
	return domain
}

// NamesSite reports whether a name's rule is more than a top-level domain's.
func (s *Set) NamesSite(name string) bool {
	_, domain, found := s.findName(name)
	return found && strings.Contains(cmp.Or(domain, name), ".")
}

func (s *Set) findName(name string) (action Action, domain string, found bool) {
	action, domain, found = s.findOwnName(name)
	if domestic := s.fallback(); !found && domestic != nil {
		return domestic.findOwnName(name)
	}
	return action, domain, found
}

// findOwnName ranks a keyword or a regular expression below a site's domain, and above a top-level one.
func (s *Set) findOwnName(name string) (action Action, domain string, found bool) {
	name = canonical(name)
	if action, domain, found = s.findDomain(name); name != "" && !strings.Contains(domain, ".") {
		for _, e := range slices.Backward(s.expressions) {
			if e.MatchString(name) {
				return e.action, "", true
			}
		}
	}
	return action, domain, found
}

func (s *Set) findDomain(name string) (action Action, domain string, found bool) {
	if action, found := s.domains[digestOf(name)].first(exact, listed, suffix); found {
		return action, name, true
	}
	scopes := []scope{children, below, suffix}
	for from := 0; name != ""; from = 1 {
		_, name, _ = strings.Cut(name, ".")
		if action, found := s.domains[digestOf(name)].first(scopes[from:]...); found {
			return action, name, true
		}
	}
	return s.Default, "", false
}
