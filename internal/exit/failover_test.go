package exit_test

import (
	"context"
	"fmt"
	"path/filepath"
	"regexp"
	"slices"
	"strconv"
	"sync"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestMain(m *testing.M) { testkit.Overlap(); bedtest.Main(m) }

// A trial is real processes under load on the lossy network, to which a test
// does harm. The history checker then judges what every stream saw.
type trial struct {
	*testing.T
	ctx    context.Context
	bed    *testbed.Bed
	client *testbed.Client
	user   *load.User
	stalls *bedtest.StallMeter
	stop   func() // ends the load
}

var busy = load.Mix{Fetches: 5, Echoes: 1, Calls: 1, Downloads: 1, Uploads: 1}

func startTrial(t *testing.T, attach testbed.Attachment, exits int, mix load.Mix, exitFlags ...string) *trial {
	return startTrialOf(t, "lossy", mix, testbed.Config{
		Exits: exits, ExitFlags: exitFlags, NetworkConfig: testbed.NetworkConfig{Relays: 6, Attachment: attach, Seed: 1},
	})
}

func startTrialOf(t *testing.T, profile string, mix load.Mix, cfg testbed.Config) *trial {
	t.Parallel()
	bed, client := bedtest.Start(t, profile, cfg)
	r := &trial{T: t, bed: bed, client: client, user: client.User(), stalls: bedtest.WatchStalls(t)}
	r.user.Overtime = load.DefaultTimeout // for the requests that are under way at the end
	began := time.Now()
	r.allow(trialTime)
	r.await(report.StandbyChanged, 1)
	r.awaitFullPool()

	r.allow(trialTime - min(time.Since(began), testkit.Patience)) // spares are later only if they wait for the limit on dials
	loadCtx, stop := context.WithCancel(r.ctx)
	var wg sync.WaitGroup
	wg.Go(func() { r.user.Run(loadCtx, mix, time.Hour, 1) })
	r.stop = func() { stop(); wg.Wait() }
	t.Cleanup(r.stop)
	if mix.Uploads > 0 {
		r.uploads()
	}
	return r
}

const trialTime = 2 * time.Minute

// allow sets the deadline of the waits that follow.
func (r *trial) allow(d time.Duration) {
	ctx, cancel := context.WithTimeout(r.Context(), d)
	r.Cleanup(cancel)
	r.ctx = ctx
}

// awaitFullPool waits for the idle client to have four carriers. If they are late on a machine that
// was seen to stall, that is a known failure, and the client is given something to carry.
func (r *trial) awaitFullPool() {
	r.Helper()
	const tick, queue = 25 * time.Millisecond, 100 * time.Millisecond // a client takes no shorter delay for a queue
	full := func() bool { return len(r.events(report.CarrierUp)) >= 4 }
	began := time.Now()
	for !full() && (r.stalls.Longest() < queue || time.Since(began) < testkit.Patience) {
		if r.ctx.Err() != nil {
			r.Fatal("the idle client did not fill its pool")
		}
		time.Sleep(tick)
	}
	if !full() {
		testkit.KnownFailure(r, "an idle client takes its machine's stalls for a queue, and dials fewer spares", fmt.Sprint("its spares were late, with stalls of up to ", r.stalls.Longest()))
	}
	for !full() {
		r.must(r.client.User().Download(r.ctx, 32<<10))
		r.must(r.ctx.Err())
	}
}

func (r *trial) must(err error) {
	r.Helper()
	if err != nil {
		r.Fatal(err)
	}
}

func (r *trial) await(name report.EventName, nth int) report.Event {
	r.Helper()
	ev, err := r.client.AwaitEvent(r.ctx, name, nth)
	r.must(err)
	return ev
}

func (r *trial) events(names ...report.EventName) []report.Event {
	r.Helper()
	events, err := r.client.Events(names...)
	r.must(err)
	return events
}

func (r *trial) until(what string, done func() bool) {
	r.Helper()
	for !done() {
		if r.ctx.Err() != nil {
			r.Fatal("gave up waiting for", what)
		}
		time.Sleep(20 * time.Millisecond)
	}
}

// latest returns the exit that the last of the named events names.
func (r *trial) latest(names ...report.EventName) *testbed.Node {
	events := r.events(names...)
	return r.bed.Exits[events[len(events)-1].Exit-1]
}

func (r *trial) primary() *testbed.Node { return r.latest(report.SessionStarted, report.Failover) }
func (r *trial) standby() *testbed.Node { return r.latest(report.StandbyChanged) }

func (r *trial) awaitStandbyOtherThan(old ...*testbed.Node) {
	r.Helper()
	r.until("a new standby", func() bool { return !slices.Contains(old, r.standby()) })
}

func (r *trial) metric(n *testbed.Node, name string) float64 {
	r.Helper()
	page, err := n.Get(r.ctx, "/metrics")
	r.must(err)
	m := regexp.MustCompile(`(?m)^` + regexp.QuoteMeta(name) + ` (.*)$`).FindSubmatch(page)
	if m == nil {
		r.Fatal("no metric", name)
	}
	v, err := strconv.ParseFloat(string(m[1]), 64)
	r.must(err)
	return v
}

// uploads checks that more can be sent than fits in any window, so that
// confirms must be flowing.
func (r *trial) uploads() {
	r.Helper()
	r.must(r.client.User().Upload(r.ctx, 200<<10))
}

// recovers starts a fetch every 50 ms, and notes when the first succeeds. Those
// that were sent to the dead exit are reset, and the rest wait.
func (r *trial) recovers(harm func(), goal time.Duration) {
	r.Helper()
	harm()
	start := time.Now()
	ctx, stop := context.WithCancel(r.ctx)
	worked := make(chan struct{})
	succeed := sync.OnceFunc(func() { close(worked) })
	user := r.client.User()
	var wg sync.WaitGroup
	defer wg.Wait()
	defer stop()
	for {
		wg.Go(func() {
			if user.Fetch(ctx) == nil && ctx.Err() == nil {
				succeed()
			}
		})
		select {
		case <-worked:
			took := time.Since(start)
			r.Logf("a new stream worked after %v", took.Round(time.Millisecond))
			if testkit.IsLong() && took > goal {
				r.Errorf("the goal is %v", goal)
			}
			return
		case <-r.ctx.Done():
			r.Fatal("no new stream worked")
		case <-time.After(50 * time.Millisecond):
		}
	}
}

// failsOver is recovers, with no dial. The checker cannot tell that of a client so young.
func (r *trial) failsOver(harm func(), goal time.Duration) {
	r.Helper()
	dials := len(r.events(report.Dial))
	if r.recovers(harm, goal); len(r.events(report.Dial)) > dials {
		r.Error("the failover cost a dial")
	}
}

// verdict ends the trial. It fails unless the client logged just so many
// failovers and lost sessions, and the promises held.
func (r *trial) verdict(failovers, lost int, exercised ...string) {
	r.Helper()
	r.stop()
	if f, l := len(r.events(report.Failover)), len(r.events(report.SessionLost)); f != failovers || l != lost {
		r.Errorf("%d failovers and %d lost sessions, want %d and %d", f, l, failovers, lost)
	}
	r.must(r.user.Stats.Result().Corruption())
	r.must(r.bed.Close())
	var checker check.Checker
	r.must(checker.AddFiles(filepath.Join(r.bed.Dir, testbed.HistoryFile)))
	result := checker.Check()
	if err := r.stalls.WithoutExcusedStalls(r, result).Err(append(exercised, "P1.prefix", "P3.once")...); err != nil {
		_ = result.Table(r.Output())
		r.Error(err)
	}
}

func (r *trial) nothingBroke() {
	r.Helper()
	r.stop()
	if err := r.user.Stats.Result().Err(); err != nil {
		r.Error(err, r.user.Stats.Result().Errors)
	}
}

var takeover = []string{"P1.reset", "P1.stated", "P1.down", "P3.confirm", "P3.stated", "P3.standby"}

func TestKillPrimary(t *testing.T) {
	testkit.Slow(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	old := r.standby()
	r.failsOver(r.primary().Kill, 3*time.Second)
	r.awaitStandbyOtherThan(old)
	r.uploads()
	r.verdict(1, 0, takeover...)
}

func TestKillStandby(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	old := r.standby()
	old.Kill()
	r.awaitStandbyOtherThan(old)
	r.uploads()
	r.nothingBroke()
	r.verdict(0, 0)
}

func TestKillStandbyThenPrimary(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	old := r.standby()
	old.Kill()
	r.awaitStandbyOtherThan(old)
	r.failsOver(r.primary().Kill, 3*time.Second)
	r.verdict(1, 0, takeover...)
}

func TestKillPrimaryThenItsSuccessor(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	old := r.standby()
	r.failsOver(r.primary().Kill, 3*time.Second)
	r.awaitStandbyOtherThan(old)
	r.uploads()
	r.failsOver(r.primary().Kill, 3*time.Second)
	r.verdict(2, 0, takeover...)
}

func TestKillBoth(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	primary, standby := r.primary(), r.standby()
	r.recovers(func() {
		// Stopped first, or the survivor would move the copy between the kills.
		r.must(standby.Pause())
		primary.Kill()
		standby.Kill()
	}, 30*time.Second)
	r.verdict(0, 1, "P1.reset", "P1.stated")
}

func TestKillBothWithAHeartbeatUnread(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	primary, standby := r.primary(), r.standby()
	r.recovers(func() {
		r.must(standby.Pause())
		time.Sleep(300 * time.Millisecond)
		primary.Kill()
		standby.Kill()
	}, 30*time.Second)
	if len(r.events(report.SessionLost)) == 0 {
		t.Error("the session was not reported lost")
	}
	r.verdict(0, 1, "P1.reset", "P1.stated")
}

// killBoth kills the session's exits so that neither sees the other die, and returns them.
func (r *trial) killBoth() (primary, standby *testbed.Node) {
	primary, standby = r.primary(), r.standby()
	r.must(standby.Pause())
	primary.Kill()
	standby.Kill()
	return primary, standby
}

// The primary may only be behind a firewall, so the session is kept, and another takes the new streams.
func TestKillBothAndRestartOnlyTheStandby(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 2, load.Mix{Echoes: 1}, "--start-alone")
	_, standby := r.killBoth()
	r.recovers(func() { r.must(standby.Start()) }, 10*time.Second)
	if len(r.events(report.SessionLost)) > 0 {
		t.Error("the session was given up on the evidence of a closed port")
	}
}

func TestStreamsEndSoonIfBothExitsDieAndOnlyTheStandbyReturns(t *testing.T) {
	testkit.Long(t)
	testkit.KnownLimit(t, `not reported lost: .*deadline`, "if both of a session's exits die unseen and the primary stays away, open streams hang for up to six minutes")
	r := startTrial(t, testbed.Sockets, 2, load.Mix{Echoes: 1})
	_, standby := r.killBoth()
	r.must(standby.Start())
	r.isLost()
}

func TestKillAllAndRestartOnlyAThirdExit(t *testing.T) {
	testkit.Long(t)
	testkit.KnownLimit(t, `not reported lost: .*deadline`, "if both of a session's exits die unseen and the primary stays away, open streams hang for up to six minutes")
	r := startTrial(t, testbed.Sockets, 3, load.Mix{Echoes: 1})
	primary, standby := r.primary(), r.standby()
	third := r.bed.Exits[slices.IndexFunc(r.bed.Exits, func(x *testbed.Node) bool { return x != primary && x != standby })]
	r.must(standby.Pause())
	for _, x := range []*testbed.Node{third, primary, standby} {
		x.Kill()
	}
	r.must(third.Start())
	r.isLost()
}

// The primary cannot tell its dead standby from one that is on its way back with the last copy.
// The streams have died either way, so they need not wait.
func TestKillBothAndRestartOnlyThePrimary(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 2, load.Mix{Echoes: 1}, "--start-alone")
	user, ended := r.client.User(), make(chan error, 1)
	go func() { ended <- user.Download(r.ctx, 1<<40) }()
	r.uploads() // by the end of which the download has begun
	primary, _ := r.killBoth()
	r.must(primary.Start())
	start := time.Now()
	if err := <-ended; err == nil || time.Since(start) > 10*time.Second {
		t.Errorf("the open stream ended with %v after %v", err, time.Since(start))
	}
	r.await(report.StreamReset, 1)
	r.recovers(func() {}, 10*time.Second-time.Since(start))
}

