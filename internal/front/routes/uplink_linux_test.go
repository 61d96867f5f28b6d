package routes

import (
	"bytes"
	"context"
	"crypto/rand"
	"encoding/binary"
	"errors"
	"fmt"
	"net"
	"os"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/vishvananda/netlink"
	"golang.org/x/sys/unix"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/device"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/lab/netns"
)

// attachBoth is attach with 2001:db8:n::/64 as well, or with fd00:n::/64.
func attachBoth(t *testing.T, name string, n int, public bool) *netns.Namespace {
	ns, prefix := attach(t, name, n), fmt.Sprint(map[bool]string{true: "2001:db8:", false: "fd00:"}[public], n)
	testkit.Check(t, os.WriteFile("/proc/sys/net/ipv6/conf/all/forwarding", []byte("1"), 0))
	ip(t, "addr add fe80::1/64 nodad dev "+name)
	ip(t, fmt.Sprintf("addr add %s::1/64 dev %s nodad", prefix, name))
	testkit.Check(t, ns.IP("addr add %s::2/64 dev eth0 nodad\nroute add default via %[1]s::1", prefix))
	return ns
}

// provider makes the only uplink, "wan", and returns the host behind it, which has the addresses in outside.
func provider(t *testing.T) *netns.Namespace {
	ip(t, "link del lan")
	ns := attachBoth(t, "wan", 9, true)
	ip(t, "route add default via 172.20.9.2")
	ip(t, "route add default via 2001:db8:9::2")
	testkit.Check(t, ns.IP("addr add %s dev eth0\naddr add %s dev eth0 nodad", outside[0], outside[1]))
	return ns
}

var (
	// outside has what may be reached in the clear: the relays, or a direct site.
	outside = []string{"198.51.100.1", "2001:db8:ff::1"}
	// sites are tunnelled. The private ones are in the exit's network.
	sites = []string{"192.0.2.1", "2001:db8::1", "10.20.0.5", "fd20::5"}
)

// A wiretap fails the test for each packet on the uplink that neither keeps the link up nor is for an address in outside.
type wiretap struct {
	mu     sync.Mutex
	moment string
	seen   map[string]bool // the addresses to which a datagram has named this moment
	leaked map[string]bool
}

func tap(t *testing.T) *wiretap {
	all := binary.NativeEndian.Uint16([]byte{0, unix.ETH_P_ALL})
	fd := testkit.Must(unix.Socket(unix.AF_PACKET, unix.SOCK_DGRAM|unix.SOCK_NONBLOCK|unix.SOCK_CLOEXEC, 0))
	testkit.Check(t, unix.Bind(fd, &unix.SockaddrLinklayer{Protocol: all, Ifindex: testkit.Must(net.InterfaceByName("wan")).Index}))
	w, wire := &wiretap{seen: map[string]bool{}, leaked: map[string]bool{}}, os.NewFile(uintptr(fd), "wan")
	var reading sync.WaitGroup
	t.Cleanup(func() { wire.Close(); reading.Wait() })
	reading.Go(func() {
		for buf := make([]byte, 2000); ; {
			n, err := wire.Read(buf)
			if err != nil {
				return
			}
			w.judge(t, buf[:n])
		}
	})
	return w
}

