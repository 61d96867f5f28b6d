package e2e

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"os"
	"strings"
	"sync"
	"testing"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/sync/errgroup"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front/gateway"
	"larchway.example/larchway/internal/front/names"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/stockapp"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
	"larchway.example/larchway/internal/sys/keyring"
)

// A household is a gateway, which runs as an ordinary user, and the fleet behind it.
type household struct {
	testing.TB
	bed     *testbed.Bed
	gateway *testbed.Client
}

const gatewayPort = "127.0.0.1:51820" // in a namespace of the test's own

var householdFleet = testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 4, Phones: true}}

func newHousehold(t testing.TB, profile string, flags ...string) household {
	return newHouseholdBehind(t, bedtest.Fleet(t, profile, householdFleet), flags...)
}

func newHouseholdBehind(t testing.TB, bed *testbed.Bed, flags ...string) household {
	g := must(bed.DefineClient(t.Context()))
	g.Role = "gateway"
	g.Args = append([]string{"run", "--invite-file", g.File, "--events", g.EventsFile}, flags...)
	testkit.Check(t, g.Start())
	must(g.AwaitEvent(t.Context(), report.SessionStarted, 1))
	return household{t, bed, g}
}

func (h household) command(args ...string) string {
	return string(must(h.gateway.Host.Output(h.Context(), h.gateway.Binary, append(args, "--state", h.gateway.StateDir)...)))
}

// add lists devices, and returns them once each has reached the origin.
func (h household) add(names ...string) (devices []*stockapp.Device) {
	var files []string
	for _, name := range names {
		files = append(files, h.command("gateway", "add", "--name", name, "--address", gatewayPort))
	}
	for _, file := range files {
		d := must(stockapp.Start(file, h.gateway.Host.Dial))
		h.Cleanup(d.Close)
		devices = append(devices, d)
	}
	var connecting errgroup.Group
	connecting.SetLimit(10)
	for _, d := range devices {
		connecting.Go(func() error { return h.user(d).Fetch(h.Context()) })
	}
	testkit.Check(h, connecting.Wait())
	return devices
}

func (h household) user(d *stockapp.Device) *load.User {
	return &load.User{Dial: d.DialContext, Origin: h.bed.Origin.Addr(), Stats: new(load.Stats)}
}

// echo serves on a host until the test ends.
func (h household) echo(on *testbed.Host, addr string) netip.AddrPort {
	l := must(on.Listen("tcp", addr))
	h.Cleanup(func() { l.Close() })
	go func() {
		for c, err := l.Accept(); err == nil; c, err = l.Accept() {
			go func() { _, _ = io.Copy(c, c); c.Close() }()
		}
	}()
	return l.Addr().(*net.TCPAddr).AddrPort()
}

// echoed returns a connection on which a byte has come back.
func echoed(ctx context.Context, dial load.Dialer, to netip.AddrPort) (net.Conn, error) {
	ctx, cancel := context.WithTimeout(ctx, 20*time.Second)
	defer cancel()
	c, err := dial(ctx, "tcp", to.String())
	if err != nil {
		return nil, err
	}
	_ = c.SetDeadline(time.Now().Add(20 * time.Second))
	_, _ = c.Write([]byte("x"))
	if _, err = io.ReadFull(c, make([]byte, 1)); err != nil {
		c.Close()
	}
	return c, err
}

func TestAGatewayCarriesTheMainJobOfAStockApp(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	h := newHousehold(t, "lossy")
	user := h.user(h.add("phone")[0])
	user.Run(t.Context(), load.Mix{Fetches: 5, Pages: 1, Echoes: 0.5, Calls: 1, Downloads: 1}, 10*time.Second, 1)
	result := user.Stats.Result()
	if len(result.Errors) > 0 || result.Download.Bytes == 0 || result.Call.DownOnTime == 0 {
		t.Errorf("%+v", result)
	}
	if status := h.command("status"); !strings.Contains(status, "onnected") {
		t.Error(status)
	}
}