func (r *trial) isLost() {
	ctx, cancel := context.WithTimeout(r.ctx, 40*time.Second)
	defer cancel()
	if _, err := r.client.AwaitEvent(ctx, report.SessionLost, 1); err != nil {
		testkit.Remark(r, "%v", err)
		r.Error("the session was not reported lost:", ctx.Err())
	}
}

func TestPausePrimary(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	old, wake := r.primary(), time.After(20*time.Second)
	r.failsOver(func() { r.must(old.Pause()) }, 5*time.Second)
	<-wake
	r.must(old.Resume())
	r.until("the old primary to drop the session", func() bool {
		return r.metric(old, "larchway_exit_sessions")+r.metric(old, "larchway_exit_streams") == 0
	})
	r.uploads()
	r.verdict(1, 0, takeover...)
}

func TestPauseStandby(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	old, start := r.standby(), time.Now()
	r.must(old.Pause())
	r.awaitStandbyOtherThan(old)
	t.Logf("replaced after %v", time.Since(start).Round(time.Millisecond))
	r.uploads()
	r.must(old.Resume())
	r.uploads()
	r.nothingBroke()
	r.verdict(0, 0)
}

func TestPrimaryReturnsWithAnEmptyDisk(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 2, busy)
	old := r.primary()
	r.recovers(func() {
		old.Kill()
		r.must(old.Wipe())
		r.must(old.Start())
	}, 3*time.Second)
	r.until("the old primary to stand by", func() bool { return r.standby() == old })
	r.uploads()
	r.must(old.Ready(r.ctx))
	r.failsOver(r.primary().Kill, 3*time.Second)
	r.verdict(2, 0, takeover...)
}

