// Package gateway serves devices that have only a stock WireGuard app, and carries their traffic in one client's session.
//
// Each device gets a network stack, a resolver and limits of its own, as if it ran the client itself. No packet
// passes between two stacks, so devices can neither reach each other nor learn each other's sites. See journal/gateway.md.
package gateway

import (
	"bytes"
	"context"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"path/filepath"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	wireguard "golang.zx2c4.com/wireguard/device"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/names"
)

const (
	// reloadEvery is how often the registry is read, which other commands change.
	reloadEvery = time.Second
	// lastPackets is how long WireGuard gets to send the resets of ended connections. It cannot be asked to flush.
	lastPackets = 100 * time.Millisecond

	// A device's queue holds a burst as large as its uploads' windows usually are.
	deviceQueue, sharedQueue = 1024, 256
)

// A Gateway is a WireGuard port and the devices behind it.
type Gateway struct {
	dir       string
	routing   core.Config
	home      *home
	bind      *bind
	wireguard *wireguard.Device
	toDevices *pipeEnd
	running   sync.WaitGroup

	// Only Open and Serve use these.
	key         []byte
	complaint   string            // the last one about the registry
	secret      []byte            // for the rolls, or nil
	stranded    []*member         // those that the last run left waiting
	whereabouts map[string]string // as they were last stored

	mu      sync.Mutex
	members map[netip.Addr]*member // by each of their addresses
	// start runs a member's stack. It is nil outside Serve.
	start func(*member)
}

// A member is a listed device. It has a stack from its first packet on.
type member struct {
	Device
	pipe *pipeEnd
	stop func() // returns once its connections have been reset
}

// Open listens for the devices that a state folder lists. Their traffic is routed as routing says,
// and never directly to this machine or its networks. Call Serve next, and Close last.
func Open(ctx context.Context, dir string, listen netip.AddrPort, routing core.Config) (*Gateway, error) {
	registry, err := Load(dir)
	if errors.Is(err, fs.ErrNotExist) {
		err = Change(ctx, dir, func(created *Registry) error {
			registry = created
			return nil
		})
	}
	if err != nil {
		return nil, err
	}
	routing.Services = names.OpenResolver
	g := &Gateway{dir: dir, routing: routing, home: newHome(), bind: &bind{addr: listen.Addr()}, members: map[netip.Addr]*member{}}
	g.holdSecret(ctx)
	g.toDevices = newPipeEnd(sharedQueue, conn.IdealBatchSize, g.receive)
	// Its log would have the devices' addresses.
	g.wireguard = wireguard.NewDevice(g.toDevices, g.bind, wireguard.NewLogger(wireguard.LogLevelSilent, ""))
	if err := g.listen(listen.Port(), registry); err != nil {
		g.Close()
		return nil, fmt.Errorf("serving WireGuard on %v: %w", listen, err)
	}
	routing.Log.Printf("WireGuard on %v, for %d of at most %d devices", listen, len(registry.Devices), MaxDevices)
	return g, nil
}

func (g *Gateway) listen(port uint16, registry *Registry) error {
	if err := g.wireguard.IpcSet(fmt.Sprintf("listen_port=%d\n", port)); err != nil {
		return err
	}
	if err := g.apply(registry); err != nil {
		return err
	}
	g.recallStranded()
	return g.wireguard.Up()
}

// Serve carries the devices' traffic through c until ctx ends, and then resets their connections.
func (g *Gateway) Serve(ctx context.Context, c *client.Client) {
	g.setStart(func(m *member) { g.run(ctx, c, m) })
	g.startStranded()
	reload := time.NewTicker(reloadEvery)
	defer reload.Stop()
	for ctx.Err() == nil {
		select {
		case <-reload.C:
			g.reload()
			g.noteWhereabouts()
		case <-ctx.Done():
		}
	}
	g.setStart(nil)
	g.running.Wait()
	time.Sleep(lastPackets)
}

// Close closes the port.
func (g *Gateway) Close() { g.wireguard.Close() }

func (g *Gateway) setStart(start func(*member)) {
	g.mu.Lock()
	defer g.mu.Unlock()
	g.start = start
}

