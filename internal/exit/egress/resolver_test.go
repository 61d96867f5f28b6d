package egress

import (
	"context"
	"fmt"
	"net"
	"net/netip"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit/reach"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/sockerr"
)

func TestOnlyAResolverSaysThatANameDoesNotExist(t *testing.T) {
	for code, isMissing := range map[dnsmessage.RCode]bool{dnsmessage.RCodeNameError: true, dnsmessage.RCodeRefused: false, dnsmessage.RCodeServerFailure: false} {
		resolver, cfg := listenUDP(t), loopback
		cfg.Resolver = udpAddr(resolver)
		go answerWith(resolver, code)
		_, err := New(cfg).dialTCP(t.Context(), member{Holder: 1}, dest.Addr{Name: "site.test", Port: 443}, false)
		if got := reasonFor(err); (got == session.ReasonNoSuchHost) != isMissing {
			t.Errorf("%v became %v", code, got)
		}
	}
}

func TestAResolverThatRefusesIsNotTheDestination(t *testing.T) {
	if got := reasonFor(&net.DNSError{UnwrapErr: sockerr.ConnRefused}); got != session.ReasonUnreachable {
		t.Errorf("the reason is %v", got)
	}
}

func answerWith(resolver *net.UDPConn, code dnsmessage.RCode) {
	for buf := make([]byte, 512); ; {
		n, from, err := resolver.ReadFrom(buf)
		if err != nil {
			return
		}
		buf[2], buf[3] = 0x80, byte(code)
		_, _ = resolver.WriteTo(buf[:n], from)
	}
}

func TestQueriesLeaveFromTheExitsAddress(t *testing.T) {
	own := netip.MustParseAddr("11.22.33.2")
	sockets := accountLookups{New(Config{Source: own}).lookups, member{Holder: 1}}
	for server, want := range map[string]netip.Addr{"11.22.44.53": own, "10.0.0.2": {}, "127.0.0.53": {}, "2a0f:1::53": {}} {
		if got := sockets.Source(netip.MustParseAddr(server)); got != want {
			t.Errorf("%s is asked from %v, want %v", server, got, want)
		}
	}
	conn := testkit.Must(sockets.DialResolver(t.Context(), loopback.Source, udpAddr(listenUDP(t)).String()))
	defer conn.Close()
	if from := conn.LocalAddr().(*net.UDPAddr).AddrPort().Addr(); from != loopback.Source {
		t.Errorf("the socket is on %v, want %v", from, loopback.Source)
	}
}

func TestAnAccountCannotFillTheResolver(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newLookups(usualPorts, new(portSet), 0, nil)
		begins := func(a accountLookups, name string) bool {
			ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
			defer cancel()
			return a.BeginQuestion(ctx, name) == nil
		}
		hog, open := accountLookups{l, member{Holder: 1}}, 0
		for open < 75 && begins(hog, fmt.Sprintf("www.n%d.test.", open)) {
			open++
		}
		if open == 75 || !begins(accountLookups{l, member{Holder: 2}}, "other.test.") {
			t.Errorf("one account has %d names open, and leaves another none", open)
		}
		if hog.EndQuestion("www.n0.test."); !begins(hog, "other.test.") {
			t.Error("a question that has ended still counts")
		}
		retrier := accountLookups{l, member{Holder: 3}}
		for range 200 {
			if !begins(retrier, "silent.test.") {
				t.Fatal("the repeats of one name count apart")
			}
		}
		for i := range 200 {
			begins(retrier, fmt.Sprintf("n%d.silent.test.", i))
		}
		if !begins(retrier, "other.test.") {
			t.Error("one silent domain keeps an account from all others")
		}

		names, silent := reach.New(netip.MustParseAddrPort("192.0.2.53:53"), netip.Addr{}), &silentResolver{accountLookups: accountLookups{l, member{Holder: 4}}}
		for i := range 1000 {
			go func() { _, _ = names.LookUp(t.Context(), silent, fmt.Sprintf("www.n%d.test", i%100)) }()
		}
		if synctest.Wait(); silent.asked.Load() >= 75 {
			t.Errorf("the resolver was sent %d questions of one family at once", silent.asked.Load())
		}
		time.Sleep(time.Hour)
	})
}

type silentResolver struct {
	accountLookups
	asked atomic.Int32
}

func (s *silentResolver) DialResolver(context.Context, netip.Addr, string) (net.Conn, error) {
	s.asked.Add(1)
	conn, _ := net.Pipe()
	return conn, nil
}
