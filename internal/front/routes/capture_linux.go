package routes

import (
	"errors"
	"fmt"
	"log"
	"net"
	"os"
	"syscall"

	"github.com/google/nftables"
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

// Block turns the kill switch on, or mends it if it is on already. The names are as in [LANs].
func Block(lans ...string) error {
	l, err := survey(lans, summarize)
	if err != nil {
		return err
	}
	wasRouted := l.routes.keepsIn()
	_, noClient := netlink.LinkByName(Device)
	if noClient != nil {
		l.defaults = nil // nobody would keep them up to date, and the fence does their job
	}
	_, err = block(l, "")
	if err == nil && noClient != nil {
		err = eachFamily(func(f family) error { return f.fencePrivate(true) })
	}
	if err == nil {
		_ = l.forgetForwarded(wasRouted) // the switch is on all the same
	}
	return err
}

// block takes and returns what raiseFirewall does.
func block(l layout, filterWas string) (string, error) {
	filterWas, err := raiseFirewall(l, filterWas)
	if err = errors.Join(err, eachFamily(func(f family) error { return errors.Join(f.routeToGuests(l.publicGuests), f.block(l.routes)) })); err != nil {
		err = explain("turning on the kill switch", err)
	}
	return filterWas, err
}

// Unblock turns the kill switch off. It refuses while there is a device, whose
// client would go on as if it carried everything.
func Unblock() error {
	if _, err := netlink.LinkByName(Device); err == nil {
		return fmt.Errorf("a client is carrying the whole device through %s; stop it first", Device)
	}
	// What is left of the device's traffic goes first, while it cannot get out. The switch goes off even if that fails.
	_ = resetStranded()
	_ = eachFamily(func(f family) error {
		return errors.Join(f.abortStranded(), f.keepInFormerSource(), f.forgetFlows(wasCarried(OwnSubnets())))
	})
	if err := errors.Join(eachFamily(family.unblock), lowerFirewall()); err != nil {
		return explain("turning off the kill switch", err)
	}
	return nil
}

// Blocked reports whether any part of the kill switch is there, in force or not.
// Without the right to change it, it sees only the routes.
func Blocked() bool {
	if s, _ := summarize(); len(s.own) > 0 {
		return true
	}
	_, err := new(nftables.Conn).ListTableOfFamily(firewall.Name, firewall.Family)
	return err == nil
}

// InForce reports whether the kill switch keeps all traffic in, and what else a
// user must know about that.
func InForce() (on bool, caveat string) {
	var c nftables.Conn
	l, err := survey(nil, summarize) // without them, nothing more is known than without bridges
	routed := err == nil && l.routes.keepsIn()
	keepsIn := func(t *nftables.Table) bool { return holds(&c, t, fixedChains()) || holds(&c, t, formerChains()) }
	_, err = c.ListTablesOfFamily(firewall.Family)
	switch {
	case errors.Is(err, os.ErrPermission) && routed:
		return true, "its routes are in place; checking its firewall needs root"
	case errors.Is(err, os.ErrPermission) && Blocked():
		return false, "its routing rules have been changed; checking its firewall needs root"
	case (keepsIn(firewall) || keepsIn(held)) && l.holdsBridged(&c):
		leak := l.stackedLeak()
		return leak == "", leak
	case Blocked():
		return false, `another program has removed a part of it, and the rest may still block some traffic; run "kill-switch on" or "kill-switch off"`
	}
	return false, ""
}

func explain(doing string, err error) error {
	if errors.Is(err, os.ErrPermission) {
		return fmt.Errorf("%s needs root or CAP_NET_ADMIN", doing)
	}
	return fmt.Errorf("%s: %w", doing, err)
}

// Capture makes the device, turns the kill switch on, and sends the host's traffic
// to the device. The guard keeps it so, and logs what it cannot do. Closing fd
// removes the device and leaves the host blocked, and so may an error. The names are as in [LANs].
func Capture(mtu int, logger *log.Logger, lans ...string) (fd int, guard *Guard, err error) {
	fd, err = create()
	if errors.Is(err, unix.EBUSY) {
		return 0, nil, fmt.Errorf("%s exists already: only one client can carry the whole device", Device)
	}
	if err != nil {
		return 0, nil, explain("whole-device mode", err)
	}
	guard = &Guard{mtu: mtu, lans: lans, log: logger}
	if err = guard.start(fd); err != nil {
		return 0, nil, errors.Join(err, guard.Close(), unix.Close(fd))
	}
	return fd, guard, nil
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

// steer brings the device up and routes to it, as far as that is not done.
func steer(s *summary, mtu int) error {
	link, err := netlink.LinkByName(Device)
	if err != nil {
		return err
	}
	if is := link.Attrs(); is.MTU != mtu || is.Flags&net.FlagUp == 0 {
		if err := errors.Join(netlink.LinkSetMTU(link, mtu), netlink.LinkSetUp(link)); err != nil {
			return err
		}
		// For look-ups that another firewall turns from loopback to a container. Nothing else needs it, and it may be read-only.
		_ = os.WriteFile("/proc/sys/net/ipv4/conf/"+Device+"/route_localnet", []byte("1"), 0)
	}
	return eachFamily(func(f family) error { return f.steer(s, link) })
}
