package endpoint

import (
	"context"
	"crypto/tls"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/datagram"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/cover/identity"
)

func init() {
	variants["datagram"] = variant{carrier.QUIC, dialDatagram, serveDatagram}
}

func dialDatagram(ctx context.Context, t carrier.Target, o carrier.Options, h carrier.Handler) (carrier.Conn, error) {
	t.Pin = identity.Seed{9}.Pin() // the key of certificateFiles
	return datagram.Dial(ctx, t, o, h)
}

type datagramEcho struct {
	server atomic.Pointer[datagram.Server]
}

func (*datagramEcho) Accepted(carrier.ID)                 {}
func (*datagramEcho) Ended(carrier.ID)                    {}
func (e *datagramEcho) Received(batch []carrier.Envelope) { e.server.Load().Send(batch) }

func serveDatagram(t testing.TB) netip.AddrPort {
	socket := must(net.ListenUDP("udp", net.UDPAddrFromAddrPort(loopback)))
	t.Cleanup(func() { socket.Close() })
	certFile, keyFile, _ := certificateFiles(t)
	config := &tls.Config{Certificates: []tls.Certificate{must(tls.LoadX509KeyPair(certFile, keyFile))}, SessionTicketsDisabled: true}
	var echo datagramEcho
	echo.server.Store(datagram.Serve(socket, config, login.NewDoor(secret, DefaultMaxCarriers), carrier.DefaultPadding, &echo))
	return socket.LocalAddr().(*net.UDPAddr).AddrPort()
}

func TestDatagramVariantEchoes(t *testing.T) {
	c := &client{messages: make(chan carrier.Message, 1), ended: make(chan error, 1)}
	c.Conn = must(dialDatagram(t.Context(), target(serveDatagram(t), carrier.QUIC), carrier.Options{}, c))
	defer c.Close()
	c.echo(t, "in a DATAGRAM frame")
}
