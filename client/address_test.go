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

// behindAName gives an address a host name, and a name server. That hears a question only if passes allows it.
func behindAName(t *testing.T, address string, passes func(firstOfFlow bool) bool) Config {
	names := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { names.Close() })
	go testkit.ServeDNS(filteredConn{names, passes, map[string]bool{}}, func(dnsmessage.Question) netip.Addr { return netip.MustParseAddr("127.0.0.1") })
	return Config{
		Invite: strings.Replace(address, "127.0.0.1", "pages.example", 1), StateDir: t.TempDir(),
		DialResolver: func(context.Context, string, string) (net.Conn, error) {
			return net.Dial("udp", names.LocalAddr().String())
		},
	}
}

type filteredConn struct {
	net.PacketConn
	passes func(firstOfFlow bool) bool
	seen   map[string]bool // by source and question, whose id is random
}

func (c filteredConn) ReadFrom(b []byte) (int, net.Addr, error) {
	for {
		n, from, err := c.PacketConn.ReadFrom(b)
		if err != nil {
			return n, from, err
		} else if new(dnsmessage.Message).Unpack(b[:n]) != nil {
			continue
		}
		flow := from.String() + string(b[:n])
		first := !c.seen[flow]
		c.seen[flow] = true
		if c.passes(first) {
			return n, from, nil
		}
	}
}

func TestALostQuestionIsAskedAgainInTheSameFlow(t *testing.T) {
	t.Parallel()
	var flows atomic.Int64
	config := behindAName(t, serveAddress(t, sayExpired), func(firstOfFlow bool) bool {
		if firstOfFlow {
			flows.Add(1)
		}
		return !firstOfFlow
	})
	if _, err := FetchInvite(t.Context(), config); !errors.As(err, new(fleet.LapseError)) || flows.Load() != 1 {
		t.Errorf("after %d look-ups: %v", flows.Load(), err)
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
	config := behindAName(t, address, func(firstOfFlow bool) bool {
		if firstOfFlow {
			note()
		}
		return true
	})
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

func TestAStrangersAnswerIsNotFinal(t *testing.T) {
	t.Parallel()
	for _, code := range []int{http.StatusOK, http.StatusNotFound} {
		address := serveAddress(t, func(w http.ResponseWriter, _ *http.Request) { http.Error(w, "Please log in", code) })
		if _, err := FetchInvite(t.Context(), Config{Invite: address}); !errors.Is(err, ErrAddressUnreachable) {
			t.Errorf("after %d: %v", code, err)
		}
	}
}

func TestEveryAddressOfAHostIsTried(t *testing.T) {
	t.Parallel()
	config := behindAName(t, serveAddress(t, sayExpired), func(bool) bool { return true })
	names := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	defer names.Close()
	config.DialResolver = func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", names.LocalAddr().String())
	}
	go func() {
		var m dnsmessage.Message
		query := make([]byte, 512)
		for {
			n, from, err := names.ReadFrom(query)
			if err != nil || m.Unpack(query[:n]) != nil {
				return
			}
			m.Response, m.Additionals = true, nil
			for _, last := range []byte{2, 3, 1} { // only the last has a server
				head := dnsmessage.ResourceHeader{Name: m.Questions[0].Name, Class: dnsmessage.ClassINET}
				m.Answers = append(m.Answers, dnsmessage.Resource{Header: head, Body: &dnsmessage.AResource{A: [4]byte{127, 0, 0, last}}})
			}
			_, _ = names.WriteTo(testkit.Must(m.Pack()), from)
		}
	}()
	if _, err := FetchInvite(t.Context(), config); !errors.As(err, new(fleet.LapseError)) {
		t.Error(err)
	}
}

func TestAnotherNameServerIsAskedIfTheFirstLies(t *testing.T) {
	t.Parallel()
	var servers []netip.AddrPort
	for _, says := range []string{"127.0.0.2", "127.0.0.1"} {
		names := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
		defer names.Close()
		go testkit.ServeDNS(names, func(dnsmessage.Question) netip.Addr { return netip.MustParseAddr(says) })
		servers = append(servers, names.LocalAddr().(*net.UDPAddr).AddrPort())
	}
	address := strings.Replace(serveAddress(t, sayExpired), "127.0.0.1", "pages.example", 1)
	config := Config{Invite: address, Resolvers: func() []netip.AddrPort { return servers }}
	if _, err := FetchInvite(t.Context(), config); !errors.As(err, new(fleet.LapseError)) {
		t.Error(err)
	}
}
