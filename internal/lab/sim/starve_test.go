package sim

import (
	"fmt"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/history"
)

// A burden is what a crowd asked of its exits, and what it got.
type burden struct {
	hellos, others float64 // packets a second for each client
	finished       int     // fetches
	troubled       int     // clients with no delivering carrier at the end
}

func (b burden) packets() float64 { return b.hellos + b.others }

func (b burden) String() string {
	return fmt.Sprintf("%5.1f session packets + %4.1f Hellos a second, %d fetches done, %d in trouble", b.others, b.hellos, b.finished, b.troubled)
}

func (w *world) burden(d time.Duration) (b burden) {
	add := func(sign int) {
		for _, x := range w.exits {
			each := float64(sign) / d.Seconds() / float64(len(w.clients))
			b.hellos += each * float64(x.run.intake.hellos)
			b.others += each * float64(x.run.intake.others)
		}
		for _, s := range w.streams {
			if s.over {
				b.finished += sign
			}
		}
	}
	add(-1)
	w.Run(d)
	add(1)
	for _, c := range w.clients {
		if c.run.pilot.Troubled() {
			b.troubled++
		}
	}
	return b
}

const socket = 400 * time.Millisecond // how long a packet may wait, as package udpio keeps it on Linux

// A famine is a run in which exits are starved, and the checker is told nothing of it.
type famine struct {
	w       *world
	hungers []history.Record
}

// starve is Exit.Starve. If short is set, x has less CPU than its clients need.
func (f *famine) starve(x *exitNode, cost, maxWait time.Duration, short bool) {
	x.starve(cost, maxWait)
	fault := x.fault(starvation)
	at := x.w.Wall()
	if fault.Over = !short; fault.Over { // once it has read what is waiting
		at = at.Add(max(x.run.intake.freeAt-x.w.Now, 0))
	}
	f.w, f.hungers = x.w, append(f.hungers, history.Record{Time: at, Fault: &fault})
}

// expectOnlyDelays allows a stream to stand while its own exit is short of CPU, and nothing else.
// That much is the known issue of TestStreamsMoveAtAnExitThatIsShortOfCPU.
func (f *famine) expectOnlyDelays(t *testing.T, r Result) {
	t.Helper()
	for _, err := range r.Broken {
		if !strings.Contains(err.Error(), "P4.progress") {
			t.Error(err)
		}
	}
	if told := f.verdicts(); told.Err() != nil {
		t.Error(told.Err())
		_ = told.Table(t.Output())
	}
}

// verdicts tells the checker when the exits were short of CPU, and has it judge again.
func (f *famine) verdicts() check.Report {
	for _, hunger := range f.hungers {
		f.w.checker.Add(hunger)
	}
	return f.w.checker.Check()
}

// A shortage is a minute and a half in which the exits can read only a share of what is
// planned for a mostly idle crowd. Then they get half as much again as that.
type shortage struct {
	maxWait time.Duration
	share   float64
	// lingers excuses stalls in that second time too; see TestStallsEndWithAShortageOfCPU.
	lingers bool
}

func (c shortage) String() string { return fmt.Sprint("queue=", c.maxWait, ",share=", c.share) }

var shortages = []shortage{{socket, 0.7, false}, {socket, 0.3, false}, {socket, 0.05, true}, {20 * second, 0.3, true}}

func TestStarvedExitsLoseNoSession(t *testing.T) {
	testkit.Slow(t)
	for _, c := range shortages {
		t.Run(c.String(), c.test)
	}
}

func TestStallsEndWithAShortageOfCPU(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "after exits have had far too little CPU, streams can still stand for over 5 s until the work that piled up is done, which takes minutes if the exits have little to spare")
	for _, c := range shortages {
		if c.lingers {
			c.lingers = false
			t.Run(c.String(), func(t *testing.T) {
				t.Parallel()
				f, r := c.play(t)
				for _, v := range f.verdicts().Verdicts {
					if v.ID == "P4.progress" {
						testkit.Ceiling(t, "the number of stalls after the shortage", v.Violations, 0, 150)
					}
				}
				for _, err := range r.Broken {
					if !strings.Contains(err.Error(), "P4.progress") {
						t.Error(err)
					}
				}
			})
		}
	}
}

func (c shortage) test(t *testing.T) {
	t.Parallel()
	f, r := c.play(t)
	f.expectOnlyDelays(t, r)
}