func (w *wiretap) judge(t *testing.T, p []byte) {
	var packet header.Network
	if v4 := header.IPv4(p); v4.IsValid(len(p)) {
		packet = v4
	} else if v6 := header.IPv6(p); v6.IsValid(len(p)) && (v6.NextHeader() != unix.IPPROTO_ICMPV6 || v6.Payload()[0] < 130) {
		packet = v6
	} else {
		return
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	from, to := packet.SourceAddress().String(), packet.DestinationAddress().String()
	if slices.Contains(outside, to) {
		w.seen[to] = w.seen[to] || bytes.HasSuffix(p, []byte(w.moment))
	} else if !slices.Contains(outside, from) && !net.ParseIP(to).IsMulticast() && !w.leaked[from+to] {
		w.leaked[from+to] = true
		t.Errorf("%s, a packet from %s to %s crossed the uplink", w.moment, from, to)
	}
}

// during returns once the tap has seen what was sent after the event.
func (w *wiretap) during(t *testing.T, moment string, event func()) {
	w.mu.Lock()
	w.moment = moment
	clear(w.seen)
	w.mu.Unlock()
	event()
	for _, relay := range outside {
		carrier := testkit.Must(exempt.Dial("udp", net.JoinHostPort(relay, "443")))
		testkit.Eventually(t, moment+", a carrier gets out", func() bool {
			_, _ = carrier.Write([]byte(moment)) // nothing listens there
			w.mu.Lock()
			defer w.mu.Unlock()
			return w.seen[relay]
		})
		carrier.Close()
	}
}

// An echoingExit returns each datagram for a site, and again at each call of repeat.
type echoingExit struct {
	ft.Network
	t      *testing.T
	sites  []string
	echoes sync.Map
}

type echoingSocket struct {
	exit    *echoingExit
	receive front.Receiver
}

func (e *echoingExit) Associate(_ context.Context, receive front.Receiver) (front.Association, error) {
	return &echoingSocket{e, receive}, nil
}

func (*echoingSocket) Close() error { return nil }

func (s *echoingSocket) Send(to dest.Addr, p []byte) {
	if !slices.Contains(s.exit.sites, to.Host()) {
		s.exit.t.Errorf("the exit was given a datagram for %v", to)
		return
	}
	s.exit.echoes.Store([2]any{s, to}, func() { s.receive(to, []byte("again")) })
	s.receive(to, p)
}

func (e *echoingExit) repeat() {
	for _, echo := range e.echoes.Range {
		echo.(func())()
	}
}

func listenIn(t *testing.T, ns *netns.Namespace, addr string) (c net.PacketConn) {
	testkit.Check(t, ns.Do(func() (err error) { c, err = net.ListenPacket("udp", addr); return err }))
	t.Cleanup(func() { c.Close() })
	return c
}

func sendTo(c net.PacketConn, host string, port int, text string) {
	_, _ = c.WriteTo([]byte(text), &net.UDPAddr{IP: net.ParseIP(host), Port: port}) // it may be refused
}

// sendUntilHeard returns what else the listener heard first.
func sendUntilHeard(t *testing.T, c net.PacketConn, host string, port int, listener net.PacketConn) (others []string) {
	t.Helper()
	text, buf := "wanted "+rand.Text(), make([]byte, 100)
	testkit.Eventually(t, "a datagram for "+host+" is heard", func() bool {
		sendTo(c, host, port, text)
		for {
			testkit.Check(t, listener.SetReadDeadline(time.Now().Add(50*time.Millisecond)))
			n, _, err := listener.ReadFrom(buf)
			if got := string(buf[:n]); err != nil || got == text {
				return err == nil
			} else if !strings.HasPrefix(got, "wanted ") {
				others = append(others, got)
			}
		}
	})
	return others
}

func awaitNoDevice(t *testing.T) {
	testkit.Eventually(t, "the device has gone", func() bool { _, err := net.InterfaceByName(Device); return err != nil })
}

type watchedLayout struct {
	guests, public bool
	byDefault      rules.Action
	alias          []string // further addresses of the sites, which no rule names
}

func TestNothingButCarriersAndDirectSitesCrossesTheUplink(t *testing.T) {
	for name, l := range map[string]watchedLayout{
		"laptop":         {},
		"private_guests": {guests: true, byDefault: rules.Direct},
		"public_guests":  {guests: true, public: true},
		"NAT64":          {byDefault: rules.Direct, alias: []string{"64:ff9b::c000:201"}},
	} {
		t.Run(name, func(t *testing.T) {
			if isolate(t) {
				l.play(t)
			}
		})
	}
}

func (l watchedLayout) start(t *testing.T, exit *echoingExit) crasher {
	set := &rules.Set{Default: l.byDefault}
	testkit.Check(t, errors.Join(set.Add(rules.Tunnel, sites...), set.Add(rules.Direct, outside...)))
	fd, guard, err := Capture(device.MTU, testLog)
	testkit.Check(t, err)
	dev := testkit.Must(device.Open(fd))
	server := device.Server{Network: &rules.Router{Rules: set, Tunnel: exit, Direct: front.Direct{Control: Exempt}}, Tunnel: exit, Names: &names.Resolver{Rules: set}, MTU: device.MTU}
	go func() { _ = server.Serve(t.Context(), dev) }()
	return crasher{guard, dev}
}

func (l watchedLayout) play(t *testing.T) {
	directSite := listenIn(t, provider(t), ":5004")
	own := listenIn(t, nil, ":5004")
	programs, near := []net.PacketConn{own}, []string(nil)
	if l.guests {
		programs = append(programs, listenIn(t, attachBoth(t, "home", 1, l.public), ":5004"), listenIn(t, attachBoth(t, "box", 2, l.public), ":5004"))
		near = []string{"172.20.2.2", map[bool]string{true: "2001:db8:2::2", false: "fd00:2::2"}[l.public]}
	}
	w, exit := tap(t), &echoingExit{t: t, sites: slices.Concat(sites, l.alias)}
	everybodySends := func() {
		for _, program := range programs {
			for _, host := range slices.Concat(exit.sites, near) {
				sendTo(program, host, 5004, "secret")
			}
		}
	}
	siteAnswers := func(programs ...net.PacketConn) {
		everybodySends()
		exit.repeat()
		for _, program := range programs {
			for _, site := range exit.sites {
				sendUntilHeard(t, program, site, 5004, program)
			}
			sendUntilHeard(t, program, outside[0], 5004, directSite)
		}
	}

	var client crasher
	var call net.Conn
	w.during(t, "at the start", func() {
		client = l.start(t, exit)
		siteAnswers(programs...)
		for _, guest := range near {
			sendUntilHeard(t, own, guest, 5004, programs[2])
			sendUntilHeard(t, programs[1], guest, 5004, programs[2])
		}
	})
	if l.guests {
		w.during(t, "with a link down", func() { ip(t, "link set box down"); siteAnswers(programs[:2]...) })
		w.during(t, "with a guest gone", func() { ip(t, "link del box"); siteAnswers(programs[:2]...) })
	}
	w.during(t, "with the firewall flushed", func() { testkit.Check(t, flushRuleset()); siteAnswers(own) })
	w.during(t, "with a rule removed", func() {
		for _, f := range slices.Repeat(families, 3) {
			testkit.Check(t, netlink.RuleDel(f.rule(priority+2, table)))
			siteAnswers(own)
		}
	})
	w.during(t, "after a crash", func() {
		dialFrom(t, nil, "tcp", fmt.Sprint("[2001:db8::1]:", ft.Serve(t, ft.Echo)))
		call = dialFrom(t, nil, "udp", "[2001:db8::1]:5004")
		testkit.Check(t, client.Close())
		awaitNoDevice(t)
		everybodySends()
		if l.guests { // so that none of its datagrams is still on the way
			sendUntilHeard(t, programs[1], "172.20.1.1", 5004, own)
		}
	})
	w.during(t, "after a stop", func() {
		testkit.Check(t, Unblock())
		_, _ = call.Write([]byte("secret"))
	})
}
