package fleet

import (
	"cmp"
	"errors"
	"fmt"
	"net/netip"
	"regexp"

	"golang.org/x/crypto/cryptobyte"

	"larchway.example/larchway/internal/carrier"
)

const (
	flagProxied = 1 << iota // stands for proxiedEndpoints
	flagPinned
	flagCDNHost
	flagEndpoints // the entry ends with a list of them
)

// A Relay is what a client needs to dial one relay.
type Relay struct {
	ID NodeID
	// Revision is that of the record that this entry came from. An invite of
	// format 1 keeps only the latest among its entries, and gives it to them all.
	Revision uint64

	// Addr is the relay's own address, by which the fleet knows it.
	Addr      netip.AddrPort
	Endpoints Endpoints `json:",omitzero"`

	Secret      carrier.Secret
	Pin         carrier.Pin // zero verifies the certificate in the ordinary way
	ServerName  string
	Fingerprint carrier.Fingerprint
	Padding     carrier.Padding
	CDNHost     string // as in carrier.Target
}

// Target returns how to open a carrier of one kind to r: at its endpoint of that kind, or else at its own address.
func (r *Relay) Target(kind carrier.Kind) carrier.Target {
	e, _ := r.Endpoint(kind)
	return carrier.Target{
		Addr: cmp.Or(e.Addr, r.Addr), Kind: kind, Secret: r.Secret, Pin: r.Pin, BehindProxy: e.Proxied && e.Hop == "",
		ServerName: r.ServerName, CDNHost: r.CDNHost, Fingerprint: r.Fingerprint, Padding: r.Padding,
	}
}

var hostPattern = regexp.MustCompile(`^([a-z0-9]([a-z0-9-]{0,61}[a-z0-9])?\.)*[a-z]([a-z0-9-]{0,61}[a-z0-9])?$`)

// maxServerName keeps an account's list of relays within the notes that carry it.
const maxServerName = 128

func (r *Relay) validate() error {
	return errors.Join(checkAddr(r.Addr), r.checkServerName(), r.checkCDNHost(), r.checkEndpoints())
}

// checkServerName also takes the IP address that a certificate is for. A hello then has no name.
func (r *Relay) checkServerName() error {
	if ip, err := netip.ParseAddr(r.ServerName); err == nil && ip.Unmap().WithZone("").String() == r.ServerName {
		return nil
	}
	return CheckServerName(r.ServerName)
}

func (r *Relay) checkEndpoints() error {
	if r.Endpoints.usual() {
		return nil
	}
	if len(r.ServerName)+len(r.CDNHost)+r.Endpoints.size() >= maxServerName {
		return errors.New("the relay's endpoints and names are too long together")
	}
	for e := range r.listed() {
		if err := checkAddr(e.Addr); err != nil {
			return err
		}
	}
	return nil
}

func (r *Relay) checkCDNHost() error {
	switch {
	case r.CDNHost == "":
	case !hostPattern.MatchString(r.CDNHost):
		return fmt.Errorf("CDN host %q: it must be a host name, such as www.example.org", r.CDNHost)
	case len(r.ServerName)+len(r.CDNHost) >= maxServerName:
		return fmt.Errorf("the server name and the CDN host must have under %d characters together", maxServerName)
	}
	return nil
}

// add leaves out Revision, which the enclosing record or invite holds.
func (r *Relay) add(b *cryptobyte.Builder) {
	var flags uint8
	if r.Endpoints == proxiedEndpoints {
		flags |= flagProxied
	}
	if !r.Endpoints.usual() {
		flags |= flagEndpoints
	}
	if r.Pin != (carrier.Pin{}) {
		flags |= flagPinned
	}
	if r.CDNHost != "" {
		flags |= flagCDNHost
	}
	b.AddUint16(r.ID)
	b.AddUint8(flags)
	b.AddUint8(uint8(r.Fingerprint))
	b.AddUint8(uint8(r.Padding))
	addAddr(b, r.Addr)
	addShort(b, r.ServerName)
	b.AddBytes(r.Secret[:])
	if flags&flagPinned != 0 {
		b.AddBytes(r.Pin[:])
	}
	if flags&flagCDNHost != 0 {
		addShort(b, r.CDNHost)
	}
	if flags&flagEndpoints != 0 {
		addShort(b, r.Endpoints.encoded)
	}
}

func (r *Relay) read(s *cryptobyte.String) bool {
	var flags uint8
	ok := s.ReadUint16(&r.ID) && s.ReadUint8(&flags) && s.ReadUint8((*uint8)(&r.Fingerprint)) &&
		s.ReadUint8((*uint8)(&r.Padding)) && readAddr(s, &r.Addr) && readShort(s, &r.ServerName) && s.CopyBytes(r.Secret[:])
	if !ok {
		return false
	}
	if flags&flagPinned != 0 && !s.CopyBytes(r.Pin[:]) {
		return false
	}
	if flags&flagCDNHost != 0 && !readShort(s, &r.CDNHost) {
		return false
	}
	if flags&flagEndpoints == 0 {
		r.Endpoints = UsualEndpoints(flags&flagProxied != 0)
		return true
	}
	var list string
	return readShort(s, &list) && r.Endpoints.decode(list)
}
