// Package names makes every decision of the client's about names.
//
// With a device, it answers the applications' DNS queries (answer.go), most of them
// with a stand-in address that only means "this name" (standin.go). It keeps a search
// list from taking a name past its rule (search.go). With or without a device, it looks up
// the names that go direct (direct.go), around any forwarder that would lead back into
// the device (forwarder.go).
//
// It knows no operating system. What differs between them comes in as Resolver's fields.
package names

import (
	"context"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"golang.org/x/sync/singleflight"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// A Resolver is safe for concurrent use once its exported fields are set. All are optional.
type Resolver struct {
	// Rules are those by which traffic is routed.
	Rules *rules.Set
	// Exit looks up names that are tunnelled. Without it, each is taken to exist.
	Exit Exit
	// Connected reports whether the tunnel works, so that the silence of Exit is no outage.
	Connected func() bool
	// DNS takes the queries that would otherwise get stand-ins.
	DNS netip.AddrPort
	// Services takes the queries for SRV, NAPTR, TXT and MX records, if DNS is not set. Without either they are refused.
	Services netip.AddrPort
	// RealAddresses has the exit look up every name that would otherwise get a stand-in. A UDP
	// socket then shows one port to a server that it knows by two names, whatever they are. It is
	// off because the first connection to each name then waits a round trip longer. Turn it on for a
	// program that compares addresses or passes them on. A machine with guests always does so. See journal/one-resolver.md.
	RealAddresses bool

	// Settings returns the search list and the servers of the system's resolver, as they are now.
	Settings func() dnsstub.Settings
	// System looks up a name that ends with a dot, outside the tunnel. The default is the standard library.
	System func(ctx context.Context, name string) ([]netip.Addr, error)
	// Bypass takes the place of System where the system's own queries would come to the device.
	Bypass Bypass
	// LANs is set on a machine that may forward for other hosts.
	LANs LANs

	standIns standIns
	guesses  guesses
	siblings siblings
	early    atomic.Int32 // see maxEarly
	searches singleflight.Group
	probes   sync.Map // of each probe's name, to its *probe

	mu      sync.Mutex
	checks  recent.Map[checkKey, *check]
	running map[bool]chan struct{} // checks, by whether they are direct
	// unanswered has the names that were passed to a resolver, which has not answered since.
	unanswered recent.Map[string, time.Time]
	failures   recent.Map[netip.AddrPort, failure] // of the servers outside the tunnel
	wereNear   recent.Map[string, struct{}]
}

// Exit is the part of *client.Client that tells of the exit.
type Exit interface {
	LookUp(ctx context.Context, name string) ([]netip.Addr, error)
	ExitReachesIPv6() bool
}

// A Bypass is a machine's real network, as it is now, while a device has all its traffic.
type Bypass interface {
	// Exempt keeps a socket out of the device.
	Exempt(network, address string, c syscall.RawConn) error
	// IsOwn, IsGuest and IsOfTheNetwork report whether an address is the machine's, that of a host
	// whose traffic comes to the device, or that of a neighbour or of a resolver which the network gave.
	IsOwn(netip.Addr) bool
	IsGuest(netip.Addr) bool
	IsOfTheNetwork(netip.Addr) bool
	// Upstreams returns the servers that the machine's own forwarder would ask for a name, if it tells.
	Upstreams(name string) []netip.AddrPort
	// Providers returns the servers on other hosts that this forwarder knows, even if it would ask none of them.
	Providers() []netip.AddrPort
	// Meant returns the server that a query was meant for, given the one that the device saw it sent to.
	Meant(seen netip.AddrPort) netip.AddrPort
	// Sender returns the guest that sent a packet, whose source the machine's NAT may have changed.
	Sender(network string, src, dst netip.AddrPort) netip.Addr
}

// LANs are the networks that a machine reaches outside the device. Its firewall decides which
// of them a guest may reach, and sees only what the guest itself sends there.
type LANs interface {
	HasGuests() bool
	// IsNear reports whether an address is that of another host on one of them.
	IsNear(netip.Addr) bool
}

// KeepStandIns lets stand-ins outlast a restart, in a file that is sealed with a key
// of 32 bytes. Call it before any query, and Close after the last.
func (r *Resolver) KeepStandIns(path string, key []byte) error { return r.standIns.keepIn(path, key) }

// ServeNoWindows takes all stand-ins from a range that Windows refuses. It is so large that they
// seldom come again or are guessed, with no file to keep and no guest to tell apart. Call it before any query.
func (r *Resolver) ServeNoWindows() { r.standIns.spareOnly = true }

// KeepPlace notes in a folder how far through their range the stand-ins have come, and goes on from
// there. A run that knows nothing else of the last, as after a reboot, would otherwise give out
// addresses that programs still hold for other names. Call it before any query.
func (r *Resolver) KeepPlace(stateDir string) { r.standIns.keepPlaceIn(stateDir) }

// Withhold keeps addresses from becoming stand-ins. Give it the machine's own subnets, since a
// guest's packets to those never come to the device. Call it after KeepStandIns. Each call replaces the last.
func (r *Resolver) Withhold(subnets ...netip.Prefix) { r.standIns.withhold(subnets) }

// Close finishes with the files of KeepStandIns and KeepPlace.
func (r *Resolver) Close() { r.standIns.close() }

// rule returns what is done with a destination, and whether a rule says so.
func (r *Resolver) rule(to dest.Addr) (action rules.Action, hasRule bool) {
	if r.Rules == nil {
		return rules.Tunnel, false
	}
	return r.Rules.Find(to)
}

func (r *Resolver) ruleFor(name string) (action rules.Action, hasRule bool) {
	return r.rule(dest.Addr{Name: name})
}

// tunnelsOnlySome reports whether an address with no rule would go direct. A name
// that is to be tunnelled must then never turn into its real address.
func (r *Resolver) tunnelsOnlySome() bool { return r.Rules != nil && r.Rules.Default != rules.Tunnel }

func (r *Resolver) settings() dnsstub.Settings {
	if r.Settings == nil {
		return dnsstub.Settings{Dots: 1}
	}
	return r.Settings()
}
