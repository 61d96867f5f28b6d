package front

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"github.com/miekg/dns"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
)

// loopbackResolver says that every name is at 127.0.0.1, and counts how often.
// For slow.test it waits until the test ends, and two.test is at 127.0.0.2 as well.
func loopbackResolver(t *testing.T) (*net.Resolver, *atomic.Int32) {
	pc, asked := listenUDP(t), new(atomic.Int32)
	go func() {
		_ = dns.ActivateAndServe(nil, pc, dns.HandlerFunc(func(w dns.ResponseWriter, query *dns.Msg) {
			if query.Question[0].Name == "slow.test." {
				<-t.Context().Done()
			}
			reply := new(dns.Msg).SetReply(query)
			if q := query.Question[0]; q.Qtype == dns.TypeA {
				asked.Add(1)
				reply.Answer = []dns.RR{testkit.Must(dns.NewRR(q.Name + " A 127.0.0.1"))}
			}
			if q := query.Question[0]; q.Qtype == dns.TypeA && q.Name == "two.test." {
				reply.Answer = append(reply.Answer, testkit.Must(dns.NewRR(q.Name+" A 127.0.0.2")))
			}
			reply.RecursionAvailable = true
			_ = w.WriteMsg(reply)
		}))
	}()
	return &net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
		return net.Dial("udp", pc.LocalAddr().String())
	}}, asked
}

func listenUDP(t *testing.T) net.PacketConn {
	pc := testkit.Must(net.ListenPacket("udp", "127.0.0.1:0"))
	t.Cleanup(func() { pc.Close() })
	testkit.Check(t, pc.SetDeadline(time.Now().Add(testkit.Patience)))
	return pc
}

func portOf(pc net.PacketConn) uint16 { return uint16(pc.LocalAddr().(*net.UDPAddr).Port) }

func TestADirectDatagramGoesToAnAddressThatHasARoute(t *testing.T) {
	resolver, _ := loopbackResolver(t)
	server := testkit.Must(net.ListenPacket("udp", "127.0.0.2:0"))
	defer server.Close()
	direct := Direct{Resolver: resolver, Control: func(_, address string, _ syscall.RawConn) error {
		if strings.HasPrefix(address, "127.0.0.1:") {
			return syscall.ENETUNREACH
		}
		return nil
	}}
	a := testkit.Must(direct.Associate(t.Context(), func(dest.Addr, []byte) {}))
	defer a.Close()
	a.Send(dest.Addr{Name: "two.test", Port: portOf(server)}, []byte("x"))
	testkit.Check(t, server.SetDeadline(time.Now().Add(testkit.Patience)))
	_, _, err := server.ReadFrom(make([]byte, 1))
	testkit.Check(t, err)
}

func TestADirectAnswerComesFromTheNameThatWasSentTo(t *testing.T) {
	resolver, asked := loopbackResolver(t)
	heard := make(chan [2]string, 1)
	a := testkit.Must(Direct{Resolver: resolver}.Associate(t.Context(), func(from dest.Addr, p []byte) { heard <- [2]string{from.String(), string(p)} }))
	defer a.Close()
	one, other := listenUDP(t), listenUDP(t)
	var answers []func()
	for range 2 {
		for _, peer := range []struct {
			host   string
			server net.PacketConn
		}{{"a.test", one}, {"b.test", other}, {"b.test", one}, {"127.0.0.1", one}} {
			to, buf := testkit.Must(dest.New(peer.host, portOf(peer.server))), make([]byte, 100)
			a.Send(to, []byte(to.String()))
			n, from, err := peer.server.ReadFrom(buf)
			testkit.Check(t, err)
			answers = append(answers, func() { testkit.Must(peer.server.WriteTo(buf[:n], from)) })
		}
	}
	for _, answer := range answers {
		answer()
		if got := testkit.Receive(t, heard); got[0] != got[1] {
			t.Errorf("the answer of %s came from %s", got[1], got[0])
		}
	}
	if n := asked.Load(); n != 2 {
		t.Errorf("two names took %d look-ups", n)
	}
}

