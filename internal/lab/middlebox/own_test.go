package middlebox

import (
	"strings"
	"testing"
	"time"
)

func TestASubscribersOwnSettingsTouchNobodyElse(t *testing.T) {
	r := newRig(t, "open,rtt=100ms,subscriber.198.19.0.2.rtt=300ms,subscriber.198.19.0.2.mtu=1000; 10s: set subscriber.198.19.0.1.block-udp=true")
	first, second := udpFlow(1, 1000, 1), udpFlow(2, 1000, 1)
	for flow, want := range map[FlowKey]time.Duration{first: 50 * time.Millisecond, second: 150 * time.Millisecond} {
		if got := r.send(flow, Up, 100).At.Sub(r.now); got != want {
			t.Errorf("%v is delayed by %v, want %v", flow.Client, got, want)
		}
	}
	if r.send(first, Up, 1200).Cause != "" || r.send(second, Up, 1200).Cause != CauseMTU {
		t.Error("the MTU should be the second subscriber's alone")
	}
	r.sleep(11 * time.Second)
	r.expect(first, Up, CauseBlocked)
	r.expect(second, Up, "")
}

func TestEachFlowHasItsOwnPolicer(t *testing.T) {
	r := newRig(t, "open,flow-police-up=800k,police-burst=10KB")
	var passed [2]int
	for range 10_000 { // for 10 s, each offers ten times the rate
		for port := range passed {
			if r.send(udpFlow(1, port+1, 1), Up, 1000).Action == Deliver {
				passed[port]++
			}
		}
		r.sleep(time.Millisecond)
	}
	for _, n := range passed {
		if n < 1005 || n > 1010 {
			t.Errorf("%d packets passed, want the burst's 10 and 100 a second", n)
		}
	}
}

func TestBadOwnSettingsAndBoxesAreNamed(t *testing.T) {
	for spec, want := range map[string]string{
		"open,subscriber.rtt=1s":                    "subscriber.ADDRESS.KEY",
		"open,subscriber.198.19.0.1.freeze=50%":     "one subscriber can have",
		"open,subscriber.198.19.0.1.rtt=far":        "rtt=far",
		"open,subscriber.198.19.0.1.neighbours=bbr": "nothing to share",
		"open,tcp-proxy=reno":                       "cubic, bbr or none",
		"open,tcp-check=true":                       "conntrack, strict or none",
		"open; 1s: set tcp-proxy=cubic":             "during a run",
	} {
		if _, err := Parse(spec); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("%s: got %v, want %q", spec, err, want)
		}
	}
}
