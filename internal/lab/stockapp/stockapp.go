// Package stockapp plays a device that has only a WireGuard app, with a network stack in this process.
package stockapp

import (
	"context"
	"encoding/base64"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"

	"golang.zx2c4.com/wireguard/conn"
	wireguard "golang.zx2c4.com/wireguard/device"
	"golang.zx2c4.com/wireguard/tun/netstack"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
)

// A Dialer opens the device's one real socket.
type Dialer func(ctx context.Context, network, address string) (net.Conn, error)

// A Device dials and looks names up through a gateway.
type Device struct {
	*netstack.Net
	Addr      netip.Addr // of IPv4
	wireguard *wireguard.Device
}

// Start reads a file that "gateway add" printed, and connects as it says.
func Start(file string, dial Dialer) (*Device, error) {
	field := map[string]string{}
	for line := range strings.Lines(file) {
		key, value, _ := strings.Cut(line, "=")
		field[strings.TrimSpace(key)] = strings.TrimSpace(value)
	}
	var addrs []netip.Addr
	for text := range strings.SplitSeq(field["Address"], ", ") {
		prefix, err := netip.ParsePrefix(text)
		if err != nil {
			return nil, err
		}
		addrs = append(addrs, prefix.Addr())
	}
	resolver, errDNS := netip.ParseAddr(field["DNS"])
	mtu, errMTU := strconv.Atoi(field["MTU"])
	private, errPrivate := base64.StdEncoding.DecodeString(field["PrivateKey"])
	public, errPublic := base64.StdEncoding.DecodeString(field["PublicKey"])
	if err := errors.Join(errDNS, errMTU, errPrivate, errPublic); err != nil {
		return nil, err
	}
	stack, network, err := netstack.CreateNetTUN(addrs, []netip.Addr{resolver}, mtu)
	if err != nil {
		return nil, err
	}
	bind := &socket{dial: dial, gateway: field["Endpoint"]}
	d := &Device{network, addrs[0], wireguard.NewDevice(stack, bind, wireguard.NewLogger(wireguard.LogLevelSilent, ""))}
	settings := fmt.Sprintf("private_key=%x\npublic_key=%x\nendpoint=%s\n", private, public, field["Endpoint"])
	for prefix := range strings.SplitSeq(field["AllowedIPs"], ", ") {
		settings += "allowed_ip=" + prefix + "\n"
	}
	if err := errors.Join(d.wireguard.IpcSet(settings), d.wireguard.Up()); err != nil {
		d.Close()
		return nil, err
	}
	return d, nil
}

// DialContext opens a connection through the gateway.
func (d *Device) DialContext(ctx context.Context, network, address string) (net.Conn, error) {
	c, err := d.Net.DialContext(ctx, network, address)
	if tcp, ok := c.(*gonet.TCPConn); ok && err == nil {
		return &stream{TCPConn: tcp}, nil
	}
	return c, err
}

// A stream tells its own closing from the peer's, as a kernel's socket does and gVisor's does not.
type stream struct {
	*gonet.TCPConn
	closed atomic.Bool
}

func (s *stream) Read(p []byte) (int, error) {
	n, err := s.TCPConn.Read(p)
	if err != nil && s.closed.Load() {
		err = net.ErrClosed
	}
	return n, err
}

func (s *stream) Close() error {
	s.closed.Store(true)
	return s.TCPConn.Close()
}

// Close switches the device off.
func (d *Device) Close() { d.wireguard.Close() }

// socket is a conn.Bind that reaches only the gateway.
type socket struct {
	dial    Dialer
	gateway string
	open    atomic.Pointer[net.UDPConn]
}

func (s *socket) Open(uint16) ([]conn.ReceiveFunc, uint16, error) {
	gateway, err := s.ParseEndpoint(s.gateway)
	if err != nil {
		return nil, 0, err
	}
	dialled, err := s.dial(context.Background(), "udp", s.gateway)
	if err != nil {
		return nil, 0, err
	}
	udp := dialled.(*net.UDPConn)
	_ = udp.SetReadBuffer(4 << 20) // a smaller one only loses more
	s.open.Store(udp)
	receive := func(packets [][]byte, sizes []int, senders []conn.Endpoint) (_ int, err error) {
		senders[0] = gateway
		sizes[0], err = udp.Read(packets[0])
		if errors.Is(err, net.ErrClosed) {
			return 0, err
		}
		return 1, nil // any other error is a gateway that is not running
	}
	return []conn.ReceiveFunc{receive}, 0, nil
}

func (s *socket) Close() error {
	if udp := s.open.Swap(nil); udp != nil {
		return udp.Close()
	}
	return nil
}

func (s *socket) Send(packets [][]byte, _ conn.Endpoint) error {
	udp := s.open.Load()
	if udp == nil {
		return net.ErrClosed
	}
	for _, p := range packets {
		_, _ = udp.Write(p) // a failure is a lost packet
	}
	return nil
}

func (*socket) ParseEndpoint(text string) (conn.Endpoint, error) {
	addr, err := netip.ParseAddrPort(text)
	return &conn.StdNetEndpoint{AddrPort: addr}, err
}

func (*socket) SetMark(uint32) error { return nil }
func (*socket) BatchSize() int       { return 1 }
