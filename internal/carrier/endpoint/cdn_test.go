package endpoint

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/http/httptest"
	"net/http/httputil"
	"net/url"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/lab/cdn"
	"larchway.example/larchway/internal/lab/lease"
)

// startHiddenRelay leases its port, so that no other test answers the proxy once the relay has closed.
func startHiddenRelay(t *testing.T) *echoRelay {
	return startRelay(t, func(c *Config) { c.Addr, c.Site.BehindProxy = lease.For(t).Local(), true })
}

func behindCDN(t *testing.T, habits cdn.Habits) (*echoRelay, carrier.Target) {
	program(t, habits.Program)
	relay, public := startHiddenRelay(t), lease.For(t).Local()
	startServer(t, testkit.Must(habits.Command(t.TempDir(), public, relay.Addr())), public)
	to := target(public, carrier.TLS)
	to.ServerName, to.CDNHost, to.Pin = cdn.ServerName, cdn.Host, cdn.Seed.Pin()
	return relay, to
}

func eachCDN(t *testing.T, patience time.Duration, test func(*testing.T, *echoRelay, carrier.Target)) {
	for _, name := range []string{"nginx", "caddy"} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			relay, to := behindCDN(t, cdn.Habits{Program: name, Patience: patience})
			test(t, relay, to)
		})
	}
}

func TestOrdinaryRequestsPassWhereAWebSocketDoesNot(t *testing.T) {
	eachCDN(t, 0, func(t *testing.T, _ *echoRelay, to carrier.Target) {
		for _, to.Fingerprint = range []carrier.Fingerprint{carrier.Chrome, carrier.Firefox} {
			c := dial(t, to, carrier.Options{})
			for size := range 13 {
				c.echo(t, strings.Repeat("x", 100*size))
			}
		}
		webSocket, stranger := to, to
		webSocket.CDNHost, stranger.Secret = "", carrier.Secret{9}
		webSocket.Fingerprint = carrier.Firefox // whose hello does not offer HTTP/2
		for _, refused := range []carrier.Target{webSocket, stranger} {
			if _, err := tryDial(t, refused, carrier.Options{}); !errors.Is(err, carrier.ErrRefused) {
				t.Errorf("%+v: %v", refused, err)
			}
		}
	})
}

func TestACarrierPassesAnNginxThatTakesNothingButGET(t *testing.T) {
	relay, to := behindCDN(t, cdn.Habits{Program: "nginx", Rules: "if ($request_method != GET) { return 405; }"})
	c := dial(t, to, carrier.Options{})
	c.echo(t, "the first upload is not lost")
	var burst []carrier.Message
	for i := range 100 {
		burst = append(burst, carrier.Message{Type: carrier.Data, Payload: bytes.Repeat([]byte{byte(255 - i)}, 12*i+16)})
	}
	c.Send(burst)
	for _, m := range burst {
		c.hear(t, string(m.Payload))
	}
	if len(relay.accepted) != 1 {
		t.Errorf("it took %d carriers", len(relay.accepted))
	}
	to.CDNHost, to.ServerName, to.Fingerprint = "", cdn.Host, carrier.Firefox
	if _, err := tryDial(t, to, carrier.Options{}); !errors.Is(err, carrier.ErrRefused) {
		t.Errorf("a WebSocket got %v", err)
	}
}

// An nginx between a relay and its CDN removes the header that turns buffering off.
func TestMessagesPassAnNginxThatBuffersResponses(t *testing.T) {
	_, to := behindCDN(t, cdn.Habits{Program: "nginx", Rules: "proxy_ignore_headers X-Accel-Buffering;"})
	c := dial(t, to, carrier.Options{})
	for size := range 13 {
		c.echo(t, strings.Repeat("x", 100*size))
	}
}

func TestMessagesPassAnNginxThatBuffersResponsesOfHTTP10(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, `dial tls carrier .* deadline exceeded`, "a proxy that buffers responses and asks by HTTP/1.0 passes no carrier")
	_, to := behindCDN(t, cdn.Habits{Program: "nginx", Rules: "proxy_ignore_headers X-Accel-Buffering; proxy_http_version 1.0;"})
	dial(t, to, carrier.Options{}).echo(t, "hello")
}

func TestOneDialLastsBehindACDNThatTakesFewRequests(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, testkit.MissedGoal, "a busy client uses up connections of 100 requests faster than it may dial")
	_, to := behindCDN(t, cdn.Habits{Program: "nginx", Requests: 100})
	useUp(t, to)
	// Four connections that last under 40 s need over six dials a minute.
	testkit.Floor(t, "a connection's life", useUp(t, to), 40*time.Second, 5*time.Second)
}

func TestACarrierOutlivesTheResponsesThatACDNEnds(t *testing.T) {
	testkit.Long(t)
	const patience = 4 * time.Second
	eachCDN(t, patience, func(t *testing.T, relay *echoRelay, to carrier.Target) {
		c := dial(t, to, carrier.Options{})
		time.Sleep(5 * patience / 2)
		testkit.Eventually(t, "a message comes back", func() bool {
			c.say("after a silence") // one can be lost just as a response is ended
			return len(c.messages) > 0
		})
		if len(relay.accepted) != 1 || len(relay.ended)+len(c.ended) > 0 {
			t.Error("the carrier did not last")
		}
	})
}

