package sim

import (
	"errors"
	"slices"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// Half of the relays freeze, and UDP is blocked 40 s after the client's start. The dial limit can make it wait
// out its first minute. The dials that then come free are enough, if it spends them on tls.
// See journal/bugs/dials-after-udp-is-lost.md.
func TestAClientThatLosesUDPKeepsToTCPThoughARelayFreezes(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seeds = 60
	var long []float64
	for seed := range uint64(seeds) {
		score := must(Row{Name: "lost-udp", network: "clean,freeze=50%", play: func(r *trial) {
			r.start(false)
			r.watchStall()
			r.every(second, r.fetch)
			r.Run(40 * second)
			r.begin()
			testkit.Check(t, r.Fault("set block-udp=true"))
			r.end(minute)
		}}.Try(seed+1, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
		if stall := slices.Max(score.Samples[Stall]); stall > 45 {
			long = append(long, stall)
		}
	}
	if len(long) > 2 || len(long) > 0 && slices.Max(long) > 120 {
		t.Fatalf("a stream stood for over 45 s in %d of %d seeds: %.0f s", len(long), seeds, long)
	}
}
