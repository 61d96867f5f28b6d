package client

import (
	"context"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"net/netip"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
)

var someTicket = fleet.TicketOf([32]byte{1}, fleet.Account{ID: 5})

// serveAddress has a certificate that nobody trusts, and returns an address there.
func serveAddress(t *testing.T, handle http.HandlerFunc) string {
	server := httptest.NewTLSServer(handle)
	t.Cleanup(server.Close)
	return server.URL + "/" + someTicket.String()
}

func sayExpired(w http.ResponseWriter, _ *http.Request) {
	_, _ = w.Write(someTicket.SealReply(fleet.AddressReply{Lapse: fleet.LapseExpired}))
}

func TestAnAddressThatGivesNoLinkSaysWhy(t *testing.T) {
	t.Parallel()
	status := func(code int) http.HandlerFunc {
		return func(w http.ResponseWriter, _ *http.Request) { w.WriteHeader(code) }
	}
	for name, c := range map[string]struct {
		handle http.HandlerFunc
		want   error
	}{
		"an expired account": {sayExpired, fleet.LapseError(fleet.LapseExpired)},
		"an empty site":      {status(http.StatusOK), ErrAddressUnknown},
		"a missing page":     {status(http.StatusNotFound), ErrAddressUnknown},
		"a service down":     {status(http.StatusBadGateway), ErrAddressUnreachable},
		"a redirect":         {status(http.StatusFound), ErrAddressUnreachable},
	} {
		address := serveAddress(t, func(w http.ResponseWriter, r *http.Request) {
			if strings.Contains(r.URL.Path, someTicket.String()[18:30]) {
				t.Error("the secret was sent")
			}
			c.handle(w, r)
		})
		if _, err := New(Config{Invite: address}); !errors.Is(err, c.want) || strings.Contains(err.Error(), someTicket.String()[:12]) {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestFetchesAndTheirLookUpsCountAsDialsAcrossRestarts(t *testing.T) {
	t.Parallel()
	var mu sync.Mutex
	var flows []time.Time
	note := func() {
		mu.Lock()
		defer mu.Unlock()
		flows = append(flows, time.Now())
	}
	address := serveAddress(t, func(w http.ResponseWriter, r *http.Request) {
		note()
		sayExpired(w, r)
	})
	names := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer names.Close()
	go testkit.ServeDNS(names, func(dnsmessage.Question) netip.Addr {
		note()
		return netip.MustParseAddr("127.0.0.1")
	})
	config := Config{
		Invite: strings.Replace(address, "127.0.0.1", "pages.example", 1), StateDir: t.TempDir(),
		DialResolver: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("udp", names.LocalAddr().String())
		},
	}
	for range dial.Limit / 2 {
		if _, err := FetchInvite(t.Context(), config); !errors.As(err, new(fleet.LapseError)) {
			t.Fatal(err)
		}
	}
	ctx, cancel := context.WithTimeout(t.Context(), 3*time.Second)
	defer cancel()
	if _, err := FetchInvite(ctx, config); !errors.Is(err, ErrAddressUnreachable) {
		t.Errorf("with the budget spent: %v", err)
	}
	mu.Lock()
	defer mu.Unlock()
	if len(flows) != dial.Limit {
		t.Errorf("%d flows in a minute", len(flows))
	}
	for i := 1; i < len(flows); i++ {
		if gap := flows[i].Sub(flows[i-1]); gap < time.Second {
			t.Errorf("flow %d came %v after the one before", i, gap)
		}
	}
}

func TestFetchesWithNoStateFolderShareOneCount(t *testing.T) {
	t.Parallel()
	var requests atomic.Int64
	address := serveAddress(t, func(w http.ResponseWriter, r *http.Request) {
		requests.Add(1)
		sayExpired(w, r)
	})
	ctx, cancel := context.WithTimeout(t.Context(), 900*time.Millisecond)
	defer cancel()
	for ctx.Err() == nil {
		_, _ = NewContext(ctx, Config{Invite: address})
	}
	if requests.Load() > 1 {
		t.Errorf("%d fetches within a second", requests.Load())
	}
}
