package device

import (
	"context"
	"net"
	"net/netip"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

var deadAddr, liveAddr = netip.MustParseAddr("192.0.2.1"), netip.MustParseAddr("192.0.2.2")

// A twoAddressExit gives every name two addresses. Like the tunnel, it tells only later that the first refuses.
type twoAddressExit struct {
	ft.Network
	echo  uint16
	dials chan dest.Addr
}

func (*twoAddressExit) ExitReachesIPv6() bool { return false }

func (*twoAddressExit) LookUp(context.Context, string) ([]netip.Addr, error) {
	return []netip.Addr{deadAddr, liveAddr}, nil
}

func (e *twoAddressExit) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	select {
	case e.dials <- to:
	default: // a test that retries does not read them
	}
	far, err := e.Network.Dial(ctx, dest.Addr{Port: e.echo})
	if to.IP == deadAddr {
		return refusedStream{far}, err
	}
	return far, err
}

// refusalTakes stands for the round trip to the exit.
const refusalTakes = 300 * time.Millisecond

type refusedStream struct{ front.Stream }

func (refusedStream) Err() error                            { return &client.ResetError{Reason: "refused"} }
func (s refusedStream) Read([]byte) (int, error)            { return 0, s.Err() }
func (s refusedStream) WaitReadable() error                 { time.Sleep(refusalTakes); return s.Err() }
func (s refusedStream) WaitDelivered(context.Context) error { return s.Err() }

func startWithTwoAddresses(t *testing.T) (host, *twoAddressExit) {
	exit := &twoAddressExit{echo: ft.Serve(t, ft.Echo), dials: make(chan dest.Addr, 100)}
	h := start(t, netip.AddrPort{}, "", func(s *Server) {
		s.Network, s.Tunnel, s.Names.Exit, s.Names.RealAddresses = exit, exit, exit, true
	})
	return h, exit
}

func TestAProgramIsToldThatASitesFirstAddressIsDown(t *testing.T) {
	h, exit := startWithTwoAddresses(t)
	c := h.dial(t, "tcp", "site.test", 21)
	ft.Send(t, c, "hello")
	ft.Expect(t, c, "hello")
	for len(exit.dials) > 0 {
		<-exit.dials
	}
	data := h.dial(t, "tcp", liveAddr.String(), 5000)
	ft.Send(t, data, "hello")
	ft.Expect(t, data, "hello")
	if len(exit.dials) != 1 {
		t.Errorf("a further port of a host in use got %d connections", len(exit.dials))
	}
}

func TestAProgramIsToldThatAWebSitesFirstAddressIsDown(t *testing.T) {
	for _, port := range []uint16{httpPort, httpsPort} {
		h, _ := startWithTwoAddresses(t)
		c := h.dial(t, "tcp", "site.test", port)
		ft.Send(t, c, "hello")
		ft.Expect(t, c, "hello")
	}
}

func TestAWebAddressThatHasFailedIsRefusedTheNextTime(t *testing.T) {
	h, _ := startWithTwoAddresses(t)
	testkit.Eventually(t, "it is refused", func() bool {
		c, err := h.Dial("tcp", net.JoinHostPort(deadAddr.String(), "443"))
		if err == nil {
			_, _ = c.Read(make([]byte, 1))
			c.Close()
		}
		return err != nil && strings.Contains(err.Error(), "refused")
	})
}

func TestTheFirstConnectionToADeadAddressThatCameByEncryptedDNSIsRefused(t *testing.T) {
	testkit.KnownIssue(t, `^it was accepted$`, "with --tun, a program that gets a site's addresses by encrypted DNS is not led past one that is down at its first try")
	h, _ := startWithTwoAddresses(t)
	if c, err := h.Dial("tcp", net.JoinHostPort(deadAddr.String(), "443")); err == nil {
		c.Close()
		t.Error("it was accepted")
	}
}

func TestASiteIsReachedAtTheAddressesThatAnotherResolverGave(t *testing.T) {
	h, exit := startWithTwoAddresses(t)
	testkit.Must(h.LookupHost("site.test")) // the exit has answered earlier
	var reply dnsmessage.Message
	testkit.Check(t, reply.Unpack(query(t, "site.test.", dnsmessage.TypeA)))
	reply.Response = true
	for _, addr := range []netip.Addr{deadAddr, liveAddr} {
		head := dnsmessage.ResourceHeader{Name: reply.Questions[0].Name, Class: dnsmessage.ClassINET}
		reply.Answers = append(reply.Answers, dnsmessage.Resource{Header: head, Body: &dnsmessage.AResource{A: addr.As4()}})
	}
	h.server.Names.Vet(testkit.Must(reply.Pack()))

	if c, err := h.Dial("tcp", net.JoinHostPort(deadAddr.String(), "80")); err == nil {
		c.Close()
		t.Error("the address that is down was accepted")
	}
	const request = "GET / HTTP/1.1\r\nHost: site.test\r\n\r\n"
	c := h.dial(t, "tcp", liveAddr.String(), httpPort)
	ft.Send(t, c, request)
	ft.Expect(t, c, request)
	for len(exit.dials) > 0 {
		if to := <-exit.dials; to.Name != "" {
			t.Errorf("the exit's resolver was left to find %v", to)
		}
	}
}

func TestAPortThatListensForOneConnectionGetsThePrograms(t *testing.T) {
	testkit.KnownIssue(t, `^the server got 2 connections$`, "with --tun, an empty connection uses up a port that listens for just one, if its host has several addresses")
	h, exit := startWithTwoAddresses(t)
	testkit.Must(h.LookupHost("site.test"))
	c := h.dial(t, "tcp", liveAddr.String(), 5000)
	ft.Send(t, c, "hello")
	ft.Expect(t, c, "hello")
	if n := len(exit.dials); n != 1 {
		t.Errorf("the server got %d connections", n)
	}
}

func TestAWebRequestReachesTheAddressThatItsProgramChose(t *testing.T) {
	h, exit := startWithTwoAddresses(t)
	testkit.Must(h.LookupHost("site.test"))
	const request = "GET / HTTP/1.1\r\nHost: site.test\r\n\r\n"
	c := h.dial(t, "tcp", liveAddr.String(), httpPort)
	ft.Send(t, c, request)
	ft.Expect(t, c, request)
	for len(exit.dials) > 0 {
		if to := <-exit.dials; to.IP != liveAddr {
			t.Errorf("it went to %v", to)
		}
	}
}
