package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// withCDN puts a third of the relays behind a CDN, and returns a stream that stays open.
func (w *world) withCDN() *fetch {
	for _, r := range w.Invite.Relays[:len(w.Invite.Relays)/3] {
		w.BehindCDN(r.Addr)
	}
	w.Run(70 * second)
	w.Restart()
	w.Run(90 * second)
	f := w.fetch(endless)
	w.Run(3 * second)
	return f
}

// leaveOnlyTLS blocks UDP, and either the CDN's relays or all the others.
func (w *world) leaveOnlyTLS(byCDN bool) {
	w.fault("set block-udp=true")
	for _, r := range w.Invite.Relays {
		if r.Proxied() != byCDN {
			w.fault(fmt.Sprint("burn relay=", r.Addr))
		}
	}
}

func TestALastCallGetsPastABlockedCDNWithoutUDP(t *testing.T) { outlastsWithOnlyTLS(t, false) }

func TestALastCallReachesACDNThatAloneIsLeft(t *testing.T) { outlastsWithOnlyTLS(t, true) }

func outlastsWithOnlyTLS(t *testing.T, byCDN bool) {
	testkit.Slow(t)
	outages := map[string]time.Duration{"clean": 300 * second, "clean,block-udp=true": 300 * second, "clean,rtt=900ms": 290 * second}
	for network, longest := range outages {
		for _, d := range []time.Duration{240 * second, longest} {
			t.Run(fmt.Sprint(network, " ", d), func(t *testing.T) {
				seeds(t, network, func(_ *testing.T, w *world) time.Duration {
					return w.outlasts(w.withCDN(), d, func() {
						w.leaveOnlyTLS(byCDN)
						w.Rebind()
					})
				})
			})
		}
	}
}

func TestASlowLastCallGetsPastABlockedCDNWithoutUDP(t *testing.T) {
	w := newWorld(t, "clean,rtt=900ms", 1)
	w.outlasts(w.withCDN(), 240*second, func() { w.leaveOnlyTLS(false) })
}

// Each of three SYNs would be answered half of the time.
func TestALossyLastCallMostlyGetsPastABlockedCDNWithoutUDP(t *testing.T) {
	testkit.Slow(t)
	mostly(t, "lossy", 50, 0.15, func(w *world) bool {
		w.withCDN()
		w.fault("blackout for=280s")
		w.leaveOnlyTLS(false)
		w.Run(335 * second)
		return w.count(report.SessionResumed) > 0
	})
}

// The tries over TCP must not take the place of the one over UDP.
func TestALossyLastCallInAMixedNetworkMostlyGetsThroughWithOnlyUDP(t *testing.T) {
	testkit.Slow(t)
	mostly(t, "lossy", 30, 0.05, func(w *world) bool {
		w.withCDN()
		w.fault("blackout for=280s")
		w.NoTCP = true
		for _, l := range w.Pilot.Links() {
			w.fault(fmt.Sprint("burn relay=", l.Addr()))
		}
		w.Run(335 * second)
		return w.count(report.SessionResumed) > 0
	})
}

func TestACDNCostsNoOutageItsParkedFlow(t *testing.T) {
	testkit.Slow(t)
	for _, network := range []string{"lossy", "clean,rtt=1300ms"} {
		w := newWorld(t, network, 1)
		if took := w.outlasts(w.withCDN(), 250*second, func() {}); took > 30*second {
			t.Errorf("on %s it resumed after %v", network, took)
		}
	}
}
