package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
)

// Each known issue here is one of two stories in which the client has seen just the same. The limit
// of six demands that it wait in one, and Recovery that it dial in the other. See journal/budget.md.

// With no change, this is the kill of any young client, whose next process is promised a dial.
func TestAChangeOfAddressInTheMomentBeforeAKillKeepsTheLimitWhileADialIsPromised(t *testing.T) {
	testkit.KnownLimit(t, `P5.six: 7 new`, "a change of address in the last second before a client stops, with two to four dials in its last minute, can make the next process's first dial a seventh flow")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.fetch(endless)
		w.Run(15 * second)
		w.expectFlowing(f)
		w.fault("blackout dir=down for=400ms")
		w.Rebind()
		for _, l := range w.Pilot.Links() {
			w.Pilot.Ping(w.Clock(), l)
		}
		w.Drive()
		w.Run(300 * time.Millisecond)
		w.SlowDisk = 1500 * time.Millisecond // a dial within a second of the moved flows is excused
		w.Restart()
		w.Run(5 * second)
		return w.mustFetch(1000, second)
	})
}

// With a change, this is TestAChangeOfAddressJustBeforeAKillKeepsTheLimit.
func TestAClientThatRestartsInAnOutageDialsAsPromised(t *testing.T) {
	testkit.KnownIssue(t, dialInDoubt+`.*recovery.steady`, "a client that restarts within a minute of packets that no relay answered, as in an outage, a freeze or a change of network, can go over 30 s without a dial, to be sure of the limit of six")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		f := w.fetch(endless)
		w.Run(15 * second)
		w.expectFlowing(f)
		w.fault("blackout dir=down for=2s")
		w.Run(2 * second)
		w.doubt = check.Restarted
		w.Restart()
		w.Run(time.Minute)
		return w.mustFetch(1000, second)
	})
}

// losesItsCarrierAfterChanges has an old flow probe an outage while a NAT changes the address so many times.
// That flow's relay is blocked and cannot say how often. A dial ends the outage, and its carrier then fails too.
func (w *world) losesItsCarrierAfterChanges(early int) time.Duration {
	w.busy()
	for _, l := range w.Pilot.Links() {
		w.fault(fmt.Sprint("burn relay=", l.Addr()))
	}
	w.fault("blackout for=25s")
	for i := range 2 {
		if w.Run(10 * second); i < early {
			w.Rebind()
		}
	}
	dials := w.count(report.Dial)
	if early == 0 {
		w.Run(13500 * time.Millisecond)
		w.Rebind() // after its last probe
	}
	w.until(30*second, "carrier", func() bool { return w.count(report.Dial) > dials && w.delivering() > 0 })
	w.Run(second / 2)
	w.fault("blackout for=10s")
	w.Run(time.Minute)
	return 0
}

func TestAnOutageSoonAfterTwoChangesOfAddressKeepsTheLimit(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration { return w.losesItsCarrierAfterChanges(2) })
}

func TestAnOutageSoonAfterANewAddressHasItsPromisedDial(t *testing.T) {
	testkit.KnownIssue(t, dialInDoubt+`.*recovery.first`, "after a change of address in an outage, another outage within the minute can have its first dial late, to be sure of the limit of six")
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.doubt = check.Readdressed
		w.losesItsCarrierAfterChanges(0)
		return w.mustFetch(1000, second)
	})
}

// The answer to its first hello is on the way, and the repeat leaves from a new address.
func TestAChangeOfAddressUnderTheFirstHandshakeKeepsTheLimit(t *testing.T) {
	t.Parallel()
	for at := 20 * time.Millisecond; at < 400*time.Millisecond; at += 40 * time.Millisecond {
		t.Run(at.String(), func(t *testing.T) {
			w := newWorld(t, "clean,rtt=400ms", 1)
			w.Run(at)
			w.Rebind()
			w.Run(10 * second)
			w.expectCounted(0)
		})
	}
}
