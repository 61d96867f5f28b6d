package sim

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
)

// waitAfterABlock blocks every relay for a while, and returns how long after that the session resumes.
func waitAfterABlock(t *testing.T, lasts time.Duration, network func(func(*trial)) func(*trial)) (wait time.Duration) {
	wait = time.Hour
	queriesIn(t, "clean", 1, network(browse(settled, lasts+minute, func(r *trial) {
		lifted := r.Now + lasts
		r.onEvent = func(e report.Event) {
			if e.Name == report.SessionResumed {
				wait = min(wait, r.Now-lifted)
			}
		}
		for _, relay := range r.relays {
			r.world.censor("burn", fmt.Sprint("relay=", relay.Addr), lasts)
		}
	})))
	return wait
}

func TestAZoneDoesNotDelayTheReturnOfBlockedRelays(t *testing.T) {
	t.Parallel()
	const wanted, bound = 5 * second, 45 * second
	noZone := func(play func(*trial)) func(*trial) { return play }
	for _, lasts := range []time.Duration{10 * second, 30 * second} {
		without, with := waitAfterABlock(t, lasts, noZone), waitAfterABlock(t, lasts, withZone)
		what := fmt.Sprintf("the session resumed %v after a block of %v, and with no zone after %v", with, lasts, without)
		if without > wanted || with > bound {
			t.Error(what)
		} else if with > wanted {
			testkit.KnownFailure(t, "an answer by DNS closes the flows that would find the relays' return", what)
		}
	}
}

func TestAnAccountThatIsRefusedStopsAsking(t *testing.T) {
	t.Parallel()
	queries := queriesIn(t, "clean", 1, withZone(func(r *trial) {
		r.warm(settled)
		r.revoked = append(r.revoked, r.account)
		r.zone = r.signer.SignDNSZone(fleet.DNSZone{Serial: 2})
		r.publish()
		r.Run(10 * second)
		r.client.censor("blackout", "", minute)
		r.Run(minute)
		r.cutShort(r.run)
	}))
	if queries > 0 {
		t.Errorf("%d queries in a minute", queries)
	}
}
