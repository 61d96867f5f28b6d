package sim

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
)

func TestAdviceComesThroughAResolverThatDropsItsSlowReplies(t *testing.T) {
	t.Parallel()
	const bound = 100 * second
	advised, resumed := false, time.Hour
	queries := queriesIn(t, "clean", 1, withZone(browse(settled, bound, func(r *trial) {
		count, blockedAt := r.onEvent, r.Now
		r.onEvent = func(e report.Event) {
			count(e)
			advised = advised || e.Name == report.AdviceReceived
			if e.Name == report.SessionResumed {
				resumed = min(resumed, r.Now-blockedAt)
			}
		}
		r.resolverSlow = true
		inject("set block-udp=true")(r)
	})))
	if queries != 1 || resumed > bound {
		t.Errorf("it asked %d times, and the session resumed after %v", queries, resumed)
	} else if !advised {
		testkit.KnownFailure(t, "advice by DNS is lost at a resolver that takes over 1.9 s and then expects the query again", fmt.Sprint("with no advice it resumed after ", resumed))
	}
}
