package pilot_test

import (
	"fmt"
	"testing"
	"time"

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
		if r.TLSOnly != byCDN {
			w.fault(fmt.Sprint("burn relay=", r.Addr))
		}
	}
}

func TestALastCallGetsPastABlockedCDNWithoutUDP(t *testing.T) { outlastsWithOnlyTLS(t, false) }

func TestALastCallReachesACDNThatAloneIsLeft(t *testing.T) { outlastsWithOnlyTLS(t, true) }

func outlastsWithOnlyTLS(t *testing.T, byCDN bool) {
	testkit.Slow(t)
	for _, network := range []string{"clean", "clean,block-udp=true"} {
		for _, d := range []time.Duration{240 * second, 300 * second} {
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
	testkit.KnownIssue(t, `the state is expired|no word of the session`, "on a slow or lossy link, or with two uplinks, a session can expire if both UDP and a CDN are blocked during its outage")
	w := newWorld(t, "clean,rtt=900ms", 1)
	w.outlasts(w.withCDN(), 240*second, func() { w.leaveOnlyTLS(false) })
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
