package load

import (
	"bytes"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"net"
	"net/netip"
	"slices"
	"strconv"
)

// This is the client's side of RFC 1928. It shares no code with the tunnel's
// SOCKS server, so that a misreading in one cannot hide in the other.
const (
	socksVersion   = 5
	socksConnect   = 1
	socksAssociate = 3
	socksIPv4      = 1
	socksName      = 3
	socksIPv6      = 4
)

// SOCKS5 dials through a SOCKS5 proxy, which it reaches with via. Like a
// browser, it waits for the proxy's reply before it sends anything.
func SOCKS5(proxy string, via Dialer) Dialer {
	return func(ctx context.Context, network, addr string) (net.Conn, error) {
		target, err := encodeSOCKSAddr(addr)
		if err != nil {
			return nil, err
		}
		if network == "udp" {
			return associate(ctx, via, proxy, target)
		}
		return shake(ctx, via, proxy, func(conn net.Conn) error {
			_, _, err := socksRequest(conn, socksConnect, target)
			return err
		})
	}
}

// socksRequest returns the address that the proxy says it has bound.
func socksRequest(conn io.ReadWriter, command byte, target []byte) (host string, port uint16, err error) {
	ask := func(question []byte, answerSize int) error {
		if _, err := conn.Write(question); err != nil {
			return err
		}
		answer := make([]byte, answerSize)
		switch _, err := io.ReadFull(conn, answer); {
		case err != nil:
			return err
		case answer[0] != socksVersion:
			return errors.New("does not speak SOCKS5")
		case answer[1] != 0:
			return fmt.Errorf("refused, with SOCKS5 code %d", answer[1])
		}
		return nil
	}
	if err := ask([]byte{socksVersion, 1, 0}, 2); err != nil {
		return "", 0, err
	}
	if err := ask(append([]byte{socksVersion, command, 0}, target...), 3); err != nil {
		return "", 0, err
	}
	return readSOCKSAddr(conn)
}

func encodeSOCKSAddr(addr string) ([]byte, error) {
	host, portText, err := net.SplitHostPort(addr)
	if err != nil {
		return nil, err
	}
	port, err := strconv.ParseUint(portText, 10, 16)
	if err != nil || len(host) > 255 {
		return nil, fmt.Errorf("%q is not a host and a port", addr)
	}
	b := append([]byte{socksName, byte(len(host))}, host...)
	if ip, err := netip.ParseAddr(host); err == nil && ip.Is4() {
		b = append([]byte{socksIPv4}, ip.AsSlice()...)
	} else if err == nil {
		b = append([]byte{socksIPv6}, ip.AsSlice()...)
	}
	return binary.BigEndian.AppendUint16(b, uint16(port)), nil
}

func readSOCKSAddr(r io.Reader) (host string, port uint16, err error) {
	var head [2]byte // the type, then a name's length or an address's first byte
	if _, err := io.ReadFull(r, head[:]); err != nil {
		return "", 0, err
	}
	rest := int(head[1])
	switch head[0] {
	case socksIPv4:
		rest = net.IPv4len - 1
	case socksIPv6:
		rest = net.IPv6len - 1
	case socksName:
	default:
		return "", 0, fmt.Errorf("sent the unknown address type %d", head[0])
	}
	b := make([]byte, rest+2)
	if _, err := io.ReadFull(r, b); err != nil {
		return "", 0, err
	}
	host = string(b[:rest])
	if head[0] != socksName {
		host = net.IP(slices.Concat(head[1:], b[:rest])).String()
	}
	return host, binary.BigEndian.Uint16(b[rest:]), nil
}

func associate(ctx context.Context, via Dialer, proxy string, target []byte) (net.Conn, error) {
	var host string
	var port uint16
	control, err := shake(ctx, via, proxy, func(conn net.Conn) (err error) {
		host, port, err = socksRequest(conn, socksAssociate, []byte{socksIPv4, 0, 0, 0, 0, 0, 0})
		return err
	})
	if err != nil {
		return nil, err
	}
	if net.ParseIP(host).IsUnspecified() {
		host, _, _ = net.SplitHostPort(proxy)
	}
	conn, err := via(ctx, "udp", net.JoinHostPort(host, strconv.Itoa(int(port))))
	if err != nil {
		control.Close()
		return nil, err
	}
	return &association{Conn: conn, control: control, header: append([]byte{0, 0, 0}, target...)}, nil
}

// An association is a UDP socket whose datagrams carry SOCKS5 headers.
type association struct {
	net.Conn
	control net.Conn // the association lasts as long as this connection
	header  []byte
	buf     [2048]byte
}

func (a *association) Write(b []byte) (int, error) {
	if _, err := a.Conn.Write(slices.Concat(a.header, b)); err != nil {
		return 0, err
	}
	return len(b), nil
}

func (a *association) Read(b []byte) (int, error) {
	for {
		n, err := a.Conn.Read(a.buf[:])
		if err != nil {
			return 0, err
		}
		r := bytes.NewBuffer(a.buf[min(3, n):n])
		if _, _, err := readSOCKSAddr(r); err == nil {
			return copy(b, r.Bytes()), nil
		}
	}
}

func (a *association) Close() error { return errors.Join(a.Conn.Close(), a.control.Close()) }