func TestAGatewaysDevicesAreKeptApart(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	h := newHousehold(t, "clean", "--wireguard", gatewayPort, "--direct", "0.0.0.0/0", "--direct", "localhost", "--tunnel", "198.18.3.0/24")
	devices := h.add("phone", "television")
	phone, television := devices[0], devices[1]

	served := must(television.ListenTCPAddrPort(netip.AddrPortFrom(television.Addr, 80)))
	defer served.Close()
	own := h.echo(h.gateway.Host, "0.0.0.0:0").Port()
	byName := netip.MustParseAddr(must(phone.LookupContextHost(t.Context(), "localhost"))[0])
	for what, to := range map[string]netip.AddrPort{
		"another device":                 netip.AddrPortFrom(television.Addr, 80),
		"the gateway's machine":          netip.AddrPortFrom(h.gateway.Host.Addr, own),
		"the gateway's machine, by name": netip.AddrPortFrom(byName, own),
	} {
		if c, err := phone.DialContextTCPAddrPort(t.Context(), to); err == nil {
			c.Close()
			t.Errorf("a device reached %s", what)
		}
	}
	standIn := netip.MustParseAddr(must(phone.LookupContextHost(t.Context(), "site.example"))[0])
	if c, err := television.DialContextTCPAddrPort(t.Context(), netip.AddrPortFrom(standIn, 80)); err == nil {
		c.Close()
		t.Error("a device could use another's stand-in address")
	}
}

func TestARemovedDeviceIsResetAndOthersCarryOn(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	h := newHousehold(t, "clean")
	devices, site := h.add("stolen", "kept"), h.echo(h.bed.OriginHost, h.bed.OriginHost.Endpoint(0).String())
	stolen, kept := must(echoed(t.Context(), devices[0].DialContext, site)), must(echoed(t.Context(), devices[1].DialContext, site))

	h.command("gateway", "remove", "--name", "stolen")
	if _, err := stolen.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) || os.IsTimeout(err) {
		t.Errorf("the removed device's connection ended with %v", err)
	}
	if next := h.add("next")[0]; next.Addr != devices[0].Addr {
		t.Errorf("the next device has %v, and not the free address %v", next.Addr, devices[0].Addr)
	}
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Second)
	defer cancel()
	if _, err := echoed(ctx, devices[0].DialContext, site); err == nil {
		t.Error("the removed device is still served")
	}

	_ = kept.SetDeadline(time.Now().Add(20 * time.Second))
	must(kept.Write([]byte("y")))
	must(io.ReadFull(kept, make([]byte, 1)))
	testkit.Check(t, h.gateway.Stop(t.Context()))
	if _, err := kept.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) || os.IsTimeout(err) {
		t.Errorf("when the gateway stopped, a connection ended with %v", err)
	}
}

func TestDevicesThatAreRemovedInMidDownloadAreAllSoonReset(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	h := newHousehold(t, "clean")
	names := strings.Fields("a b c d e f g h i j k l")
	var downloads sync.WaitGroup
	for _, d := range h.add(names...) {
		downloads.Go(func() { _ = h.user(d).Download(t.Context(), 1<<30) }) // it can only fail
	}
	time.Sleep(3 * time.Second)
	// Commands in turn would reach the gateway a few at a time.
	testkit.Check(t, gateway.Change(t.Context(), h.gateway.StateDir, func(r *gateway.Registry) error {
		r.Devices = nil
		return nil
	}))
	began := time.Now()
	downloads.Wait()
	if took := time.Since(began); took > 8*time.Second {
		t.Errorf("the last download ended after %v", took)
	}
}

func TestADeviceThatFillsTheExitShutsNoOtherOut(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	small := householdFleet
	small.ExitFlags = []string{"--memory", "128MiB"}
	h := newHouseholdBehind(t, bedtest.Fleet(t, "open", small))
	devices, site := h.add("greedy", "modest"), h.echo(h.bed.OriginHost, h.bed.OriginHost.Endpoint(0).String())
	open := func(d *stockapp.Device, most int) (n int) {
		for ; n < most; n++ {
			c, err := echoed(t.Context(), d.DialContext, site)
			if err != nil {
				break
			}
			t.Cleanup(func() { c.Close() })
		}
		return n
	}
	if greedy, modest := open(devices[0], 2000), open(devices[1], 10); modest < 10 {
		t.Errorf("beside a device with %d connections, another got %d", greedy, modest)
	}
	if status := h.command("status"); !strings.Contains(status, "the exit is refusing") {
		t.Error(status)
	}
}

