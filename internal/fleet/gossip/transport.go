package gossip

import (
	"bytes"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"time"

	"github.com/hashicorp/memberlist"

	"larchway.example/larchway/internal/fleet/directory"
)

// A datagram of memberlist's starts with the version of its encryption. A
// stream carries one message each way, which starts with
//
//	type (1) | length (4) | that version (1)
//
// The tag does not cover the version. If it is changed to the older one,
// memberlist strips padding that is not there, and panics.
const (
	encryptionVersion = 1
	streamHeaderSize  = 6
	// maxStream holds a list of thousands of exits. A message is buffered whole
	// before it is authenticated, and memberlist would allow strangers 20 MB each.
	maxStream = 512 << 10
	// An empty message, which a retired exit could seal, makes it panic too.
	emptyStream = 1 + 12 + 16
)

var errStreamHeader = errors.New("a gossip message that is empty, too long or encrypted in another way")

// A transport checks what arrives before memberlist reads it, and makes TCP
// connections leave from the exit's own address.
type transport struct {
	*memberlist.NetTransport
	source  netip.Addr
	packets chan *memberlist.Packet
	streams chan net.Conn
	closed  chan struct{}
}

func newTransport(sockets *memberlist.NetTransport, source netip.Addr) *transport {
	t := &transport{sockets, source, make(chan *memberlist.Packet), make(chan net.Conn), make(chan struct{})}
	go pass(sockets.PacketCh(), t.packets, t.closed, func(p *memberlist.Packet) (*memberlist.Packet, bool) {
		return p, bytes.HasPrefix(p.Buf, []byte{encryptionVersion})
	})
	go pass(sockets.StreamCh(), t.streams, t.closed, func(c net.Conn) (net.Conn, bool) { return &checkedConn{Conn: c}, true })
	return t
}

// pass forwards what check accepts, until closed is.
func pass[T any](from <-chan T, to chan<- T, closed <-chan struct{}, check func(T) (T, bool)) {
	for {
		select {
		case v := <-from:
			if v, ok := check(v); ok {
				select {
				case to <- v:
				case <-closed:
				}
			}
		case <-closed:
			return
		}
	}
}

func (t *transport) PacketCh() <-chan *memberlist.Packet { return t.packets }
func (t *transport) StreamCh() <-chan net.Conn           { return t.streams }

func (t *transport) Shutdown() error {
	defer close(t.closed) // afterwards, since the sockets' readers wait to be heard
	return t.NetTransport.Shutdown()
}

func (t *transport) DialTimeout(addr string, timeout time.Duration) (net.Conn, error) {
	to, err := netip.ParseAddrPort(addr)
	if err != nil {
		return nil, err
	}
	conn, err := directory.Dialer(t.source, to.Addr(), timeout).Dial("tcp", addr)
	if err != nil {
		return nil, err
	}
	return &checkedConn{Conn: conn}, nil
}

func (t *transport) DialAddressTimeout(a memberlist.Address, timeout time.Duration) (net.Conn, error) {
	return t.DialTimeout(a.Addr, timeout)
}

// A checkedConn yields nothing unless the stream's header is in order.
type checkedConn struct {
	net.Conn
	checked io.Reader
}

func (c *checkedConn) Read(p []byte) (int, error) {
	if c.checked == nil {
		header := make([]byte, streamHeaderSize)
		if _, err := io.ReadFull(c.Conn, header); err != nil {
			return 0, err
		}
		if n := binary.BigEndian.Uint32(header[1:]); n <= emptyStream || n > maxStream || header[5] != encryptionVersion {
			return 0, errStreamHeader
		}
		c.checked = io.MultiReader(bytes.NewReader(header), c.Conn)
	}
	return c.checked.Read(p)
}
