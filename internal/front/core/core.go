// Package core is what every running client has, on any system: the rules, the
// resolver, the device if there is one, and the link in the state folder.
package core

import (
	"context"
	"errors"
	"log"
	"net/netip"

	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/client/system"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// Config says how traffic is routed.
type Config struct {
	Rules         *rules.Set
	DNS           netip.AddrPort // see names.Resolver
	Services      netip.AddrPort // likewise
	RealAddresses bool           // likewise
	HTTP3         bool           // see device.Server
	RollFile      string         // likewise
	Displaced     func()         // likewise
	// Guard, if set, restricts the network outside the tunnel.
	Guard func(front.Direct) front.Direct
	Log   *log.Logger
}

// A Core joins a client to its fronts. Its device is opened before the client is
// made, so that a device which cannot be had costs no dial.
type Core struct {
	config Config
	router *rules.Router
	names  *names.Resolver
	client *awaitedClient

	// These are set by OpenDevice.
	system system.System
	dev    tun.Device
	mtu    int
}

// New returns a Core with no device. Its tunnel has an outage until Attach.
func New(config Config) *Core {
	c := &Core{
		config: config,
		client: &awaitedClient{came: make(chan struct{})},
		router: &rules.Router{Rules: config.Rules},
		names:  &names.Resolver{Rules: config.Rules, DNS: config.DNS, Services: config.Services, RealAddresses: config.RealAddresses, Settings: dnsstub.System},
	}
	c.router.Tunnel, c.names.Exit = front.Tunnel{Client: c.client}, c.client
	c.names.Connected = func() bool { return carries(c.client.Status().State) }
	c.setDirect(front.SpareDescriptors, c.router.Permit)
	return c
}

// carries reports whether the tunnel works in a state, however well.
func carries(state report.State) bool {
	return state == report.Connected || state == report.NoStandby || state == report.Limited
}

// OpenDevice opens the system's device, and sets in config what keeps the
// client's own traffic out of it. If it succeeds, call Close.
func (c *Core) OpenDevice(ctx context.Context, sys system.System, config *client.Config) error {
	fd, mtu, err := sys.OpenDevice()
	if err != nil {
		return err
	}
	c.dev, err = device.Open(fd)
	if err != nil {
		return err
	}
	c.system, c.mtu, c.router.Searched = sys, mtu, true
	c.setDirect(front.Both(front.SpareDescriptors, sys.Protect), c.permit)
	c.names.Settings = func() dnsstub.Settings { return settingsOf(sys) }
	config.Control, config.DialResolver = front.Both(config.Control, sys.Protect), c.names.DialServer
	config.Resolvers = c.names.Servers

	key, path, err := sys.Secret(ctx)
	if err == nil && key != nil {
		err = c.names.KeepStandIns(path, key)
	}
	if err != nil {
		c.config.Log.Printf("after a restart, programs will have to look their names up again: %v", err)
	}
	if gateway, ok := sys.(Gateway); ok {
		c.names.Bypass, c.names.LANs = gateway, gateway
		c.names.KeepPlace(config.StateDir)
		c.names.Withhold(gateway.OwnSubnets()...)
	} else {
		c.names.Bypass = loneHost{sys}
		c.names.ServeNoWindows()
	}
	return nil
}

func (c *Core) setDirect(control front.Control, permit func(context.Context, dest.Addr, netip.Addr) error) {
	direct := front.Direct{Control: control, Permit: permit, LookUp: c.names.LookUpDirect}
	if c.config.Guard != nil {
		direct = c.config.Guard(direct)
	}
	c.router.Direct = direct
}

// Attach makes the Core carry its traffic through a client. It may come after Serve.
func (c *Core) Attach(to *client.Client) {
	c.client.attach(to)
}

// Router returns the network that applies the rules.
func (c *Core) Router() front.Network { return c.router }

// Network is Router for applications, which a device may have given stand-ins.
func (c *Core) Network() front.Network {
	if c.system == nil {
		return c.router
	}
	return c.names.Translating(c.router)
}

var (
	errStandIn    = errors.New("that is a stand-in, which means nothing outside the tunnel")
	errOwnMachine = errors.New("a guest cannot reach this machine's own services through the client")
	errNear       = errors.New("a guest must reach a private host by address, so that this machine's firewall can decide; give that address a direct rule")
)

// permit checks where a name has led. The client dials from this machine,
// and so would take a guest past the loopback interface and the firewall.
func (c *Core) permit(ctx context.Context, to dest.Addr, addr netip.Addr) error {
	switch err := c.router.Permit(ctx, to, addr); {
	case err != nil: // it will not be dialled from here, as a censor's forged address is not
		return err
	case names.IsStandIn(addr):
		return errStandIn
	case device.ForGuest(ctx) && c.names.Bypass.IsOwn(addr):
		return errOwnMachine
	case device.ForGuest(ctx) && c.names.LANs != nil && to.Name == "" && c.names.LANs.IsNear(addr),
		device.ForGuest(ctx) && to.Name != "" && c.names.KeepsFromGuests(addr):
		return errNear
	}
	return nil
}

// Serve carries the device's traffic until ctx ends, when it returns nil, or the device fails.
func (c *Core) Serve(ctx context.Context) error {
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	go c.followChanges(ctx)
	if gateway, ok := c.system.(Gateway); ok {
		go c.followSubnets(ctx, gateway)
	}
	return c.deviceServer(c.mtu).Serve(ctx, keptOpen{c.dev})
}

func (c *Core) deviceServer(mtu int) *device.Server {
	return &device.Server{
		Network: c.router, Tunnel: c.router.Tunnel, Exit: c.client, Names: c.names, MTU: mtu,
		HTTP3: c.config.HTTP3, RollFile: c.config.RollFile, Displaced: c.config.Displaced,
		MaxConns: func() int { return front.ConnsPerStream * c.client.StreamLimit() },
	}
}

func (c *Core) followChanges(ctx context.Context) {
	for changes, open := c.system.Changes(), true; open; {
		select {
		case <-ctx.Done():
			return
		case _, open = <-changes:
			if open {
				c.client.Wake()
			}
		}
	}
}

// Close closes the device, and leaves the client to its owner.
func (c *Core) Close() {
	c.dev.Close()
	c.names.Close()
}

// keptOpen leaves the closing of a device to Core.Close, since a kill switch must stop watching it first.
type keptOpen struct{ tun.Device }

func (keptOpen) Close() error { return nil }