func TestADeviceGainsNothingByManyDownloads(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	h := newHousehold(t, "clean,rate-down=8M")
	devices := h.add("greedy", "modest")
	greedy, modest := h.user(devices[0]), h.user(devices[1])
	var running sync.WaitGroup
	running.Go(func() { greedy.Run(t.Context(), load.Mix{Downloads: 8}, 40*time.Second, 1) })
	time.Sleep(20 * time.Second) // until each has sent enough to be a long transfer
	modest.Run(t.Context(), load.Mix{Downloads: 1}, 20*time.Second, 2)
	running.Wait()
	got, all := modest.Stats.Result().Download.Bytes, modest.Stats.Result().Download.Bytes+greedy.Stats.Result().Download.Bytes
	// It was there for half of the time, so a fair share is a quarter. By streams it would be about a tenth.
	if got < all/5 {
		t.Errorf("one download got %d of %d bytes beside eight", got, all)
	}
}

func TestAClientCarriesThousandsOfStreams(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	bed, client := bedtest.Start(t, "clean", testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 4}})
	site := household{TB: t}.echo(bed.OriginHost, bed.OriginHost.Endpoint(0).String())
	var opening sync.WaitGroup
	for range 200 {
		opening.Go(func() {
			for range 15 {
				c, err := echoed(t.Context(), client.User().Dial, site)
				if err != nil {
					t.Error(err)
					return
				}
				t.Cleanup(func() { c.Close() })
			}
		})
	}
	opening.Wait()
}

func TestAReaderIsResetAfterItsGatewayHasCrashed(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	h := newHousehold(t, "clean")
	phone := h.add("phone")[0]
	reader := must(echoed(t.Context(), phone.DialContext, h.echo(h.bed.OriginHost, h.bed.OriginHost.Endpoint(0).String())))
	time.Sleep(3 * time.Second) // until the phone has nothing to send again, and the gateway has noted where it is
	h.gateway.Kill()
	testkit.Check(t, h.gateway.Start())
	if _, err := keyring.Hold(t.Context(), "larchway test of a gateway", time.Minute); err != nil {
		t.Skip("the gateway cannot list a connection by address:", err)
	}
	_ = reader.SetDeadline(time.Now().Add(30 * time.Second))
	if _, err := reader.Read(make([]byte, 1)); err == nil || errors.Is(err, io.EOF) || os.IsTimeout(err) {
		t.Errorf("the connection ended with %v", err)
	}
}

func TestADevicesQueriesForServicesAreAnsweredThroughTheTunnel(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	fleet, open := householdFleet, names.OpenResolver
	fleet.ExitFlags = []string{"--allow-dest", open.Addr().String() + "/32"}
	bed := bedtest.Fleet(t, "clean", fleet)
	for _, exit := range bed.Exits { // each has a mock at that address, in its own namespace
		if exit.Host.Namespace() == nil {
			t.Skip("needs namespaces")
		}
		testkit.Check(t, exit.Host.Namespace().IP("address add %v dev lo", open.Addr()))
		mock := must(exit.Host.ListenPacket("udp", open.String()))
		t.Cleanup(func() { mock.Close() })
		go testkit.ServeDNS(mock, func(dnsmessage.Question) netip.Addr { return netip.Addr{} })
	}
	c := must(newHouseholdBehind(t, bed).add("phone")[0].DialContext(t.Context(), "udp", "10.213.0.1:53"))
	defer c.Close()
	m := dnsmessage.Message{Questions: []dnsmessage.Question{{Name: dnsmessage.MustNewName("_sip._tcp.example.org."), Type: dnsmessage.TypeSRV, Class: dnsmessage.ClassINET}}}
	must(c.Write(must(m.Pack())))
	testkit.Check(t, c.SetDeadline(time.Now().Add(20*time.Second)))
	reply := make([]byte, 512)
	if testkit.Check(t, m.Unpack(reply[:must(c.Read(reply))])); m.RCode != dnsmessage.RCodeSuccess {
		t.Error("the answer is", m.RCode)
	}
}
