package gateway

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/names"
)

var errFenced = errors.New("a gateway's device cannot reach the gateway's machine or its networks")

// subnetsLast is how long the machine's addresses are trusted. To ask for them takes too long for each datagram.
const subnetsLast = time.Second

var (
	// notPublic has what netip.Addr takes for public although it leads into the provider's network or the machine itself.
	notPublic = []netip.Prefix{netip.MustParsePrefix("0.0.0.0/8"), netip.MustParsePrefix("100.64.0.0/10"), netip.MustParsePrefix("64:ff9b:1::/48")}
	nat64     = netip.MustParsePrefix("64:ff9b::/96")
)

// A fence keeps devices' direct traffic from the gateway's machine and its networks. A direct
// connection is the gateway's own, and so would pass any firewall that trusts this machine.
type fence struct {
	list func() ([]net.Addr, error) // of the machine's addresses

	mu      sync.Mutex
	subnets []netip.Prefix
	readAt  time.Time
}

// around restricts the network outside the tunnel.
func (f *fence) around(direct front.Direct) front.Direct {
	byRule := direct.Permit
	direct.Permit = func(ctx context.Context, to dest.Addr, addr netip.Addr) error {
		if err := byRule(ctx, to, addr); err != nil {
			return err
		}
		return f.check(addr)
	}
	return direct
}

func (f *fence) check(addr netip.Addr) error {
	addr = addr.WithZone("").Unmap()
	if nat64.Contains(addr) {
		addr, _ = netip.AddrFromSlice(addr.AsSlice()[12:])
	}
	if !addr.IsGlobalUnicast() || addr.IsPrivate() || names.IsStandIn(addr) {
		return errFenced
	}
	subnets, err := f.ownSubnets()
	if err != nil {
		return err
	}
	holds := func(p netip.Prefix) bool { return p.Contains(addr) }
	if slices.ContainsFunc(notPublic, holds) || slices.ContainsFunc(subnets, holds) {
		return errFenced
	}
	return nil
}

func (f *fence) ownSubnets() ([]netip.Prefix, error) {
	f.mu.Lock()
	defer f.mu.Unlock()
	if time.Since(f.readAt) < subnetsLast {
		return f.subnets, nil
	}
	addrs, err := f.list()
	if err != nil {
		return nil, err
	}
	f.subnets, f.readAt = nil, time.Now()
	for _, addr := range addrs {
		if subnet, err := netip.ParsePrefix(addr.String()); err == nil {
			f.subnets = append(f.subnets, subnet)
		}
	}
	return f.subnets, nil
}
