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
	"sync"
	"syscall"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/system"
	"larchway.example/larchway/internal/front/core"
	"larchway.example/larchway/internal/front/device"
	"larchway.example/larchway/internal/front/routes"
	"larchway.example/larchway/internal/sys/keyring"
)

// wholeDevice is a TUN device that the host's routes lead to. It is Linux's core.Gateway.
type wholeDevice struct {
	routes.Host
	core   *core.Core
	config Config
	// wasBlocked says that the kill switch was on before the client began.
	wasBlocked  bool
	stopServing context.CancelFunc
	served      func() error // waits for the end of that
}

var _ core.Gateway = (*wholeDevice)(nil)

func captureDevice(ctx context.Context, shared *core.Core, config Config, clientConfig *client.Config) (*wholeDevice, error) {
	w := &wholeDevice{core: shared, config: config, wasBlocked: routes.Blocked()}
	err := shared.OpenDevice(ctx, w, clientConfig)
	if err == nil {
		return w, nil
	}
	if w.Guard != nil {
		err = errors.Join(err, w.Guard.Close())
	}
	if !w.wasBlocked && routes.Blocked() {
		err = errors.Join(err, routes.Unblock())
	}
	return nil, err
}

func (w *wholeDevice) OpenDevice() (fd, mtu int, err error) {
	fd, guard, err := routes.Capture(device.MTU, w.config.Log, w.config.LANs...)
	if err == nil {
		w.Guard = guard
	}
	return fd, device.MTU, err
}

func (w *wholeDevice) Protect(network, address string, c syscall.RawConn) error {
	return w.Exempt(network, address, c)
}

func (w *wholeDevice) Resolver() system.Resolver      { return system.Resolver(w.Settings()) }
func (*wholeDevice) Changes() <-chan struct{}         { return nil }
func (w *wholeDevice) SubnetChanges() <-chan struct{} { return w.Guard.Checked() }
func (*wholeDevice) OwnSubnets() []netip.Prefix       { return routes.OwnSubnets() }

// standInsLast is how long after the client has stopped its stand-ins' names can still be read.
const standInsLast = 10 * time.Minute

// Secret keeps the key in the kernel's keyring.
func (w *wholeDevice) Secret(ctx context.Context) (key []byte, path string, err error) {
	if path, err = standInFile(w.config.StateDir); err != nil {
		return nil, "", err
	}
	if key, err = keyring.Hold(ctx, "larchway:"+path, standInsLast); err != nil {
		_ = os.Remove(path) // an earlier version's has the names in the clear
	}
	return key, path, err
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

// serve carries the device's traffic in the background. The context that it returns ends with ctx, or if the device fails.
func (w *wholeDevice) serve(ctx context.Context) context.Context {
	ctx, w.stopServing = context.WithCancel(ctx)
	ended := make(chan error, 1)
	go func() {
		defer w.stopServing()
		ended <- w.core.Serve(ctx)
	}()
	w.served = sync.OnceValue(func() error { return <-ended })
	return ctx
}

// close lifts the kill switch after a stop on request, and after a start that failed and had not found it on.
func (w *wholeDevice) close(startFailed bool) error {
	w.stopServing()
	failure := w.served()
	err := w.Guard.Close()
	w.core.Close()
	switch {
	case failure != nil:
		return errors.Join(fmt.Errorf("%s failed: %w", routes.Device, failure), err)
	case w.config.StayBlocked, startFailed && w.wasBlocked:
		return err
	}
	return routes.Unblock()
}
