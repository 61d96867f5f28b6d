package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/sim"
)

// crowd opens n streams that each send a byte and then rest.
func (w *world) crowd(n int) (conns []sim.Conn) {
	w.t.Helper()
	for i := range n {
		c, err := w.Connect()
		if err != nil {
			w.t.Fatal(err)
		}
		c.App.Send(1)
		conns = append(conns, c)
		if i%100 == 99 {
			w.Run(100 * time.Millisecond)
		}
	}
	w.Run(10 * second)
	for _, c := range conns {
		if c.Origin.Read != 1 {
			w.t.Fatalf("a stream of the crowd did not open: %v", c.App.Err)
		}
	}
	return conns
}

// uploadUnheard has every step-th stream send a few bytes that arrive, while nothing can tell the client so.
func (w *world) uploadUnheard(conns []sim.Conn, step int, deafFor time.Duration) {
	w.fault(fmt.Sprint("blackout dir=down for=", deafFor))
	for i := 0; i < len(conns); i += step {
		conns[i].App.Send(7)
	}
	w.Run(second)
}

// expectOffsets waits for every stream's reset, which must state all that arrived.
func (w *world) expectOffsets(conns []sim.Conn, limit time.Duration, exact bool) {
	w.t.Helper()
	waiting, unconfirmed := conns, 0
	w.until(limit, "reset of every stream", func() bool {
		for len(waiting) > 0 && waiting[0].App.Err != nil {
			waiting = waiting[1:]
		}
		return len(waiting) == 0
	})
	for _, c := range conns {
		e := c.App.Err
		if e.UpDelivered != c.Origin.Read || exact && !e.UpExact {
			w.t.Fatalf("%d bytes arrived, and the reset says %+v", c.Origin.Read, *e)
		}
		if e.UpConfirmed < c.App.Written {
			unconfirmed++
		}
	}
	if unconfirmed == 0 {
		w.t.Error("no offset was in doubt")
	}
}

func TestTheWaitForAFailoverDoesNotGrowWithTheStreams(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, rtt := range []time.Duration{300 * time.Millisecond, 2 * second} {
		wait := func(streams int) time.Duration {
			w := newWorld(t, fmt.Sprint("clean,rtt=", rtt), 1)
			w.open = "P4.progress" // a failover has more round trips of 2 s than fit into 5 s
			w.Run(90 * second)
			conns := w.crowd(streams)
			w.primary().Restart()
			for _, c := range conns {
				c.App.Send(1) // so that every page is needed
			}
			took := w.until(3*time.Minute, "failover", func() bool { return w.Pilot.Status(w.Clock(), w.Wall()).Epoch == 2 })
			w.mustFetch(1000, 4*rtt)
			w.until(time.Minute, "reset of every stream", func() bool { return w.status().Streams == 0 })
			return took
		}
		if few, many := wait(20), wait(3000); many > few+rtt {
			t.Errorf("at a round trip of %v a failover took %v with few streams, and %v with many", rtt, few, many)
		}
	}
}

func TestEveryEndOfASessionStatesItsOffsets(t *testing.T) {
	t.Parallel()
	const outage = 15 * second
	offline := func(w *world, d time.Duration) { w.fault(fmt.Sprint("blackout for=", d)) }
	ends := map[string]struct {
		end   func(*world)
		exact bool
	}{
		"crash":                 {func(w *world) { w.primary().Restart() }, false},
		"revocation, offline":   {func(w *world) { offline(w, outage); w.Revoke() }, true},
		"lapse, offline":        {func(w *world) { offline(w, outage); w.ExpireAccounts() }, true},
		"expiry":                {func(w *world) { offline(w, 310*second) }, true},
		"expiry and revocation": {func(w *world) { offline(w, 310*second); w.Run(308 * second); w.Revoke() }, true},
	}
	for name, c := range ends {
		for _, relays := range []int{1, 12} {
			t.Run(fmt.Sprint(name, ", relays=", relays), func(t *testing.T) {
				t.Parallel()
				w := newWorldOf(t, "clean", 1, relays).settle()
				conns := w.crowd(1000)
				w.uploadUnheard(conns, 9, 1100*time.Millisecond)
				c.end(w)
				w.expectOffsets(conns, 7*time.Minute, c.exact)
			})
		}
	}
}

func TestARevocationStatesTheOffsetsOfResetsThatItsNoteOvertakes(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "clean", 1).settle()
	conns := w.crowd(1000)
	w.Revoke()
	for _, c := range conns {
		c.App.Send(7)
	}
	w.expectOffsets(conns, 5*second, true)
}

func TestStreamsDoNotWaitLongForTheOffsetsOfAnExitThatHasDied(t *testing.T) {
	t.Parallel()
	w := newWorld(t, "clean", 1).settle()
	conns := w.crowd(1000)
	w.uploadUnheard(conns, 9, 1100*time.Millisecond)
	w.primary().Restart()
	w.until(time.Minute, "failover", func() bool { return w.count(report.Failover) == 1 })
	w.primary().Kill()
	w.until(5*second, "reset of the last stream", func() bool { return conns[999].App.Err != nil })
}
