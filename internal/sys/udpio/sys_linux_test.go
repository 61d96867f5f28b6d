package udpio

import (
	"testing"

	"golang.org/x/sys/unix"
)

func TestWithoutOffload(t *testing.T) {
	a := open(t, "127.0.0.1:0")
	a.sys.gso.Store(false)
	exchange(t, a, open(t, "127.0.0.1:0"))
}

func TestOffloadRefusedAtSend(t *testing.T) {
	a := open(t, "127.0.0.1:0")
	// The kernel will not segment for a socket that sends no checksums.
	err := control(a.sys.raw, func(fd int) error { return unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_NO_CHECK, 1) })
	if err != nil {
		t.Skipf("cannot turn checksums off: %v", err)
	}
	exchange(t, a, open(t, "127.0.0.1:0"))
}