func TestPartitionBetweenExits(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for name, cut := range map[string]func(n *testbed.Network, primary, standby *testbed.Host) error{
		"both ways":    func(n *testbed.Network, p, s *testbed.Host) error { return n.Partition(p, s) },
		"from primary": func(n *testbed.Network, p, s *testbed.Host) error { return n.Cut(p, s) },
		"to primary":   func(n *testbed.Network, p, s *testbed.Host) error { return n.Cut(s, p) },
	} {
		t.Run(name, func(t *testing.T) {
			r := startTrial(t, testbed.TUN, 2, busy)
			r.must(cut(r.bed.Network, r.primary().Host, r.standby().Host))
			r.await(report.StandbyLost, 1)
			for end := time.Now().Add(15 * time.Second); time.Now().Before(end); {
				r.must(r.client.User().Download(r.ctx, 500<<10))
			}
			r.must(r.bed.Heal())
			r.await(report.StandbyChanged, 2)
			r.uploads()
			r.nothingBroke()
			r.verdict(0, 0)
		})
	}
}

func TestPartitionBetweenRelaysAndPrimary(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for _, n := range []int{2, 4} {
		t.Run(fmt.Sprint(n, " relays in use"), func(t *testing.T) {
			r := startTrial(t, testbed.TUN, 2, busy)
			var relays []*testbed.Host
			for _, ev := range r.events(report.CarrierUp)[:n] {
				relays = append(relays, r.bed.Relay(ev.Relay).Host)
			}
			r.recovers(func() { r.must(r.bed.Partition(r.primary().Host, relays...)) }, 30*time.Second)
			r.uploads()
			r.nothingBroke()
			r.verdict(0, 0)
		})
	}
}

