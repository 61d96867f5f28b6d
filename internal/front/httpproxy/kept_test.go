package httpproxy

import (
	"io"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestStreamsThatOutliveTheirUseAreClosedAtAboutTheRate(t *testing.T) {
	c := newCloses()
	if ends := client.MaxStreams / c.life.Seconds(); ends > 1.1*float64(c.afterUploads.Limit()) {
		t.Errorf("a full session would close %.0f streams a second", ends)
	}
}

// startOutOfCloses starts a proxy that has used up its burst of ten closes, and earns no more.
func startOutOfCloses(t *testing.T, idle time.Duration) (*rate.Limiter, uint16) {
	s, limiter := &Server{Network: releasing{}}, rate.NewLimiter(rate.Every(24*time.Hour), 10)
	limiter.AllowN(time.Now(), 10)
	s.once.Do(func() { s.closes = closes{afterUploads: limiter, idle: idle, life: time.Hour} })
	return limiter, ft.Serve(t, s.Serve)
}

func TestAKeptStreamCountsAgainstTheRateOfCloses(t *testing.T) {
	limiter, port := startOutOfCloses(t, time.Hour)
	for _, step := range []struct{ streams, owed int }{{3, 3}, {20, 10}} { // a long flood is soon forgotten
		for range step.streams {
			l, c := listen(t), ft.Dial(t, port)
			upload(t, c, l, upload(t, c, l, nil, done), done)
		}
		if owed := -limiter.Tokens(); owed < float64(step.owed)-0.5 || owed > float64(step.owed)+1 {
			t.Errorf("after %d more streams, %.1f closes are owed", step.streams, owed)
		}
	}
}

func TestUploadsTooFarApartToShareAStreamKeepTheRateOfCloses(t *testing.T) {
	testkit.KnownIssue(t, `it closed streams at`, "over 200 plain HTTP uploads a second to one address get 502 if their streams cannot be used again")
	limiter, port := startOutOfCloses(t, 0)
	limiter.SetLimit(20)
	l, c, began := listen(t), ft.Dial(t, port), time.Now()
	const streams = 100
	for range streams {
		if rest := testkit.Must(io.ReadAll(upload(t, c, l, nil, done))); len(rest) > 0 {
			t.Fatalf("a stream that was closed had %q more", rest)
		}
	}
	if owed := -limiter.Tokens(); owed > 11 {
		t.Errorf("%.0f closes are owed, and later uploads would wait for them all", owed)
	}
	if perSecond := streams / time.Since(began).Seconds(); perSecond > 40 {
		t.Errorf("it closed streams at %.0f a second, and each rests a port at the exit", perSecond)
	}
}
