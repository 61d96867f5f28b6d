package tls

import (
	"math/rand/v2"
	"net/http"
	"net/netip"
	"testing"
	"testing/synctest"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/testkit"
)

// expectGap checks the time between two uploads once a burst is spent.
func expectGap(t *testing.T, l *uploadLimits, want time.Duration) {
	t.Helper()
	var gap time.Duration
	for range 2 * uploadBurst {
		turn, _ := l.nextTurn()
		gap = turn.Delay()
		time.Sleep(gap)
	}
	if gap.Round(time.Millisecond) != want {
		t.Errorf("uploads are %v apart, want %v", gap, want)
	}
}

func TestAReloadOfACDNSlowsUploadsOnlyUntilAConnectionTakesMore(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		cdn := netip.MustParseAddrPort("192.0.2.1:443")
		newUploadLimits(cdn).usedUp(300)
		next := newUploadLimits(cdn)
		next.took(300)
		expectGap(t, next, longestGap)
		next.took(400)
		expectGap(t, next, uploadGap)
	})
}

func TestUploadsAreAsFarApartAsAQueueThatStands(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newUploadLimits(netip.MustParseAddrPort("192.0.2.9:443"))
		answers := func(took ...time.Duration) {
			for i := range 30 {
				l.answered(took[i%len(took)] * time.Millisecond)
				time.Sleep(100 * time.Millisecond)
			}
		}
		answers(50, 900, 600) // as when TCP resends
		expectGap(t, l, uploadGap)
		answers(250, 300)
		expectGap(t, l, 200*time.Millisecond)
		answers(2000)
		expectGap(t, l, longestQueuedGap)
		answers(50)
		expectGap(t, l, uploadGap)
	})
}

func TestUploadsBackOffWhileACDNFindsThemTooFrequent(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l, sent := newUploadLimits(netip.MustParseAddrPort("192.0.2.2:443")), time.Now()
		l.tooOften(sent)
		l.tooOften(sent)
		expectGap(t, l, 2*uploadGap)
		l.tooOften(time.Now())
		expectGap(t, l, 4*uploadGap)
		time.Sleep(2 * backoffLife)
		expectGap(t, l, uploadGap)
	})
}

func TestAnOccasionalFailureOfACDNDoesNotSlowUploads(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		r := &requests{uploads: uploads{limits: newUploadLimits(netip.AddrPort{})}}
		var gap time.Duration
		for i := range 1000 {
			turn, _ := r.limits.nextTurn()
			gap = turn.Delay()
			time.Sleep(gap)
			status := http.StatusNoContent
			if i%100 == 0 {
				status = http.StatusServiceUnavailable
			}
			r.heed(status, 200, time.Now())
		}
		if gap > longestGap {
			t.Errorf("with one in 100 refused at any rate, uploads are %v apart", gap)
		}
	})
}

// postFor uploads as often as it may to a CDN that fails some with status 503, and counts the outcomes.
func postFor(d time.Duration, passes func() bool) (passed, failed int) {
	r := &requests{uploads: uploads{limits: newUploadLimits(netip.AddrPort{})}}
	for start := time.Now(); time.Since(start) < d; {
		turn, _ := r.limits.nextTurn()
		if time.Sleep(turn.Delay()); passes() {
			passed++
			r.heed(http.StatusNoContent, 200, time.Now())
		} else {
			failed++
			r.heed(http.StatusServiceUnavailable, 200, time.Now())
		}
	}
	return passed, failed
}

func TestALimitThatAnswers503IsToldFromRandomFailures(t *testing.T) {
	testkit.Slow(t)
	synctest.Test(t, func(t *testing.T) {
		const span = 10 * time.Minute
		for _, limit := range []rate.Limit{5, 10, 20, 30, 50, 60} {
			if passed, failed := postFor(span, rate.NewLimiter(limit, 20).Allow); failed > passed/25 {
				t.Errorf("at a limit of %v a second, %d uploads passed and %d failed", limit, passed, failed)
			}
		}
		for seed := range uint64(5) {
			random := rand.New(rand.NewPCG(seed, 0))
			if passed, _ := postFor(span, func() bool { return random.IntN(100) > 0 }); passed < int(span/uploadGap)/2 {
				t.Errorf("with seed %d and one failure in 100, only %d uploads passed", seed, passed)
			}
		}
	})
}

func TestFrequentFailuresOfACDNAreToldFromANarrowLimit(t *testing.T) {
	testkit.KnownIssue(t, `uploads passed`, "random 503s for 3% of uploads or more are taken for a limit, and a limit just under the client's rate is not")
	synctest.Test(t, func(t *testing.T) {
		const span = 10 * time.Minute
		random := rand.New(rand.NewPCG(0, 0))
		if passed, _ := postFor(span, func() bool { return random.IntN(20) > 0 }); passed < 2000 {
			t.Errorf("with one failure in 20, the rate collapsed to %d, where it was 2,228", passed)
		} else if passed < int(span/longestGap) {
			t.Errorf("with one failure in 20, only %d uploads passed", passed)
		}
		if passed, failed := postFor(span, rate.NewLimiter(62, 20).Allow); passed < 35_000 || failed > passed/10 {
			t.Errorf("at a limit of 62 a second, %d got through and %d failed, where it was 37,220 and 2,796", passed, failed)
		} else if failed > passed/25 {
			t.Errorf("at a limit of 62 a second, %d uploads passed and %d failed", passed, failed)
		}
	})
}

func TestAPassingFailureShrinksUploadsOnlyForAWhile(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		l := newUploadLimits(netip.AddrPort{})
		if l.refused(20_000); l.bodySize() != 10_000 {
			t.Errorf("after a refusal, a body may have %d bytes", l.bodySize())
		}
		time.Sleep(backoffLife + time.Second)
		l.passed(20_000)
		if l.refused(20_000); l.bodySize() != maxUpload {
			t.Errorf("once as large a body has passed, one may have %d bytes", l.bodySize())
		}
	})
}
