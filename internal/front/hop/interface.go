package hop

import (
	"errors"
	"fmt"
	"net"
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

// keepTo returns a Control that has a socket use one interface, whichever the machine prefers.
func keepTo(name string) uplink.Control {
	return func(_, _ string, c syscall.RawConn) error { return uplink.BindToDevice(c, name) }
}
