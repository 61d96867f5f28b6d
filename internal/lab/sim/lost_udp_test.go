package sim

import (
	"errors"
	"slices"
	"testing"

	"larchway.example/larchway/client/report"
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

// dialsAfterUDPIsBlocked blocks UDP under the client that prepare has started, and returns the kinds of its next dials.
func dialsAfterUDPIsBlocked(t *testing.T, network string, seed uint64, prepare func(*trial)) (kinds []string) {
	score := must(Row{Name: "lost-udp", network: network, play: func(r *trial) {
		prepare(r)
		r.onEvent = func(e report.Event) {
			if e.Name == report.Dial {
				kinds = append(kinds, e.Kind)
			}
		}
		r.begin()
		testkit.Check(t, r.Fault("set block-udp=true"))
		r.end(10 * second)
	}}.Try(seed, false, Options{}))
	testkit.Check(t, errors.Join(score.Broken...))
	return kinds
}

// In a new fleet, the client's own carriers can be all that is known to work. Any other relay may freeze.
func TestAClientThatHasMetNoFreezeTurnsToTCPIfFewRelaysAreVouchedFor(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		kinds := dialsAfterUDPIsBlocked(t, "clean", seed+1, func(r *trial) {
			r.shareAdvice()
			r.warm(period{20 * second, 30 * second})
		})
		if len(kinds) == 0 || kinds[0] != "tls" {
			t.Errorf("seed %d: it dialled %v", seed+1, kinds)
		}
	}
}

// The fourth carrier's handshake ends after the others were last heard, and before they have failed.
func TestUDPThatIsBlockedAsACarrierComesUpIsNoticed(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		kinds := dialsAfterUDPIsBlocked(t, "clean", seed+1, func(r *trial) {
			r.shareAdvice()
			r.start(false)
			r.every(second, r.fetch)
			r.RunUntil(minute, func() bool { return r.result.Events[report.CarrierUp] == 4 })
		})
		if len(kinds) == 0 || kinds[0] != "tls" {
			t.Errorf("seed %d: it dialled %v", seed+1, kinds)
		}
	}
}

// Half of all single SYNs fail at this loss, so one that does is no reason to go back to quic.
func TestAtHeavyLossOneQuickDialGoesOverUDP(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(12) {
		kinds := dialsAfterUDPIsBlocked(t, "hostile,burn-every=0", seed+1, func(r *trial) { r.warm(settled) })
		if len(kinds) >= 3 && slices.Equal(kinds[:3], []string{"quic", "tls", "quic"}) {
			t.Errorf("seed %d: it dialled %v", seed+1, kinds)
		}
	}
}

// A young client has one quick dial, and the next is half a minute later. Only its own relays are vouched for.
func TestAYoungClientWhoseRelaysAreBlockedIsSoonBackWhereNothingFreezes(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, network := range []string{"clean", "lossy"} {
		const seeds = 20
		slow := 0
		for seed := range uint64(seeds) {
			score := must(Row{Name: "young", network: network, play: func(r *trial) {
				r.shareAdvice()
				r.warm(period{20 * second, 30 * second})
				resumed := false
				r.onEvent = func(e report.Event) { resumed = resumed || e.Name == report.SessionResumed }
				r.begin()
				burnInUse(0)(r)
				if !r.RunUntil(10*second, func() bool { return resumed }) {
					slow++
				}
				r.end(second)
			}}.Try(seed+1, false, Options{}))
			testkit.Check(t, errors.Join(score.Broken...))
		}
		if slow > 2 {
			t.Errorf("on %s, %d of %d clients were not back within 10 s", network, slow, seeds)
		}
	}
}
