package reach

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// spares are an account's sockets, of which it may have limit beyond its dials' first.
type spares struct{ limit, held int }

func (s *spares) TakeSpare() bool {
	s.held++
	if s.held > s.limit {
		s.held--
		return false
	}
	return true
}

func (s *spares) ReturnSpare() { s.held-- }

func (*spares) DialResolver(ctx context.Context, server string) (net.Conn, error) {
	return new(net.Dialer).DialContext(ctx, "udp", server)
}

// connect dials a name in a world where addresses that end in 9 never answer,
// and those that end in 8 refuse.
func connect(t *testing.T, n *Names, name string) (reached string, tried []string, err error) {
	var mu sync.Mutex
	c, err := Dial(t.Context(), n, &spares{limit: 100}, name, 443, func(ctx context.Context, to netip.AddrPort) (choice, error) {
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
			testkit.Must(n.lookUp(t.Context(), new(spares), name, ipv4))
		}
		if got := queries.Load(); got != want {
			t.Errorf("%s: %d queries, want %d", name, got, want)
		}
	}
}

func TestAnAddressThatIsListedTwiceIsTriedOnce(t *testing.T) {
	n, _ := serve(t, "twice.test. A 192.0.2.1", "twice.test. A 192.0.2.1", "twice.test. AAAA ::ffff:192.0.2.1")
	var attempts atomic.Int32
	_, err := Dial(t.Context(), n, &spares{limit: 100}, "twice.test", 443, func(_ context.Context, to netip.AddrPort) (choice, error) {
		if attempts.Add(1) > 1 {
			return choice{}, errors.New("refused")
		}
		time.Sleep(3 * attemptDelay) // its first SYN is lost
		return choice{to}, nil
	})
	if err != nil || attempts.Load() != 1 {
		t.Errorf("%d attempts, %v", attempts.Load(), err)
	}
}

func TestEveryAddressOfANameIsTried(t *testing.T) {
	var zone []string
	for i := range 20 {
		zone = append(zone, fmt.Sprintf("many.test. A 192.0.2.%d", 10*i+8))
	}
	n, _ := serve(t, append(zone, "many.test. A 192.0.2.1")...)
	if reached, tried, err := connect(t, n, "many.test"); reached != "192.0.2.1" {
		t.Errorf("reached %s of %v, %v", reached, tried, err)
	}
}

func TestADialHoldsNoMoreSocketsThanItsAccountHas(t *testing.T) {
	for limit := range 2 {
		t.Run(fmt.Sprint(limit, " spares"), func(t *testing.T) {
			t.Parallel()
			n, _ := serve(t, "slow.test. A 192.0.2.9", "slow.test. A 192.0.2.19", "slow.test. A 192.0.2.1")
			var open atomic.Int32
			sockets := &spares{limit: limit}
			c, err := Dial(t.Context(), n, sockets, "slow.test", 443, func(ctx context.Context, to netip.AddrPort) (choice, error) {
				defer open.Add(-1)
				if held := open.Add(1); int(held) > 1+limit {
					t.Errorf("%d sockets at once", held)
				}
				if to.Addr().As4()[3] != 1 {
					<-ctx.Done()
				}
				return choice{to}, ctx.Err()
			})
			if err != nil || c.Addr().String() != "192.0.2.1" || sockets.held != 0 {
				t.Errorf("reached %v, %v, with %d spares not returned", c, err, sockets.held)
			}
		})
	}
}

func TestOneNamesRaceDemotesNoAddressOfAnother(t *testing.T) {
	n, _ := serve(t, "game.test. A 192.0.2.9", "game.test. A 192.0.2.2", "other.test. A 192.0.2.9", "other.test. A 192.0.2.1")
	if _, _, err := connect(t, n, "other.test"); err != nil {
		t.Fatal(err)
	}
	if to, err := n.Choose(t.Context(), new(spares), "game.test", 443, func(netip.AddrPort) error { return nil }); to.Addr().String() != "192.0.2.9" {
		t.Errorf("chose %v, %v", to, err)
	}
}

func TestANameIsNotReadAsEscapes(t *testing.T) {
	n, queries := serve(t, "ads.test. A 192.0.2.1")
	if reached, _, err := connect(t, n, `\097ds.test`); err == nil || queries.Load() != 0 {
		t.Errorf("reached %s with %d queries", reached, queries.Load())
	}
}
