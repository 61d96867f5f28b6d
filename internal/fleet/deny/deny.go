// Package deny is the destinations that the operator has all exits refuse, as after an abuse complaint. It does no I/O.
package deny

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"iter"
	"math"
	"net"
	"net/netip"
	"regexp"
	"slices"
	"strconv"
	"strings"

	"golang.org/x/net/idna"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet/entry"
)

// A Rule names some ports of a range of addresses, of a domain with all below it, or of every host.
type Rule struct {
	host
	ports
}

// The zero host is every one.
type host struct {
	prefix netip.Prefix
	domain string
}

type ports struct{ first, last uint16 }

var allPorts = ports{0, math.MaxUint16}

// Parse reads HOST or HOST:PORTS, such as 203.0.113.0/24, example.com:443, [2001:db8::1]:22 or *:6881-6999.
func Parse(text string) (Rule, error) {
	r, name, ok := Rule{ports: allPorts}, text, true
	if before, span, err := net.SplitHostPort(text); err == nil {
		name = before
		r.ports, ok = parsePorts(span)
	}
	if ok && (name != "*" || r.ports == allPorts) {
		r.host, ok = parseHost(name)
	}
	if !ok {
		return r, fmt.Errorf("rule %q: write it as 203.0.113.7, 203.0.113.0/24, example.com, example.com:443, [2001:db8::1]:22 or *:6881-6999", text)
	}
	return r, nil
}

func parsePorts(text string) (ports, bool) {
	from, to, isSpan := strings.Cut(text, "-")
	if !isSpan {
		to = from
	}
	first, firstErr := strconv.ParseUint(from, 10, 16)
	last, lastErr := strconv.ParseUint(to, 10, 16)
	return ports{uint16(first), uint16(last)}, firstErr == nil && lastErr == nil && 0 < first && first <= last
}

// Real hosts have underscores, and hyphens where the standard has none, as in r3---sn.googlevideo.com.
var (
	asBrowsersDo  = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))
	domainPattern = regexp.MustCompile(`^\w[\w-]*(\.[\w-]+)*$`)
)

func parseHost(text string) (host, bool) {
	if ip, err := netip.ParseAddr(text); err == nil {
		return host{prefix: netip.PrefixFrom(ip.Unmap(), ip.Unmap().BitLen())}, true
	} else if prefix, err := netip.ParsePrefix(text); err == nil {
		return host{prefix: prefix.Masked()}, !prefix.Addr().Is4In6()
	}
	domain, err := asBrowsersDo.ToASCII(strings.TrimSuffix(text, "."))
	return host{domain: domain}, err == nil && strings.Trim(domain, "0123456789.-") != "" && domainPattern.MatchString(domain)
}

// String gives each rule one spelling.
func (r Rule) String() string {
	name, span := cmp.Or(r.domain, "*"), fmt.Sprint(r.first)
	if r.prefix.IsSingleIP() {
		name = r.prefix.Addr().String()
	} else if r.prefix.IsValid() {
		name = r.prefix.String()
	}
	if r.ports == allPorts {
		return name
	} else if r.last != r.first {
		span += fmt.Sprint("-", r.last)
	}
	return net.JoinHostPort(name, span)
}

// Text is the one field of a row of entry.Denials. It is empty once the rule is lifted.
const Text entry.Field = 0

// Key returns that of the rule's row.
func (r Rule) Key() uint64 { return binary.BigEndian.Uint64(new(sha256.Sum256([]byte(r.String())))[:]) }

// Read returns the rules that are in force, given the table's rows.
func Read(rows iter.Seq2[uint64, entry.Cells]) (rules []Rule) {
	for _, row := range rows {
		c, _ := row.Get(Text)
		if r, err := Parse(string(c.Value)); err == nil {
			rules = append(rules, r)
		}
	}
	return rules
}

// A List is rules, arranged so that a look-up does not depend on their number. Nil denies nothing.
type List struct {
	byHost  map[host][]ports
	lengths []int // of the prefixes
}

// NewList returns nil if there are no rules.
func NewList(rules []Rule) *List {
	if len(rules) == 0 {
		return nil
	}
	l := &List{byHost: map[host][]ports{}}
	for _, r := range rules {
		l.byHost[r.host] = append(l.byHost[r.host], r.ports)
		if r.prefix.IsValid() && !slices.Contains(l.lengths, r.prefix.Bits()) {
			l.lengths = append(l.lengths, r.prefix.Bits())
		}
	}
	return l
}

// Denies reports whether a rule covers a destination as it is written. The addresses of a name must be checked too.
func (l *List) Denies(to dest.Addr) bool {
	if l == nil {
		return false
	}
	covers := func(h host) bool {
		return slices.ContainsFunc(l.byHost[h], func(p ports) bool { return p.first <= to.Port && to.Port <= p.last })
	}
	for name := strings.ToLower(strings.TrimSuffix(to.Name, ".")); name != ""; _, name, _ = strings.Cut(name, ".") {
		if covers(host{domain: name}) {
			return true
		}
	}
	for _, bits := range l.lengths {
		if prefix := netip.PrefixFrom(to.IP, bits).Masked(); prefix.IsValid() && covers(host{prefix: prefix}) {
			return true
		}
	}
	return covers(host{})
}
