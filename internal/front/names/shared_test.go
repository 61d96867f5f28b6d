package names

import (
	"context"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"syscall"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sync/singleflight"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

func TestOneNameWithNoAnswerForIPv6ShortensNoOthersWait(t *testing.T) {
	t.Parallel()
	c := capture(t, time.Hour)
	testkit.Check(t, c.Rules.Add(rules.Tunnel, "2001:db8::/32"))
	c.use(serve(t, outside, func(query []byte) []byte {
		if q := questionOf(query); q.forIPv4() {
			return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: [4]byte{127, 0, 0, 1}})
		}
		return nil
	}))
	c.expect("other.test", "[127.0.0.1]")
	began := time.Now()
	if c.expect("listed.test", "[127.0.0.1]"); time.Since(began) < time.Second {
		t.Errorf("an address that a rule may tunnel was awaited for %v", time.Since(began))
	}
}

// A stalledMachine holds each search up at its first step.
type stalledMachine struct {
	machine
	searches atomic.Int32
	goOn     chan struct{}
}

func (m *stalledMachine) IsOwn(netip.Addr) bool { m.searches.Add(1); <-m.goOn; return false }

func TestConnectionsToOneNameShareASearch(t *testing.T) {
	c, m := capture(t, time.Minute), &stalledMachine{goOn: make(chan struct{})}
	c.Bypass = m
	c.use(serve(t, outside, at(1)))
	impatient, giveUp := context.WithCancel(t.Context())
	giveUp()
	go func() {
		defer close(m.goOn)
		for range 20 {
			_, _ = c.LookUpDirect(impatient, "site.test")
		}
	}()
	testkit.Receive(t, m.goOn)
	if c.expect("site.test", "[192.0.2.1]"); m.searches.Load() > 2 {
		t.Errorf("there were %d searches", m.searches.Load())
	}
}

// A cutOffMachine can open no socket.
type cutOffMachine struct{ stalledMachine }

func (*cutOffMachine) Exempt(string, string, syscall.RawConn) error { return os.ErrDeadlineExceeded }

func TestWhoJoinsASearchThatFailsSearchesAgain(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, m := capture(t, time.Minute), &cutOffMachine{stalledMachine{goOn: make(chan struct{})}}
		c.Bypass = m
		c.use(router)
		for range 2 {
			go func() { _, _ = c.LookUpDirect(t.Context(), "site.test") }()
			synctest.Wait()
		}
		close(m.goOn)
		if time.Sleep(time.Hour); m.searches.Load() != 2 {
			t.Errorf("there were %d searches", m.searches.Load())
		}
	})
}

func TestOnlyANameThatItsResolverDeniesIsDenied(t *testing.T) {
	for _, code := range []dnsmessage.RCode{dnsmessage.RCodeSuccess, dnsmessage.RCodeNameError} {
		c := capture(t, testkit.Patience)
		c.use(serve(t, outside, func(query []byte) []byte { q := questionOf(query); return q.reply(code) }))
		var m dnsmessage.Message
		testkit.Eventually(t, "the resolver answers before a stand-in is due", func() bool {
			testkit.Check(t, m.Unpack(replyTo(t, &c.Resolver, query(t, "mail.corp.test", dnsmessage.TypeA), router, false)))
			return len(m.Answers) == 0
		})
		if m.RCode != code {
			t.Errorf("%v became %v", code, m.RCode)
		}
	}
}

// An unansweredMachine has each query fail only when its time is up.
type unansweredMachine struct{ machine }

func (*unansweredMachine) Exempt(string, string, syscall.RawConn) error {
	time.Sleep(dnsstub.UsualTimeout)
	return os.ErrDeadlineExceeded
}

func TestWhoJoinsASearchWaitsNoLongerThanAlone(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		c, waits := capture(t, dnsstub.UsualTimeout), make(chan time.Duration)
		c.Bypass = new(unansweredMachine)
		c.use(router, netip.MustParseAddrPort("192.0.2.53:53"))
		for range 2 {
			go func() {
				began := time.Now()
				if _, err := c.LookUpDirect(t.Context(), "site.test"); !os.IsTimeout(err) {
					t.Errorf("silence gave %v", err)
				}
				waits <- time.Since(began)
			}()
			time.Sleep(time.Second)
		}
		if first, second := <-waits, <-waits; second > first {
			t.Errorf("the second waited %v, and the first %v", second, first)
		}
		time.Sleep(time.Minute)
	})
}

func TestWhoAsksTheSystemAfterAnOutageDoesNotShareItsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		back := time.Now().Add(time.Second)
		var merged singleflight.Group // as in Go's resolver
		r := &Resolver{Rules: &rules.Set{Default: rules.Direct}, System: func(context.Context, string) ([]netip.Addr, error) {
			_, err, _ := merged.Do("", func() (any, error) {
				if time.Now().Before(back) {
					time.Sleep(10 * time.Second)
					return nil, &net.DNSError{IsTimeout: true}
				}
				return nil, nil
			})
			return []netip.Addr{netip.MustParseAddr("192.0.2.1")}, err
		}}
		go func() { _, _ = r.LookUpDirect(t.Context(), "site.test") }()
		time.Sleep(3 * time.Second)
		if _, err := r.LookUpDirect(t.Context(), "site.test"); err != nil {
			t.Error(err)
		}
	})
}
