package ways

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/lab/netns"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// startDevice starts a client with --tun, whose own look-ups go to nameserver.
func startDevice(t *testing.T, bed *site, nameserver string, flags ...string) *testbed.Client {
	c, err := bed.DefineClient(t.Context(), flags...)
	testkit.Check(t, err)
	args := withResolver(t, nameserver, c.Binary, "client", "--tun", "--state", c.StateDir)
	c.Process, err = c.Host.Spawn(c.Name, exec.Command("unshare", append(args, c.Args...)...))
	testkit.Check(t, err)
	_, err = c.AwaitEvent(t.Context(), report.SessionStarted, 1)
	testkit.Check(t, err)
	return c
}

// standIn asks the device for a name's address.
func standIn(t *testing.T, h *testbed.Host, name string) netip.Addr {
	return netip.AddrFrom4(askDevice(t, h, name).Answers[0].Body.(*dnsmessage.AResource).A)
}

func askDevice(t *testing.T, h *testbed.Host, name string) dnsmessage.Message {
	c := testkit.Must(h.Dial(t.Context(), "udp", router+":53"))
	defer c.Close()
	testkit.Check(t, c.SetDeadline(time.Now().Add(fronttest.Timeout)))
	m, buf := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName(name + "."), Type: dnsmessage.TypeA, Class: dnsmessage.ClassINET}}}, make([]byte, 512)
	testkit.Must(c.Write(testkit.Must(m.Pack())))
	testkit.Check(t, m.Unpack(buf[:testkit.Must(c.Read(buf))]))
	return m
}

// addGuest puts a container behind a client's machine.
func addGuest(t *testing.T, c *testbed.Client) *netns.Namespace {
	guest := testkit.Must(netns.New())
	t.Cleanup(func() { netns.Close(guest) })
	testkit.Check(t, c.Host.Namespace().IP("link add box up type veth peer name eth0 netns %s\naddr add 172.20.0.1/24 dev box", guest.Path()))
	testkit.Check(t, c.Host.Namespace().Sysctl("net/ipv4/ip_forward=1"))
	testkit.Check(t, guest.IP("link set eth0 up\naddr add 172.20.0.2/24 dev eth0\nroute add default via 172.20.0.1"))
	return guest
}

func TestAGuestsNameDoesNotLeadToTheMachinesLoopback(t *testing.T) {
	t.Parallel()
	c := startDevice(t, startSite(t), resolver, "--direct", "localhost")
	guest := addGuest(t, c)
	service := testkit.Must(c.Host.Listen("tcp", "127.0.0.1:8001"))
	defer service.Close()
	to := netip.AddrPortFrom(standIn(t, c.Host, "localhost"), 8001).String()
	dial := func() error {
		conn, err := net.DialTimeout("tcp", to, fronttest.Timeout)
		if err == nil {
			conn.Close()
		}
		return err
	}
	testkit.Check(t, c.Host.Namespace().Do(dial))
	if err := guest.Do(dial); err == nil || !strings.Contains(err.Error(), "refused") {
		t.Errorf("the guest's connection: %v", err)
	}
}

func TestAProgramMayGiveTheProxyAStandIn(t *testing.T) {
	t.Parallel()
	c := startDevice(t, startSite(t), resolver)
	if _, err := curl(t, c.Host, router, "-x", "socks5://"+c.Addr.String(), "http://site.test/"); err != nil {
		t.Error(err)
	}
}

func TestACtrlCThatArrivesTwiceStillRestoresTheNetwork(t *testing.T) {
	t.Parallel()
	c := startDevice(t, startSite(t), resolver)
	for range 5 {
		_ = c.Process.Signal(os.Interrupt) // it may have ended by now
		time.Sleep(2 * time.Millisecond)
	}
	ctx, cancel := context.WithTimeout(t.Context(), testkit.Patience)
	defer cancel()
	testkit.Check(t, c.AwaitEnd(ctx))
	if state, _ := c.Host.Output(t.Context(), c.Binary, "kill-switch"); string(state) != "off\n" {
		t.Errorf("the kill switch is %s", state)
	}
}

func TestOneServerByTwoNamesSeesOnePort(t *testing.T) {
	t.Parallel()
	t.Run("a call's", func(t *testing.T) { expectOnePort(t, []string{"stun.test", "turn.test"}) })
	t.Run("any, with real addresses", func(t *testing.T) { expectOnePort(t, []string{"a.test", "b.test"}, "--dns", "exit") })
}

