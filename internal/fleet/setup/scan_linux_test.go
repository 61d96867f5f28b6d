package setup_test

import (
	"errors"
	"net"
	"net/netip"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

const plainPortClosed = "TCP port 80 is closed"

func TestSetupSaysIfAFirewallClosesTheRedirectsPort(t *testing.T) {
	w := newWorld(t)
	server := w.addServer(1, false)
	if _, said := w.setUp("ada@" + first); !strings.Contains(said, "redirect on port 80") || strings.Contains(said, plainPortClosed) {
		t.Error("the open port is not listed, or is called closed")
	}
	rule := exec.Command("nft", "table ip other { chain c { type filter hook input priority 0; tcp dport 80 reject; }; }")
	testkit.Check(t, server.Start(rule))
	testkit.Check(t, rule.Wait())
	if _, said := w.setUp("ada@" + first); !strings.Contains(said, plainPortClosed) {
		t.Error("nothing tells of the closed port")
	}
}

func TestARelayServesBesideAnotherProgramOnTheRedirectsPort(t *testing.T) {
	w := newWorld(t)
	testkit.Check(t, w.addServer(1, false).Do(func() error {
		other, err := net.Listen("tcp", ":80")
		if err == nil {
			t.Cleanup(func() { other.Close() })
		}
		return err
	}))
	link, said := w.setUp("ada@" + first)
	if strings.Contains(said, "Warning") || strings.Contains(said, plainPortClosed) {
		t.Error("setup finds fault with that")
	}
	w.connect(link)
	if from := w.fetch(); from != first {
		t.Errorf("the site saw %s", from)
	}
}

func TestAScanFindsThePagesToBeAnOrdinaryServersSecondSite(t *testing.T) {
	w := newWorld(t)
	w.addServer(1, false)
	w.setUp("ada@" + first)
	address := w.address()
	if !strings.HasPrefix(address, "https://"+first+":8443/") {
		t.Fatalf("the address %s is not on the usual port", address)
	}
	_, seen := w.must("curl", "-ksv", "--noproxy", "*", "https://"+first+":8443/")
	if !strings.Contains(seen, "Caddy Local Authority") || !strings.Contains(strings.ToLower(seen), "server: caddy") {
		t.Error("it is not the server that the relay's port shows")
	}

	w.setUp("--pages-url my.example:8443 --pages-ip " + first + " ada@" + first)
	if page, _ := w.must("curl", "-ksS", "--noproxy", "*", address); !strings.Contains(page, "larchway://") {
		t.Error("giving the pages a name has ended the earlier addresses")
	}
}

func TestAFullScanCannotTellTheExitsPortsFromClosedOnes(t *testing.T) {
	w := newWorld(t)
	server := w.addServer(1, false)
	w.setUp("ada@" + first)
	control := netip.MustParseAddrPort(w.controlPort(first))
	isRefused := func(port uint16) bool {
		stranger := net.Dialer{Timeout: time.Second, LocalAddr: &net.TCPAddr{IP: net.ParseIP("11.22.1.1")}}
		return errors.Is(w.desk.Do(func() error {
			conn, err := stranger.Dial("tcp", netip.AddrPortFrom(control.Addr(), port).String())
			if err == nil {
				conn.Close()
				t.Errorf("port %d is open", port)
			}
			return err
		}), syscall.ECONNREFUSED)
	}
	if isRefused(control.Port()) != isRefused(control.Port()+1) {
		t.Error("an exit's port is silent, and its neighbour refuses")
	}

	tables := func() []string {
		var out strings.Builder
		list := exec.Command("nft", "list", "tables")
		list.Stdout = &out
		testkit.Check(t, server.Start(list))
		testkit.Check(t, list.Wait())
		return slices.Collect(strings.Lines(out.String()))
	}
	before := tables()
	w.onServer(first, "systemctl reload larchway-exit@e1; systemctl reload larchway-exit@e2")
	testkit.Eventually(t, "each new process has a table in place of the old one's", func() bool {
		after := tables()
		return len(after) == len(before) && !slices.ContainsFunc(after, func(table string) bool { return slices.Contains(before, table) })
	})
	if !isRefused(control.Port()) {
		t.Error("after an upgrade, an exit's port is silent")
	}
}