func TestPartitionThatSparesOneUnusedRelay(t *testing.T) {
	testkit.Long(t)
	r := startTrialOf(t, "lossy", busy, manyRelays)
	r.recovers(r.spareOneUnusedRelay, 30*time.Second)
	r.uploads()
	r.nothingBroke()
	r.verdict(0, 0)
}

// The primary sends nothing, so only its standby can make it miss the relays.
func TestPartitionThatSparesOneUnusedRelayOfAQuietPrimary(t *testing.T) {
	testkit.Long(t)
	r := startTrialOf(t, "clean", load.Mix{}, manyRelays)
	r.uploads()
	time.Sleep(time.Minute) // the session falls idle, and its first dials no longer count
	r.allow(45 * time.Second)
	r.recovers(r.spareOneUnusedRelay, 30*time.Second)
	r.uploads()
	r.verdict(0, 0)
}

var manyRelays = testbed.Config{Exits: 2, NetworkConfig: testbed.NetworkConfig{Relays: 12, Attachment: testbed.TUN, Seed: 1}}

// spareOneUnusedRelay cuts the primary off from all relays but one, which the client has not dialled.
func (r *trial) spareOneUnusedRelay() {
	var cut []*testbed.Host
	for _, ev := range r.events(report.Dial) {
		cut = append(cut, r.bed.Relay(ev.Relay).Host)
	}
	spared := slices.IndexFunc(r.bed.Relays, func(n *testbed.Node) bool { return !slices.Contains(cut, n.Host) })
	for _, n := range r.bed.Relays[spared+1:] {
		if !slices.Contains(cut, n.Host) {
			cut = append(cut, n.Host)
		}
	}
	r.must(r.bed.Partition(r.primary().Host, cut...))
}

