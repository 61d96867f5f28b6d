package socks

import (
	"bytes"
	"io"
	"net"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

const (
	greeting = "\x05\x01\x00"
	agreed   = "\x05\x00"
	nowhere  = "\x01\x00\x00\x00\x00\x00\x00"
)

func start(t *testing.T, password front.Password) (*ft.Network, uint16) {
	network := &ft.Network{}
	return network, ft.Serve(t, (&Server{Network: network, Password: password}).Serve)
}

func TestConnectKeepsTheNameAndPipelinedBytes(t *testing.T) {
	network, port := start(t, "secret")
	to := dest.Addr{Name: "origin.test", Port: ft.Serve(t, ft.Echo)}
	c := ft.Dial(t, port)
	ft.Send(t, c, "\x05\x02\x00\x02"+"\x01\x03any\x06secret"+"\x05\x01\x00"+string(to.Append(nil))+"early")
	ft.Expect(t, c, "\x05\x02"+"\x01\x00"+"\x05\x00\x00"+nowhere+"early")
	if got := network.Asked(to.Port); got != to {
		t.Fatalf("dialled %v, want %v", got, to)
	}
}

func TestRefusals(t *testing.T) {
	for name, tc := range map[string]struct {
		password   front.Password
		send, want string
	}{
		"no methods":       {"", "\x05\x00", "\x05\xff"},
		"password missing": {"secret", greeting + "\x05\x03\x00" + nowhere, "\x05\xff"},
		"password wrong":   {"secret", "\x05\x01\x02\x01\x01u\x05wrong", "\x05\x02\x01\x01"},
		"BIND":             {"", greeting + "\x05\x02\x00" + nowhere, agreed + "\x05\x07\x00" + nowhere},
		"address type":     {"", greeting + "\x05\x01\x00\x09junk", agreed + "\x05\x08\x00" + nowhere},
		"empty name":       {"", greeting + "\x05\x01\x00\x03\x00\x00\x50", agreed + "\x05\x01\x00" + nowhere},
		"request version":  {"", greeting + "\x04\x01\x00" + nowhere, agreed + "\x05\x01\x00" + nowhere},
	} {
		t.Run(name, func(t *testing.T) {
			_, port := start(t, tc.password)
			c := ft.Dial(t, port)
			ft.Send(t, c, tc.send)
			if got, err := io.ReadAll(c); string(got) != tc.want || err != nil {
				t.Fatalf("got %q, %v; want %q", got, err, tc.want)
			}
		})
	}
}

// associate returns a control connection and the address of its relay.
func associate(t *testing.T, port uint16, announce string) (*net.TCPConn, *net.UDPAddr) {
	c := ft.Dial(t, port)
	ft.Send(t, c, greeting+"\x05\x03\x00"+announce)
	ft.Expect(t, c, agreed+"\x05\x00\x00")
	relay, err := dest.Read(c)
	testkit.Check(t, err)
	return c, net.UDPAddrFromAddrPort(relay.AddrPort())
}

func dialUDP(t *testing.T, relay *net.UDPAddr) *net.UDPConn {
	u, err := net.DialUDP("udp", nil, relay)
	testkit.Check(t, err)
	t.Cleanup(func() { u.Close() })
	testkit.Check(t, u.SetDeadline(time.Now().Add(ft.Timeout)))
	return u
}

func datagram(t *testing.T, host string, port uint16, payload string) string {
	to, err := dest.New(host, port)
	testkit.Check(t, err)
	return "\x00\x00\x00" + string(to.Append(nil)) + payload
}

func roundTrip(t *testing.T, u *net.UDPConn, packet string) {
	t.Helper()
	ft.Send(t, u, packet)
	buf := make([]byte, 1<<16)
	if n, err := u.Read(buf); err != nil || string(buf[:n]) != packet {
		t.Fatalf("sent %d bytes and got %d, %v", len(packet), n, err)
	}
}

func TestAssociationServesEveryDestinationAndSize(t *testing.T) {
	_, port := start(t, "")
	for _, announce := range []string{nowhere, "\x04" + strings.Repeat("\x00", 18), "\x01\xc0\x00\x02\x01\x00\x35"} {
		_, relay := associate(t, port, announce)
		u := dialUDP(t, relay)
		for _, host := range []string{"192.0.2.1", "2001:db8::1", "origin.test"} {
			echo := ft.ServeUDP(t, ft.EchoUDP)
			for _, size := range []int{0, 1, 1200, 4000, front.MaxDatagram} {
				roundTrip(t, u, datagram(t, host, echo, strings.Repeat("x", size)))
			}
		}
	}
}

func TestAssociationDropsJunkAndStrangers(t *testing.T) {
	_, port := start(t, "")
	echo := ft.ServeUDP(t, ft.EchoUDP)
	_, relay := associate(t, port, nowhere)
	app, stranger := dialUDP(t, relay), dialUDP(t, relay)

	ft.Send(t, stranger, "junk") // must not claim the association
	roundTrip(t, app, datagram(t, "192.0.2.1", echo, "first"))
	ft.Send(t, stranger, datagram(t, "192.0.2.1", echo, "stranger"))
	ft.Send(t, app, "\x00\x00\x01"+datagram(t, "192.0.2.1", echo, "fragment")[3:])
	ft.Send(t, app, datagram(t, "192.0.2.1", echo, strings.Repeat("x", front.MaxDatagram+1)))
	roundTrip(t, app, datagram(t, "192.0.2.1", echo, "second"))
}

func TestAssociationEndsWithItsControlConnection(t *testing.T) {
	_, port := start(t, "")
	c, relay := associate(t, port, nowhere)
	testkit.Check(t, c.CloseWrite())
	_, err := io.ReadAll(c)
	testkit.Check(t, err)
	freed, err := net.ListenUDP("udp", relay)
	testkit.Check(t, err)
	freed.Close()
}

func FuzzHandshake(f *testing.F) {
	f.Add([]byte(greeting + "\x05\x01\x00" + nowhere))
	f.Add([]byte("\x05\x01\x02\x01\x01u\x06secret\x05\x03\x00\x03\x01a\x00\x50"))
	f.Fuzz(func(t *testing.T, b []byte) {
		_, _, err := handshake(struct {
			io.Reader
			io.Writer
		}{bytes.NewReader(b), io.Discard}, "secret", func(string) {})
		if err == nil && !bytes.Contains(b, []byte("\x06secret")) {
			t.Fatal("admitted without the password")
		}
	})
}

func FuzzParseDatagram(f *testing.F) {
	f.Add([]byte("\x00\x00\x00" + nowhere + "payload"))
	f.Fuzz(func(t *testing.T, b []byte) {
		if _, payload, ok := parseDatagram(b); ok && !bytes.HasSuffix(b, payload) {
			t.Fatalf("payload %q is not the end of %q", payload, b)
		}
	})
}
