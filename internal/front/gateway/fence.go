package gateway

import (
	"context"
	"errors"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front/names"
)

var errFenced = errors.New("a gateway's device cannot reach the gateway's machine or its networks")

const (
	// A router can be given a site's address, and a site that did not answer can come back.
	outsideLasts, doubtLasts = 2 * time.Minute, 5 * time.Second
	keptFindings             = 512
	// mostProbes bounds a device's sockets for them. A destination beyond it is in doubt.
	mostProbes = 128
)

// A fence keeps one device's direct traffic from the gateway's machine and its networks. A direct connection is the
// gateway's own, and so would pass any firewall that trusts this machine. See journal/gateway-fence.md.
//
// Devices do not share findings, since a quick one would show that another device had been there.
type fence struct {
	home   *home
	probes atomic.Int32 // under way

	mu       sync.Mutex
	findings recent.Map[netip.AddrPort, *finding]
}

// A finding is the result of probing a destination.
type finding struct {
	made    chan struct{} // closed once the rest is set
	outside bool
	expires time.Time
}

func (f *finding) isStale() bool {
	select {
	case <-f.made:
		return time.Now().After(f.expires)
	default:
		return false
	}
}

// Refuse implements core.Fence.
func (f *fence) Refuse(addr netip.Addr) error {
	addr = dest.BehindNAT64(addr.WithZone("").Unmap())
	if !dest.IsGlobal(addr) || names.IsStandIn(addr) || dest.Covers(f.home.networks.get().subnets, addr) {
		return errFenced
	}
	return nil
}

// IsOutside implements core.Fence.
func (f *fence) IsOutside(ctx context.Context, to netip.AddrPort) bool {
	if f.home.mayHave(dest.BehindNAT64(to.Addr().WithZone("").Unmap())) {
		return false
	}
	found := f.probe(to)
	if found == nil {
		return false
	}
	select {
	case <-found.made:
		return found.outside
	case <-ctx.Done():
		return false
	}
}

// probe returns a finding that is fresh, or is being made. It returns nil if too many are.
func (f *fence) probe(to netip.AddrPort) *finding {
	f.mu.Lock()
	defer f.mu.Unlock()
	if found, ok := f.findings.Get(to); ok && !found.isStale() {
		return found
	}
	if f.probes.Load() >= mostProbes {
		return nil
	}
	f.probes.Add(1)
	found := &finding{made: make(chan struct{})}
	f.findings.Put(to, found, keptFindings)
	go func() {
		defer close(found.made)
		defer f.probes.Add(-1)
		found.outside = liesBeyond(f.home.routers.get(), to)
		found.expires = time.Now().Add(doubtLasts)
		if found.outside {
			found.expires = time.Now().Add(outsideLasts)
		}
	}()
	return found
}
