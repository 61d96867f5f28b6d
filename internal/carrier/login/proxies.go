package login

import (
	"math/bits"
	"net/http"
	"net/netip"
	"strings"

	"larchway.example/larchway/internal/base/share"
)

// Proxies report a user's address in headers, to which the user can add anything. Each proxy writes
// at the end, or replaces the header. An honest client adds nothing, so a field that every carrier
// has was written by a proxy. Of those fields, the one nearest to the user is believed.

// A field is a header's entry, counted from its end.
type field struct {
	header  string
	fromEnd int
}

// fields are in order of how near to the user they were written. Behind a CDN, the last
// entry of a list is often the CDN's address, and the user's may be only in a header of the CDN's own.
var fields = [...]field{
	{"X-Forwarded-For", 3}, {"X-Forwarded-For", 2}, {"X-Forwarded-For", 1},
	{"Forwarded", 3}, {"Forwarded", 2}, {"Forwarded", 1},
	{"Cf-Connecting-Ip", 0}, {"Cloudfront-Viewer-Address", 0}, {"True-Client-Ip", 0},
	{"X-Forwarded-For", 0}, {"Forwarded", 0}, {"X-Real-Ip", 0},
}

// ownField stands for the address of the connection, which every carrier has.
const ownField = len(fields)

// An origin is where a carrier is said to come from.
type origin struct {
	has     uint16         // a bit for each field that holds an address
	sources []netip.Prefix // of those fields, in order, and then of the connection
}

func originAt(ip netip.Addr) origin { return origin{sources: []netip.Prefix{share.Source(ip)}} }

// originOf reads the headers only if there is a proxy.
func originOf(r *http.Request, proxied bool) (o origin) {
	from, _ := netip.ParseAddrPort(r.RemoteAddr)
	if !proxied {
		return originAt(from.Addr())
	}
	for i, f := range fields {
		if ip, ok := f.read(r.Header); ok {
			o.has, o.sources = o.has|1<<i, append(o.sources, share.Source(ip))
		}
	}
	o.sources = append(o.sources, share.Source(from.Addr()))
	return o
}

// source returns the source in a field, or the connection's if o lacks that.
func (o origin) source(field int) netip.Prefix {
	if o.has&(1<<field) == 0 {
		return o.sources[len(o.sources)-1]
	}
	return o.sources[bits.OnesCount16(o.has&(1<<field-1))]
}

func (f field) read(h http.Header) (netip.Addr, bool) {
	list := strings.Join(h.Values(f.header), ",")
	for range f.fromEnd {
		list = list[:max(strings.LastIndex(list, ","), 0)]
	}
	entry := list[strings.LastIndex(list, ",")+1:]
	if f.header != "Forwarded" {
		return parseClient(entry)
	}
	for pair := range strings.SplitSeq(entry, ";") {
		if key, value, _ := strings.Cut(strings.TrimSpace(pair), "="); strings.EqualFold(key, "for") {
			return parseClient(value)
		}
	}
	return netip.Addr{}, false
}

// parseClient takes an address with or without quotes, brackets and a port.
func parseClient(text string) (netip.Addr, bool) {
	text = strings.Trim(text, " \t\"")
	for _, host := range []string{text, text[:max(strings.LastIndex(text, ":"), 0)]} {
		if ip, err := netip.ParseAddr(strings.Trim(host, "[]")); err == nil {
			return ip, true
		}
	}
	return netip.Addr{}, false
}

// A census counts the carriers that lack each field.
type census [len(fields)]int

func (c *census) count(o origin, n int) {
	for i := range c {
		if o.has&(1<<i) == 0 {
			c[i] += n
		}
	}
}

// believed returns the first field that all carriers have, a newcomer too.
func (c *census) believed(newcomer origin) int {
	for i, lacking := range c {
		if lacking == 0 && newcomer.has&(1<<i) != 0 {
			return i
		}
	}
	return ownField
}
