package rules

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"io/fs"
	"maps"
	"math"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/net/idna"
	"golang.org/x/net/publicsuffix"

	"larchway.example/larchway/internal/base/dest"
)

// A list of domestic sites is written by someone other than the user, so it may not be so wide that it amounts to
// having no tunnel. The operator's command and every client check these bounds. China's lists, the largest, are within them.
const (
	widestIPv4, widestIPv6 = 8, 16 // of one range, in bits
	mostIPv4, mostIPv6     = 3, 14 // all ranges together hold no more than one of this length would
	mostTopLevel           = 64
)

// worldwide are the top-level domains that are no one country's, or whose sites mostly lie outside theirs.
var worldwide = strings.Fields(`com net org edu gov int mil info biz name pro mobi arpa onion app dev page xyz online site
	website tech store cloud live news media social chat blog link google goog youtube gle amazon aws apple microsoft azure
	ai be cc co fm gg gl im io ly me ms sh to tv us ws`)

// soldWorldwide are further countries' domains whose sites mostly lie elsewhere.
var soldWorldwide = strings.Fields(`cf eu ga gq la ml nu pw st sx tk vc`)

// regional are the top-level domains of one country or a place in it, besides those of two letters.
var regional = strings.Fields(`рф рус москва moscow tatar бел қаз укр срб мкд мон бг ελ հայ გე istanbul ist krd
	中国 中國 政务 公益 广东 佛山 香港 澳門 台湾 台灣 新加坡 한국 ไทย ລາວ भारत বাংলা ලංකා இலங்கை ישראל
	ایران ايران مصر السعودية امارات عراق سورية سودان عمان قطر البحرين الاردن فلسطين الجزائر المغرب تونس موريتانيا پاکستان مليسيا`)

// isForeignWhole reports whether a domain is a top-level one under which anybody's sites lie. Published lists have
// some, such as top, and a heading such as Shop reads as one. It stays in the tunnel, and the rest of its list holds.
func isForeignWhole(domain string) bool {
	if strings.Contains(domain, ".") {
		return false
	}
	spelt, _ := idna.Punycode.ToUnicode(domain) // on an error it stays as it is
	isCountrys := len(domain) == 2 && !slices.Contains(soldWorldwide, domain)
	return !isCountrys && !slices.Contains(regional, spelt)
}

func isUnrouted(p netip.Prefix) bool {
	return slices.ContainsFunc(dest.UnroutedRanges, func(u netip.Prefix) bool { return u.Bits() <= p.Bits() && u.Contains(p.Addr()) })
}

// A Domestic is a list of domestic sites that is within those bounds.
type Domestic struct {
	Names, Ranges int
	// TopLevel has the top-level domains that go direct as a whole, as people spell them.
	TopLevel []string

	set Set
}

// SetDomestic sends the list's sites direct, unless a rule of s says anything of them. Nil is no
// list. Unlike the methods that add rules, it may be called while s is in use.
func (s *Set) SetDomestic(d *Domestic) { s.domestic.Store(d) }

// fallback returns the rules to try if none of s's own matches, or nil.
func (s *Set) fallback() *Set {
	if d := s.domestic.Load(); d != nil && s.Default == Tunnel {
		return &d.set
	}
	return nil
}

// ListedNameStrays reports whether a name that only the domestic list sends direct has led to a private address.
// It must then be tunnelled, even if that address would go direct. Anybody can register a name under a listed
// top-level domain and point it at the user's router, and a censor's forged answer is often such an address too.
func (s *Set) ListedNameStrays(name string, addr netip.Addr) bool {
	if !dest.Covers(dest.UnroutedRanges, dest.BehindNAT64(addr.WithZone("").Unmap())) {
		return false
	}
	_, _, isOwn := s.findOwnName(name)
	_, _, hasRule := s.findName(name)
	return hasRule && !isOwn
}

// ParseDomestic reads what a Draft has written.
func ParseDomestic(text []byte) (*Domestic, error) {
	d := new(Domestic)
	var ranges []netip.Prefix
	for line := range bytes.Lines(text) {
		pattern := strings.TrimSuffix(string(line), "\n")
		var err error
		if p, notRange := netip.ParsePrefix(pattern); notRange == nil {
			ranges = append(ranges, p.Masked())
			err = d.addRange(p.Masked())
		} else {
			err = d.addName(pattern)
		}
		if err != nil {
			return nil, err
		}
	}
	if len(d.TopLevel) > mostTopLevel {
		return nil, fmt.Errorf("it has %d whole top-level domains, and one country's list may have %d", len(d.TopLevel), mostTopLevel)
	}
	if err := checkCover(ranges); err != nil {
		return nil, err
	}
	return d, nil
}

func (d *Domestic) addRange(p netip.Prefix) error {
	if err := checkWidth(p); err != nil {
		return err
	}
	if slices.ContainsFunc(dest.UnroutedRanges, p.Overlaps) {
		return fmt.Errorf("%v has private or reserved addresses", p)
	}
	d.Ranges++
	d.set.addRange(Direct, p)
	return nil
}

