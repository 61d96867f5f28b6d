package pilot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/sim"
	"larchway.example/larchway/internal/pilot"
)

// Six flows a minute must cover a dead link, blocked relays and blocked UDP, which all look alike.
func TestServiceReturnsSoonWhileSomeRelayWorks(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, `a stream stood for`, "at 30% loss, service can stop for one to three minutes when most relays are blocked at once, or UDP is")
	const goal = 20 // seconds
	ceilings := map[string]float64{"blocked-8": 75, "blocked-10": 150, "udp-blocked": 110}
	for _, row := range sim.Rows {
		ceiling, listed := ceilings[row.Name]
		if !listed {
			continue
		}
		for seed := range uint64(10) {
			score, err := row.Try(seed+1, false, sim.Options{})
			testkit.Check(t, err)
			for _, err := range score.Broken {
				t.Errorf("%s, seed %d: %v", row.Name, seed+1, err)
			}
			switch worst := slices.Max(score.Samples[sim.Stall]); {
			case worst > ceiling:
				t.Errorf("%s, seed %d: a stall of %.0f s is over the ceiling", row.Name, seed+1, worst)
			case worst > goal:
				t.Errorf("%s, seed %d: a stream stood for %.0f s", row.Name, seed+1, worst)
			}
		}
	}
}

func TestAClientThatSavesDataAbandonsAFrozenSpare(t *testing.T) {
	t.Parallel()
	testkit.KnownLimit(t, missedGoal+`|P4.abandon`, "with --save-data, a spare that freezes beside a trickle is not abandoned within 3 s")
	w := newWorld(t, "clean", 1)
	w.SaveData = true
	w.Restart()
	w.Run(70 * second)
	for at := time.Duration(0); at < 30*second; at += second {
		w.After(at, func() { w.fetch(100) })
	}
	w.Run(10 * second)
	links := w.Pilot.Links()
	spare := links[slices.IndexFunc(links, (*pilot.Link).Held)]
	w.fault(fmt.Sprint("freeze relay=", spare.Addr()))
	w.untilLate(3*second, 12*second, "abandonment", func() bool { return givenUp(spare) })
}
