package gateway

import (
	"bytes"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"testing"
	"testing/synctest"
	"time"

	"golang.zx2c4.com/wireguard/conn"
	wireguard "golang.zx2c4.com/wireguard/device"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/sys/udpio"
)

// A port is an open bind.
type port struct {
	*testing.T
	conn.Bind
	receive conn.ReceiveFunc
}

func openPort(t *testing.T, addr string) port {
	b := &bind{addr: netip.MustParseAddr(addr)}
	receivers, _, err := b.Open(51820)
	testkit.Check(t, err)
	t.Cleanup(func() { b.Close() })
	return port{t, b, receivers[0]}
}

// greet returns a socket that hears only that address of the gateway's, and its endpoint at the gateway.
func (p port) greet(host *netns.Namespace, gateway string) (device net.Conn, from conn.Endpoint) {
	testkit.Check(p, host.Do(func() (err error) {
		device, err = net.Dial("udp", net.JoinHostPort(gateway, "51820"))
		return err
	}))
	p.Cleanup(func() { device.Close() })
	testkit.Must(device.Write([]byte("hello")))
	senders := make([]conn.Endpoint, 1)
	testkit.Must(p.receive([][]byte{make([]byte, 100)}, []int{0}, senders))
	return device, senders[0]
}

func fullPackets(n int) [][]byte {
	return slices.Repeat([][]byte{bytes.Repeat([]byte{wireguard.MessageTransportType}, mtu+wireguard.MinMessageSize)}, n)
}

func (p port) expectBurst(device net.Conn, to conn.Endpoint) {
	p.Helper()
	burst := fullPackets(8)
	testkit.Check(p, p.Send(burst, to))
	testkit.Check(p, device.SetDeadline(time.Now().Add(2*time.Second)))
	for i, want := range burst {
		if n, err := device.Read(make([]byte, 2000)); n != len(want) {
			p.Fatalf("packet %d for %v: %d bytes, %v", i, device.LocalAddr(), n, err)
		}
	}
}

func TestEachDeviceIsAnsweredFromTheAddressThatItUsed(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	phone := above(t, machine, "192.168.1", 1)
	testkit.Check(t, machine.IP("addr add 192.168.1.3/24 dev wan\naddr add 2001:db8:1::3/64 dev wan"))
	p := openPort(t, "0.0.0.0")
	for _, gateway := range []string{"192.168.1.2", "2001:db8:1::2", "192.168.1.3", "2001:db8:1::3"} {
		p.expectBurst(p.greet(phone, gateway))
	}
}

func TestABurstCrossesANarrowPath(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	phone := above(t, machine, "192.168.1", 1)
	testkit.Check(t, machine.IP("route add 192.168.1.1 dev wan mtu 1300\nroute add 2001:db8:1::1 dev wan mtu 1300"))
	p := openPort(t, "0.0.0.0")
	p.expectBurst(p.greet(phone, "192.168.1.2"))
	p.expectBurst(p.greet(phone, "2001:db8:1::2"))
}

func TestDevicesThatHaveLeftTheLANHoldUpNoOther(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	phone := above(t, machine, "192.168.1", 1)
	p := openPort(t, "192.168.1.2")
	device, from := p.greet(phone, "192.168.1.2")
	for host := 100; host < 160; host++ { // enough to fill the largest buffer
		departed := testkit.Must(p.ParseEndpoint(fmt.Sprintf("192.168.1.%d:9", host)))
		for range 200 {
			_ = p.Send(fullPackets(1), departed) // it may fail
		}
	}
	p.expectBurst(device, from)
}

func TestADeviceThatNeverAnswersIsSoonSentNoMore(t *testing.T) {
	socket := testkit.Must(udpio.Listen("127.0.0.1:0"))
	defer socket.Close()
	synctest.Test(t, func(t *testing.T) {
		e := newEndpoint(netip.AddrPort{})
		time.Sleep(time.Hour) // in which nothing was to be answered
		for _, want := range []int{100, 100, 100, 100, 0} {
			if got := e.admit(100, socket); got != want {
				t.Errorf("after %v: %d packets", time.Since(e.since), got)
			}
			time.Sleep(5 * time.Second)
		}
	})
}

func TestAKeepAliveAwaitsNoAnswer(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	p := openPort(t, "127.0.0.1")
	_, from := p.greet(machine, "127.0.0.1")
	testkit.Check(t, p.Send([][]byte{fullPackets(1)[0][:wireguard.MessageKeepaliveSize]}, from))
	if since := from.(*endpoint).since; !since.IsZero() {
		t.Error("the device counts as silent from", since)
	}
}

func TestADeviceThatOnlyReceivesIsServedBesideHeavierOnesWhosePacketsWait(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	television := above(t, machine, "192.168.1", 1)
	p := openPort(t, "192.168.1.2")
	device, from := p.greet(television, "192.168.1.2")
	for range assuredPackets / 8 {
		p.expectBurst(device, from)
	}
	for host := 100; host < 140; host++ { // enough to fill the largest buffer
		departed := testkit.Must(p.ParseEndpoint(fmt.Sprintf("192.168.1.%d:9", host)))
		_ = p.Send(fullPackets(400), departed) // it may fail
	}
	p.expectBurst(device, from)
}

func TestAJumboPacketOfADeviceArrivesWhole(t *testing.T) {
	if ranIsolated(t) {
		return
	}
	p := openPort(t, "0.0.0.0")
	device, _ := p.greet(above(t, machine, "192.168.1", 1), "192.168.1.2")
	const jumbo, last = 4000, 1900
	testkit.Must(device.Write(make([]byte, jumbo)))
	testkit.Must(device.Write(make([]byte, last)))
	whole := false
	for sizes := []int{0}; sizes[0] != last; whole = whole || sizes[0] == jumbo {
		testkit.Must(p.receive([][]byte{make([]byte, 2*jumbo)}, sizes, make([]conn.Endpoint, 1)))
	}
	if !whole {
		testkit.KnownFailure(t, "a gateway drops the large packets of a device whose MTU has been raised", "it was lost")
	}
}
