// Package testbed builds a whole network on one machine, for tests, benchmarks
// and the demo.
//
// A [Network] is the bare wiring, on which any program can run:
//
//	subscribers ── middlebox ── router ── relays, exits, the origin
//
// A [Bed] is a Network with Larchway on it, each node a real process that is
// set up by the documented commands alone, so it runs older builds too.
//
// Call the methods that change a network or its nodes from one goroutine at a
// time. Hosts and the middlebox are safe for concurrent use.
package testbed

import (
	"errors"
	"fmt"
	"net/netip"
	"os"
	"path/filepath"
	"slices"
	"sync"

	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/control"
	"larchway.example/larchway/internal/lab/origin"
)

// An Attachment is how the middlebox gets at the packets.
type Attachment string

// The attachments.
const (
	TUN     Attachment = "tun"     // namespaces joined by TUN devices; needs root on Linux
	Direct  Attachment = "direct"  // namespaces joined by veth pairs: the middlebox sees nothing
	Sockets Attachment = "sockets" // a proxy on loopback, which cannot lose TCP segments
)

// The files that a network writes in its folder.
const (
	MiddleboxLog = "middlebox.jsonl"
	HistoryFile  = "history.jsonl"
)

// NetworkConfig describes a network.
type NetworkConfig struct {
	Policy     middlebox.Policy // from middlebox.Parse
	Seed       uint64
	Attachment Attachment // TUN if empty
	Relays     int        // 12 if zero
	// Phones makes each subscriber a phone: its client runs as an ordinary user, and
	// its kernel sends by CUBIC and lets no program choose BBR. It needs namespaces.
	Phones bool
	// Crowded is for many more nodes than cores. It gives them few threads each, has
	// the kernel run the middlebox first, then servers, then clients, and lets
	// packets and timers be a millisecond late.
	Crowded bool
	// Dir gets the logs and the nodes' files, and must be empty or missing.
	// Without one they go to a temporary folder, which Close removes.
	Dir string
	// OnEvent, if set, hears the middlebox's log. It must not block or call the middlebox.
	OnEvent func(middlebox.Event)
}

// Subscriber returns the address that the nth, counting from 1, will have with the TUN attachment.
func (c NetworkConfig) Subscriber(n int) netip.Addr {
	return c.Policy.Spread(zoneAddr(subscriberZone, n), n)
}

// A Site is where a relay, or another tunnel's server, runs.
type Site struct {
	*Host
	Public netip.AddrPort // what subscribers dial
	Listen netip.AddrPort // what the server binds; it differs only with Sockets
}

// A Network is hosts on both sides of a middlebox, with a lab origin running.
type Network struct {
	Dir     string
	Box     *middlebox.Box
	Control string          // the address of the middlebox's control API; empty with Direct
	History *history.Writer // has the middlebox's, the origin's and the clients' records; add the load's
	Sites   []Site

	OriginHost *Host
	Origin     *origin.Server

	wiring      wiring
	hostCount   [zones]int
	subscribers sync.Map // a first address to a name, for the history

	mu       sync.Mutex
	cleanups []func() error
}

// A zone is a kind of host, with a range of addresses of its own.
type zone int

const (
	relayZone zone = iota
	exitZone
	originZone
	subscriberZone
	zones
)

// wiring is what differs between attachments.
type wiring interface {
	// connect gives h, the i-th host of a zone, its address and its link.
	connect(h *Host, z zone, i int) error
	// attach puts the middlebox in place. Subscribers are connected after it.
	attach(*middlebox.Box) error
	// publish makes s.Public reachable through the middlebox, and sets s.Listen.
	publish(s *Site) error
	// spare returns another public address that leads to a site.
	spare(s Site) (netip.AddrPort, error)
	// destinations covers the origin's addresses.
	destinations() []netip.Prefix
	close() error
}

// NewNetwork builds a network with no subscriber yet.
func NewNetwork(c NetworkConfig) (*Network, error) {
	n := new(Network)
	if err := n.build(c); err != nil {
		return nil, errors.Join(err, n.Close())
	}
	return n, nil
}

func (n *Network) build(c NetworkConfig) (err error) {
	if c.Relays == 0 {
		c.Relays = 12
	}
	if c.Relays < 0 || c.Policy.MTU == 0 {
		return errors.New("a network needs relays, and a policy from middlebox.Parse")
	}
	if c.Policy.HasTCPBoxes() && (c.Attachment == Direct || c.Attachment == Sockets) {
		return middlebox.ErrNeedsPackets
	}
	switch c.Attachment {
	case TUN, Direct, "":
		n.wiring, err = newRouter(c)
	case Sockets:
		n.wiring, err = n.newLoopback()
	default:
		err = fmt.Errorf("unknown attachment %q: choose tun, direct or sockets", c.Attachment)
	}
	if err != nil {
		return err
	}
	n.onClose(n.wiring.close)
	if c.Crowded {
		n.rankSelf()
	}
	if err := n.makeDir(c.Dir); err != nil {
		return err
	}
	for range c.Relays {
		if _, err := n.newSite(); err != nil {
			return err
		}
	}
	if err := n.startMiddlebox(c); err != nil {
		return err
	}
	for i := range n.Sites {
		if err := n.wiring.publish(&n.Sites[i]); err != nil {
			return err
		}
	}
	return n.startOrigin()
}

