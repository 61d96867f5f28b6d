package routes

import (
	"os/exec"
	"strings"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestUnusualProhibitionsEachKeepOneException(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "rule add pref 200 from 192.168.7.9 to 192.0.2.0/24 prohibit")
	ip(t, "rule add pref 201 from 192.168.7.9 prohibit")
	ip(t, "rule add pref 202 uidrange 7-7 suppress_prefixlength 0 prohibit")
	ip(t, "rule add pref 203 tun_id 5 prohibit")
	ip(t, "rule add pref 204 not from 192.168.7.0/24 iif absent0 blackhole")
	ip(t, "rule add pref 205 from 192.168.7.0/24 iif absent0 unreachable")
	ip(t, "rule add pref 206 ipproto udp dport 9 tos 0x10 prohibit")
	ip(t, "rule add pref 207 ipproto udp dport 9 prohibit")
	ip(t, "rule add pref 208 from 192.168.7.10 nop")
	before := snapshot(t)
	_, crash := capture(t)
	crash()
	testkit.Check(t, eachFamily(family.keepProhibitions))
	got := string(testkit.Must(exec.Command("ip", "rule", "list", "pref", "88").Output()))
	for _, want := range []string{"to 192.0.2.0/24 goto", "from 192.168.7.9 goto", "uidrange 7-7 goto"} {
		if strings.Count(got, want) != 1 {
			t.Errorf("want one %q in\n%s", want, got)
		}
	}
	if n := strings.Count(got, "goto"); n != 8 {
		t.Errorf("eight rules refuse packets, and there are %d exceptions:\n%s", n, got)
	}
	testkit.Check(t, eachFamily(family.keepProhibitions))
	if again := string(testkit.Must(exec.Command("ip", "rule", "list", "pref", "88").Output())); again != got {
		t.Errorf("another mend changed them to\n%s", again)
	}
	requireRestored(t, before)
}

func TestAProhibitionByTunnelIDHasAnException(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "rule add pref 203 tun_id 5 prohibit")
	testkit.Check(t, Block())
	if got := ip(t, "rule list pref 88"); !strings.Contains(got, "tun_id 5") {
		t.Errorf("the exceptions are %q", got)
	}
}

func TestAProhibitionThatComesAfterOurRulesStillHolds(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "rule add uidrange 8-8 unreachable") // the last resort of the next
	ip(t, "rule add uidrange 8-8 lookup main")
	ip(t, "rule add uidrange 7-7 prohibit")
	before := snapshot(t)
	_, crash := capture(t)
	for uid, want := range map[string]bool{"7": false, "8": true, "9": true} {
		if out, _ := exec.Command("ip", "route", "get", "192.0.2.1", "uid", uid).Output(); strings.Contains(string(out), Device) != want {
			t.Errorf("user %s has the route %q", uid, out)
		}
	}
	crash()
	requireRestored(t, before)
}

func TestAProhibitionHoldsBesideARuleForOtherDestinations(t *testing.T) {
	if !isolate(t) {
		return
	}
	ip(t, "rule add uidrange 8-8 to 192.0.2.0/24 prohibit")
	ip(t, "rule add to 198.51.100.0/24 lookup 100")
	ip(t, "rule add uidrange 7-7 prohibit")
	ip(t, "rule add to 10.5.0.0/16 lookup 100")
	capture(t)
	for _, uid := range []string{"7", "8"} {
		if out, err := exec.Command("ip", "route", "get", "192.0.2.1", "uid", uid).Output(); err == nil {
			t.Errorf("user %s has the route %q", uid, out)
		}
	}
}