// receive takes a packet from WireGuard, which has checked that its source is its sender's address.
func (g *Gateway) receive(p []byte) {
	source := sourceOf(p)
	g.mu.Lock()
	defer g.mu.Unlock()
	m := g.members[source]
	if m == nil {
		return
	}
	if m.pipe == nil && g.start != nil {
		g.start(m)
	}
	if m.pipe != nil {
		m.pipe.offer(p)
	}
}

func sourceOf(p []byte) (source netip.Addr) {
	if header.IPVersion(p) == header.IPv4Version {
		source, _ = netip.AddrFromSlice(header.IPv4(p).SourceAddressSlice())
	} else {
		source, _ = netip.AddrFromSlice(header.IPv6(p).SourceAddressSlice())
	}
	return source
}

// run starts a member's stack.
func (g *Gateway) run(ctx context.Context, c *client.Client, m *member) {
	ctx, cancel := context.WithCancel(client.WithUser(ctx, uint16(m.Number)))
	pipe, ended := newPipeEnd(deviceQueue, 1, g.toDevices.hand), make(chan struct{})
	m.pipe = pipe
	m.stop = func() {
		cancel()
		<-ended
	}
	g.running.Go(func() {
		defer close(ended)
		routing := g.routing
		routing.RollFile = g.rollOf(m)
		dir := filepath.Dir(routing.RollFile)
		_ = statefile.MakeDir(dir) // a device is served without it
		own := core.New(routing)
		own.Attach(c)
		remote := core.Remote{Packets: pipe, MTU: mtu, Dir: dir, RollKey: g.rollKeyOf(m), Fence: &fence{home: g.home}}
		if err := own.ServeRemote(ctx, remote); err != nil {
			g.routing.Log.Printf("the device %q is not served: %v", m.Name, err)
		}
	})
}

func (g *Gateway) reload() {
	registry, err := Load(g.dir)
	if err == nil {
		err = g.apply(registry)
	}
	if err == nil {
		g.complaint = ""
	} else if err.Error() != g.complaint {
		g.complaint = err.Error()
		g.routing.Log.Printf("the devices stay as they were: %v", err)
	}
}

// apply makes WireGuard's peers those that the registry lists.
func (g *Gateway) apply(registry *Registry) error {
	g.home.setEndpoints(registry.endpoints())
	var settings strings.Builder
	if !bytes.Equal(registry.Key, g.key) {
		fmt.Fprintf(&settings, "private_key=%x\n", registry.Key)
	}
	removed := g.dropUnlisted(registry.Devices)
	var stopping sync.WaitGroup // each can take seconds, if it has bytes on their way
	for _, m := range removed {
		if m.stop != nil {
			stopping.Go(m.stop)
		}
		fmt.Fprintf(&settings, "public_key=%x\nremove=true\n", m.PublicKey)
	}
	stopping.Wait()
	if slices.ContainsFunc(removed, func(m *member) bool { return m.stop != nil }) {
		time.Sleep(lastPackets)
	}
	var added []Device
	for _, d := range registry.Devices {
		if !g.knows(d) {
			added = append(added, d)
			fmt.Fprintf(&settings, "public_key=%x\nallowed_ip=%v/32\nallowed_ip=%v/128\n", d.PublicKey, d.Number.IPv4(), d.Number.IPv6())
		}
	}
	// A new device may have a removed one's addresses, and must get none of its packets.
	if err := g.wireguard.IpcSet(settings.String()); err != nil {
		return err
	}
	g.key = registry.Key
	g.admit(added)
	return nil
}

func (g *Gateway) knows(d Device) bool {
	g.mu.Lock()
	defer g.mu.Unlock()
	return g.members[d.Number.IPv4()] != nil
}

func (g *Gateway) admit(devices []Device) {
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, d := range devices {
		m := &member{Device: d}
		g.members[d.Number.IPv4()], g.members[d.Number.IPv6()] = m, m
	}
}

// dropUnlisted passes no more packets from the members that are not among devices, and returns them.
func (g *Gateway) dropUnlisted(devices []Device) (dropped []*member) {
	keys := map[Number][]byte{}
	for _, d := range devices {
		keys[d.Number] = d.PublicKey
	}
	g.mu.Lock()
	defer g.mu.Unlock()
	for _, m := range g.members {
		if !bytes.Equal(keys[m.Number], m.PublicKey) {
			delete(g.members, m.Number.IPv4())
			delete(g.members, m.Number.IPv6())
			dropped = append(dropped, m)
		}
	}
	return dropped
}
