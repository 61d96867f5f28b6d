package reach

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
)

var slowServer = netip.MustParseAddrPort("192.0.2.53:53")

// slowNetwork has a route only to slowServer, which answers after a delay.
type slowNetwork struct {
	spares
	delay time.Duration
	back  time.Time // before which it is silent
	open  atomic.Int32
}

func (n *slowNetwork) BeginQuestion(context.Context, string) error { n.open.Add(1); return nil }
func (n *slowNetwork) EndQuestion(string)                          { n.open.Add(-1) }

func (n *slowNetwork) DialResolver(_ context.Context, _ netip.Addr, server string) (net.Conn, error) {
	if server != slowServer.String() {
		return nil, errors.New("no route")
	}
	ours, theirs := net.Pipe()
	go func() {
		var m dnsmessage.Message
		buf := make([]byte, 512)
		size, _ := theirs.Read(buf)
		isBack := !time.Now().Before(n.back)
		if time.Sleep(n.delay); isBack && m.Unpack(buf[:size]) == nil {
			m.Response, m.Answers = true, recordsIn([]string{"slow.test. A 192.0.2.1"}, m.Questions[0])
			_, _ = theirs.Write(testkit.Must(m.Pack()))
		}
	}()
	return ours, nil
}

func TestServersWithNoRouteCostTheWorkingOneNoTime(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		dead := netip.MustParseAddrPort("[2001:db8::53]:53")
		for _, servers := range [][]netip.AddrPort{{slowServer, dead, dead}, {dead, dead, dead, slowServer}} {
			r := resolver{system: servers, read: time.Now()}
			found, err := r.ask(t.Context(), &slowNetwork{delay: 4500 * time.Millisecond}, question{"slow.test.", ipv4})
			if len(found.Addrs) != 1 {
				t.Errorf("with %v: %v", servers, err)
			}
			time.Sleep(time.Minute)
		}
	})
}

func TestAQuestionCountsWhileTheResolverWorksOnIt(t *testing.T) {
	for delay, want := range map[time.Duration]int32{time.Second / 2: 0, time.Minute: 1} {
		synctest.Test(t, func(t *testing.T) {
			r, network := resolver{server: slowServer}, &slowNetwork{delay: delay}
			ctx, cancel := context.WithTimeout(t.Context(), time.Millisecond)
			defer cancel()
			if _, err := r.ask(ctx, network, question{"slow.test.", ipv4}); !errors.Is(err, context.DeadlineExceeded) {
				t.Errorf("a caller that gave up got %v", err)
			}
			if time.Sleep(10 * time.Second); network.open.Load() != want {
				t.Errorf("with an answer after %v, %d count after 10 s", delay, network.open.Load())
			}
			if time.Sleep(time.Hour); network.open.Load() != 0 {
				t.Error("the question never ended")
			}
		})
	}
}

func TestASlowResolversFirstAnswerCounts(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, began := resolver{server: slowServer}, time.Now()
		_, err := r.ask(t.Context(), &slowNetwork{delay: 2100 * time.Millisecond}, question{"slow.test.", ipv4})
		if took := time.Since(began); err != nil || took > 3*time.Second {
			t.Errorf("after %v: %v", took, err)
		}
		time.Sleep(time.Minute)
	})
}

func TestWhoAsksAfterAnOutageDoesNotShareItsFailure(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r, network := &resolver{server: slowServer}, &slowNetwork{back: time.Now().Add(4 * time.Second)}
		go func() { _, _ = r.ask(t.Context(), network, question{"slow.test.", ipv4}) }()
		time.Sleep(5 * time.Second)
		if _, err := r.ask(t.Context(), network, question{"slow.test.", ipv4}); err != nil {
			t.Error(err)
		}
		time.Sleep(time.Minute)
	})
}

func TestWhoJoinsAQuestionWaitsNoLongerThanAlone(t *testing.T) {
	for _, late := range []time.Duration{time.Millisecond, 2 * time.Second, 4 * time.Second} {
		synctest.Test(t, func(t *testing.T) {
			r, network := &resolver{server: slowServer}, &slowNetwork{back: time.Now().Add(time.Hour)}
			waits := make(chan time.Duration, 2)
			ask := func() {
				began := time.Now()
				if _, err := r.ask(t.Context(), network, question{"slow.test.", ipv4}); !errors.Is(err, os.ErrDeadlineExceeded) {
					t.Errorf("silence gave %v", err)
				}
				waits <- time.Since(began)
			}
			go ask()
			time.Sleep(late)
			ask()
			if first, second := <-waits, <-waits; second > first {
				t.Errorf("one that came %v late waited %v, and the first %v", late, second, first)
			}
			time.Sleep(time.Minute)
		})
	}
}
