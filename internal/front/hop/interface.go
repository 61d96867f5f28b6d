package hop

import (
	"errors"
	"fmt"
	"net"
	"net/netip"
	"runtime"
	"syscall"

	"larchway.example/larchway/internal/dial/uplink"
)

func checkInterface(name string) error {
	if runtime.GOOS != "linux" {
		return errors.New("only Linux can keep a socket to an interface")
	}
	if _, err := net.InterfaceByName(name); err != nil {
		return fmt.Errorf("this machine has no interface %q", name)
	}
	return nil
}

// indexOf returns an interface's index, or zero if it cannot find one of that name.
func indexOf(name string) int {
	if i, err := net.InterfaceByName(name); err == nil {
		return i.Index
	}
	return 0
}

var errRepliesStray = errors.New("the machine would answer some of the gates' packets by another interface")

// leaveBy is keepTo for carriers. Routes change, so it refuses each dial whose gate the kernel could come to answer
// by another interface. Carriers that are open stay, since it is for a closed socket that the kernel answers.
func leaveBy(name string) uplink.Control {
	bind := keepTo(name)
	return func(network, address string, c syscall.RawConn) error {
		gate, _ := netip.ParseAddrPort(address) // a socket with no peer may serve any
		if err := checkReplies(name, gate.Addr()); errors.Is(err, errRepliesStray) {
			return err
		}
		return bind(network, address, c)
	}
}

// keepTo returns a Control that has a socket use one interface, whichever the machine prefers.
func keepTo(name string) uplink.Control {
	return func(_, _ string, c syscall.RawConn) error { return uplink.BindToDevice(c, name) }
}
