package pilot_test

import (
	"fmt"
	"os"
	"regexp"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/sim"
)

const second = time.Second

// A world is the simulator's stage, with words for telling a story on it. Every
// world checks all the promises when its test ends.
type world struct {
	*sim.Stage
	t    *testing.T
	open string // matches the clauses that this story is known to break
	// A promise that breaks in the known hardship adds one to unlucky, which the test must bound, and is reported as a known failure.
	known   []check.Hardship
	unlucky *atomic.Int64
	// In an expected failure, a promise that breaks in this hardship is reported as dialInDoubt.
	doubt      check.Hardship
	allowances []allowance
}

// seeds runs a story in a few worlds, or in PILOT_SEEDS of them. A story may
// return a time, and then the spread of those is logged.
func seeds(t *testing.T, profile string, story func(*testing.T, *world) time.Duration) {
	n := seedCount(testkit.Seeds(3, 1))
	t.Parallel()
	var times []time.Duration
	for seed := range uint64(n) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { times = append(times, story(t, newWorld(t, profile, seed))) })
	}
	if slices.Sort(times); len(times) > 0 && times[len(times)-1] > 0 {
		testkit.Remark(t, "median %v, p90 %v, p99 %v, worst %v", times[len(times)/2], times[len(times)*9/10], times[len(times)*99/100], times[len(times)-1])
	}
}

// mostly runs a story that bad luck can spoil, and fails if that happens in more of the runs than its known rate explains.
// A run is spoilt if the story reports false, or breaks a promise in one of those hardships. A short test has a fifth of the runs.
func mostly(t *testing.T, profile string, runs int, rate float64, story func(*world) bool, known ...check.Hardship) {
	t.Parallel()
	if !testkit.IsLong() {
		runs /= 5
	}
	var unlucky atomic.Int64
	t.Cleanup(func() { testkit.Rarely(t, "the story went badly", int(unlucky.Load()), seedCount(runs), rate) })
	for seed := range uint64(seedCount(runs)) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			newWorld(t, profile, seed).tell(story, known, &unlucky)
		})
	}
}

// seldom is mostly for a test that must also notice a worse rate, however many runs that takes.
func seldom(t *testing.T, profile string, runs int, odds testkit.Odds, story func(*world) bool, known ...check.Hardship) {
	t.Parallel()
	if !testkit.IsLong() {
		runs /= 5
	}
	odds.Try(t, "the story went badly", seedCount(runs), func(seed uint64) bool {
		var unlucky atomic.Int64
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newWorld(t, profile, seed).tell(story, known, &unlucky) })
		return unlucky.Load() > 0
	})
}

// tell runs a story, and adds to unlucky if the run is spoilt.
func (w *world) tell(story func(*world) bool, known []check.Hardship, unlucky *atomic.Int64) {
	if w.known, w.unlucky = known, unlucky; !story(w) {
		w.t.Log("this seed is unlucky")
		unlucky.Add(1)
	}
}

// seedCount returns PILOT_SEEDS, or else n.
func seedCount(n int) int {
	if more, err := strconv.Atoi(os.Getenv("PILOT_SEEDS")); err == nil {
		return more
	}
	return n
}

func (w *world) between(lo, hi time.Duration) time.Duration {
	return lo + time.Duration(w.Random.Int64N(int64(hi-lo)))
}

func newWorld(t *testing.T, profile string, seed uint64) *world {
	return newWorldOf(t, profile, seed, 12)
}

func newWorldOf(t *testing.T, profile string, seed uint64, relays int) *world {
	return newWorldWithExits(t, profile, seed, relays, 4)
}

func newWorldWithExits(t *testing.T, profile string, seed uint64, relays, exits int) *world {
	var trace strings.Builder
	stage, err := sim.NewStageOf(profile, seed, relays, exits, &trace)
	if err != nil {
		t.Fatal(err)
	}
	w := &world{Stage: stage, t: t}
	t.Cleanup(func() {
		broken := w.Judge()
		if sim.Unlucky(broken, w.known...) {
			w.unlucky.Add(1)
			testkit.KnownFailure(t, "a promised dial can be late while the limit of six is in doubt", fmt.Sprint(broken))
			broken = nil
		}
		if w.doubt != "" && sim.Unlucky(broken, w.doubt) {
			for _, err := range broken {
				t.Errorf("a dial was late while flows were in doubt: %v", err)
			}
			broken = nil
		}
		for _, err := range broken {
			open := w.open != "" && regexp.MustCompile(w.open).MatchString(err.Error())
			if !open && !w.spendAllowance(err) {
				t.Error(err)
			}
		}
		if t.Failed() {
			testkit.Remark(t, "%s, seed %d, at %v\n%s", profile, seed, w.Now, &trace)
		}
	})
	return w
}

// until runs the world until done, and returns how long that took. It fails
// the test if that is longer than limit.
func (w *world) until(limit time.Duration, what string, done func() bool) time.Duration {
	w.t.Helper()
	start := w.Now
	if !w.RunUntil(limit, done) {
		w.t.Fatalf("no %s within %v of %v", what, limit, start)
	}
	return w.Now - start
}

func (w *world) fault(text string) {
	w.t.Helper()
	if err := w.Fault(text); err != nil {
		w.t.Fatal(err)
	}
}

// count returns how many events of one name were logged.
func (w *world) count(name report.EventName) (n int) {
	for i := range w.Events {
		if w.Events[i].Name == name {
			n++
		}
	}
	return n
}

func (w *world) expect(name report.EventName, want int) {
	w.t.Helper()
	if n := w.count(name); n != want {
		w.t.Errorf("%d %s events, want %d", n, name, want)
	}
}

func (w *world) status() report.Status { return w.Pilot.Status(w.Clock(), w.Wall()) }

func (w *world) expectState(want report.State) {
	w.t.Helper()
	if s := w.status(); s.State != want {
		w.t.Errorf("state %s (%s) at %v, want %s", s.State, s.Detail, w.Now, want)
	}
}

func (w *world) delivering() (n int) {
	for _, l := range w.Pilot.Links() {
		if l.Delivering() {
			n++
		}
	}
	return n
}

func (w *world) primary() sim.Exit {
	id, _ := w.Pilot.Exits()
	return w.Exits[id-1]
}

func (w *world) standby() sim.Exit {
	_, id := w.Pilot.Exits()
	return w.Exits[id-1]
}

// settle runs until the dials of the start have left the gate.
func (w *world) settle() *world {
	w.Run(10 * second)
	w.mustFetch(500_000, 10*second) // which proves the carriers
	w.Run(70 * second)
	return w
}

// busy settles the world, and returns a stream that stays open.
func (w *world) busy() *fetch {
	f := w.settle().fetch(endless)
	w.Run(2 * second)
	return f
}

// lull runs until the client has been quiet for a few seconds.
func (w *world) lull() {
	for !w.Pilot.Lulled() {
		w.Run(second)
		w.Drive()
	}
}
