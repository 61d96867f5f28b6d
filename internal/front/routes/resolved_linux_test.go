package routes

import (
	"os"
	"path/filepath"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestSystemdResolvedIsPointedAtTheDevice(t *testing.T) {
	if inOtherNamespace() {
		t.Skip("systemd-resolved is left alone from here")
	}
	dir, real := t.TempDir(), resolvedUplinks
	t.Cleanup(func() { resolvedUplinks = real })
	resolvedUplinks = filepath.Join(dir, "resolv.conf")
	t.Setenv("PATH", dir) // so only the fake below can run
	testkit.Check(t, new(resolvedSteering).steer())

	testkit.Check(t, os.WriteFile(resolvedUplinks, []byte("# comment\nnameserver 10.76.87.53\nnameserver 192.168.7.1\nsearch lan\n"), 0o600))
	if uplink, _ := Uplink(); uplink.String() != "192.168.7.1:53" {
		t.Errorf("the uplink is %v", uplink)
	}
	if err := new(resolvedSteering).steer(); err == nil || !strings.Contains(err.Error(), "could look nothing up") {
		t.Errorf("with no resolvectl: %v", err)
	}

	testkit.Check(t, os.WriteFile(filepath.Join(dir, "resolvectl"), []byte("#!/bin/sh\necho \"$@\" >>\"$0.log\"\n"), 0o700))
	testkit.Check(t, new(resolvedSteering).steer())
	calls, _ := os.ReadFile(filepath.Join(dir, "resolvectl.log"))
	if want := "dns larchway0 10.76.87.53\ndomain larchway0 ~. ~lan\nflush-caches\n"; string(calls) != want {
		t.Errorf("resolvectl was told:\n%s", calls)
	}
}

func TestALaterSearchDomainIsSteeredAndAStoppedResolvedLeftAlone(t *testing.T) {
	if inOtherNamespace() {
		t.Skip("systemd-resolved is left alone from here")
	}
	dir, real := t.TempDir(), resolvedUplinks
	t.Cleanup(func() { resolvedUplinks = real })
	resolvedUplinks = filepath.Join(dir, "resolv.conf")
	t.Setenv("PATH", dir)
	testkit.Check(t, os.WriteFile(filepath.Join(dir, "resolvectl"), []byte("#!/bin/sh\n[ $1 != domain ] || echo \"$@\" >>\"$0.log\"\n"), 0o700))
	var steering resolvedSteering
	for _, domain := range []string{"home", "home", "cafe", "stopped"} {
		if domain == "stopped" { // no process listens on this
			testkit.Check(t, os.WriteFile(filepath.Join(dir, "io.systemd.Resolve"), nil, 0o600))
		}
		testkit.Check(t, os.WriteFile(resolvedUplinks, []byte("search "+domain), 0o600))
		testkit.Check(t, steering.steer())
	}
	if calls, _ := os.ReadFile(filepath.Join(dir, "resolvectl.log")); string(calls) != "domain larchway0 ~. ~home\ndomain larchway0 ~. ~cafe\n" {
		t.Errorf("resolvectl was told:\n%s", calls)
	}
}
