package reach

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/miekg/dns"

	"larchway.example/larchway/internal/base/testkit"
)

// serve answers from a zone, and never answers a query for a "silent" name's missing family.
func serve(t *testing.T, zone ...string) (names *Names, queries *atomic.Int32) {
	conn, queries := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0")), new(atomic.Int32)
	t.Cleanup(func() { conn.Close() })
	go func() {
		_ = dns.ActivateAndServe(nil, conn, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			queries.Add(1)
			q, reply := query.Question[0], new(dns.Msg).SetReply(query)
			for _, line := range zone {
				if record := testkit.Must(dns.NewRR(line)); record.Header().Name == q.Name && record.Header().Rrtype == q.Qtype {
					reply.Answer = append(reply.Answer, record)
				}
			}
			if reply.Answer != nil || !strings.HasPrefix(q.Name, "silent") {
				_ = w.WriteMsg(reply)
			}
		}))
	}()
	return New(conn.LocalAddr().(*net.UDPAddr).AddrPort(), netip.Addr{}), queries
}

// connect dials a name in a world where addresses that end in 9 never answer,
// and those that end in 8 refuse.
func connect(t *testing.T, n *Names, name string) (reached string, tried []string, err error) {
	var mu sync.Mutex
	c, err := Dial(t.Context(), n, name, 443, func(ctx context.Context, to netip.AddrPort) (choice, error) {
		mu.Lock()
		tried = append(tried, to.Addr().String())
		mu.Unlock()
		switch text := to.Addr().String(); text[len(text)-1] {
		case '9':
			<-ctx.Done()
			return choice{}, ctx.Err()
		case '8':
			return choice{}, errors.New("refused")
		}
		return choice{to}, nil
	})
	mu.Lock()
	defer mu.Unlock()
	return c.Addr().String(), slices.Clone(tried), err
}

func TestANameIsReachedIfAnyOfItsAddressesAnswers(t *testing.T) {
	n, _ := serve(t,
		"dead-first.test. A 192.0.2.9", "dead-first.test. A 192.0.2.1",
		"dead-family.test. A 192.0.2.19", "dead-family.test. AAAA 2001:db8::1",
		"refusing.test. A 192.0.2.8", "refusing.test. A 192.0.2.1",
		"silent-six.test. A 192.0.2.1", "silent-four.test. AAAA 2001:db8::1",
		"ada-.test. A 192.0.2.1", "-ada.test. AAAA 2001:db8::1")
	for _, name := range []string{"dead-first.test", "dead-family.test", "refusing.test", "silent-six.test", "silent-four.test", "ADA-.test", "-ada.test."} {
		if reached, tried, err := connect(t, n, name); err != nil || !strings.HasSuffix(reached, "1") {
			t.Errorf("%s: reached %s of %v, %v", name, reached, tried, err)
		}
	}
	for _, name := range []string{"dead-first.test", "dead-family.test"} {
		if _, tried, _ := connect(t, n, name); !strings.HasSuffix(tried[0], "1") {
			t.Errorf("%s: the second time, tried %v", name, tried)
		}
	}
}

func TestFailuresNameTheirCause(t *testing.T) {
	n, _ := serve(t, "closed.test. A 192.0.2.8")
	if _, _, err := connect(t, n, "closed.test"); err == nil || err.Error() != "refused" {
		t.Errorf("a closed port: %v", err)
	}
	for _, name := range []string{"missing.test", "a..test", strings.Repeat("a", 64) + ".test"} {
		_, _, err := connect(t, n, name)
		if dnsErr, ok := errors.AsType[*net.DNSError](err); !ok || dnsErr.IsTimeout {
			t.Errorf("%s: %v", name, err)
		}
	}
}

func TestAnswersAreKeptForTheirTTL(t *testing.T) {
	n, queries := serve(t, "kept.test. 60 A 192.0.2.1", "fleeting.test. 0 A 192.0.2.1")
	for name, want := range map[string]int32{"kept.test": 1, "fleeting.test": 3} {
		queries.Store(0)
		for range 3 {
			testkit.Must(n.lookUp(t.Context(), name, ipv4))
		}
		if got := queries.Load(); got != want {
			t.Errorf("%s: %d queries, want %d", name, got, want)
		}
	}
}
