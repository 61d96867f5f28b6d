package session_test

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/traffic"
	"larchway.example/larchway/internal/session"
)

// The throttle's queues fill at once in both directions, so all news is 4 s old.
func TestEveryStreamMovesWhenTheOnlyPathIsThrottled(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(20) {
		w := world(t, "lossy,rate-down=4M,rate-up=2M", seed)
		p := w.Connect(1)
		var transfers []*model.Transfer
		for i := range 6 {
			transfers = append(transfers, p.Transfer(i < 2))
		}
		w.Run(3 * time.Second)
		fault(t, w, "throttle relay=1 rate=%d", choose(w, 64_000, 256_000))
		w.Run(30 * time.Second)
		for i, x := range transfers {
			before := x.Read
			if w.Run(5 * time.Second); x.Stall > 5*time.Second || x.Read == before {
				t.Errorf("seed %d: stream %d had no byte for %v, and then %d in 5 s", seed, i, x.Stall, x.Read-before)
			}
		}
	}
}

// A request and its reply each wait in a full queue of 2 s, and may each be lost.
func TestANewStreamIsAnsweredAsTheOnlyPathIsThrottled(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	waits := firstBytesBehindAThrottle(t, 0, 100)
	if most := waits.Percentile(0.9); most > 3800*time.Millisecond {
		t.Errorf("nine in ten had their first byte within %v", most)
	}
	late := slices.DeleteFunc(slices.Clone(waits), func(wait time.Duration) bool { return wait <= 5*time.Second })
	testkit.Odds{Known: 0.016, Worse: 0.04}.Judge(t, "a first byte took over 5 s", len(late), 100, func(seed uint64) bool {
		return firstBytesBehindAThrottle(t, seed, seed+1).Percentile(1) > 5*time.Second
	})
}

func TestStreamsMoveOnAThrottledLastCarrierAtHeavyLoss(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, testkit.MissedGoal, "at 30% loss, a stream can stand for over 5 s just after the only carrier that works is throttled to 64 kbit/s")
	testkit.Ceiling(t, "the longest wait for a first byte", firstBytesBehindAThrottle(t, 0, 400).Percentile(1), 5*time.Second, 10*time.Second)
}

func firstBytesBehindAThrottle(t *testing.T, from, to uint64) (waits model.Waits) {
	t.Helper()
	for seed := from; seed < to; seed++ {
		w := world(t, "lossy,rate-down=4M,rate-up=2M", seed)
		p := w.Connect(1)
		p.Transfer(false)
		p.Transfer(true)
		w.Run(3 * time.Second)
		fault(t, w, "throttle relay=1 rate=64k")
		w.Every(500*time.Millisecond, 3*time.Second, func() {
			i, began := len(waits), w.Now
			waits = append(waits, session.Never)
			p.Open().Ask(400, 1, func() { waits[i] = w.Now - began })
		})
		w.Run(15 * time.Second)
	}
	return waits
}

func TestADownloadMovesOnASlowLossyLinkWithADeepQueue(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, network := range []string{"lossy,rate-down=256k,queue=1s", "lossy,rate-down=144k,queue=1s,rtt=20ms"} {
		for seed := range uint64(6) {
			r, err := model.Measure(network, "download", 4, 90*time.Second, seed+1)
			if err != nil || r.Stall > 5*time.Second {
				t.Errorf("%s, seed %d: stalled for %v: %v", network, seed+1, r.Stall, err)
			}
		}
	}
}

// Loss in bursts passed for fades, and the rate grew to a hundred times the limit.
func TestAPolicerOnAShortRouteIsNotFlooded(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, network := range []string{
		"clean,rtt=20ms,loss=2%,burst=4,rate-down=14M,police-down=3500k",
		"clean,rtt=20ms,loss=10%,burst=20ms,queue=20ms,rate-down=5600k,police-down=1400k",
	} {
		for seed := range uint64(6) {
			r, err := model.Measure(network, "download", 2, 30*time.Second, seed+1)
			if err != nil || r.Offered > 3 {
				t.Errorf("%s, seed %d: offered %.1f times what passed: %v", network, seed+1, r.Offered, err)
			}
		}
	}
}

// The neighbour's drops once passed for a throttle's, and left the session a tenth as much.
func TestANeighboursDeepQueueIsNotTakenForAThrottle(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var share float64
	rates := []string{"4M", "6M", "9M", "12M", "16M"}
	for _, rate := range rates {
		r := measure(t, "clean,rtt=50ms,queue=1s,shared=2,rate-down="+rate, "beside-tcp")
		share += r.Transfer / (r.Transfer + r.Neighbour) / float64(len(rates))
	}
	if share < 0.1 {
		t.Errorf("the session took %.0f%%", 100*share)
	}
}

