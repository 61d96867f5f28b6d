package swarm

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestSiege(t *testing.T) {
	testkit.Long(t)
	needLinux(t)
	o := Defaults()
	o.Sessions, o.Relays, o.Exits, o.Scenarios = 40, 4, 2, []string{"siege"}
	o.Ramp, o.Settle, o.Quiet = time.Second, 5*time.Second, time.Second
	o.Siege = SiegeOptions{For: 20 * time.Second, Every: 20 * time.Second, Addresses: 2, Mirror: true}
	// The first visitors have spent their dials, so it is later ones who find the new address.
	o.Traffic = Traffic{FetchGap: time.Second, ChatGap: 2 * time.Second, Visit: 2 * time.Second}
	m := Machine{PlanDir: t.TempDir(), Dir: t.ArtifactDir(), Binary: bedtest.Binary(t)}
	p := testkit.Must(Prepare(m.PlanDir, o))
	s := Summarize(p, testkit.Must(m.Run(t.Context())))
	testkit.Check(t, s.Table(t.Output()))
	if len(s.Siege.Burns) != 1 || s.Failures != nil || s.Streams.Failed() > 0 {
		t.Fatalf("burns %v, failures %q, streams %+v", s.Siege.Burns, s.Failures, s.Streams)
	}
	if err := s.Checked.Err("P1.prefix", "P5.apart"); err != nil {
		t.Error(err)
	}
	if wait, _ := s.back(s.Siege.Burns[0]); wait == load.Failed {
		t.Error("the burned relay served nobody again")
	}
}
