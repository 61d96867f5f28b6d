package udpio

import (
	"errors"
	"net"
	"os"
	"sync/atomic"
	"syscall"

	"golang.org/x/sys/unix"
)

// A watched socket is one that Go's poller knows only through an epoll instance
// of ours, which asks for arrivals alone. The poller itself also asks for room
// to write, and a UDP socket reports that after every send, so each send would
// wake a thread for nothing. It costs a descriptor, so only servers have it.
type watched struct {
	socket *os.File // in blocking mode, which keeps it from the poller; every call says MSG_DONTWAIT
	epoll  *os.File
	closed atomic.Bool
}

// watch takes over udp's socket, and closes udp.
func watch(udp *net.UDPConn) (*watched, error) {
	defer udp.Close()
	raw, err := udp.SyscallConn()
	if err != nil {
		return nil, err
	}
	var socket int
	if err := control(raw, func(fd int) (err error) {
		socket, err = unix.FcntlInt(uintptr(fd), unix.F_DUPFD_CLOEXEC, 0)
		return err
	}); err != nil {
		return nil, os.NewSyscallError("fcntl", err)
	}
	epoll, err := unix.EpollCreate1(unix.EPOLL_CLOEXEC)
	if err != nil {
		unix.Close(socket)
		return nil, os.NewSyscallError("epoll_create1", err)
	}
	err = errors.Join(
		unix.SetNonblock(socket, false),
		unix.SetNonblock(epoll, true),
		unix.EpollCtl(epoll, unix.EPOLL_CTL_ADD, socket, &unix.EpollEvent{Events: unix.EPOLLIN}),
	)
	w := &watched{socket: os.NewFile(uintptr(socket), "udp"), epoll: os.NewFile(uintptr(epoll), "epoll")}
	if err != nil {
		w.Close()
		return nil, err
	}
	return w, nil
}

// reader returns a function like a RawConn's Read, which calls receive with the
// socket until it reports true and waits for an arrival in between.
func (w *watched) reader(socket syscall.RawConn, receive func(fd uintptr) bool) func() error {
	epoll, _ := w.epoll.SyscallConn() // fails only on a nil file
	var done bool
	try := func(fd uintptr) { done = receive(fd) }
	ready := func(uintptr) bool { return socket.Control(try) == nil && done }
	return func() error {
		err := epoll.Read(ready)
		if err != nil && w.closed.Load() {
			return net.ErrClosed // a file's error for this has no exported name
		}
		return err
	}
}

func (w *watched) Close() error {
	if w.closed.Swap(true) {
		return net.ErrClosed
	}
	return errors.Join(w.epoll.Close(), w.socket.Close())
}
