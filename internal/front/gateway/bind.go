package gateway

import (
	"net"
	"net/netip"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/conn"
)

// bindFor returns WireGuard's sockets. The library's own always listen on every address.
func bindFor(addr netip.Addr) conn.Bind {
	if addr.IsUnspecified() {
		return conn.NewStdNetBind()
	}
	return &oneAddress{addr: addr}
}

// oneAddress is a conn.Bind that listens on one of the machine's addresses.
type oneAddress struct {
	addr   netip.Addr
	socket atomic.Pointer[net.UDPConn]
}

// socketBuffer holds the bursts of many devices. The system may grant less.
const socketBuffer = 7 << 20

func (b *oneAddress) Open(port uint16) ([]conn.ReceiveFunc, uint16, error) {
	socket, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(netip.AddrPortFrom(b.addr, port)))
	if err != nil {
		return nil, 0, err
	}
	_ = socket.SetReadBuffer(socketBuffer)
	b.socket.Store(socket)
	receive := func(packets [][]byte, sizes []int, senders []conn.Endpoint) (int, error) {
		size, from, err := socket.ReadFromUDPAddrPort(packets[0])
		if err != nil {
			return 0, err
		}
		sizes[0], senders[0] = size, &conn.StdNetEndpoint{AddrPort: from}
		return 1, nil
	}
	return []conn.ReceiveFunc{receive}, socket.LocalAddr().(*net.UDPAddr).AddrPort().Port(), nil
}

func (b *oneAddress) Close() error {
	if socket := b.socket.Swap(nil); socket != nil {
		return socket.Close()
	}
	return nil
}

func (b *oneAddress) Send(packets [][]byte, to conn.Endpoint) error {
	socket := b.socket.Load()
	if socket == nil {
		return net.ErrClosed
	}
	for _, p := range packets {
		if _, err := socket.WriteToUDPAddrPort(p, to.(*conn.StdNetEndpoint).AddrPort); err != nil {
			return err
		}
	}
	return nil
}

func (*oneAddress) ParseEndpoint(text string) (conn.Endpoint, error) {
	addr, err := netip.ParseAddrPort(text)
	return &conn.StdNetEndpoint{AddrPort: addr}, err
}

func (*oneAddress) SetMark(uint32) error { return nil }
func (*oneAddress) BatchSize() int       { return 1 }
