package sim

import (
	"io"
	"runtime"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/people"
)

// The slowest 1% of fetches decide the main figure, so the time without a carrier must be well under that.
func TestFewOfAGroupsFetchesWaitForACarrier(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	groups := must(PlayGroups(t.Context(), people.Censor, 1, 6, runtime.GOMAXPROCS(0)))
	testkit.Check(t, groups.Err())
	testkit.Check(t, groups.Print(io.Discard))
	losers := groups.Shares(func(s *Stay, _ StayFetch) bool { return s.UDPEnds > 0 })
	cutOff := groups.Shares(func(_ *Stay, f StayFetch) bool { return f.Cause() != Connected })
	if losers.Count == 0 || cutOff.OverTwo == 0 {
		t.Fatalf("%d fetches were of users who lose UDP, and %.2f%% were slow for want of a carrier", losers.Count, cutOff.OverTwo)
	}
	if cutOff.Failing > 0.2 || cutOff.OverFive > 0.8 {
		t.Errorf("for want of a carrier, %.2f%% of fetches failed and %.2f%% took over 5 s", cutOff.Failing, cutOff.OverFive)
	}
}
