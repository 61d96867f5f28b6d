package daemon

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"

	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	"larchway.example/larchway/internal/front/routes"
	"larchway.example/larchway/internal/front/rules"
)

// LocalDomains hold names that only the local network can resolve. In
// whole-device mode they should be direct unless the user says otherwise.
var LocalDomains = []string{"lan", "local", "home.arpa"}

// UnblockCommand is what a user types to turn the kill switch off.
const UnblockCommand = "sudo larchway kill-switch off"

// wholeDevice is a TUN device that the host's routes lead to.
type wholeDevice struct {
	server device.Server
	dev    tun.Device
	// unblock says whether close turns the kill switch off. A start that fails
	// leaves it as it was found, and once serving only a stop on request lifts it.
	unblock bool
}

// captureDevice also makes the router's direct sockets avoid the device.
func captureDevice(router *rules.Router, dns netip.AddrPort) (*wholeDevice, error) {
	w := &wholeDevice{server: device.Server{Network: router, MTU: device.MTU, Rules: router.Rules, DNS: dns}, unblock: !routes.Blocked()}
	fd, err := routes.Capture(device.MTU)
	if err == nil {
		w.dev, err = device.Open(fd)
	}
	if err != nil {
		if w.unblock && routes.Blocked() {
			err = errors.Join(err, routes.Unblock())
		}
		return nil, err
	}
	router.Direct = front.Direct{Control: routes.Exempt, Resolver: &net.Resolver{PreferGo: true, Dial: w.dialResolver}}
	return w, nil
}

// dialResolver reaches a resolver outside the tunnel, for a direct name. It
// bypasses one on loopback, such as systemd-resolved, whose own query would
// enter the device and be given a stand-in.
func (w *wholeDevice) dialResolver(ctx context.Context, network, address string) (net.Conn, error) {
	if addr, err := netip.ParseAddrPort(address); err == nil && addr.Addr().IsLoopback() {
		if upstream, ok := routes.Uplink(); ok {
			address = upstream.String()
		} else if upstream, ok := w.server.Resolver(); ok {
			address = upstream.String()
		}
	}
	return (&net.Dialer{Control: routes.Exempt}).DialContext(ctx, network, address)
}

func (w *wholeDevice) serve(ctx context.Context, stayBlocked bool) error {
	err := w.server.Serve(ctx, w.dev)
	w.unblock = err == nil && !stayBlocked
	if err != nil {
		return fmt.Errorf("%s failed: %w", routes.Device, err)
	}
	return nil
}

func (w *wholeDevice) close() error {
	w.dev.Close()
	if w.unblock {
		return routes.Unblock()
	}
	return nil
}
