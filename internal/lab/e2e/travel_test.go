package e2e

import (
	"context"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/chaos"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// Other tunnels have been reported to hang, or to dial in bursts, when a laptop
// meets a narrow path, sleeps, changes network or has its clock set.

// works fails unless a new stream carries large packets both ways in time.
func (o outing) works(limit time.Duration) {
	o.Helper()
	ctx, cancel := context.WithTimeout(o.Context(), limit)
	defer cancel()
	start := time.Now()
	if err := o.user.Echo(ctx, 50_000); err != nil {
		o.Fatalf("after %v: %v", time.Since(start).Round(time.Millisecond), err)
	}
	o.Logf("a stream worked in %v", time.Since(start).Round(time.Millisecond))
}

func (o outing) never(names ...report.EventName) {
	o.Helper()
	if events := must(o.client.Events(names...)); len(events) > 0 {
		o.Errorf("the client logged %+v", events)
	}
}

func TestLargePacketsVanish(t *testing.T) {
	t.Parallel()
	for kind, profile := range map[string]string{"quic": "clean", "tls": "clean,block-udp=true"} {
		t.Run(kind+" from the start", func(t *testing.T) {
			o := setOut(t, profile+",mtu=1280", false)
			o.works(20 * time.Second)
			o.never(report.CarrierAbandoned)
			o.judge("P1.whole")
		})
		t.Run(kind+" in mid-transfer", func(t *testing.T) {
			o := setOut(t, profile, false)
			stop := o.play(load.Mix{Downloads: 1, Uploads: 1})
			o.await(report.CarrierProven, 2, time.Minute)
			must(o.bed.Box.Fault("set mtu=1280"))
			time.Sleep(6 * time.Second)
			o.works(20 * time.Second)
			stop()
			o.never(report.SessionWaiting)
			o.check(o.judge("P1.whole").Err())
		})
	}
}

func TestTrafficMovesAfterSleepOrAChangeOfNetwork(t *testing.T) {
	t.Parallel()
	for name, c := range map[string]struct {
		sleep time.Duration
		move  bool
	}{
		"a nap":                    {sleep: 5 * time.Second},
		"a sleep that NATs forget": {sleep: 35 * time.Second},
		"a new network":            {move: true},
		"waking on a new network":  {sleep: 5 * time.Second, move: true},
	} {
		t.Run(name, func(t *testing.T) {
			o := setOut(t, "clean", c.sleep > 30*time.Second)
			stop := o.play(load.Mix{Videos: 1})
			o.await(report.CarrierUp, 4, time.Minute)
			o.check(o.client.Pause())
			time.Sleep(c.sleep)
			if c.move {
				o.check(o.bed.Move(o.client.Host))
			}
			o.check(o.client.Resume())
			o.works(10 * time.Second)   // less than any time-out
			time.Sleep(4 * time.Second) // for a burst of dials to show
			stop()
			o.never(report.SessionExpired, report.SessionLost, report.Failover)
			o.check(o.judge("P5.apart").Err())
		})
	}
}

func TestWrongAndSteppingClocks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const year = 365 * 24 * time.Hour
	bedtest.NeedNamespaces(t)
	stepping, err := chaos.BuildStepping(t.Context(), t.TempDir())
	if err != nil {
		t.Fatal(err)
	}
	bed := bedtest.Fleet(t, "clean", testbed.Config{})
	client := must(bed.DefineClient(t.Context()))
	o, clock := outing{t, bed, client, client.User()}, must(chaos.NewClock(client, stepping, bed.History))
	o.check(clock.Set(-20 * year))
	o.check(client.Start())
	o.check(client.Ready(t.Context()))
	stop := o.play(load.Mix{Videos: 1})
	o.works(20 * time.Second)
	if started := must(client.Events(report.SessionStarted))[0]; time.Since(started.Time) < 19*year {
		t.Fatal("the client's clock is not wrong:", started.Time)
	}
	for _, wrong := range []time.Duration{0, 10 * time.Minute, -time.Hour, 20 * year} {
		o.check(clock.Set(wrong))
		o.works(10 * time.Second)
	}
	stop()
	o.check(o.user.Stats.Result().Err())
	o.never(report.SessionExpired, report.SessionLost, report.Failover)

	// Now it wants all the dials that it can get, and is told again and again,
	// across restarts too, that the last minute is long past.
	must(bed.Box.Fault("blackout for=20s"))
	for i := range time.Duration(8) {
		o.check(clock.Set(20*year + i*2*time.Minute))
		if i%2 == 1 {
			client.Kill()
			o.check(client.Start())
		}
		time.Sleep(1500 * time.Millisecond)
	}
	o.user.Timeout = 2 * time.Minute // the gate may well be shut
	o.works(o.user.Timeout)
	o.await(report.Dial, 8, o.user.Timeout) // the seventh flow has then been seen, and can be judged
	o.check(clock.Correct())
	o.judge("P5")
}
