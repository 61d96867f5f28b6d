package egress

import (
	"context"
	"fmt"
	"net/netip"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/base/testkit"
)

// Each of these has one greedy user of an account take all that it can of one thing.

var greedy, modest = member{Holder: 1, User: 1}, member{Holder: 1, User: 2}

// retryDeadNames keeps asking for names whose servers are silent, until ctx ends.
// Each retry comes before package reach has given up the last one's place.
func retryDeadNames(ctx context.Context, l *lookups, who member, n int) {
	const placeKept, retryAfter = 11 * time.Second, 9 * time.Second
	asker := accountLookups{l, who}
	for i := range n {
		go func() {
			name := fmt.Sprintf("tracker.gone%d.test.", i)
			for ctx.Err() == nil && asker.BeginQuestion(ctx, name) == nil {
				time.AfterFunc(placeKept, func() { asker.EndQuestion(name) })
				time.Sleep(retryAfter)
			}
		}()
	}
}

func TestDeadNamesLeaveOthersAPlaceAtTheResolver(t *testing.T) {
	for name, c := range map[string]struct {
		retriers []share.User
		asker    share.User
		after    time.Duration
	}{
		"another user's":       {[]share.User{1}, 2, 0},
		"several other users'": {[]share.User{1, 3, 4, 5, 6, 7, 8, 9}, 2, time.Minute},
		"the same user's":      {[]share.User{1}, 1, time.Minute},
		"a lone client's":      {[]share.User{0}, 0, 30 * time.Second},
	} {
		synctest.Test(t, func(t *testing.T) {
			l := newLookups(usualPorts, new(portSet), 0, nil)
			ctx, stop := context.WithCancel(t.Context())
			for _, user := range c.retriers {
				retryDeadNames(ctx, l, member{Holder: 1, User: user}, 80)
			}
			time.Sleep(c.after)
			asker := accountLookups{l, member{Holder: 1, User: c.asker}}
			for i := range 60 {
				time.Sleep(time.Second / 2)
				soon, cancel := context.WithTimeout(ctx, time.Millisecond)
				site := fmt.Sprintf("www.site%d.test.", i)
				err := asker.BeginQuestion(soon, site)
				cancel()
				if err != nil {
					t.Errorf("beside %s, name %d had to wait", name, i)
					break
				}
				asker.EndQuestion(site)
			}
			stop()
			time.Sleep(time.Hour)
			l.questions.mu.Lock()
			defer l.questions.mu.Unlock()
			if n := len(l.questions.accounts); n > 0 {
				t.Errorf("%d accounts still have questions", n)
			}
		})
	}
}

func TestOneUsersDialsDoNotDelayAnothers(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		var d Dials
		var all sync.WaitGroup
		defer all.Wait()
		shared, start := rate.NewLimiter(1000, 1), time.Now()
		for range 3000 {
			all.Go(func() { _ = d.await(t.Context(), greedy.User, shared) })
		}
		synctest.Wait()
		testkit.Check(t, d.await(t.Context(), modest.User, shared))
		if waited := time.Since(start); waited > 3*time.Millisecond {
			t.Errorf("a dial waited %v", waited)
		}
	})
}

func TestUsersDivideTheirAccountsPortsToADestination(t *testing.T) {
	for _, closes := range []bool{false, true} {
		takeAll := func(p *tcpPorts, who member) (n int) {
			for c := (portClaim{who, somePeer(443)}); p.take(c); n++ {
				if closes {
					p.wait(time.Now(), c)
					p.release(c)
				}
			}
			return n
		}
		whole, p := takeAll(newTCPPorts(28_232), member{Holder: 1}), newTCPPorts(28_232)
		first, second := takeAll(p, greedy), takeAll(p, modest)
		if second < 1000 {
			t.Errorf("beside one user's %d connections, another got %d", first, second)
		}
		all := first + second
		for user := range share.User(200) {
			all += takeAll(p, member{Holder: 1, User: 3 + user})
		}
		if all > whole {
			t.Errorf("many users got %d connections, and an account alone %d", all, whole)
		}
	}
}

func TestOneUserLeavesAnotherSpareSockets(t *testing.T) {
	l := newLookups(usualPorts, new(portSet), 8000, func(int) {})
	for (accountLookups{l, greedy}).TakeSpare() {
	}
	if !(accountLookups{l, modest}).TakeSpare() {
		t.Error("it got none")
	}
}

// The first case is bound by the rate of asking, and the others by the account's ports.
func TestOneUserLeavesAnotherUDPPorts(t *testing.T) {
	for _, c := range []struct {
		descriptors int
		gap         time.Duration
	}{{1 << 20, 0}, {3000, 4 * openGap}, {1 << 20, 4 * openGap}} {
		e := New(Config{Descriptors: c.descriptors})
		e.ports.bind = func(local netip.AddrPort) (*udpSocket, error) { return &udpSocket{local: local}, nil }
		start(t, e, new(keeper))
		now := e.ports.began
		open := func(user share.User) (p *port) {
			for g := delayed; g == delayed; {
				if p, g = e.ports.open(now, User{Account: 1, Number: user}, netip.IPv4Unspecified(), somePeer(2000)); g == delayed {
					awaitPorts(t, e)
				}
			}
			return p
		}
		taken := 0
		for ; open(greedy.User) != nil; taken++ {
			now = now.Add(c.gap)
		}
		for i := range 20 {
			if open(modest.User) == nil {
				t.Fatalf("%+v: beside one user's %d ports, another got %d", c, taken, i)
			}
		}
	}
}