func (c shortage) play(t *testing.T) (*famine, Result) {
	const planned = 0.6 // packets a second for each client
	var healthy, starved, after burden
	var f famine
	crowd := Scenario{
		Name: "starved", networks: []string{"clean"}, habits: []habit{{fetchEvery: 2 * minute}}, clients: 1,
		script: func(w *world, _ plan) {
			allow := func(share float64, short bool) {
				rate := share * planned * float64(len(w.clients)) / float64(len(w.exits))
				for _, x := range w.exits {
					f.starve(x, time.Duration(float64(second)/rate), c.maxWait, short)
				}
			}
			w.Run(80 * second)
			healthy = w.burden(90 * second)
			allow(c.share, true)
			starved = w.burden(90 * second)
			allow(1.5, c.lingers)
			w.Run(minute)
			after = w.burden(30 * second)
			allow(1000, false)
		},
	}
	r := run(t, crowd, 1, Options{Clients: 100})
	testkit.Remark(t, "healthy %v\nstarved %v\nafter   %v\n%v", healthy, starved, after, r.Events)
	if n := starved.packets() / planned; n > 6 || healthy.packets() > planned {
		t.Errorf("the crowd sent %.0f times its usual packets", n)
	}
	if n := after.packets() / planned; n > 3 {
		t.Errorf("a minute later the crowd still sent %.1f times its usual packets", n)
	}
	if c.maxWait == socket && after.troubled > 5 {
		t.Error("the crowd did not recover")
	}
	return &f, r
}

// straggle leaves one exit a quarter of the CPU that it needs, for a minute.
func (f *famine) straggle(t *testing.T) (r Result, starved burden) {
	var healthy burden
	crowd := Scenario{
		Name: "straggler", networks: []string{"clean"}, habits: []habit{{fetchEvery: 10 * second}}, clients: 1,
		script: func(w *world, _ plan) {
			w.Run(minute)
			healthy = w.burden(30 * second)
			rate := healthy.packets() * float64(len(w.clients)) / float64(len(w.exits)) / 4
			f.starve(w.exits[0], time.Duration(float64(second)/rate), socket, true)
			w.Run(30 * second)
			starved = w.burden(30 * second)
			f.starve(w.exits[0], 0, 0, false)
		},
	}
	r = run(t, crowd, 1, Options{Clients: 100})
	testkit.Remark(t, "healthy %v\nstarved %v\n%v", healthy, starved, r.Events)
	return r, starved
}

func TestUsersLeaveAStarvedExit(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var f famine
	r, starved := f.straggle(t)
	if r.Events[report.ExitDraining] == 0 || starved.troubled > 2 {
		t.Error("the starved exit's users did not move")
	}
	f.expectOnlyDelays(t, r)
}

func TestStreamsMoveAtAnExitThatIsShortOfCPU(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "a stream can stand for over 5 s while its exit has far too little CPU")
	r, _ := new(famine).straggle(t)
	breaches{clauses: `P4.progress`, runs: 1, each: 8, stall: 15 * second}.judge(t, r.Broken)
}

// An exit that was short of CPU for a moment has told its clients to ask seldom.
// On a lossy link, half of those few questions go unanswered by chance.
func TestUsersDoNotWaitLongAfterAnExitHasCaughtUp(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var waits []time.Duration
	var f famine
	crowd := Scenario{
		Name: "hiccups", networks: []string{"lossy,block=84%"}, habits: []habit{{fetchEvery: 5 * second}}, clients: 1,
		script: func(w *world, _ plan) {
			starve := func(cost time.Duration) {
				for _, x := range w.exits {
					f.starve(x, cost, socket, cost > 0)
				}
			}
			w.Run(2 * minute)
			connected := map[*clientRun]bool{}
			for _, c := range w.clients {
				connected[c.run] = !c.run.pilot.Troubled()
			}
			for range 6 {
				starve(100 * time.Millisecond)
				w.Run(8 * second)
				starve(0)
				recovery := w.Wall()
				w.Run(20 * second)
				for _, s := range w.streams {
					for _, stall := range s.stalls {
						if connected[s.client] && stall.From.Before(recovery) && stall.To.After(recovery) {
							waits = append(waits, stall.To.Sub(recovery))
						}
					}
				}
			}
		},
	}
	f.expectOnlyDelays(t, run(t, crowd, 1, Options{Clients: 40}))
	if slices.Sort(waits); len(waits) < 100 {
		t.Fatalf("only %d streams were held up", len(waits))
	}
	if p95 := waits[len(waits)*95/100]; p95 > 3*second {
		t.Errorf("of %d streams, one in twenty still waited %v later", len(waits), p95)
	}
}
