package usertcp_test

import (
	"bytes"
	"io"
	"math/rand/v2"
	"net/netip"
	"os"
	"regexp"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
	"larchway.example/larchway/internal/sys/usertcp"
)

func TestNoFragmentLeavesWhenThePathNarrows(t *testing.T) {
	for name, c := range map[string]struct{ address, counters, noFragments string }{
		"IPv4": {"192.0.2.9:443", "snmp", `(?m)FragCreates.*\nIp:( \d+){18} 0\b`},
		"IPv6": {"[2001:db8::9]:443", "snmp6", `Ip6FragCreates\s+0\n`},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			host := bedtest.Network(t, "open", testbed.NetworkConfig{Relays: 1}).Sites[0].Host
			ns, addr := host.Namespace(), netip.MustParseAddrPort(c.address).Addr().String()
			testkit.Check(t, ns.IP("link set lo mtu 1500"))
			if err := ns.IP("addr add %s dev lo nodad", addr); err != nil {
				t.Skip(err)
			}
			testkit.Eventually(t, "the kernel adds its route", func() bool { return ns.IP("route get %s", addr) == nil })
			ln := testkit.Must(host.Listen("tcp", c.address))
			defer ln.Close()
			kernel := testkit.Must(host.Dial(t.Context(), "tcp", c.address))
			defer kernel.Close()
			go func() { // a connection is adopted only once its peer has been heard
				for ; t.Context().Err() == nil; time.Sleep(5 * time.Millisecond) {
					_, _ = kernel.Write([]byte("."))
				}
			}()
			own := adopt(t, host, testkit.Must(ln.Accept()))
			defer own.Abort()
			own.Set(usertcp.Settings{})
			go func() { _ = own.Receive(0, func(int64, []byte) error { return nil }) }()

			testkit.Check(t, ns.IP("link set lo mtu 1300"))
			sent, got := make([]byte, 100e3), make([]byte, 100e3)
			_, _ = rand.NewChaCha8([32]byte{}).Read(sent)
			go func() { _, _ = own.Write(sent) }()
			testkit.Check(t, kernel.SetReadDeadline(time.Now().Add(time.Minute)))
			if n, err := io.ReadFull(kernel, got); !bytes.Equal(got, sent) {
				t.Errorf("%d bytes came, and then %v", n, err)
			}
			testkit.Check(t, ns.Do(func() error {
				counters, err := os.ReadFile("/proc/thread-self/net/" + c.counters)
				if !regexp.MustCompile(c.noFragments).Match(counters) {
					t.Errorf("the kernel made fragments:\n%s", counters)
				}
				return err
			}))
		})
	}
}
