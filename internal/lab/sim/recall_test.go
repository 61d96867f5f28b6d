package sim

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

// A phone has UDP at home, and none on mobile data. It has been on both, and now leaves home again.
func TestAClientRecallsWhatWorkedOnANetworkBeforeItDials(t *testing.T) {
	t.Parallel()
	for _, restarts := range []bool{false, true} {
		var kinds []string
		score := must(Row{network: "clean", play: func(r *trial) {
			goTo := func(addr string, blocksUDP bool) {
				r.working = netip.MustParseAddr(addr)
				r.client.censor("move", fmt.Sprint("to=", r.working), 0)
				r.machine = newMachine(r.working)
				r.world.censor("set", fmt.Sprint("block-udp=", blocksUDP), 0)
			}
			stopBrowsing := r.warm(settled)
			goTo("100.64.0.9", true)
			r.Run(3 * minute)
			goTo("198.18.0.77", false)
			r.Run(3 * minute)
			stopBrowsing()
			r.Run(2 * second)
			if restarts {
				r.stop()
				r.run.die()
			}
			r.begin()
			r.onEvent = func(e report.Event) {
				if e.Name == report.Dial {
					kinds = append(kinds, e.Kind)
				}
			}
			goTo("100.64.3.1", true)
			if restarts {
				r.start(false)
			}
			r.fetch()
			r.end(5 * second)
		}}.Try(1, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
		testkit.Remark(t, "restarts %v: the slowest fetch took %.2f s", restarts, slices.Max(score.Samples[Fetch]))
		if len(kinds) == 0 || kinds[0] != "tls" {
			t.Errorf("with a restart %v, its dials were %v", restarts, kinds)
		}
	}
}
