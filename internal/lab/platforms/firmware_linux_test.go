package platforms

import (
	"net"
	"os"
	"os/exec"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/netns"
)

func TestARoutersLANStaysOfflineWhileNewFirmwareLacksThePackage(t *testing.T) {
	if _, err := exec.LookPath("nft"); err != nil || os.Geteuid() != 0 {
		t.Skip("needs root and nft")
	}
	router, phone, site := testkit.Must(netns.New()), testkit.Must(netns.New()), testkit.Must(netns.New())
	defer netns.Close(router, phone, site)
	for n, host := range []*netns.Namespace{phone, site} {
		testkit.Check(t, router.IP("link set lo up\nlink add port%d up type veth peer name eth0 netns %s\naddr add 172.20.%[1]d.1/24 dev port%[1]d", n, host.Path()))
		testkit.Check(t, host.IP("link set eth0 up\naddr add 172.20.%d.2/24 dev eth0\nroute add default via 172.20.%[1]d.1", n))
	}
	testkit.Check(t, router.Do(func() error { return os.WriteFile("/proc/sys/net/ipv4/ip_forward", []byte("1"), 0) }))
	for addr, host := range map[string]*netns.Namespace{"172.20.1.2:443": site, "172.20.0.1:53": router, "172.20.0.1:22": router} {
		var l net.Listener
		testkit.Check(t, host.Do(func() (err error) { l, err = net.Listen("tcp", addr); return err }))
		defer l.Close()
	}
	expect := func(when string, from *netns.Namespace, addr string, reached bool) {
		t.Helper()
		patience := testkit.Patience
		if !reached {
			patience = 300 * time.Millisecond
		}
		err := from.Do(func() error {
			c, err := net.DialTimeout("tcp", addr, patience)
			if err == nil {
				c.Close()
			}
			return err
		})
		if (err == nil) != reached {
			t.Errorf("%s, %s is reached: %v (%v)", when, addr, !reached, err)
		}
	}

	source := string(testkit.Must(os.ReadFile("../../../packaging/openwrt/larchway-fallback.sh")))
	for _, c := range []struct {
		when, enabled, program string
		online                 bool
	}{
		{"with the package", "1", "/bin/sh", true},
		{"after new firmware", "1", "/missing", false},
		{"after the firewall's reload", "true", "/missing", false},
		{"while the package is being installed", "1", "/bin/sh", false},
		{"once the owner has given up", "0", "/missing", true},
	} {
		script := `logger() { :; }; uci() { [ "$3" = larchway.client.enabled ] && echo ` + c.enabled + "; }\n" +
			strings.NewReplacer("/sbin/uci", "uci", "/usr/bin/larchway-client", c.program).Replace(source)
		testkit.Check(t, router.Do(exec.Command("sh", "-c", script).Run))
		expect(c.when, router, "172.20.1.2:443", true)
		expect(c.when, phone, "172.20.0.1:22", true)
		expect(c.when, phone, "172.20.1.2:443", c.online)
		expect(c.when, phone, "172.20.0.1:53", c.online)
	}
}
