package sim

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

func TestTheLastCallTriesEachTransportOnEachUplink(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const d = 5 * minute
	for _, blocked := range [][2]bool{{true, true}, {false, true}, {true, false}, {false, false}} {
		for seed := range uint64(2) {
			score := must(Row{network: fmt.Sprint("clean,block-udp=", blocked[0]), play: func(run *trial) {
				run.addUplink(false)
				run.warm(settled)
				run.watchStall()
				run.Run(2 * second)
				run.begin()
				run.cutUplink(run.uplinks[seed%2], d)
				run.cutUplink(run.uplinks[1-seed%2], 6*minute)
				run.Run(d - second)
				testkit.Check(t, run.world.Fault(fmt.Sprint("set block-udp=", blocked[1])))
				run.end(2 * minute)
			}}.Try(seed, false, Options{}))
			if score.Samples[Expiries][0] > 0 || len(score.Broken) > 0 {
				t.Errorf("UDP blocked before and after %v, seed %d: %v expired; broken: %v", blocked, seed, score.Samples[Expiries], score.Broken)
			}
		}
	}
}

// A mixedOutage cuts both uplinks of a client that has a third of its relays behind a CDN. Only one comes back.
type mixedOutage struct {
	network string
	lasts   time.Duration
	back    int    // which uplink
	set     string // what has changed on the network by then
	burned  func(fleet.Relay) bool
}

func behindCDN(r fleet.Relay) bool  { return r.Proxied() }
func plainRelay(r fleet.Relay) bool { return !r.Proxied() }
func noRelay(fleet.Relay) bool      { return false }

func (o mixedOutage) play(run *trial) {
	for i := 0; i < len(run.relays); i += 3 {
		r := run.relays[i]
		r.Endpoints, r.Revision = fleet.UsualEndpoints(true), r.Revision+1
		listed := slices.IndexFunc(run.invite.Relays, func(l fleet.Relay) bool { return l.Addr == r.Addr })
		run.invite.Relays[listed] = r.Relay
	}
	run.signRelays()
	run.addUplink(false)
	run.warm(settled)()
	run.watchStall()
	run.Run(2 * second)
	run.begin()
	run.cutUplink(run.uplinks[o.back], o.lasts)
	run.cutUplink(run.uplinks[1-o.back], 6*minute)
	run.Run(100 * second)
	run.world.censor("set", o.set, 0)
	for _, r := range run.relays {
		if o.burned(r.Relay) {
			run.burn(r.Addr)
		}
	}
	run.end(5 * minute)
}

func (o mixedOutage) outlast(t *testing.T) {
	t.Helper()
	for seed := range uint64(2) {
		score := must(Row{network: o.network, play: o.play}.Try(seed, false, Options{}))
		if score.Samples[Expiries][0] > 0 {
			t.Errorf("the session expired on %s, seed %d, when uplink %d came back after %v with %s", o.network, seed, o.back, o.lasts, o.set)
		} else if len(score.Broken) > 0 {
			t.Errorf("seed %d broke %v", seed, score.Broken)
		}
	}
}

func TestTheLastCallTriesEachSortOfRelayOnEachUplink(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for back := range 2 {
		for _, lasts := range []time.Duration{250 * second, 297 * second} {
			mixedOutage{"clean", lasts, back, "block-udp=true", behindCDN}.outlast(t)
			mixedOutage{"clean", lasts, back, "block-udp=true", plainRelay}.outlast(t)
		}
		mixedOutage{"clean", 300 * second, back, "block-udp=true", noRelay}.outlast(t)
	}
}

// These are the outages that a parked flow would end.
func TestSixLastShotsReachASlowOrLossyUplink(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for back := range 2 {
		mixedOutage{"clean", 300 * second, back, "rtt=2s", behindCDN}.outlast(t)
	}
	// At 30% loss, all three packets of the relay's answer to a last shot are lost one time in 37.
	testkit.Odds{Known: 0.04, Worse: 0.1}.Try(t, "the session expired on a lossy uplink", 12, func(run uint64) bool {
		o := mixedOutage{"lossy", 300 * second, int(run % 2), "block-udp=false", behindCDN}
		score := must(Row{network: o.network, play: o.play}.Try(run/2, false, Options{}))
		expired := score.Samples[Expiries][0] > 0
		if expired {
			testkit.KnownFailure(t, "with two uplinks at 30% loss, a session can expire after an outage of 300 s if the CDN is blocked", "the session expired")
		} else if len(score.Broken) > 0 {
			t.Errorf("run %d broke %v", run, score.Broken)
		}
		return expired
	})
}

// Only four dials fit after the five minutes, and there are six ways. The outage of 297 s above is this test's ceiling.
func TestEachUplinkReachesEachSortOfRelayAfterFiveWholeMinutes(t *testing.T) {
	testkit.KnownLimit(t, `the session expired on`, "with two uplinks, a session can expire if UDP and one sort of relay are blocked in an outage of over 297 s")
	mixedOutage{"clean", 300 * second, 0, "block-udp=true", behindCDN}.outlast(t)
}