func TestAClientBehindACDNLearnsThatItsCarrierHasEnded(t *testing.T) {
	testkit.Slow(t)
	eachCDN(t, 0, func(t *testing.T, relay *echoRelay, to carrier.Target) {
		c := dial(t, to, carrier.Options{})
		relay.Disconnect(testkit.Receive(t, relay.accepted))
		if err := testkit.Receive(t, c.ended); !errors.Is(err, carrier.ErrClosedByRelay) {
			t.Errorf("the carrier ended with %v", err)
		}
		c = dial(t, to, carrier.Options{})
		relay.Close()
		if err := testkit.Receive(t, c.ended); !strings.Contains(err.Error(), "status 502") {
			t.Errorf("with its relay gone, the carrier ended with %v", err)
		}
	})
}

// useUp returns how long a busy carrier lasts before the CDN takes no more requests.
func useUp(t *testing.T, to carrier.Target) time.Duration {
	began, c := time.Now(), dial(t, to, carrier.Options{})
	for ; len(c.ended) == 0 && time.Since(began) < 2*time.Minute; time.Sleep(time.Millisecond) {
		c.say("again")
	}
	if err := testkit.Receive(t, c.ended); !strings.Contains(err.Error(), "requests on the connection") {
		t.Fatalf("the carrier ended with %v", err)
	}
	return time.Since(began)
}

func TestUploadsAreSpreadOnceACDNHasLimitedThem(t *testing.T) {
	_, to := behindCDN(t, cdn.Habits{Program: "nginx", Requests: 30})
	if useUp(t, to); useUp(t, to) < time.Second {
		t.Error("the second connection was used up as fast as the first")
	}
}

// behindHandler starts a relay behind a CDN that treats each request as serve does.
func behindHandler(t *testing.T, serve func(w http.ResponseWriter, r *http.Request, proxy http.Handler)) carrier.Target {
	proxy := httputil.NewSingleHostReverseProxy(&url.URL{Scheme: "http", Host: startHiddenRelay(t).Addr().String()})
	front := httptest.NewUnstartedServer(http.HandlerFunc(func(w http.ResponseWriter, r *http.Request) { serve(w, r, proxy) }))
	front.EnableHTTP2 = true
	front.StartTLS()
	t.Cleanup(front.Close)
	to := target(front.Listener.Addr().(*net.TCPAddr).AddrPort(), carrier.TLS)
	to.CDNHost, to.Pin = cdn.Host, carrier.PinOf(front.Certificate().RawSubjectPublicKeyInfo)
	return to
}

func TestUploadsShrinkToWhatACDNTakes(t *testing.T) {
	var refused, passed atomic.Int64
	c := dial(t, behindHandler(t, func(w http.ResponseWriter, r *http.Request, proxy http.Handler) {
		switch {
		case r.Method == http.MethodGet:
			proxy.ServeHTTP(w, r)
		case r.ContentLength > 8000:
			refused.Add(r.ContentLength)
			w.WriteHeader(http.StatusBadGateway) // as Caddy 2.6 does
		default:
			passed.Add(r.ContentLength)
			w.WriteHeader(http.StatusNoContent)
		}
	}), carrier.Options{})
	burst := slices.Repeat([]carrier.Message{{Type: carrier.Data, Payload: make([]byte, 1000)}}, 30)
	testkit.Eventually(t, "most bytes pass", func() bool {
		c.Send(burst)
		return passed.Load() > max(refused.Load(), 100_000)
	})
}

func TestAClientSaysThatACDNRefusesItsUploads(t *testing.T) {
	c := dial(t, behindHandler(t, func(w http.ResponseWriter, r *http.Request, proxy http.Handler) {
		if r.Header.Get("Accept") != "text/event-stream" {
			w.WriteHeader(http.StatusForbidden)
			return
		}
		proxy.ServeHTTP(w, r)
	}), carrier.Options{})
	testkit.Eventually(t, "the carrier ends", func() bool {
		c.say("hello")
		return len(c.ended) > 0
	})
	if err := <-c.ended; !strings.Contains(err.Error(), "uploads with status 403") {
		t.Errorf("the carrier ended with %v", err)
	}
}

// A CDN passes requests on by several connections, and may try one again.
func TestUploadsArriveOnceAndInOrderHoweverACDNPassesThemOn(t *testing.T) {
	var uploads atomic.Int64
	to := behindHandler(t, func(w http.ResponseWriter, r *http.Request, proxy http.Handler) {
		if r.Method == http.MethodPost {
			body, _ := io.ReadAll(r.Body)
			time.Sleep(time.Duration(uploads.Add(1)%3) * 20 * time.Millisecond)
			r.Body = io.NopCloser(bytes.NewReader(body))
			proxy.ServeHTTP(httptest.NewRecorder(), r)
			r.Body = io.NopCloser(bytes.NewReader(body))
		}
		proxy.ServeHTTP(w, r)
	})

	c := dial(t, to, carrier.Options{})
	for i := range 100 {
		c.say(fmt.Sprintf("%02d", i))
		time.Sleep(2 * time.Millisecond)
	}
	for last := ""; last != "99"; {
		next := string(testkit.Receive(t, c.messages).Payload)
		if next <= last {
			t.Fatalf("%s came after %s", next, last)
		}
		last = next
	}
}