func TestWaitingSessionOutlivesItsExit(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, busy)
	primary, standby := r.primary(), r.standby()
	_, err := r.bed.Box.Fault("blackout for=10s")
	r.must(err)
	r.await(report.SessionWaiting, 1)
	standby.Kill() // the client cannot be told of the next one
	time.Sleep(3 * time.Second)
	primary.Kill()
	r.await(report.Failover, 1)
	r.must(r.client.User().Fetch(r.ctx))
	r.verdict(1, 0, "P1.reset", "P3.stated")
}

func TestDrainFailsNoRequest(t *testing.T) {
	testkit.Slow(t)
	r := startTrial(t, testbed.Sockets, 2, load.Mix{Fetches: 10, Pages: 1, Calls: 1})
	user, slow := r.client.User(), make(chan error)
	go func() { slow <- user.HalfClose(r.ctx, 1000, 4*time.Second) }()
	r.until("the slow request to arrive", func() bool { return r.bed.Origin.Counts().Streams > 10 })
	r.must(r.primary().Stop(r.ctx))
	r.must(<-slow)
	r.must(user.Fetch(r.ctx))
	r.nothingBroke()
	r.verdict(0, 0)
}

func TestADrainedExitServesWhileThereIsNoOther(t *testing.T) {
	testkit.Slow(t)
	r := startTrial(t, testbed.Sockets, 2, load.Mix{Echoes: 1})
	_, err := r.bed.Operate(r.ctx, "node", "drain", r.bed.Net, "--name", r.standby().Name)
	r.must(err)
	r.primary().Kill()
	r.await(report.ExitDraining, 1)
	r.must(r.client.User().Fetch(r.ctx))
	r.must(r.client.User().Fetch(r.ctx))
}

func TestAnOutageDoesNotEndTheOnlySessionAtADrainedExit(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 2, load.Mix{Calls: 1})
	_, err := r.bed.Operate(r.ctx, "node", "drain", r.bed.Net, "--name", r.standby().Name)
	r.must(err)
	r.primary().Kill()
	r.await(report.ExitDraining, 1)
	time.Sleep(10 * time.Second) // for a round of the exits; a fetch would leave a stream that keeps the session
	_, err = r.bed.Box.Fault("blackout for=8s")
	r.must(err)
	r.await(report.SessionResumed, 1) // which may have to wait for the allowance of dials
	r.must(r.client.User().Fetch(r.ctx))
}

func TestDrainResetsWhatOutlastsIt(t *testing.T) {
	testkit.Long(t)
	r := startTrial(t, testbed.Sockets, 3, load.Mix{Downloads: 1, Uploads: 1}, "--drain-time", "3s")
	r.must(r.primary().Stop(r.ctx))
	for n := range 2 {
		if ev := r.await(report.StreamReset, n+1); ev.Reason != "drained" {
			t.Errorf("a stream was reset for the reason %q", ev.Reason)
		}
	}
	r.uploads()
	r.verdict(0, 0, "P1.reset", "P1.stated")
}

// A fetch is two round trips. Were either to wait for the copy, it would take
// longer than the round trip between the exits.
func TestDistantStandbyDelaysNoRequest(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	const apart = 400 * time.Millisecond
	bed, client := bedtest.Start(t, "open", testbed.Config{NetworkConfig: testbed.NetworkConfig{Relays: 2, Attachment: testbed.Direct}})
	r := &trial{T: t, ctx: t.Context(), bed: bed, client: client}
	r.await(report.StandbyChanged, 1)
	for _, rtt := range []time.Duration{time.Millisecond, 50 * time.Millisecond, apart} {
		r.must(bed.Delay(bed.Exits[0].Host, bed.Exits[1].Host, rtt))
		fetcher, uploader := client.User(), client.User()
		fetcher.Run(r.ctx, load.Mix{Fetches: 50}, 3*time.Second, 1)
		uploader.Run(r.ctx, load.Mix{Uploads: 1}, 4*time.Second, 1)
		median := time.Duration(fetcher.Stats.Result().Waits[load.Fetch].P50)
		t.Logf("%v between exits: median fetch %v, upload %.0f Mbit/s", rtt, median, uploader.Stats.Result().Upload.Mbit)
		if median > apart/2 {
			t.Error("fetches waited for the standby")
		}
	}
}