func (n *Network) makeDir(dir string) (err error) {
	// The control socket's path must be short, so it never goes in dir.
	temp, err := os.MkdirTemp("", "larchway-")
	if err != nil {
		return err
	}
	n.onClose(func() error { return os.RemoveAll(temp) })
	n.Dir, n.Control = temp, filepath.Join(temp, "control")
	if dir == "" {
		return nil
	}
	if old, _ := os.ReadDir(dir); len(old) > 0 {
		return fmt.Errorf("%s is not empty", dir)
	}
	n.Dir, err = filepath.Abs(dir)
	if err != nil {
		return err
	}
	return os.MkdirAll(dir, 0o700)
}

func (n *Network) startMiddlebox(c NetworkConfig) (err error) {
	n.History, err = history.Create(filepath.Join(n.Dir, HistoryFile))
	if err != nil {
		return err
	}
	n.onClose(n.History.Close)
	log, err := middlebox.CreateLog(filepath.Join(n.Dir, MiddleboxLog))
	if err != nil {
		return err
	}
	n.onClose(log.Close)
	config := middlebox.Config{Policy: c.Policy, Seed: c.Seed, Log: func(ev middlebox.Event) {
		log.Add(ev)
		record := ev.Record()
		if name, ok := n.subscribers.Load(ev.Subscriber); ok {
			record.Client = name.(string)
		}
		n.History.Add(record)
		if c.OnEvent != nil {
			c.OnEvent(ev)
		}
	}}
	if r, ok := n.wiring.(*router); ok {
		config.Neighbours = r.neighbours.replace
	} else {
		config.StandsFor443 = func(netip.AddrPort) bool { return true }
	}
	for _, s := range n.Sites {
		config.Relays = append(config.Relays, s.Public)
	}
	n.Box = middlebox.Start(config)
	n.onClose(func() error { n.Box.Close(); return nil })
	if c.Attachment == Direct {
		n.Control = "" // a fault would seem to work, and do nothing
		return nil
	}
	server, err := control.Serve(n.Control, n.Box)
	if err != nil {
		return err
	}
	n.onClose(server.Close)
	return n.wiring.attach(n.Box)
}

func (n *Network) startOrigin() (err error) {
	n.OriginHost, err = n.addHost("origin", originZone)
	if err != nil {
		return err
	}
	addr := n.OriginHost.Endpoint(8000).String()
	n.Origin, err = on(n.OriginHost, func() (*origin.Server, error) { return origin.Listen(addr, n.History) })
	if err != nil {
		return err
	}
	n.onClose(n.Origin.Close)
	return nil
}

// addHost names a host by a prefix and its number in the zone.
func (n *Network) addHost(prefix string, z zone) (*Host, error) {
	n.hostCount[z]++
	h := &Host{Name: fmt.Sprint(prefix, n.hostCount[z]), network: n}
	return h, n.wiring.connect(h, z, n.hostCount[z])
}

func (n *Network) newSite() (*Site, error) {
	h, err := n.addHost("r", relayZone)
	if err != nil {
		return nil, err
	}
	n.Sites = append(n.Sites, Site{Host: h, Public: h.Endpoint(443)})
	return &n.Sites[len(n.Sites)-1], nil
}

// AddSite adds a place for a relay, at an address never used before.
func (n *Network) AddSite() (Site, error) {
	s, err := n.newSite()
	if err != nil {
		return Site{}, err
	}
	err = n.wiring.publish(s)
	return *s, err
}

// AddServer adds a host beyond the middlebox, named e1, e2 and so on.
func (n *Network) AddServer() (*Host, error) { return n.addHost("e", exitZone) }

// AddSubscriber adds a host behind the middlebox, named u1, u2 and so on.
func (n *Network) AddSubscriber() (*Host, error) {
	h, err := n.addHost("u", subscriberZone)
	n.subscribers.Store(h.Addr, h.Name)
	return h, err
}

func (n *Network) onClose(f func() error) {
	n.mu.Lock()
	defer n.mu.Unlock()
	n.cleanups = append(n.cleanups, f)
}

// Close kills every process and completes the logs. The middlebox's and the
// origin's counters can still be read, and a second Close does nothing.
func (n *Network) Close() (err error) {
	if n.Box != nil {
		n.Box.Close() // so that the log does not show the teardown
	}
	n.mu.Lock()
	cleanups := n.cleanups
	n.cleanups = nil
	n.mu.Unlock()
	for _, f := range slices.Backward(cleanups) {
		err = errors.Join(err, f())
	}
	return err
}
