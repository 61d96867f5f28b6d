package client

import (
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/http/httptest"
	"os"
	"os/exec"
	"syscall"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/netns"
)

// The client reads the routes of its process, so the test runs again in a namespace of its own.
func TestAnAddressIsFetchedByTheSecondUplink(t *testing.T) {
	t.Parallel()
	const variable = "LARCHWAY_TEST_HAS_OWN_NETWORK"
	site, err := netns.New()
	if err != nil {
		t.Skip(err)
	}
	defer netns.Close(site)
	if os.Getenv(variable) == "" {
		child := exec.Command("sh", "-ec", `ip link set lo up; exec "$@"`, "sh", os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{Cloneflags: syscall.CLONE_NEWNET}
		if out, err := child.CombinedOutput(); err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	ip := exec.Command("sh", "-ec", `ip link add dead up type bridge; ip addr add 192.0.2.2/24 dev dead; ip route add default via 192.0.2.1 metric 100
		ip link add mobile up type veth peer name eth0 netns "$0"; ip addr add 198.51.100.2/24 dev mobile; ip route add default via 198.51.100.1 metric 700
		echo 2 >/proc/sys/net/ipv4/conf/all/rp_filter`, site.Path())
	testkit.Check(t, ip.Run())
	testkit.Check(t, site.IP("link set eth0 up\naddr add 198.51.100.1/24 dev eth0\naddr add 203.0.113.1/32 dev eth0"))
	testkit.Eventually(t, "the second uplink has a signal", func() bool { return testkit.Must(net.InterfaceByName("mobile")).Flags&net.FlagRunning != 0 })
	server := httptest.NewUnstartedServer(http.HandlerFunc(sayExpired))
	server.Listener.Close()
	testkit.Check(t, site.Do(func() (err error) { server.Listener, err = net.Listen("tcp", "203.0.113.1:443"); return err }))
	server.StartTLS()
	defer server.Close()
	if _, err := FetchInvite(t.Context(), Config{Invite: server.URL + "/" + someTicket.String()}); !errors.As(err, new(fleet.LapseError)) {
		t.Error(err)
	}
}

// The client reads the system's files, so the test runs again with mounts of its own. It sends no query.
func TestAFetchAsksOnlyTheResolverThatTheUserChose(t *testing.T) {
	t.Parallel()
	const variable = "LARCHWAY_TEST_HAS_OWN_FILES"
	if os.Getenv(variable) == "" {
		child := exec.Command("sh", "-ec", `echo nameserver 127.0.0.53 >"$0"; mount --bind "$0" /etc/resolv.conf; mount -t tmpfs none /run
			mkdir -p /run/systemd/resolve; cp "$0" /run/systemd/resolve/stub-resolv.conf
			echo nameserver 192.0.2.1 >/run/systemd/resolve/resolv.conf; exec "$@"`, t.TempDir()+"/resolv.conf", os.Args[0], "-test.run=^"+t.Name()+"$")
		child.Env, child.SysProcAttr = append(os.Environ(), variable+"=1"), &syscall.SysProcAttr{Unshareflags: syscall.CLONE_NEWNS}
		if out, err := child.CombinedOutput(); errors.Is(err, os.ErrPermission) {
			t.Skip(err)
		} else if err != nil {
			t.Errorf("%v: %s", err, out)
		}
		return
	}
	const script = `#!/bin/sh
case $1 in
dns) printf 'Global: 127.0.0.1:5353\nLink 2 (eth0): 192.0.2.1\n';;
domain) printf 'Global: %s\nLink 2 (eth0): lan\n';;
dnsovertls) printf 'Global: %s\nLink 2 (eth0): no\n';;
esac`
	folder := t.TempDir()
	testkit.Check(t, os.Setenv("PATH", folder))
	for _, c := range []struct{ domain, overTLS, want string }{{"", "no", "192.0.2.1:53"}, {"~.", "no", "127.0.0.1:5353"}, {"", "yes", "127.0.0.53:53"}} {
		testkit.Check(t, os.WriteFile(folder+"/resolvectl", fmt.Appendf(nil, script, c.domain, c.overTLS), 0o700))
		if servers, _ := new(addressFetch).nameServers(); len(servers) != 1 || servers[0].String() != c.want {
			t.Errorf("%+v: it asks %v", c, servers)
		}
	}
}
