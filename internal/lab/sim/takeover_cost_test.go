package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// The death of an exit with 10,000 sessions needs a swarm on 32 cores, so this test bounds its cause, which is the work of each takeover.
// Half as many sessions are back in time, and so the goal is half of today's packets. See journal/a-large-exits-death.md.
func TestATakeoverIsCheapEnoughForTenThousandSessions(t *testing.T) {
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "the takeovers of 10,000 sessions are too much work to end within 2 s")
	const seeds, crowd = 10, 700
	packets := 0
	for seed := range uint64(seeds) {
		s := orphanAmong(t, crowd, seed)
		before := s.Sent()
		must(s.Connect()).App.Send(100)
		s.Drive()
		s.Run(24*time.Second - s.failsOver(t, 10*time.Second))
		packets += s.Sent() - before
	}
	testkit.Ceiling(t, "the mean number of packets that a client sends in the 24 s of a takeover", packets/seeds, 130, 330)
}
