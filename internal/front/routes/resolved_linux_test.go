package routes

import (
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// fakeResolved returns the folder of its files, which is all of the PATH, and its socket.
func fakeResolved(t *testing.T) (dir string, socket net.Listener) {
	if inOtherNamespace() {
		t.Skip("systemd-resolved is left alone from here")
	}
	dir = testkit.Must(os.MkdirTemp("", "")) // short enough for a socket
	uplinks, conf := resolvedUplinks, resolvConf
	resolvedUplinks, resolvConf = filepath.Join(dir, "resolv.conf"), os.DevNull
	socket = testkit.Must(net.Listen("unix", filepath.Join(dir, "io.systemd.Resolve")))
	t.Cleanup(func() { resolvedUplinks, resolvConf = uplinks, conf; socket.Close(); os.RemoveAll(dir) })
	t.Setenv("PATH", dir)
	return dir, socket
}

func TestSystemdResolvedIsPointedAtTheDevice(t *testing.T) {
	dir, _ := fakeResolved(t)
	testkit.Check(t, new(resolvedSteering).steer())

	testkit.Check(t, os.WriteFile(resolvedUplinks, []byte("# comment\nnameserver 10.76.87.53\nnameserver 192.168.7.1\nsearch lan\n"), 0o600))
	if uplink := ReadScopes().For("a.test"); fmt.Sprint(uplink) != "[192.168.7.1:53]" {
		t.Errorf("the uplink is %v", uplink)
	}
	if err := new(resolvedSteering).steer(); err == nil || !strings.Contains(err.Error(), "could look nothing up") {
		t.Errorf("with no resolvectl: %v", err)
	}

	testkit.Check(t, os.WriteFile(filepath.Join(dir, "resolvectl"), []byte("#!/bin/sh\necho \"$@\" >>\"$0.log\"\n"), 0o700))
	testkit.Check(t, new(resolvedSteering).steer())
	calls, _ := os.ReadFile(filepath.Join(dir, "resolvectl.log"))
	if want := "dnsovertls larchway0 no\ndnssec larchway0 no\ndns larchway0 10.76.87.53\ndomain larchway0 ~. ~lan\nflush-caches\n"; string(calls) != want {
		t.Errorf("resolvectl was told:\n%s", calls)
	}
}

func TestALaterSearchDomainIsSteeredAndAStoppedResolvedLeftAlone(t *testing.T) {
	dir, socket := fakeResolved(t)
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "resolvectl"), []byte("#!/bin/sh\n[ $1 != domain ] || echo \"$@\" >>\"$0.log\"\n"), 0o700))
	var steering resolvedSteering
	for _, domain := range []string{"home", "home", "cafe", "stopped"} {
		if domain == "stopped" {
			socket.Close()
		}
		testkit.Check(t, os.WriteFile(resolvedUplinks, []byte("search "+domain), 0o600))
		testkit.Check(t, steering.steer())
	}
	if calls, _ := os.ReadFile(filepath.Join(dir, "resolvectl.log")); string(calls) != "domain larchway0 ~. ~home\ndomain larchway0 ~. ~cafe\n" {
		t.Errorf("resolvectl was told:\n%s", calls)
	}
}

func TestANameIsAskedOfTheLinkThatServesItsDomain(t *testing.T) {
	dir, _ := fakeResolved(t)
	testkit.Check(t, os.WriteFile(resolvedUplinks, []byte("nameserver 192.0.2.9\nnameserver 192.0.2.1\nnameserver 10.76.87.53\nnameserver 192.168.7.1\n"), 0o600))
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "resolvectl"), []byte(`#!/bin/sh
case $1 in
status) echo "Current DNS Server: 192.0.2.1#dns.test
Current DNS Server: 192.168.7.1";;
dns) echo "Global: 192.0.2.9 192.0.2.1#dns.test
Link 2 (eth0): 192.168.7.1
               fe80::1
Link 3 (vpn0): 10.0.0.1:5353
Link 4 (larchway0): 10.76.87.53";;
domain) echo "Global: $GLOBAL
Link 2 (eth0): lan
Link 3 (vpn0): ~office.lan
Link 4 (larchway0): ~. ~lan";;
esac`), 0o700))
	for _, tc := range []struct{ global, name, want string }{
		{"", "a.test", "[192.0.2.1:53 192.168.7.1:53 192.0.2.9:53]"},
		{"~.", "a.test", "[192.0.2.1:53 192.0.2.9:53]"},
		{"~.", "Printer.LAN.", "[192.168.7.1:53 [fe80::1%eth0]:53]"},
		{"", "a.office.lan", "[10.0.0.1:5353]"},
	} {
		t.Setenv("GLOBAL", tc.global)
		if got := fmt.Sprint(ReadScopes().For(tc.name)); got != tc.want {
			t.Errorf("%+v: it is asked of %s", tc, got)
		}
	}
}
