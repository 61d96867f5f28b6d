package nodefile

import (
	"crypto/rand"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/cover/identity"
	"larchway.example/larchway/internal/fleet"
)

// FirstSecret returns the secret with which the relay of this seed begins.
func FirstSecret(nodeSeed [32]byte) carrier.Secret {
	key := fleet.DeriveKey(nodeSeed, "relay secret")
	return carrier.Secret(key[:])
}

// CoverSeed derives a relay's generated name, site and certificate. They change
// with its secret, so its record alone tells a relay what to look like.
func CoverSeed(nodeSeed [32]byte, secret carrier.Secret) identity.Seed {
	if secret == FirstSecret(nodeSeed) {
		return fleet.DeriveKey(nodeSeed, "cover")
	}
	return fleet.DeriveKey(nodeSeed, fmt.Sprintf("cover %x", secret[:]))
}

// CoverSeed returns the seed of a relay's generated site and certificate.
func (n *Node) CoverSeed() identity.Seed {
	return CoverSeed(n.grant.Credentials.Seed, n.Record.Relay.Secret)
}

// NameIsMadeUp reports whether a relay's server name is generated, and not the operator's choice.
func (n *Node) NameIsMadeUp() bool {
	name := n.Record.Relay.ServerName
	return name == n.grant.MadeUpName || name == n.CoverSeed().Name()
}

// ErrDelegationVoid marks a relay whose record the authority has signed again since its delegations.
var ErrDelegationVoid = errors.New(`it has no leave to move from its latest record: "larchway node set" signs that`)

// MayMove returns nil if the relay's delegations hold.
func (n *Node) MayMove() error {
	switch {
	case len(n.Delegations) == 0:
		return errors.New("it has no spare address and no hook")
	case n.Delegations[0].Revision != n.Record.Granted():
		return ErrDelegationVoid
	case n.Record.Moves == math.MaxUint16:
		return errors.New(`it has made all the moves that one record allows: "larchway node set" signs another`)
	}
	return nil
}

// Spares returns the spare addresses that the relay has yet to use. They are
// taken in order and before any from the hook, so its address says which those are.
func (n *Node) Spares() (spares []netip.AddrPort) {
	for _, d := range n.Delegations {
		if d.Range.IsSingleIP() {
			spares = append(spares, netip.AddrPortFrom(d.Range.Addr(), d.Port))
		}
	}
	if n.Record.Moves > 0 {
		return SparesAfter(spares, n.Addr())
	}
	return spares
}

// Ranges returns those in which the addresses from the relay's hook may lie.
func (n *Node) Ranges() (ranges []netip.Prefix) {
	for _, d := range n.Delegations {
		if !d.Range.IsSingleIP() {
			ranges = append(ranges, d.Range)
		}
	}
	return ranges
}

// SparesAfter returns those of a relay's spares that are left once it has moved to addr.
func SparesAfter(spares []netip.AddrPort, addr netip.AddrPort) []netip.AddrPort {
	if i := slices.Index(spares, addr); i >= 0 {
		return spares[i+1:]
	}
	return nil
}

// Move signs the relay's move to addr, and returns the relay as it is there: with
// a new secret, and with a new name and key if those are generated.
func (n *Node) Move(addr netip.AddrPort) (*Node, error) {
	if err := n.MayMove(); err != nil {
		return nil, err
	}
	i := slices.IndexFunc(n.Delegations, func(d *fleet.Delegation) bool { return d.Covers(addr) })
	if i < 0 || addr == n.Addr() {
		return nil, fmt.Errorf("%s is not a new address within the ranges of --move-within", addr)
	}
	seed, entry := n.grant.Credentials.Seed, *n.Record.Relay
	entry.Addr = addr
	rand.Read(entry.Secret[:])
	if cover := CoverSeed(seed, entry.Secret); !n.OwnCertificate() {
		entry.Pin = cover.Pin()
		if n.NameIsMadeUp() {
			entry.ServerName = cover.Name()
		}
	}
	record, err := fleet.MoveSigner(seed).SignMove(n.Delegations[i], n.Record.Moves+1, entry)
	if err != nil {
		return nil, err
	}
	return n.Updated(record, nil)
}

// FormerNames returns the server names that earlier invites may have for a relay.
// It has none once it has moved to another secret, or a scan with a burned name would find it.
func (n *Node) FormerNames() []string {
	if names := n.grant.FormerNames; len(names) > 0 && names[0] == n.CoverSeed().Name() {
		return names[1:]
	}
	return nil
}
