package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net"
	"net/netip"
	"os"
	"path/filepath"

	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	"larchway.example/larchway/internal/front/routes"
	"larchway.example/larchway/internal/front/rules"
)

// UnblockCommand is what a user types to turn the kill switch off.
const UnblockCommand = "sudo larchway kill-switch off"

// wholeDevice is a TUN device that the host's routes lead to.
type wholeDevice struct {
	server device.Server
	dev    tun.Device
	guard  *routes.Guard
	// unblock says whether close turns the kill switch off. A start that fails
	// leaves it as it was found, and once serving only a stop on request lifts it.
	unblock bool
}

func captureDevice(router *rules.Router, config Config) (*wholeDevice, error) {
	w := &wholeDevice{unblock: !routes.Blocked(), server: device.Server{
		Network: router, MTU: device.MTU, Rules: router.Rules, DNS: config.DNS, HTTP3: config.HTTP3, StandInFile: standInFile(config.StateDir),
	}}
	fd, guard, err := routes.Capture(device.MTU, config.Log)
	if w.guard = guard; err == nil {
		if w.dev, err = device.Open(fd); err != nil {
			err = errors.Join(err, guard.Close())
		}
	}
	if err != nil {
		if w.unblock && routes.Blocked() {
			err = errors.Join(err, routes.Unblock())
		}
		return nil, err
	}
	return w, nil
}

// direct returns a network whose sockets avoid the device.
func (w *wholeDevice) direct() front.Direct {
	return front.Direct{Control: routes.Exempt, Resolver: &net.Resolver{PreferGo: true, Dial: w.dialResolver}}
}

// standInFile returns a path for one state folder's stand-ins, in a folder that a
// reboot empties, or "" if this user has none.
func standInFile(stateDir string) string {
	dir := cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/run/larchway")
	if os.Geteuid() != 0 {
		dir = cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), os.Getenv("XDG_RUNTIME_DIR"))
	}
	state, err := filepath.Abs(stateDir)
	if err != nil || os.MkdirAll(dir, 0o700) != nil {
		return ""
	}
	return filepath.Join(dir, fmt.Sprintf("larchway-names-%08x", crc32.ChecksumIEEE([]byte(state))))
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
	err := w.server.Serve(ctx, keptOpen{w.dev})
	w.unblock = err == nil && !stayBlocked
	if err != nil {
		return fmt.Errorf("%s failed: %w", routes.Device, err)
	}
	return nil
}

func (w *wholeDevice) close() error {
	err := w.guard.Close()
	w.dev.Close()
	if w.unblock {
		return routes.Unblock()
	}
	return err
}

// keptOpen leaves the closing of a device to its owner, whose guard must stop first.
type keptOpen struct{ tun.Device }

func (keptOpen) Close() error { return nil }
