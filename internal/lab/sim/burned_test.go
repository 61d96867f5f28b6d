package sim

import (
	"errors"
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
)

// As in a storm, all the relays of a client in its first minute are burned at once. That looks like
// a block of UDP, and it has one dial. See journal/bugs/dials-spent-on-burned-relays.md.
func TestAYoungClientWhoseRelaysAreBurnedDialsOneThatTheFleetVouchesFor(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const seeds, others = 16, 20
	var long []float64
	for seed := range uint64(seeds) {
		score := must(Row{Name: "storm", network: "clean,freeze=50%", play: func(r *trial) {
			r.shareAdvice()
			for range others {
				c := r.addClient(r.Random.Perm(len(r.exits)))
				c.start(false)
				must(c.run.connect(load.Message)).Ask(messageSize, firstDownload, func() {})
			}
			r.Run(10 * second)
			browse(period{20 * second, 30 * second}, 10*second, burnInUse(0))(r)
		}}.Try(seed+1, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
		if stall := slices.Max(score.Samples[Stall]); stall > 5 {
			long = append(long, stall)
		}
	}
	if len(long) > 1 {
		t.Fatalf("a stream stood for over 5 s in %d of %d seeds: %.0f s", len(long), seeds, long)
	}
}

// With no advice, one dial over TCP to a silent relay tells a block of UDP from a block of those relays.
func TestALoneClientSpendsOneDialOnItsBurnedRelays(t *testing.T) {
	t.Parallel()
	for seed := range uint64(6) {
		score := must(Row{Name: "storm", network: "clean,freeze=50%", play: func(r *trial) {
			r.warm(settled)
			burned, wasted := r.inUse(), 0
			r.onEvent = func(e report.Event) {
				if e.Name == report.Dial && slices.Contains(burned, netip.MustParseAddrPort(e.Relay)) {
					wasted++
				}
			}
			r.begin()
			burnInUse(0)(r)
			if r.end(10 * second); wasted > 1 {
				t.Errorf("seed %d: %d dials went to the burned relays", seed+1, wasted)
			}
		}}.Try(seed+1, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
	}
}

// A link that stalls also looks like a block of UDP. While the pool has room, the dial over TCP needs no carrier's place.
func TestAStallOfTheLinkCostsNoCarrierWhereFlowsFreeze(t *testing.T) {
	t.Parallel()
	tried := 0
	for seed := range uint64(8) {
		score := must(Row{Name: "stall", network: "clean,freeze=50%", play: func(r *trial) {
			r.warm(period{20 * second, 30 * second})
			if n := len(r.inUse()); n < 2 || n > 3 {
				return
			}
			r.onEvent = func(e report.Event) {
				if e.Name == report.Dial && e.Kind == "tls" {
					tried++
				}
				if e.Name == report.CarrierClosed && e.Kind == "quic" {
					t.Errorf("seed %d: a carrier was closed: %s", seed+1, e.Reason)
				}
			}
			r.begin()
			r.client.censor("blackout", "", 2500*time.Millisecond)
			r.end(10 * second)
		}}.Try(seed+1, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
	}
	if tried == 0 {
		t.Error("no client dialled over TCP")
	}
}

// Where nobody has UDP, the fleet has no word of a burn until a client blames a tls carrier, which takes a minute.
func TestABurnedTLSCarrierGivesUpItsPlaceBeforeItIsBlamed(t *testing.T) {
	t.Parallel()
	score := must(Row{Name: "burn", network: "clean,block-udp=true", play: func(r *trial) {
		r.warm(period{85 * second, 90 * second})
		if n := len(r.inUse()); n != 4 {
			t.Fatalf("the client has %d carriers", n)
		}
		r.begin()
		burned := r.inUse()[0]
		r.burn(burned)
		r.Run(30 * second)
		now := r.inUse()
		if r.end(0); len(now) != 4 || slices.Contains(now, burned) {
			t.Errorf("30 s after the burn of %v, the carriers go to %v", burned, now)
		}
	}}.Try(1, false, Options{}))
	testkit.Check(t, errors.Join(score.Broken...))
}

// A dial over TCP mostly has no room to repeat its SYN, and a client in its first minute has one such dial or none.
func TestAYoungClientThatLosesUDPOnALossyLinkFailsNoFetch(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "where flows freeze, a client that loses UDP in about its first minute can stand for over 30 s")
	stood := 0
	for seed := range uint64(60) {
		play := browse(early, 30*second, inject("set block-udp=true"))
		score := must(Row{Name: "lost-udp", network: "clean,freeze=50%,loss=10%", play: play}.Try(seed+1, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
		if slices.Max(score.Samples[Stall]) > 30 {
			stood++
		}
	}
	testkit.Ceiling(t, "the number of clients in 60 that stood for over 30 s", stood, 0, 30)
}

// With no advice, its first dial goes over TCP to one of those relays, in case it is UDP that is blocked.
func TestALoneClientWhoseRelaysAreBurnedIsSoonBackWhereFlowsFreeze(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "where flows freeze, a client with no advice takes a block of all its relays for one of UDP")
	stood := 0
	for seed := range uint64(60) {
		play := browse(settled, 30*second, burnInUse(0))
		score := must(Row{Name: "burned", network: "clean,freeze=50%,loss=3%", play: play}.Try(seed+1, false, Options{}))
		testkit.Check(t, errors.Join(score.Broken...))
		if slices.Max(score.Samples[Stall]) > 10 {
			stood++
		}
	}
	testkit.Ceiling(t, "the number of clients in 60 that stood for over 10 s", stood, 4, 28)
}

// dialsAfterAllIsBurned burns every relay under the client that prepare has started, and returns the kinds of its dials in the next 15 s.
func dialsAfterAllIsBurned(network string, seed uint64, prepare func(*trial)) (kinds []string) {
	must(Row{Name: "burned", network: network, play: func(r *trial) {
		prepare(r)
		var all []string
		r.onEvent = func(e report.Event) {
			if e.Name == report.Dial {
				all = append(all, e.Kind)
			}
		}
		r.begin()
		for _, relay := range r.relays {
			r.world.censor("burn", fmt.Sprint("relay=", relay.Addr), 20*second)
		}
		r.Run(15 * second)
		kinds = slices.Clone(all)
		r.end(0)
	}}.Try(seed, false, Options{}))
	return kinds
}

func TestOneOfTheFirstTwoDialsAfterAJointSilenceGoesOverUDP(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		kinds := dialsAfterAllIsBurned("clean,freeze=50%,loss=3%", seed+1, func(r *trial) { r.warm(period{150 * second, 160 * second}) })
		if len(kinds) < 2 || !slices.Contains(kinds[:2], "quic") {
			t.Errorf("seed %d: it dialled %v", seed+1, kinds)
		}
	}
}

func TestALightUserBehindAQueueKeepsItsQuickDials(t *testing.T) {
	t.Parallel()
	for seed := range uint64(3) {
		kinds := dialsAfterAllIsBurned("clean", seed+1, func(r *trial) {
			r.start(false)
			r.watchStall()
			r.Run(100 * second)
			testkit.Check(t, r.Fault("set rtt=400ms"))
			r.Run(3 * second)
		})
		if len(kinds) < 3 {
			t.Errorf("seed %d: it dialled %v", seed+1, kinds)
		}
	}
}