func (d *Domestic) addName(pattern string) error {
	domain, isHost := strings.CutPrefix(pattern, "full:")
	if !validDomain(domain) {
		return fmt.Errorf("%q is not a domain or a range", pattern)
	}
	if err := checkTopLevel(domain); err != nil {
		return err
	}
	if isForeignWhole(domain) { // which release 0.5 published
		return nil
	}
	d.Names++
	if isHost {
		return d.set.addDomain(Direct, domain, exact)
	}
	if !strings.Contains(domain, ".") {
		spelt, _ := idna.Punycode.ToUnicode(domain) // on an error it stays as it is
		d.TopLevel = append(d.TopLevel, spelt)
	}
	return d.set.addDomain(Direct, domain, suffix)
}

func checkWidth(p netip.Prefix) error {
	if p.Addr().Is4() && p.Bits() < widestIPv4 || p.Addr().Is6() && p.Bits() < widestIPv6 {
		return fmt.Errorf("%v is wider than any one country's range; the widest may be /%d, or /%d in IPv6", p, widestIPv4, widestIPv6)
	}
	return nil
}

func checkTopLevel(domain string) error {
	if strings.Contains(domain, ".") {
		return nil
	}
	if slices.Contains(worldwide, domain) {
		return fmt.Errorf("%q would send sites of the whole world direct; name the domestic ones under it", domain)
	}
	if _, isOfficial := publicsuffix.PublicSuffix("site." + domain); !isOfficial {
		return fmt.Errorf("%q is neither a site nor a top-level domain; if it is a heading, put # before it", domain)
	}
	return nil
}

// checkCover refuses ranges that are too wide together. One that lies within another does not count.
func checkCover(ranges []netip.Prefix) error {
	slices.SortFunc(ranges, netip.Prefix.Compare)
	var ipv4, ipv6 float64
	var last netip.Prefix
	for _, p := range ranges {
		if last.Overlaps(p) {
			continue
		}
		last = p
		if share := math.Ldexp(1, -p.Bits()); p.Addr().Is4() {
			ipv4 += share
		} else {
			ipv6 += share
		}
	}
	if ipv4 > math.Ldexp(1, -mostIPv4) {
		return fmt.Errorf("its ranges hold %.1f%% of all IPv4 addresses, and one country's list may hold an eighth", 100*ipv4)
	}
	if ipv6 > math.Ldexp(1, -mostIPv6) {
		return fmt.Errorf("its IPv6 ranges hold more than a /%d does, which is more than one country has", mostIPv6)
	}
	return nil
}

// A Draft gathers a list of domestic sites from published lists. The zero value is empty.
type Draft struct {
	// LeftOut has the entries that stay in the tunnel, since such a list cannot hold them: private ranges and
	// names, top-level domains that are no one country's, keywords and regular expressions.
	LeftOut []string

	patterns map[string]bool
}

// Read takes the entries of one list, as Set.ReadList would.
func (d *Draft) Read(r io.Reader, folder fs.FS) error {
	if d.patterns == nil {
		d.patterns = map[string]bool{}
	}
	return (&Set{draft: d}).ReadList(Direct, r, folder)
}

// localNames are what lists of direct sites often have for the user's own network.
var localNames = []string{"localhost", "local", "localdomain", "lan", "home", "internal", "corp", "private", "test", "invalid", "example"}

func (d *Draft) addDomain(domain string, sc scope) error {
	if slices.Contains(localNames, domain) {
		d.LeftOut = append(d.LeftOut, domain)
		return nil
	}
	if err := checkTopLevel(domain); err != nil {
		return err
	}
	if isForeignWhole(domain) {
		d.LeftOut = append(d.LeftOut, domain)
		return nil
	}
	if sc == exact || sc == listed {
		domain = "full:" + domain
	}
	d.patterns[domain] = true
	return nil
}

func (d *Draft) addRange(p netip.Prefix) error {
	if p.Addr().Is4In6() && p.Bits() > 96 {
		p = netip.PrefixFrom(p.Addr().Unmap(), p.Bits()-96)
	}
	if isUnrouted(p) {
		d.LeftOut = append(d.LeftOut, p.String())
		return nil
	}
	if err := checkWidth(p); err != nil {
		return err
	}
	if slices.ContainsFunc(dest.UnroutedRanges, p.Overlaps) {
		return fmt.Errorf("%v has private or reserved addresses among others; give the public parts of it", p)
	}
	d.patterns[p.String()] = true
	return nil
}

// Text returns the list for ParseDomestic, in one spelling and order, or why clients would refuse it.
func (d *Draft) Text() ([]byte, error) {
	if len(d.patterns) == 0 {
		return nil, errors.New("it names no site")
	}
	text := []byte(strings.Join(slices.Sorted(maps.Keys(d.patterns)), "\n") + "\n")
	_, err := ParseDomestic(text)
	return text, err
}