// Receipts that waited out the pause make the path patient, so the freeze does
// not bench it. Its losses could then pass for a policer's.
func TestAnOutageAfterAPauseIsNotTakenForAPolicer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	const pause, upload = 9 * time.Second, 25_000
	for seed := range uint64(60) {
		w := world(t, "clean,loss=10%,rate=2M", seed)
		p := w.Connect(1)
		w.Run(300 * time.Millisecond)
		var waits model.Waits
		var uploads []*model.Conn
		for range 10 {
			c := p.Open()
			c.App.Send(upload)
			uploads = append(uploads, c)
			p.Fetch(&waits)
			p.Fetch(&waits)
		}
		w.Run(time.Second)
		p.Client.Pause(pause)
		w.Run(pause - time.Second)
		fault(t, w, "set rate-up=5M rate-down=20M")
		fault(t, w, "freeze for=2100ms")
		w.Run(2100*time.Millisecond + 3*time.Second)
		missing := uint64(0)
		for _, c := range uploads {
			missing += upload - c.Origin.Read
		}
		if missing > 0 {
			t.Errorf("seed %d: 3 s after the freeze %d bytes are missing, at %.0f bytes a second", seed, missing, p.Client.Stats().SendRate)
		}
	}
}

// Short flights could keep all filler from the new path, and so keep it on trial.
func TestABacklogOnASlowOrderedPathMovesToANewUnorderedOne(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := world(t, "clean,rtt=300ms,jitter=40ms,loss=10%,relay.1.rate=256k", seed)
		p := w.ConnectBy(session.Ordered, 1)
		var first, waits model.Waits
		for range 4 {
			p.Fetch(&first)
		}
		if !w.RunUntil(time.Minute, func() bool { return first.Percentile(1) < session.Never }) || !p.Client.Paths()[0].Proven {
			t.Fatalf("seed %d: the first path was not proven", seed)
		}
		p.DialBy(session.Unordered)
		for range 25 {
			p.Fetch(&waits)
		}
		if w.Run(30 * time.Second); waits.Percentile(1) > 6*time.Second {
			t.Errorf("seed %d: the slowest fetch took %v", seed, waits.Percentile(1))
		}
	}
}

func TestARateFromBeforeALongOutageIsForgotten(t *testing.T) {
	t.Parallel()
	const upload = 300_000
	for seed := range uint64(10) {
		w := world(t, "clean,loss=10%,rate-up=64k", seed)
		p := w.Connect(1)
		p.Open().App.Send(upload / 3)
		w.Run(30 * time.Second)
		fault(t, w, "blackout for=40s")
		fault(t, w, "set rate-up=5M")
		w.Run(40 * time.Second)
		p.Dial()
		c := p.Open()
		c.App.Send(upload)
		if w.Run(2 * time.Second); c.Origin.Read < upload {
			t.Errorf("seed %d: %d bytes arrived, at %.0f bytes a second", seed, c.Origin.Read, p.Client.Stats().SendRate)
		}
	}
}

// Jitter ends the start early, when little is known of the loss. A false
// policer then held the rate at a fifth of the link's for ten seconds.
func TestAnUnsteadyStartIsNotTakenForAPolicer(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for seed := range uint64(60) {
		w := world(t, "lossy", seed)
		p := w.Connect(4)
		var segments model.Waits
		p.Video(&segments, time.Minute)
		w.Run(300 * time.Millisecond)
		fault(t, w, "set %s", choose(w, "jitter=30ms", "rtt=600ms"))
		w.Run(time.Second)
		fault(t, w, "set rtt=100ms jitter=0s")
		if !w.RunUntil(10*time.Second, func() bool { return len(segments) > 3 }) || segments[2] > 1500*time.Millisecond {
			t.Errorf("seed %d: the segments took %v", seed, segments)
		}
	}
}

// A fade takes a flight whole, with any repairs that leave beside it.
func TestAFetchOutlastsAFade(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	var waits model.Waits
	w := world(t, "lossy,burst=50ms", 1)
	p := w.Connect(4)
	w.Every(time.Second, 20*time.Minute, func() { p.Fetch(&waits) })
	w.Run(21 * time.Minute)
	if most := waits.Percentile(0.97); most > 740*time.Millisecond {
		t.Errorf("97 in 100 fetches took up to %v", most)
	}
}

// At a crawl, what was lost in the flood before it must not pass for a flood now.
func TestAnUploadSpeedsUpSoonAfterAThrottleHasEnded(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(20) {
		w := world(t, "lossy,burst=20ms", seed)
		p := w.Connect(1)
		var longest time.Duration
		w.Every(time.Second, 30*time.Second, func() { ask(w, p, traffic.FetchSize, &longest) })
		w.Run(10 * time.Second)
		fault(t, w, "throttle dir=up rate=64k for=6s")
		w.Run(time.Second)
		upload := p.Open()
		upload.App.Send(50_000)
		if w.Run(12 * time.Second); upload.Origin.Read < 50_000 {
			t.Errorf("seed %d: 7 s after it, %d bytes had arrived", seed, upload.Origin.Read)
		}
	}
}
