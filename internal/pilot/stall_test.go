package pilot_test

import (
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/pilot"
)

// A stalling link has two short pauses, and then a stall at this time from the client's first packet.
const stallAt = 100 * second

// stalling returns a network that passes nothing for d in those directions, and queues what is sent meanwhile.
func stalling(t *testing.T, d time.Duration, directions ...string) string {
	const step = 100 * time.Millisecond
	passes := func(packets string, d time.Duration) string { return strings.Repeat(packets+"\n", int(d/step)) }
	recording := passes("50", stallAt-22*second) + strings.Repeat(passes("0", 1200*time.Millisecond)+passes("50", 9800*time.Millisecond), 2) +
		passes("0", d) + passes("50", 2*time.Minute)
	path, network := filepath.Join(t.TempDir(), "link"), "clean,queue=1s,loss=2%"
	testkit.Check(t, os.WriteFile(path, []byte("step_ms 100\n"+recording), 0o600))
	for _, direction := range directions {
		network += fmt.Sprintf(",trace-%s=%s", direction, path)
	}
	return network
}

// A stall of over 3.7 s must cost the dial that is promised, and the carrier that makes room for it.
func TestAStallOfTheLinkCostsLittle(t *testing.T) {
	testkit.Slow(t)
	for d, dials := range map[time.Duration]int{2500 * time.Millisecond: 0, 3200 * time.Millisecond: 0, 4500 * time.Millisecond: 1} {
		for _, directions := range [][]string{{"up"}, {"down"}, {"up", "down"}} {
			t.Run(fmt.Sprint(d, directions), func(t *testing.T) {
				seeds(t, stalling(t, d, directions...), func(_ *testing.T, w *world) time.Duration {
					if dials > 0 {
						w.open = "carriers.kept"
					}
					w.Run(70 * second)
					w.fetch(endless)
					w.Run(stallAt + 2*second - w.Now)
					caught := w.fetch(10_000)
					took := w.finish(caught, d+time.Second/4)
					w.Run(40 * second)
					w.expect(report.Dial, pilot.MaxCarriers+dials)
					w.expect(report.CarrierClosed, dials)
					return took
				})
			})
		}
	}
}

func TestAFreezeIsNoticedInTimeBehindALongQueue(t *testing.T) {
	for _, rtt := range []string{"1300ms", "1700ms", "2s"} {
		t.Run(rtt, func(t *testing.T) {
			seeds(t, "clean", func(_ *testing.T, w *world) time.Duration { return w.freezesAtARoundTripOf(rtt) })
		})
	}
}

// No round trip can then show that a carrier worked within the last three seconds.
func TestAFreezeIsNoticedInTimeOnAnyRoute(t *testing.T) {
	testkit.KnownLimit(t, missedGoal+`|P4.abandon`, "while every round trip takes over 2.3 s, a frozen carrier can be abandoned a round trip late")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration { return w.freezesAtARoundTripOf("3s") })
}

// freezesAtARoundTripOf has a queue of two seconds build up under a chat, and then settle at that round trip.
func (w *world) freezesAtARoundTripOf(rtt string) time.Duration {
	w.open = "carriers." // a sudden delay can raise false alarms
	chat := w.settle().fetch(quiet)
	for i := range 120 {
		w.After(time.Duration(i)*second, func() { chat.Origin.Send(20) })
	}
	for _, step := range []string{"100ms", "1s", "2s", rtt} {
		w.fault("set rtt=" + step)
		w.Run(20 * second)
	}
	alarms := w.count(report.CarrierAbandoned)
	w.Run(20 * second)
	w.expect(report.CarrierAbandoned, alarms)
	frozen := len(w.Pilot.Links())
	w.fault("freeze")
	return w.untilLate(3*second, 5*second, "abandonment", func() bool { return w.count(report.CarrierAbandoned) >= alarms+frozen })
}

// A fade looks like a throttle, and its end like a quicker carrier.
func TestALinkThatVariesIsSeldomTakenForAThrottle(t *testing.T) {
	testkit.Slow(t)
	mostly(t, "clean,rate-down=3M,rate-up=1M,vary=70%,queue=1s,loss=2%", 40, 0.05, func(w *world) bool {
		w.open = "carriers.|P4.progress" // the checker cannot see a fade; see TestHealthyCarriersAreKeptInTheField
		w.fetch(1 << 30)
		w.browse(2 * time.Minute)
		return w.count(report.Dial) <= pilot.MaxCarriers+1
	})
}
