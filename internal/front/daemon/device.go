package daemon

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"hash/crc32"
	"net/netip"
	"os"
	"path/filepath"
	"syscall"
	"time"

	"golang.zx2c4.com/wireguard/tun"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	"larchway.example/larchway/internal/front/routes"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/keyring"
)

// UnblockCommand is what a user types to turn the kill switch off.
const UnblockCommand = "sudo larchway kill-switch off"

// wholeDevice is a TUN device that the host's routes lead to.
type wholeDevice struct {
	server device.Server
	dev    tun.Device
	guard  *routes.Guard
	router *rules.Router
	// unblock says whether close turns the kill switch off. A start that fails
	// leaves it as it was found, and once serving only a stop on request lifts it.
	unblock bool

	resolvers resolvers
}

func captureDevice(ctx context.Context, router *rules.Router, config Config) (*wholeDevice, error) {
	w := &wholeDevice{router: router, unblock: !routes.Blocked(), server: device.Server{
		Network: router, MTU: device.MTU, Rules: router.Rules, Host: routes.Host{}, DNS: config.DNS, HTTP3: config.HTTP3,
	}}
	w.resolvers = resolvers{server: &w.server, readScopes: routes.ReadScopes, isOwn: routes.IsOwn, isGuest: routes.IsGuest, control: routes.Exempt}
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
	if err := w.keepStandIns(ctx, config.StateDir); err != nil {
		config.Log.Printf("after a restart, programs will have to look their names up again: %v", err)
	}
	return w, nil
}

// direct returns a network whose sockets avoid the device.
func (w *wholeDevice) direct() front.Direct {
	control := func(network, address string, c syscall.RawConn) error {
		return errors.Join(front.SpareDescriptors(network, address, c), routes.Exempt(network, address, c))
	}
	return front.Direct{Control: control, Permit: w.permit, Resolver: w.router.Rules.Resolver(w.resolvers.dial)}
}

var (
	errStandIn    = errors.New("that is a stand-in, which means nothing outside the tunnel")
	errOwnMachine = errors.New("a guest cannot reach this machine's own services through the client")
)

// permit checks where a name has led. The client dials from this machine,
// and so would take a guest past the loopback interface and the firewall.
func (w *wholeDevice) permit(ctx context.Context, to dest.Addr, addr netip.Addr) error {
	switch {
	case device.StandInRange.Contains(addr):
		return errStandIn
	case device.ForGuest(ctx) && routes.IsOwn(addr):
		return errOwnMachine
	}
	return w.router.Permit(ctx, to, addr)
}

// standInsLast is how long after the client has stopped its stand-ins' names can still be read.
const standInsLast = 10 * time.Minute

// keepStandIns lets stand-ins outlast a restart, under a key that no disk sees.
func (w *wholeDevice) keepStandIns(ctx context.Context, stateDir string) error {
	path, err := standInFile(stateDir)
	if err != nil {
		return err
	}
	key, err := keyring.Hold(ctx, "larchway:"+path, standInsLast)
	if err != nil {
		_ = os.Remove(path) // an earlier version's has the names in the clear
		return err
	}
	return w.server.KeepStandIns(path, key)
}

// standInFile returns a path for one state folder's stand-ins, in a folder that a
// reboot empties if this user has one.
func standInFile(stateDir string) (string, error) {
	state, err := filepath.Abs(stateDir)
	if err != nil {
		return "", err
	}
	dir := cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), "/run/larchway")
	if os.Geteuid() != 0 {
		dir = cmp.Or(os.Getenv("RUNTIME_DIRECTORY"), os.Getenv("XDG_RUNTIME_DIR"), state)
	}
	return filepath.Join(dir, fmt.Sprintf("larchway-names-%08x", crc32.ChecksumIEEE([]byte(state)))), os.MkdirAll(dir, 0o700)
}

func (w *wholeDevice) serve(ctx context.Context, exit device.Exit, stayBlocked bool) error {
	w.server.Tunnel, w.server.Exit = w.router.Tunnel, exit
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
