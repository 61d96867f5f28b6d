package swarm

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestACrowdIsServedAgainAfterEveryExitHasCrashed(t *testing.T) {
	testkit.Long(t)
	needLinux(t)
	o := Defaults()
	o.Sessions, o.Relays, o.Exits, o.Scenarios = 100, 4, 2, []string{"crash"}
	o.Ramp, o.Settle, o.Quiet, o.Watch, o.Workers = 2*time.Second, 5*time.Second, 2*time.Second, 30*time.Second, 1
	o.Traffic = Traffic{FetchGap: 5 * time.Second}
	planDir := t.TempDir()
	p := testkit.Must(Prepare(planDir, o))
	m := Machine{PlanDir: planDir, Dir: t.ArtifactDir(), Binary: bedtest.Binary(t)}
	s := Summarize(p, testkit.Must(m.Run(t.Context())))
	testkit.Check(t, s.Table(t.Output()))
	if s.Failures != nil {
		t.Errorf("failures: %q", s.Failures)
	}
	if back := s.group(1, Relieved).Back; back.Count() == 0 || back.Percentile(100) == load.Failed {
		t.Errorf("of %d sessions that were probed, not all were served within %v", back.Count(), o.Watch)
	}
	sessions := 0.0
	for _, trace := range s.traces(roleExit) {
		sessions += trace.peak(window{p.Length - o.Watch/2, p.Length}, Sessions)
	}
	// One that has made no request may not have noticed yet.
	if sessions < 0.95*float64(o.Sessions) {
		t.Errorf("the exits have %v of the %d sessions again", sessions, o.Sessions)
	}
}