func TestASlowLookUpHoldsUpNoOtherName(t *testing.T) {
	resolver, _ := loopbackResolver(t)
	a := testkit.Must(Direct{Resolver: resolver}.Associate(t.Context(), nil))
	defer a.Close()
	server, buf := listenUDP(t), make([]byte, 1)
	a.Send(dest.Addr{Name: "slow.test", Port: portOf(server)}, []byte{0xff})
	for i := range byte(100) {
		a.Send(dest.Addr{Name: "quick.test", Port: portOf(server)}, []byte{i})
	}
	testkit.Check(t, server.SetDeadline(time.Now().Add(4*time.Second))) // a resolver waits 5 s at least
	for i := range byte(100) {
		if _, _, err := server.ReadFrom(buf); err != nil || buf[0] != i {
			t.Fatalf("datagram %d: read %d, %v", i, buf[0], err)
		}
	}
}

func TestADirectSendNeverWaitsForItsWriter(t *testing.T) {
	stuck, sent := make(chan struct{}), make(chan struct{})
	defer close(stuck)
	a := testkit.Must(Direct{Permit: func(context.Context, dest.Addr, netip.Addr) error { <-stuck; return ErrBlocked }}.Associate(t.Context(), nil))
	defer a.Close()
	to := testkit.Must(dest.FromNetAddr(listenUDP(t).LocalAddr()))
	go func() {
		defer close(sent)
		for range 4 * directQueue {
			a.Send(to, nil)
		}
	}()
	testkit.Receive(t, sent)
}

// noter is a network that only notes what it is asked for.
type noter chan dest.Addr

func (n noter) Dial(_ context.Context, to dest.Addr) (Stream, error) {
	n <- to
	return nil, net.ErrClosed
}
func (n noter) Associate(context.Context, Receiver) (Association, error) { return n, nil }
func (n noter) Send(to dest.Addr, _ []byte)                              { n <- to }
func (n noter) Close() error                                             { return nil }

func TestAResolversDialKnowsItsName(t *testing.T) {
	names := make(chan string, 1)
	d := Direct{Resolver: &net.Resolver{PreferGo: true, Dial: func(ctx context.Context, _, _ string) (net.Conn, error) {
		select {
		case names <- LookedUp(ctx):
		default:
		}
		return nil, net.ErrClosed
	}}}
	_, _ = d.Dial(t.Context(), dest.Addr{Name: "stream.test", Port: 1})
	dialled := testkit.Receive(t, names)
	a := testkit.Must(d.Associate(t.Context(), nil))
	defer a.Close()
	a.Send(dest.Addr{Name: "datagram.test", Port: 1}, nil)
	if sent := testkit.Receive(t, names); dialled != "stream.test" || sent != "datagram.test" {
		t.Errorf("the dials were for %q and %q", dialled, sent)
	}
}

func TestADetourTakesTheNameOnceItsAddressIsKnown(t *testing.T) {
	resolver, _ := loopbackResolver(t)
	other, to := make(noter, 1), dest.Addr{Name: "site.test", Port: portOf(listenUDP(t))}
	d := Direct{Resolver: resolver, Permit: func(context.Context, dest.Addr, netip.Addr) error { return Detour{other} }}
	_, _ = d.Dial(t.Context(), to)
	dialled := testkit.Receive(t, other)
	a := testkit.Must(d.Associate(t.Context(), nil))
	defer a.Close()
	if a.Send(to, nil); testkit.Receive(t, other) != to || dialled != to {
		t.Errorf("the other network was asked for %v", dialled)
	}
}

func TestARouteFromALinkLocalAddressLeadsOnlyToOthers(t *testing.T) {
	for pair, want := range map[[2]string]bool{
		{"169.254.1.1", "192.0.2.1"}: false, {"fe80::1", "2001:db8::1"}: false, {"169.254.1.1", "169.254.2.2"}: true, {"10.0.0.1", "192.0.2.1"}: true,
	} {
		if answerable(netip.MustParseAddr(pair[0]), netip.MustParseAddr(pair[1])) != want {
			t.Errorf("%v: want %v", pair, want)
		}
	}
}
