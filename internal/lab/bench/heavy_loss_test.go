package bench

import (
	"math"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
)

// The trial begins with the client's first fetch. About half of all trials meet the goal.
func TestANewPhonesFetchesAreQuickAtHeavyLossWithoutUDP(t *testing.T) {
	needPhones(t)
	testkit.KnownIssue(t, testkit.MissedGoal, "at 30% loss with no UDP, a new phone's slowest fetches can take seconds")
	fetches := lossyPhone(t, "tcp-only").Load.Waits[load.Fetch]
	if fetches.Count == 0 || fetches.Failed > 0 {
		t.Fatalf("the fetches are far worse than the known issue's: %+v", fetches)
	}
	testkit.Ceiling(t, "the slowest fetch in ms", fetches.Max.Milliseconds(), 1000, 15_000)
}

// The link has room for all of the load, and 14 Mbit/s more.
func TestPagesLoadBehindALossyProxyThatSendsByBBR(t *testing.T) {
	needPhones(t)
	testkit.KnownIssue(t, testkit.MissedGoal, "behind a proxy that sends by BBR, at 8% loss, pages are slow or fail, and a download can get next to nothing")
	result := lossyPhone(t, "tcp-only,loss=8%,rtt=170ms,jitter=25ms,queue=1s,tcp-proxy=bbr").Load
	fetches, pages := result.Waits[load.Fetch], result.Waits[load.Page]
	if fetches.Count == 0 || pages.Count == 0 || fetches.P50.Milliseconds() > 5000 {
		t.Fatalf("the fetches, which come first, should still pass: %+v", result.Waits)
	}
	testkit.Remark(t, "pages: %+v; fetches: %+v; the download: %+v", pages, fetches, result.Download)
	// Trials differ widely. Most lose no page, but one has lost two thirds of them, so the next two figures have no bound.
	testkit.Ceiling(t, "the percentage of pages that failed", 100*pages.Failed/pages.Count, 0, 80)
	testkit.Ceiling(t, "the median page in ms", pages.P50.Milliseconds(), 5000, math.Inf(1))
	testkit.Floor(t, "the download in Mbit/s", result.Download.Mbit, 1, 0)
}
