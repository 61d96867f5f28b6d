package e2e

import (
	"context"
	"fmt"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

// These tests put real processes through faults of the client's link. The
// pilot's own tests tell the long stories on a virtual clock.

// An outing is one user on one network.
type outing struct {
	*testing.T
	bed    *testbed.Bed
	client *testbed.Client
	user   *load.User
}

// setOut starts a network. A long run needs LARCHWAY_LONG to be set.
func setOut(t *testing.T, profile string, long bool) outing {
	if long {
		testkit.Long(t)
	}
	t.Parallel()
	return startOuting(t, profile)
}

func startOuting(t *testing.T, profile string) outing {
	bed, client := bedtest.Start(t, profile, testbed.Config{NetworkConfig: testbed.NetworkConfig{Seed: 1}})
	return outing{t, bed, client, client.User()}
}

// play runs a mix in the background, and returns a function that ends it.
func (o outing) play(mix load.Mix) (stop func()) {
	ctx, cancel := context.WithCancel(o.Context())
	o.user.Overtime = load.DefaultTimeout
	done := make(chan struct{})
	go func() {
		defer close(done)
		o.user.Run(ctx, mix, time.Hour, 1)
	}()
	return func() { cancel(); <-done }
}

func (o outing) await(name report.EventName, nth int, limit time.Duration) {
	o.Helper()
	ctx, cancel := context.WithTimeout(o.Context(), limit)
	defer cancel()
	if _, err := o.client.AwaitEvent(ctx, name, nth); err != nil {
		o.Fatalf("waiting for %s: %v", name, err)
	}
}

// tried reports whether the client dialled, or got a carrier, between those times.
func (o outing) tried(from, to time.Time) bool {
	return slices.ContainsFunc(must(o.client.Events(report.Dial, report.CarrierUp)), func(e report.Event) bool {
		return e.Time.After(from) && e.Time.Before(to)
	})
}

// checker ends the network, and returns a checker that has read its history.
func (o outing) checker() *check.Checker {
	o.Helper()
	testkit.Check(o, o.bed.Close())
	var k check.Checker
	testkit.Check(o, k.AddFiles(filepath.Join(o.bed.Dir, testbed.HistoryFile)))
	return &k
}

// judge ends the network, has the checker read its history, and returns what the user saw.
func (o outing) judge(required ...string) load.Result {
	o.Helper()
	result := o.user.Stats.Result()
	var out strings.Builder
	_ = result.Table(&out)
	verdicts := o.checker().Check()
	if err := verdicts.Err(required...); err != nil {
		_ = verdicts.Table(&out)
		o.Error(err)
	}
	o.Log("\n" + out.String())
	return result
}

// Which relays the client picks is chance, and with some picks P5 makes it wait. Only that time is left out.
func TestMainJobOnHostile(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	bedtest.NeedNamespaces(t)
	if testkit.RanApart(t) {
		return
	}
	testbed.RankFirst() // waits for a core would be jitter, which hostile does not have
	o := startOuting(t, "hostile")
	o.user.Timeout = 4 * load.DefaultTimeout // so that each request's own time is known
	began, length, stalls := time.Now(), 150*time.Second, bedtest.WatchStalls(t)
	o.user.Run(t.Context(), load.MainJob, length, 1)
	r := o.judge("P4", "P5")
	forced, err := o.checker().ForcedWaits(o.client.Name)
	testkit.Check(t, err)
	own := func(from time.Time, d time.Duration) time.Duration {
		left := d
		for _, w := range forced {
			left -= max(min(w.To.Sub(from), d)-max(w.From.Sub(from), 0), 0)
		}
		return left
	}
	for _, w := range forced {
		t.Logf("P5 forced a wait of %v", w.Length())
	}
	for kind := range r.Waits {
		for _, s := range o.user.Stats.Samples(kind) {
			if s.Wait != load.Failed && own(s.Start, time.Duration(s.Wait)) > load.DefaultTimeout {
				t.Errorf("a %s took %v", kind, s.Wait)
			}
		}
	}
	testkit.Check(t, r.Err())
	mbit := r.Download.Mbit * length.Seconds() / own(began, length).Seconds()
	rate := fmt.Sprintf("%.1f Mbit/s, and the goal is 5", mbit)
	if mbit < 1 || mbit < 5 && !stalls.Excuses(t, rate) {
		t.Error(rate)
	}
}

func TestAllFreezeTrickles(t *testing.T) {
	o := setOut(t, "all-freeze", true)
	ctx, cancel := context.WithTimeout(t.Context(), 4*time.Minute)
	defer cancel()
	if err := o.user.Download(ctx, 100_000); err != nil || ctx.Err() != nil {
		t.Errorf("the download did not end: %v", err)
	}
	o.await(report.FreezeDetected, 1, time.Second)
	o.judge("P5")
}

func TestHeldCarrier(t *testing.T) {
	t.Parallel()
	for _, hold := range []time.Duration{2 * time.Second, 10 * time.Second, 40 * time.Second} {
		t.Run(hold.String(), func(t *testing.T) {
			o := setOut(t, "lossy,rate-down=5M", hold > 30*time.Second)
			stop := o.play(load.Mix{Fetches: 2, Calls: 1, Downloads: 1, Uploads: 1})
			o.await(report.CarrierProven, 2, time.Minute)
			must(o.bed.Box.Fault("hold flow=busiest for=" + hold.String()))
			time.Sleep(hold + 4*time.Second)
			stop()
			if given := must(o.client.Events(report.CarrierAbandoned)); len(given) > 1 {
				t.Errorf("healthy carriers were abandoned too: %+v", given)
			}
			if err := o.judge("P1.datagrams", "P4.progress").Err(); err != nil {
				t.Error(err)
			}
		})
	}
}

func TestBlackoutAndNewAddress(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, length := range []time.Duration{8 * time.Second, 295 * time.Second} {
		t.Run(length.String(), func(t *testing.T) {
			o := setOut(t, "lossy,rate-down=5M", false)
			stop := o.play(load.Mix{Calls: 1, Downloads: 1, Uploads: 1})
			o.await(report.CarrierProven, 2, time.Minute)
			must(o.bed.Box.Fault("blackout for=" + length.String()))
			began := time.Now()
			time.Sleep(length / 2)
			if err := o.bed.Move(o.client.Host); err != nil {
				t.Fatal(err)
			}
			time.Sleep(length / 2)
			// The start and a short blackout spend all six dials, so P5 takes most of the next minute.
			// The client must dial once that is over, but loss decides how many dials it needs.
			o.await(report.SessionResumed, 1, max(dial.Window-length, 0)+time.Minute)
			if took := time.Since(began) - length; took > time.Minute {
				testkit.KnownFailure(t, "at 30% loss, a new client can take over a minute to resume after a short outage that changes its address", fmt.Sprint("it took ", took))
			}
			if length < dial.Window && !o.tried(began.Add(length), began.Add(dial.Window+4*time.Second)) {
				t.Error("the client tried nothing when it had room again")
			}
			before := o.user.Stats.Result()
			time.Sleep(8 * time.Second)
			stop()

			// The checker has no case for the limit until there is a seventh dial,
			// which a short blackout need not cost.
			if most := o.bed.Box.Stats().MostDials; most > 6 {
				t.Errorf("%d new connections in 60 s", most)
			}
			required := []string{"P2.resumes", "P2.streams", "P5.apart"}
			if length > time.Minute {
				required = append(required, "P5.six")
			}
			after := o.judge(required...)
			if after.Err() != nil || after.Download.Bytes == before.Download.Bytes ||
				after.Upload.Bytes == before.Upload.Bytes || after.Call.DownOnTime == before.Call.DownOnTime {
				t.Errorf("not everything went on (%v); at the resume: %+v", after.Err(), before)
			}
		})
	}
}

func TestExpiry(t *testing.T) {
	o := setOut(t, "lossy,rate-down=5M", true)
	stop := o.play(load.Mix{Downloads: 1, Uploads: 1})
	o.await(report.CarrierProven, 2, time.Minute)
	must(o.bed.Box.Fault("blackout for=320s"))
	returns := time.Now().Add(320 * time.Second)
	// The dial that follows may be lost. Then the client ends the session unasked, after six minutes.
	o.await(report.SessionExpired, 1, 363*time.Second)
	expired := must(o.client.Events(report.SessionExpired))[0].Time
	if !o.tried(returns, returns.Add(20*time.Second)) {
		t.Error("the client tried nothing in the 20 s after the blackout")
	}
	for _, up := range must(o.client.Events(report.CarrierUp)) {
		if late := expired.Sub(up.Time); up.Time.After(returns) && late > 5*time.Second {
			t.Errorf("the expiry came %v after a carrier", late)
		}
	}
	if err := o.user.Fetch(t.Context()); err != nil {
		t.Errorf("after expiry: %v", err)
	}
	time.Sleep(2 * time.Second)
	stop()
	if r := o.judge("P2.expires", "P2.resets", "P2.closes", "P2.restarts"); r.Streams.Broken != 2 {
		t.Errorf("%d streams saw an error, want 2", r.Streams.Broken)
	}
}
