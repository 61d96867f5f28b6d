package swarm

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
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
	if g := s.group(1, Relieved); g.Events["session_started"] < o.Sessions {
		t.Errorf("within %v of the exits' return, the events of %d sessions were %v", o.Watch, o.Sessions, g.Events)
	}
}