func TestAnyServerByTwoNewNamesSeesOnePort(t *testing.T) {
	testkit.KnownIssue(t, `the server saw`, "with --tun, a UDP socket shows two public ports to a server that it first reaches by two names, other than those of STUN and TURN")
	expectOnePort(t, []string{"a.test", "b.test"})
}

func expectOnePort(t *testing.T, names []string, flags ...string) {
	bed := startSite(t)
	c := startDevice(t, bed, resolver, flags...)
	server, app := testkit.Must(bed.OriginHost.ListenPacket("udp", ":3478")), testkit.Must(c.Host.ListenPacket("udp4", ":0"))
	defer server.Close()
	defer app.Close()
	testkit.Check(t, server.SetDeadline(time.Now().Add(fronttest.Timeout)))
	seen := map[string]bool{}
	for _, name := range names {
		testkit.Must(app.WriteTo([]byte("x"), net.UDPAddrFromAddrPort(netip.AddrPortFrom(standIn(t, c.Host, name), 3478))))
		_, from, err := server.ReadFrom(make([]byte, 1))
		testkit.Check(t, err)
		seen[from.String()] = true
	}
	if len(seen) != 1 {
		t.Errorf("the server saw %v", seen)
	}
}

func TestANameIsFoundUnderItsSecondSearchDomain(t *testing.T) {
	for name, flags := range map[string][]string{"with a resolver": {"--dns", resolver}, "with stand-ins": nil, "direct": {"--direct", "test"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			const searching = router + "\nsearch empty.test office.test"
			if _, err := curl(t, startDevice(t, startSite(t), strings.Replace(searching, router, resolver, 1), flags...).Host, searching, "http://wiki/"); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestCtrlCDuringASlowStopStillRestoresTheNetwork(t *testing.T) {
	t.Parallel()
	bed := startSite(t)
	c := startDevice(t, bed, resolver)
	server := testkit.Must(bed.OriginHost.Listen("tcp", ":8001"))
	defer server.Close()
	paused := testkit.Must(c.Host.Dial(t.Context(), "tcp", netip.AddrPortFrom(bed.OriginHost.Addr, 8001).String()))
	defer paused.Close()
	video := testkit.Must(server.Accept())
	defer video.Close()
	testkit.Eventually(t, "the download stalls", func() bool {
		testkit.Check(t, video.SetWriteDeadline(time.Now().Add(time.Second)))
		n, _ := video.Write(make([]byte, 1<<20))
		return n == 0
	})
	testkit.Eventually(t, "the client ends", func() bool {
		_ = c.Process.Signal(os.Interrupt) // it may have ended by now
		ctx, cancel := context.WithTimeout(t.Context(), 100*time.Millisecond)
		defer cancel()
		return !errors.Is(c.AwaitEnd(ctx), context.DeadlineExceeded) && ctx.Err() == nil
	})
	if state, _ := c.Host.Output(t.Context(), c.Binary, "kill-switch"); string(state) != "off\n" {
		t.Errorf("the kill switch is %s", state)
	}
}

func TestAGuestsNameDoesNotLeadPastTheMachinesFirewall(t *testing.T) {
	t.Parallel()
	const nas = "172.20.1.2" // the resolver too
	c := startDevice(t, startSite(t), nas, "--direct", "nas.test")
	testkit.Check(t, c.Host.Namespace().Sysctl("net/ipv4/ip_forward=1"))
	stale := standIn(t, c.Host, "nas.test")
	var hosts [2]*netns.Namespace
	for i := range hosts {
		hosts[i] = testkit.Must(netns.New())
		defer netns.Close(hosts[i])
		testkit.Check(t, c.Host.Namespace().IP("link add box%d up type veth peer name eth0 netns %s\naddr add 172.20.%[1]d.1/24 dev box%[1]d", i, hosts[i].Path()))
		testkit.Check(t, hosts[i].IP("link set eth0 up\naddr add 172.20.%d.2/24 dev eth0\nroute add default via 172.20.%[1]d.1", i))
	}
	testkit.Check(t, hosts[1].Do(func() error {
		service, dns := testkit.Must(net.Listen("tcp", ":8001")), testkit.Must(net.ListenPacket("udp", nas+":53"))
		t.Cleanup(func() { service.Close(); dns.Close() })
		go testkit.ServeDNS(dns, func(dnsmessage.Question) netip.Addr { return netip.MustParseAddr(nas) })
		return nil
	}))
	testkit.Eventually(t, "the name has its real address", func() bool { return standIn(t, c.Host, "nas.test").String() == nas })
	for addr, isForwarded := range map[string]bool{nas: true, stale.String(): false} {
		err := hosts[0].Do(func() error {
			conn, err := net.DialTimeout("tcp", addr+":8001", fronttest.Timeout)
			if err == nil {
				conn.Close()
			}
			return err
		})
		if (err == nil) != isForwarded {
			t.Errorf("the guest's connection to %s: %v", addr, err)
		}
	}
}

func TestANameWithNoAddressStillExists(t *testing.T) {
	for name, flags := range map[string][]string{"tunnelled": nil, "direct": {"--direct", "test"}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			c := startDevice(t, startSite(t), resolver+"\nsearch empty.test", flags...)
			if m := askDevice(t, c.Host, "mail.empty.test"); m.RCode != dnsmessage.RCodeSuccess || len(m.Answers) > 0 {
				t.Errorf("the answer is %v, with %v", m.RCode, m.Answers)
			}
		})
	}
}

// guestReachesModem has a guest connect by a direct name to a host beyond the uplink, which the machine's firewall may forbid.
func guestReachesModem(t *testing.T, name, addr string, forbidden bool, flags ...string) bool {
	bedtest.Need(t, "nft")
	c := startDevice(t, startSite(t), "172.20.9.2", flags...)
	guest, modem := addGuest(t, c), testkit.Must(netns.New())
	defer netns.Close(modem)
	// Only the client's own sockets get as far as that rule, as they alone reach a default route.
	testkit.Check(t, c.Host.Namespace().IP("link add wan up type veth peer name eth0 netns %s\naddr add 172.20.9.1/24 dev wan\n"+
		"route add default via 172.20.9.2 table 9\nrule add pref 30000 to %s lookup 9", modem.Path(), addr))
	testkit.Check(t, modem.IP("link set eth0 up\naddr add 172.20.9.2/24 dev eth0\naddr add %s dev eth0", addr))
	testkit.Check(t, modem.Do(func() error {
		service, dns := testkit.Must(net.Listen("tcp", ":8001")), testkit.Must(net.ListenPacket("udp", "172.20.9.2:53"))
		t.Cleanup(func() { service.Close(); dns.Close() })
		go testkit.ServeDNS(dns, func(dnsmessage.Question) netip.Addr { return netip.MustParseAddr(addr) })
		return nil
	}))
	if forbidden {
		testkit.Must(c.Host.Output(t.Context(), "nft", "table inet mine { chain guests { type filter hook forward priority 0; ip daddr "+addr+" reject; }; }"))
	}
	to := netip.AddrPortFrom(standIn(t, c.Host, name), 8001).String()
	dial := func() error {
		conn, err := net.DialTimeout("tcp", to, fronttest.Timeout)
		if err == nil {
			conn.Close()
		}
		return err
	}
	testkit.Check(t, c.Host.Namespace().Do(dial))
	return guest.Do(dial) == nil
}

func TestANameThatAnybodyCanHaveLeadsNoGuestPastTheFirewall(t *testing.T) {
	for addr, flags := range map[string][]string{"192.168.100.1": {"--direct", "ir"}, "169.254.7.1": {"--tunnel-only", "--tunnel", "secret.test"}} {
		t.Run(addr, func(t *testing.T) {
			t.Parallel()
			if guestReachesModem(t, "visitor.ir", addr, true, flags...) {
				t.Error("the guest passed the firewall")
			}
		})
	}
}

func TestAGuestReachesAPrivateHostThatARuleNames(t *testing.T) {
	t.Parallel()
	if !guestReachesModem(t, "wiki.office.ir", "192.168.100.1", false, "--direct", "office.ir", "--direct", "192.168.100.1") {
		t.Error("the guest was refused")
	}
}

func TestARuleForASiteLeadsNoGuestPastTheFirewall(t *testing.T) {
	t.Parallel()
	if guestReachesModem(t, "wiki.office.ir", "192.168.100.1", true, "--direct", "office.ir") {
		t.Error("the guest passed the firewall")
	}
}
