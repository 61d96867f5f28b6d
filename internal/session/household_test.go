package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// If one took the others' queue for a neighbour's, all would compete.
func TestSessionsOnOneLinkDoNotFillItsQueue(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := pooled(t, "clean,shared=6,queue=500ms", "six-sessions", 3)
	if fetch := r.Fetches.Percentile(0.99); fetch > 600*time.Millisecond {
		t.Errorf("one fetch in a hundred took %v", fetch)
	}
}

// A session that starts behind the others' queue takes it for the route's, and adds its own on top.
func TestSessionsOnASlowLinkNeverCompete(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "several clients that download over one slow link still fill its queue at times")
	r := pooled(t, "clean,shared=4,rate-down=8M,queue=500ms,jitter=1ms", "household", 8)
	testkit.Ceiling(t, "the wait of one fetch in a hundred", r.Fetches.Percentile(0.99), 700*time.Millisecond, 2*time.Second)
}
