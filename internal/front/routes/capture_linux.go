package routes

import (
	"errors"
	"fmt"
	"os"
	"syscall"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
)

// Exempt is a Control hook that keeps a socket out of the device, and lets it
// past the kill switch.
func Exempt(_, _ string, socket syscall.RawConn) error {
	var err error
	cerr := socket.Control(func(fd uintptr) { err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_MARK, mark) })
	return errors.Join(cerr, err)
}

// Block turns the kill switch on, or mends it if it is on already.
func Block() error {
	if err := errors.Join(raiseFirewall(), eachFamily(family.block)); err != nil {
		return explain("turning on the kill switch", err)
	}
	return nil
}

// Unblock turns the kill switch off. It refuses while there is a device, whose
// client would go on as if it carried everything.
func Unblock() error {
	if _, err := netlink.LinkByName(Device); err == nil {
		return fmt.Errorf("a client is carrying the whole device through %s; stop it first", Device)
	}
	if err := errors.Join(eachFamily(family.unblock), lowerFirewall()); err != nil {
		return explain("turning off the kill switch", err)
	}
	return nil
}

// Blocked reports whether any part of the kill switch is on. Without the right
// to change it, it sees only the routes.
func Blocked() bool {
	for _, f := range families {
		if routes, _ := f.routes(); len(routes) > 0 {
			return true
		}
	}
	return firewallIsUp()
}

func explain(doing string, err error) error {
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%s needs root or CAP_NET_ADMIN", doing)
	}
	return fmt.Errorf("%s: %w", doing, err)
}

// Capture makes the device, turns the kill switch on, and sends the host's
// traffic to the device. Closing fd removes the device and leaves the host
// blocked, and so may an error.
func Capture(mtu int) (fd int, err error) {
	fd, err = create()
	if errors.Is(err, unix.EBUSY) {
		return 0, fmt.Errorf("%s exists already: only one client can carry the whole device", Device)
	}
	if err != nil {
		return 0, explain("whole-device mode", err)
	}
	if err = Block(); err == nil {
		err = steer(mtu)
	}
	if err != nil {
		unix.Close(fd)
		return 0, err
	}
	return fd, nil
}

// create asks for no offloads. With a large MTU they gain nothing, and reading
// their batches would take megabytes of buffers.
func create() (int, error) {
	request, err := unix.NewIfreq(Device)
	if err != nil {
		return 0, err
	}
	request.SetUint16(unix.IFF_TUN | unix.IFF_NO_PI | unix.IFF_TUN_EXCL)
	fd, err := unix.Open("/dev/net/tun", unix.O_RDWR|unix.O_CLOEXEC, 0)
	if err != nil {
		return 0, fmt.Errorf("/dev/net/tun: %w", err)
	}
	if err := unix.IoctlIfreq(fd, unix.TUNSETIFF, request); err != nil {
		unix.Close(fd)
		return 0, err
	}
	return fd, nil
}

func steer(mtu int) error {
	link, err := netlink.LinkByName(Device)
	if err == nil {
		err = errors.Join(netlink.LinkSetMTU(link, mtu), netlink.LinkSetUp(link))
	}
	if err == nil {
		err = eachFamily(func(f family) error { return f.steer(link) })
	}
	if err != nil {
		return fmt.Errorf("routing through %s: %w", Device, err)
	}
	return steerResolved()
}
