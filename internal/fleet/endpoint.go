package fleet

import (
	"encoding/base64"
	"iter"
	"math"
	"net/netip"
	"slices"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/carrier"
)

// An Endpoint is one kind of carrier that a relay takes, and where.
type Endpoint struct {
	Kind carrier.Kind
	// Addr is zero in a list for the relay's own address, so that the endpoint moves with the relay.
	Addr netip.AddrPort
	// Proxied says that a reverse proxy or a CDN answers there, so the relay does not see the client's address.
	Proxied bool
	// Hop names the hop that answers there, if one does.
	Hop string
}

// Endpoints is a relay's list of endpoints, the preferred first. It is held as it travels,
// so that it can be compared, and keeps what only a later release understands. Each is
//
//	kind (1) | length of the rest (1) | flags (1) | address, with endpointElsewhere | short name, with endpointAtHop | the kind's own fields
//
// The zero value is quic and then tls, both at the relay's own address.
type Endpoints struct{ encoded string }

const (
	endpointProxied = 1 << iota
	endpointElsewhere
	endpointAtHop
)

var (
	directEncoding   = encodeEndpoints(Endpoint{Kind: carrier.QUIC}, Endpoint{Kind: carrier.TLS})
	proxiedEndpoints = ListEndpoints(Endpoint{Kind: carrier.TLS, Proxied: true})
)

// ListEndpoints returns a list of one endpoint or more.
func ListEndpoints(first Endpoint, others ...Endpoint) Endpoints {
	return endpointsOf(encodeEndpoints(first) + encodeEndpoints(others...))
}

// UsualEndpoints returns quic and tls at the relay's own address, or tls alone
// behind a reverse proxy, which quic cannot cross. These two lists take no room in an entry.
func UsualEndpoints(behindProxy bool) Endpoints {
	if behindProxy {
		return proxiedEndpoints
	}
	return Endpoints{}
}

func (l Endpoints) usual() bool { return l == Endpoints{} || l == proxiedEndpoints }

// size returns how many bytes the list adds to a relay's entry.
func (l Endpoints) size() int {
	if l.usual() {
		return 0
	}
	return 1 + len(l.encoded)
}

// endpointsOf gives equal lists equal values.
func endpointsOf(encoded string) Endpoints {
	if encoded == directEncoding {
		return Endpoints{}
	}
	return Endpoints{encoded}
}

func encodeEndpoints(list ...Endpoint) string {
	var b cryptobyte.Builder
	for _, e := range list {
		b.AddUint8(uint8(e.Kind))
		b.AddUint8LengthPrefixed(e.add)
	}
	return string(b.BytesOrPanic())
}

func (e Endpoint) add(b *cryptobyte.Builder) {
	var flags uint8
	if e.Proxied {
		flags |= endpointProxied
	}
	if e.Addr.IsValid() {
		flags |= endpointElsewhere
	}
	if e.Hop != "" {
		flags |= endpointAtHop
	}
	b.AddUint8(flags)
	if e.Addr.IsValid() {
		addAddr(b, e.Addr)
	}
	if e.Hop != "" {
		addShort(b, e.Hop)
	}
}

func (e *Endpoint) read(s *cryptobyte.String) bool {
	var rest cryptobyte.String
	var flags uint8
	if !s.ReadUint8((*uint8)(&e.Kind)) || !s.ReadUint8LengthPrefixed(&rest) || !rest.ReadUint8(&flags) {
		return false
	}
	e.Proxied = flags&endpointProxied != 0
	if flags&endpointElsewhere != 0 && !readAddr(&rest, &e.Addr) {
		return false
	}
	return flags&endpointAtHop == 0 || readShort(&rest, &e.Hop)
}

// decode takes an encoded list, and reports whether it is well formed.
func (l *Endpoints) decode(encoded string) bool {
	for s := cryptobyte.String(encoded); !s.Empty(); {
		if !new(Endpoint).read(&s) {
			return false
		}
	}
	*l = endpointsOf(encoded)
	return encoded != "" && len(encoded) <= math.MaxUint8
}

// MarshalBinary returns the list as it travels.
func (l Endpoints) MarshalBinary() ([]byte, error) { return []byte(l.encoding()), nil }

// UnmarshalBinary undoes MarshalBinary.
func (l *Endpoints) UnmarshalBinary(p []byte) error {
	if !l.decode(string(p)) {
		return errMalformed
	}
	return nil
}

// MarshalText writes the list in base64.
func (l Endpoints) MarshalText() ([]byte, error) {
	return base64.StdEncoding.AppendEncode(nil, []byte(l.encoding())), nil
}

// UnmarshalText undoes MarshalText.
func (l *Endpoints) UnmarshalText(text []byte) error {
	p, err := base64.StdEncoding.DecodeString(string(text))
	if err != nil {
		return errMalformed
	}
	return l.UnmarshalBinary(p)
}

func (l Endpoints) encoding() string {
	if l.encoded == "" {
		return directEncoding
	}
	return l.encoded
}

// listed yields all of r's endpoints with their addresses, even those of unknown kinds.
func (r *Relay) listed() iter.Seq[Endpoint] {
	return func(yield func(Endpoint) bool) {
		for s := cryptobyte.String(r.Endpoints.encoding()); !s.Empty(); {
			e := Endpoint{Addr: r.Addr}
			if !e.read(&s) || !yield(e) {
				return
			}
		}
	}
}

// Offered yields those of r's endpoints whose kinds this release knows, each with its address.
func (r *Relay) Offered() iter.Seq[Endpoint] {
	return func(yield func(Endpoint) bool) {
		for e := range r.listed() {
			if e.Kind.Known() && !yield(e) {
				return
			}
		}
	}
}

// Endpoint returns the first that r offers of a kind.
func (r *Relay) Endpoint(kind carrier.Kind) (Endpoint, bool) {
	for e := range r.Offered() {
		if e.Kind == kind {
			return e, true
		}
	}
	return Endpoint{}, false
}

// Proxied reports whether a reverse proxy or a CDN answers at r.Addr.
func (r *Relay) Proxied() bool {
	for e := range r.Offered() {
		if e.Proxied && e.Addr == r.Addr {
			return true
		}
	}
	return false
}

// ByAddress returns an entry for each address at which one of the relays offers a known kind,
// with only the endpoints at that address. Routes, blocks and freezes go by address, so a client chooses among these.
func ByAddress(relays []Relay) (entries []Relay) {
	for _, r := range relays {
		var addrs []netip.AddrPort
		at := map[netip.AddrPort][]Endpoint{}
		for e := range r.Offered() {
			if !slices.Contains(addrs, e.Addr) {
				addrs = append(addrs, e.Addr)
			}
			at[e.Addr] = append(at[e.Addr], Endpoint{Kind: e.Kind, Proxied: e.Proxied, Hop: e.Hop})
		}
		for _, addr := range addrs {
			r.Addr, r.Endpoints = addr, endpointsOf(encodeEndpoints(at[addr]...))
			entries = append(entries, r)
		}
	}
	return entries
}
