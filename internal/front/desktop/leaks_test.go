package desktop

import (
	"errors"
	"maps"
	"net/netip"
	"os"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

type fakePolicies struct {
	values   map[Policy]string
	elevated bool
}

func (f *fakePolicies) Get(p Policy) (string, error) {
	if value, ok := f.values[p]; ok {
		return value, nil
	}
	return "", os.ErrNotExist
}

func (f *fakePolicies) Set(p Policy, value string) error {
	if !f.elevated {
		return os.ErrPermission
	}
	f.values[p] = value
	return nil
}

func (f *fakePolicies) Remove(p Policy) error {
	if !f.elevated {
		return os.ErrPermission
	}
	delete(f.values, p)
	return nil
}

func TestPoliciesAreSetAndOnlyTheAppsOwnAreRemoved(t *testing.T) {
	chrome, chromium := Policy{`Google\Chrome`, "WebRtcIPHandling"}, Policy{"Chromium", "WebRtcIPHandling"}
	f := &fakePolicies{values: map[Policy]string{chrome: proxiedCallsOnly}, elevated: true}
	testkit.Check(t, SetCallPolicies(f))
	for p, want := range callPolicies {
		if f.values[p] != want {
			t.Errorf("%v is %q", p, f.values[p])
		}
	}
	f.values[chromium] = "default"
	testkit.Check(t, RemoveCallPolicies(f))
	if !maps.Equal(f.values, map[Policy]string{chrome: proxiedCallsOnly, chromium: "default"}) {
		t.Errorf("afterwards they are %v", f.values)
	}
}

// The installer asks for an administrator only after a refusal.
func TestPoliciesAreRefusedOnlyIfThereIsSomethingToChange(t *testing.T) {
	f := &fakePolicies{values: map[Policy]string{}}
	testkit.Check(t, RemoveCallPolicies(f))
	for _, change := range []func(Policies) error{SetCallPolicies, RemoveCallPolicies} {
		if err := change(f); !errors.Is(err, os.ErrPermission) {
			t.Errorf("with no elevation, a change returned %v", err)
		}
		f.elevated = true
		testkit.Check(t, change(f))
		f.elevated = false
		testkit.Check(t, change(f))
	}
}

func TestCallsStayInsideThoughNoAdministratorAgrees(t *testing.T) {
	testkit.KnownIssue(t, `no browser has its policy`, "on Windows, a page can learn the user's address by WebRTC if no administrator let the installer set policies")
	f := &fakePolicies{values: map[Policy]string{}}
	err := SetCallPolicies(f)
	if len(f.values) > 0 {
		return
	}
	if !errors.Is(err, os.ErrPermission) {
		t.Fatalf("the installer would give no notice, since it is told %v", err)
	}
	t.Error("no browser has its policy")
}

func TestOnlyThisComputerBypassesTheApp(t *testing.T) {
	system := newSystem()
	testkit.Check(t, newSystemProxy(t.TempDir(), system, 1).take())
	for host := range strings.SplitSeq(system.proxies[""].Bypass, ";") {
		addr, _ := netip.ParseAddr(strings.Trim(host, "[]"))
		if host != "localhost" && !addr.IsLoopback() {
			t.Errorf("%s goes direct", host)
		}
	}
}
