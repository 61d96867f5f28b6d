package endpoint

import (
	"bytes"
	"context"
	"errors"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/outgoing"
)

func TestMessagesOfEverySizeComeBack(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		relay := startRelay(t)
		var sockets, answers atomic.Int32
		c := dial(t, target(relay.Addr(), kind), carrier.Options{
			LocalAddr: loopback.Addr(),
			Control:   func(string, string, syscall.RawConn) error { sockets.Add(1); return nil },
			Answered:  func() { answers.Add(1) },
		})
		if sockets.Load() != 1 || answers.Load() != 1 {
			t.Errorf("%d sockets and %d answers, want one of each", sockets.Load(), answers.Load())
		}
		id := testkit.Receive(t, relay.accepted)
		if addr, _ := relay.RemoteAddr(id); id.Kind() != kind || addr != c.LocalAddr() {
			t.Errorf("the relay sees a %v carrier from %v, not from %v", id.Kind(), addr, c.LocalAddr())
		}
		for size := 0; size <= carrier.MaxPayload; size += 43 {
			want := carrier.Message{Type: carrier.Exits, Exit: uint16(size), Payload: bytes.Repeat([]byte{byte(size)}, size)}
			tooLong := carrier.Message{Type: carrier.Data, Payload: make([]byte, carrier.MaxPayload+1)}
			c.Send([]carrier.Message{tooLong, {Type: carrier.Control}, want})
			if got := testkit.Receive(t, c.messages); got.Type != want.Type || got.Exit != want.Exit || !bytes.Equal(got.Payload, want.Payload) {
				t.Fatalf("sent %v, got %v", want, got)
			}
		}
		c.Close()
		if err := testkit.Receive(t, c.ended); !errors.Is(err, net.ErrClosed) {
			t.Errorf("ended with %v", err)
		}
	})
}

func TestEveryFingerprintConnects(t *testing.T) {
	relay := startRelay(t)
	to := target(relay.Addr(), carrier.TLS)
	for to.Fingerprint = range carrier.IOS + 2 { // the last is unknown
		dial(t, to, carrier.Options{}).echo(t, to.Fingerprint.String())
		dial(t, to, carrier.Options{Lean: true}).echo(t, to.Fingerprint.String())
	}
}

func TestWrongSecretAndWrongPin(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		relay := startRelay(t)
		for want, edit := range map[error]func(*carrier.Target){
			carrier.ErrRefused:     func(t *carrier.Target) { t.Secret[0]++ },
			carrier.ErrCertificate: func(t *carrier.Target) { t.Pin[0]++ },
		} {
			to := target(relay.Addr(), kind)
			edit(&to)
			if _, err := tryDial(t, to, carrier.Options{}); !errors.Is(err, want) {
				t.Errorf("got %v, want %v", err, want)
			}
		}
		if len(relay.accepted) > 0 {
			t.Error("the relay accepted a carrier")
		}
	})
}

func TestRelayEndsCarriers(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		relay := startRelay(t)
		for _, end := range []func(carrier.ID){relay.Disconnect, func(carrier.ID) { relay.Close() }} {
			c := dial(t, target(relay.Addr(), kind), carrier.Options{})
			id := testkit.Receive(t, relay.accepted)
			end(id)
			if err := testkit.Receive(t, c.ended); !errors.Is(err, carrier.ErrClosedByRelay) {
				t.Errorf("the client's end: %v", err)
			}
			if got := testkit.Receive(t, relay.ended); got != id {
				t.Errorf("carrier %d ended, not %d", got, id)
			}
			relay.Send([]carrier.Envelope{{Carrier: id, Message: carrier.Message{Type: carrier.Data}}})
		}
	})
}

func TestFullOrDrainingRelayRefuses(t *testing.T) {
	testkit.Slow(t)
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		full, draining := startRelay(t, func(c *Config) { c.MaxCarriers = 1 }), startRelay(t)
		for _, relay := range []*echoRelay{full, draining} {
			c := dial(t, target(relay.Addr(), kind), carrier.Options{})
			if relay == draining {
				relay.StopAccepting()
			}
			if _, err := tryDial(t, target(relay.Addr(), kind), carrier.Options{}); !errors.Is(err, carrier.ErrRefused) {
				t.Errorf("second dial: %v", err)
			}
			c.echo(t, "still here")
			if got := relay.Stats().Refused; got != 1 {
				t.Errorf("%d refusals counted", got)
			}
		}
	})
}

// A flow may freeze after 16 KB, of which 11 should be left for payload.
func TestHandshakesAreSmall(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		for _, c := range []struct {
			lean    bool
			padding carrier.Padding
			limit   uint64
		}{{true, carrier.DefaultPadding, 3500}, {false, 0, 8000}, {false, carrier.DefaultPadding, 9000}} {
			lean, limit := c.lean, c.limit
			to := target(startRelay(t, func(config *Config) { config.Padding = c.padding }).Addr(), kind)
			to.Padding = c.padding
			// A busy machine can only add resends, so the least is the handshake's own size.
			least := carrier.Traffic{BytesSent: 1 << 20}
			for range 10 {
				if got := dial(t, to, carrier.Options{Lean: lean}).Traffic(); got.BytesSent+got.BytesReceived < least.BytesSent+least.BytesReceived {
					least = got
				}
			}
			t.Logf("lean %v: %+v", lean, least)
			if size := least.BytesSent + least.BytesReceived; size > limit {
				t.Errorf("lean %v: %d bytes, over %d", lean, size, limit)
			} else if listed := uint64(kind.Handshake(lean)); size > 2*listed || size < listed/2 {
				t.Errorf("lean %v: %d bytes, and the table of kinds says %d", lean, size, listed)
			}
		}
	})
}

func TestDialOfSilentServerEndsWithItsContext(t *testing.T) {
	eachKind(t, func(t *testing.T, kind carrier.Kind) {
		tcp, udp, err := bind(nil, loopback, loopback.Addr(), true)
		if err != nil {
			t.Fatal(err)
		}
		defer tcp.Close()
		for _, socket := range udp {
			defer socket.Close()
		}
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		if _, err := outgoing.Dial(ctx, target(udp[0].LocalAddr(), kind), carrier.Options{}, nil); !errors.Is(err, context.DeadlineExceeded) {
			t.Errorf("got %v", err)
		}
	})
}

func TestListenNamesWhatIsWrong(t *testing.T) {
	relay := startRelay(t)
	for want, edit := range map[string]func(*Config){
		"in use":     func(c *Config) { c.Addr = relay.Addr() },
		"no address": func(c *Config) { c.Addr = netip.AddrPort{} },
		"no secret":  func(c *Config) { c.Secret = carrier.Secret{} },
		"folder":     func(c *Config) { c.Site.Dir = t.TempDir() + "/missing" },
	} {
		config := Config{Addr: loopback, Secret: secret}
		config.Site.Seed = seed
		edit(&config)
		if _, err := Listen(config, nil); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want %q", err, want)
		}
	}
}
