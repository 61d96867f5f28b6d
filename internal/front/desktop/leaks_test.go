package desktop

import (
	"maps"
	"net/netip"
	"os"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func (s *fakeSystem) Policy(p Policy) (string, error) {
	if value, ok := s.policies[p]; ok {
		return value, nil
	}
	return "", os.ErrNotExist
}

func (s *fakeSystem) SetPolicy(p Policy, value string) error {
	if s.guardsPolicies {
		return os.ErrPermission
	}
	s.policies[p] = value
	return nil
}

func (s *fakeSystem) RemovePolicy(p Policy) error {
	delete(s.policies, p)
	return nil
}

func TestPoliciesAreSetAndOnlyTheAppsOwnGoAfterACrash(t *testing.T) {
	dir, system := t.TempDir(), newSystem()
	chrome, chromium := Policy{`Google\Chrome`, "WebRtcIPHandling"}, Policy{"Chromium", "WebRtcIPHandling"}
	system.policies[chrome] = proxiedCallsOnly
	for port := range 2 { // each run crashes
		testkit.Check(t, newSystemProxy(dir, system, port).take())
		if !maps.Equal(system.policies, callPolicies) {
			t.Fatalf("while the app runs, the policies are %v", system.policies)
		}
	}
	system.policies[chromium] = "default"
	testkit.Check(t, Quit(t.Context(), dir, system))
	if !maps.Equal(system.policies, map[Policy]string{chrome: proxiedCallsOnly, chromium: "default"}) {
		t.Errorf("afterwards they are %v", system.policies)
	}
}

func TestTheProxyIsTakenThoughPoliciesAreRefused(t *testing.T) {
	system := newSystem()
	system.guardsPolicies = true
	proxy := newSystemProxy(t.TempDir(), system, 1)
	testkit.Check(t, proxy.take())
	if !proxy.held() {
		t.Error("it is not held")
	}
	testkit.Check(t, proxy.restore())
	system.expect(t, usersOwn)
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
