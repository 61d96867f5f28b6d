package tls

import (
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
)

// A ponger is a relay that only answers pings.
type ponger struct {
	endings
	*Server
}

func (p *ponger) Received(batch []carrier.Envelope) {
	for _, e := range batch {
		e.Type, e.Payload = carrier.Pong, carrier.AppendPong(nil, e.Payload, netip.MustParseAddrPort("192.0.2.1:1"))
		p.Send([]carrier.Envelope{e})
	}
}

type arrivals chan struct{}

func (a arrivals) Received([]carrier.Message) { a <- struct{}{} }
func (arrivals) Ended(error)                  {}

// A slowWriter holds each write up.
type slowWriter struct {
	io.Writer
	delay time.Duration
}

func (w slowWriter) Write(b []byte) (int, error) {
	time.Sleep(w.delay)
	return w.Writer.Write(b)
}

// proxy ends one TCP connection, and passes its bytes on late.
func proxy(t *testing.T, to net.Addr, delay time.Duration) netip.AddrPort {
	ln := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	far := testkit.Must(net.Dial("tcp", to.String()))
	t.Cleanup(func() { ln.Close(); far.Close() })
	go func() {
		near, err := ln.Accept()
		if err != nil {
			return
		}
		defer near.Close()
		go func() { _, _ = io.Copy(slowWriter{far, delay}, near) }()
		_, _ = io.Copy(near, far)
	}()
	return addrPort(ln.Addr())
}

// vouches reports whether a TCP that moves both ways past holes is vouched for on that route.
func vouches(r *route, near, queue time.Duration) (vouched bool) {
	v := voucher{worked: func(time.Duration) { vouched = true }}
	r.mu.Lock()
	v.route.trip, v.route.far = r.trip, r.far
	r.mu.Unlock()
	for n := range uint32(3) {
		v.vouch(time.Duration(1+n)*time.Second, reading{minRTT: near, rtt: near + queue, delivered: n, arrived: n, early: n, acked: uint64(n)})
	}
	return vouched
}

func TestATCPThatEndsAtAProxyIsNotVouchedFor(t *testing.T) {
	const delay = 100 * time.Millisecond
	relay := &ponger{endings: make(endings, 1)}
	relay.Server = NewServer(login.NewDoor(carrier.Secret{}, 1), 0, relay, nil)
	defer relay.Close()
	web := httptest.NewTLSServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { relay.TakeOver(w, r) }))
	defer web.Close()
	target := carrier.Target{
		Kind: carrier.TLS, Addr: proxy(t, web.Listener.Addr(), delay), ServerName: "example.com", Pin: carrier.PinOf(web.Certificate().RawSubjectPublicKeyInfo),
	}
	pongs := make(arrivals, 1)
	c := testkit.Must(Dial(t.Context(), target, carrier.Options{}, pongs)).(*conn)
	defer c.Close()
	c.route.trip = 0 // so that only a ping can tell
	c.Send([]carrier.Message{{Type: carrier.Ping, Payload: carrier.AppendProbe(nil, 7, 0)}})
	testkit.Receive(t, pongs)
	trip := c.route.trip
	if trip < delay {
		t.Fatalf("the ping took %v", trip)
	}

	// The delay stands for either leg, or for both.
	if vouches(&c.route, trip, 0) {
		t.Error("it is vouched for with a proxy beside the relay")
	}
	for _, k := range []struct {
		name             string
		near, far, queue time.Duration
		want             bool
	}{
		{"a proxy beside the client", trip / 10, trip * 9 / 10, 0, false},
		{"a proxy half way", trip / 2, trip / 2, 0, false},
		{"a proxy, and a relay that does not tell", trip / 10, 0, 0, false},
		{"no proxy", trip * 9 / 10, trip * 8 / 10, 0, true},
		{"no proxy, and a relay that does not tell", trip * 9 / 10, 0, 0, false},
		{"a proxy half way, and a queue", trip / 2, trip / 2, trip, false},
		{"a proxy, and a queue", trip / 4, trip / 2, trip, false},
	} {
		if got := vouches(&route{trip: trip, far: k.far}, k.near, k.queue); got != k.want {
			t.Errorf("with %s, vouched for is %t", k.name, got)
		}
	}
}

func TestLegsThatDifferShowAProxy(t *testing.T) {
	const ms = time.Millisecond
	for _, k := range []struct {
		name      string
		near, far time.Duration
		want      bool
	}{
		{"a proxy beside the relay", 170 * ms, ms, true},
		{"a proxy beside the client", 20 * ms, 150 * ms, true},
		{"no proxy, and a queue during the handshake", 60 * ms, 150 * ms, false},
		{"no proxy, and a busy machine on a LAN", ms, 15 * ms, false},
		{"a relay that does not tell", 170 * ms, 0, false},
	} {
		if got := (&route{far: k.far}).split(k.near); got != k.want {
			t.Errorf("with %s, split is %t", k.name, got)
		}
	}
}

// The readings are those of a route with no proxy, so only the relay could tell the two apart.
func TestAProxyBesideARelayThatDoesNotTellIsNotVouchedFor(t *testing.T) {
	const trip = 100 * time.Millisecond
	if vouches(&route{trip: trip}, trip*9/10, 0) {
		t.Error("it is vouched for, though the relay has not told its own leg")
	}
}
