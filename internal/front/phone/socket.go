//go:build linux

package phone

import (
	"context"
	"encoding/json"
	"errors"
	"net"
	"os"
	"time"

	"golang.org/x/sys/unix"
)

// acceptWait ends a core whose app died before it could connect.
const acceptWait = time.Minute

// A received is a request, or why there will be no more.
type received struct {
	Request
	device int // for Connect
	err    error
}

// listen returns the requests of the app's first connection to a new socket.
// That is abstract, since a file could not be made on a phone that is full.
func listen(ctx context.Context, name string) (<-chan received, error) {
	listener, err := net.ListenUnix("unix", &net.UnixAddr{Name: "@" + name})
	if err != nil {
		return nil, err
	}
	context.AfterFunc(ctx, func() { listener.Close() })
	requests := make(chan received)
	pass := func(r received) {
		select {
		case requests <- r:
		case <-ctx.Done():
		}
	}
	go func() { pass(received{err: readRequests(ctx, listener, pass)}) }()
	return requests, nil
}

func readRequests(ctx context.Context, listener *net.UnixListener, pass func(received)) error {
	_ = listener.SetDeadline(time.Now().Add(acceptWait)) // if it is closed, Accept says so
	conn, err := acceptOwn(listener)
	listener.Close()
	if err != nil {
		return err
	}
	context.AfterFunc(ctx, func() { conn.Close() })
	in := &descriptorReader{conn: conn}
	for lines := json.NewDecoder(in); ; {
		var r received
		if err := lines.Decode(&r.Request); err != nil {
			return err
		}
		if r.Connect && len(in.fds) == 0 {
			return errors.New("connect came without a descriptor")
		} else if r.Connect {
			r.device, in.fds = in.fds[0], in.fds[1:]
		}
		pass(r)
	}
}

// acceptOwn hangs up on other users. On Android each app is one.
func acceptOwn(listener *net.UnixListener) (*net.UnixConn, error) {
	for {
		conn, err := listener.AcceptUnix()
		if err != nil || isOwn(conn) {
			return conn, err
		}
		conn.Close()
	}
}

func isOwn(conn *net.UnixConn) (own bool) {
	if raw, err := conn.SyscallConn(); err == nil {
		_ = raw.Control(func(fd uintptr) { // if it fails, own stays false
			peer, err := unix.GetsockoptUcred(int(fd), unix.SOL_SOCKET, unix.SO_PEERCRED)
			own = err == nil && int(peer.Uid) == os.Geteuid()
		})
	}
	return own
}

// A descriptorReader keeps the descriptors that come with the bytes, in order.
type descriptorReader struct {
	conn *net.UnixConn
	fds  []int
}

func (d *descriptorReader) Read(p []byte) (int, error) {
	control := make([]byte, unix.CmsgSpace(4))
	n, controlLen, _, _, err := d.conn.ReadMsgUnix(p, control)
	if err != nil {
		return 0, err
	}
	messages, err := unix.ParseSocketControlMessage(control[:controlLen])
	for _, m := range messages {
		fds, _ := unix.ParseUnixRights(&m) // a message of another kind has none
		d.fds = append(d.fds, fds...)
	}
	return n, err
}
