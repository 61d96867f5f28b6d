package endpoint

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// holdingProxy leads one TCP connection to the relay, and passes nothing on until it is that old.
func holdingProxy(t *testing.T, relay netip.AddrPort, hold time.Duration) netip.AddrPort {
	listener := testkit.Must(net.Listen("tcp", loopback.String()))
	t.Cleanup(func() { listener.Close() })
	go func() {
		front, err := listener.Accept()
		if err != nil {
			return
		}
		defer front.Close()
		select {
		case <-time.After(hold):
		case <-t.Context().Done():
			return
		}
		back, err := net.Dial("tcp", relay.String())
		if err != nil {
			return
		}
		defer back.Close()
		go func() { _, _ = io.Copy(front, back) }()
		_, _ = io.Copy(back, front)
	}()
	return listener.Addr().(*net.TCPAddr).AddrPort()
}

func TestATLSHandshakeHasLongerAfterALateAnswer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const roundTrip = 6 * time.Second
	// Loopback answers a SYN at once, so it is sent late instead.
	late := func(string, string, syscall.RawConn) error {
		time.Sleep(roundTrip)
		return nil
	}
	proxy := holdingProxy(t, startRelay(t).Addr(), roundTrip)
	dial(t, target(proxy, carrier.TLS), carrier.Options{Control: late}).echo(t, "after two round trips")
}

func TestATLSHandshakeHasNoLongerAfterAPromptAnswer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	proxy := holdingProxy(t, startRelay(t).Addr(), 2*carrier.DialTimeout)
	if _, err := tryDial(t, target(proxy, carrier.TLS), carrier.Options{}); !errors.Is(err, context.DeadlineExceeded) {
		t.Errorf("the dial ended with %v, want a time-out", err)
	}
}

// The relay's first answer comes after one round trip, and its word that it has taken over after two.
func TestAQUICHandshakeGoesOnAfterALateAnswer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const roundTrip = 6 * time.Second
	link := newPath(t, startRelay(t).Addr(), roundTrip/2, nil)
	c := dial(t, link.target(), carrier.Options{Early: true, Patient: true, Longer: roundTrip})
	c.say("after two round trips")
	select {
	case err := <-c.ended:
		t.Fatalf("the carrier ended: %v", err)
	case <-c.messages:
	case <-time.After(carrier.LongestHandshake):
		t.Fatal("nothing came back")
	}
}
