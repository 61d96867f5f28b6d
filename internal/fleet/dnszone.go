package fleet

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"golang.org/x/crypto/cryptobyte"
)

const forDNSZone purpose = "dns zone"

const (
	// NameServerPool has the relays that answer for the DNS zone. Anybody can look their addresses up, so no account may be in it.
	NameServerPool = "dns:zone"
	// MaxDNSZone is the longest name of a zone with which an answer still fits in 512 bytes.
	MaxDNSZone = 56
)

// A DNSZone is where clients may ask for advice in an outage. The authority signs it, so that a seized
// exit cannot mark clients with a name of its choosing:
//
//	serial (8) | port (2) | name
type DNSZone struct {
	Serial uint64 // above that of every earlier one
	Name   string // in lower case with no final dot, or empty once the zone is withdrawn
	Port   uint16 // on which its name servers listen
}

// CheckDNSZone says why a name cannot be a zone's.
func CheckDNSZone(name string) error {
	_, notAddress := netip.ParseAddr(name)
	if len(name) > MaxDNSZone || !hostPattern.MatchString(name) || !strings.Contains(name, ".") || notAddress == nil {
		return fmt.Errorf("zone %q: it must be a domain of at most %d characters, such as t.example.org", name, MaxDNSZone)
	}
	return nil
}

// SignDNSZone signs a zone whose name is empty, or one that CheckDNSZone accepts.
func (s Signer) SignDNSZone(z DNSZone) []byte {
	return s.sign(forDNSZone, func(b *cryptobyte.Builder) {
		b.AddUint64(z.Serial)
		b.AddUint16(z.Port)
		b.AddBytes([]byte(z.Name))
	})
}

// VerifyDNSZone returns a zone if the authority has signed it.
func (k PublicKey) VerifyDNSZone(signed []byte) (DNSZone, error) {
	body, err := k.open(forDNSZone, signed)
	if err != nil {
		return DNSZone{}, err
	}
	var z DNSZone
	if !body.ReadUint64(&z.Serial) || !body.ReadUint16(&z.Port) {
		return DNSZone{}, forDNSZone.wrap(errMalformed)
	}
	z.Name = string(body)
	return z, nil
}

// Pools returns those that have an active relay, in no order.
func (ro *Roster) Pools() []string { return slices.Collect(maps.Keys(ro.relays)) }
