package gateway

import (
	"cmp"
	"iter"
	"math"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	wireguard "golang.zx2c4.com/wireguard/device"

	"larchway.example/larchway/internal/sys/udpio"
)

// bind is WireGuard's socket. It never waits to send, so no device holds up another. See journal/gateway-socket.md.
type bind struct {
	addr   netip.Addr
	socket atomic.Pointer[udpio.Conn]
	// shookHands is set whenever a handshake is sent.
	shookHands atomic.Bool
}

func (b *bind) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
	socket, err := udpio.Listen(netip.AddrPortFrom(b.addr, port).String())
	if err != nil {
		return nil, 0, err
	}
	udpio.AnswerAsDialled([]*udpio.Conn{socket})
	b.socket.Store(socket)
	r := new(receiver)
	r.next, _ = iter.Pull(func(yield func([]udpio.Packet) bool) { // it ends when the socket is closed
		r.failure = socket.Serve(func(batch []udpio.Packet) { yield(batch) })
	})
	return []conn.ReceiveFunc{r.receive}, socket.LocalAddr().Port(), nil
}

// A receiver hands a socket's batches to WireGuard, which may have room for only part of one.
type receiver struct {
	next    func() ([]udpio.Packet, bool)
	waiting []udpio.Packet
	failure error
}

func (r *receiver) receive(packets [][]byte, sizes []int, senders []conn.Endpoint) (int, error) {
	if len(r.waiting) == 0 {
		batch, open := r.next()
		if !open {
			return 0, cmp.Or(r.failure, net.ErrClosed)
		}
		r.waiting = batch
	}
	n := min(len(r.waiting), len(packets))
	var from *endpoint
	for i, p := range r.waiting[:n] {
		if from == nil || from.AddrPort != p.From {
			from = newEndpoint(p.From)
		}
		sizes[i], senders[i] = copy(packets[i], p.Data), from
	}
	r.waiting = r.waiting[n:]
	return n, nil
}

func (b *bind) Close() error {
	if socket := b.socket.Swap(nil); socket != nil {
		return socket.Close()
	}
	return nil
}

func (b *bind) Send(packets [][]byte, to conn.Endpoint) error {
	socket, device := b.socket.Load(), to.(*endpoint)
	if socket == nil {
		return net.ErrClosed
	} else if len(packets) == 0 {
		return nil
	}
	switch {
	case packets[0][0] != wireguard.MessageTransportType: // a handshake comes alone
		b.shookHands.Store(true)
	case len(packets) == 1 && len(packets[0]) == wireguard.MessageKeepaliveSize: // which no device answers
	default:
		packets = packets[:device.admit(len(packets), socket)]
	}
	batch := socket.Batch()
	for _, p := range packets {
		batch.Add(p, device.AddrPort)
	}
	return batch.Send()
}

func (*bind) ParseEndpoint(text string) (conn.Endpoint, error) {
	addr, err := netip.ParseAddrPort(text)
	return newEndpoint(addr), err
}

func (*bind) SetMark(uint32) error { return nil }
func (*bind) BatchSize() int       { return conn.IdealBatchSize }

const (
	// assuredPackets may follow each of a device's own, however full the socket is.
	assuredPackets = 16
	// goneAfter is how long a device may leave packets unanswered. One that is there sends a keep-alive
	// after 10 s. If that is lost, WireGuard asks it for a handshake after 15 s.
	goneAfter = wireguard.KeepaliveTimeout + wireguard.RekeyTimeout + 2*time.Second
	// A packet's part in a device's demand fades over demandLasts.
	demandLasts = 50 * time.Millisecond
	// packetCost is about what Linux charges a socket for a full packet.
	packetCost = 2304
)

// An endpoint is where a device's packet came from. WireGuard keeps that of the last authentic
// packet, so an endpoint's counts are of what has been sent since the device was last heard.
type endpoint struct {
	conn.StdNetEndpoint

	mu    sync.Mutex
	sent  int
	since time.Time // of the first packet

	demand   float64 // the packets that were lately to be sent, admitted or not
	demandAt time.Time
}

func newEndpoint(addr netip.AddrPort) *endpoint {
	return &endpoint{StdNetEndpoint: conn.StdNetEndpoint{AddrPort: addr}}
}

// admit returns how many of n packets may be sent.
func (e *endpoint) admit(n int, socket *udpio.Conn) int {
	e.mu.Lock()
	defer e.mu.Unlock()
	now := time.Now()
	if e.sent == 0 {
		e.since = now
	}
	e.demand = e.demand*math.Exp(-float64(now.Sub(e.demandAt))/float64(demandLasts)) + float64(n)
	e.demandAt = now
	assured := max(0, assuredPackets-e.sent)
	if n > assured && (now.Sub(e.since) > goneAfter || !hasRoom(socket, e.demand)) {
		n = assured
	}
	e.sent += n
	return n
}

// hasRoom reports whether a silent device with that demand may be sent more. Packets for a device that has left the LAN, or whose
// link is too slow, stay in the socket's buffer for seconds. So silent devices share half of it, and a quarter more goes to the lightest.
func hasRoom(socket *udpio.Conn, demand float64) bool {
	taken, size := socket.SendBuffer()
	return taken <= size/2 || taken+int(demand)*packetCost <= size*3/4
}
