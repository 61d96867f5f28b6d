package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/session"
)

func expectAbandoned(t *testing.T, seed uint64, p *model.Pair) {
	t.Helper()
	for _, path := range p.Client.Paths() {
		if path.State != session.Abandoned {
			t.Errorf("seed %d: path %d is %v", seed, path.ID, path.State)
		}
	}
}

func TestAnIdleSessionsThreeSecondsRunFromAReceiptToo(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := world(t, "clean", seed)
		p := w.Connect(1)
		p.Fetch(new(model.Waits))
		w.Run(15 * time.Second)
		var sent time.Duration
		w.OnEvent = func(e middlebox.Event) {
			if e.Event == middlebox.EventFlowSent {
				sent = w.Now
			}
		}
		fault(t, w, "freeze dir=up")
		p.Exit.SetNote(w.Now, 1, []byte("news"))
		p.Exit.Flush()
		w.Run(time.Second)
		w.Run(sent + 2900*time.Millisecond - w.Now)
		expectAbandoned(t, seed, p)
	}
}

func TestLateReceiptsOfOldPacketsGiveAFrozenPathNoMoreTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := world(t, "clean,loss=10%,rate-down=2M", seed)
		p := w.Connect(4)
		p.Transfer(false)
		w.Run(3 * time.Second)
		fault(t, w, "set rtt=300ms jitter=40ms")
		w.Run(time.Second + time.Duration(w.Random.Int64N(int64(time.Second))))
		fault(t, w, "freeze dir=up")
		w.Run(2900 * time.Millisecond)
		expectAbandoned(t, seed, p)
	}
}

func TestAPathWithARoundTripOfSecondsStaysInUse(t *testing.T) {
	t.Parallel()
	w := world(t, "clean,rate-down=2M", 1)
	p := w.Connect(2)
	p.Transfer(false)
	w.Run(3 * time.Second)
	fault(t, w, "set rtt=3s")
	w.Run(20 * time.Second)
	abandoned := 0
	p.Client.OnEvent = func(e session.Event) {
		if e.Kind == session.PathChanged && e.State == session.Abandoned {
			abandoned++
		}
	}
	if w.Run(time.Minute); abandoned > 0 {
		t.Errorf("paths that lost nothing were abandoned %d times", abandoned)
	}
}

func TestReceiptsThatWaitedAtTheExitDoNotMakeAPathSlow(t *testing.T) {
	t.Parallel()
	for seed := range uint64(10) {
		w := world(t, "clean,rate-down=2M", seed)
		p := w.Connect(1)
		p.Transfer(true)
		w.Run(3 * time.Second)
		fault(t, w, "freeze dir=up")
		fault(t, w, "blackout dir=down for=2s")
		w.Run(2900 * time.Millisecond)
		expectAbandoned(t, seed, p)
	}
}

func TestPacketsQueuedBeforeAFreezeGiveItsPathNoMoreTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(40) {
		w := world(t, "clean,loss=10%,rate-down=4M", seed)
		p := w.Connect(2)
		p.Call(10 * time.Second)
		w.Every(300*time.Millisecond, 10*time.Second, func() { p.Fetch(new(model.Waits)) })
		w.Run(3 * time.Second)
		dir := choose(w, "up", "down")
		fault(t, w, "throttle relay=1 dir=%s rate=128k", dir)
		w.Run(time.Second + time.Duration(w.Random.Int64N(int64(2*time.Second))))
		fault(t, w, "freeze relay=1 dir=%s", dir)
		if w.Run(2950 * time.Millisecond); p.Client.Paths()[0].State != session.Abandoned {
			t.Errorf("seed %d: the path is %v", seed, p.Client.Paths()[0].State)
		}
	}
}

// expectAbandonedOnce runs for 2.8 s, in which the first path must be abandoned.
func expectAbandonedOnce(t *testing.T, seed uint64, w *model.World, p *model.Pair) {
	t.Helper()
	if !w.RunUntil(2800*time.Millisecond, func() bool { return p.Client.Paths()[0].State == session.Abandoned }) {
		t.Errorf("seed %d: the path is %v", seed, p.Client.Paths()[0].State)
	}
}

func TestAFreezeThatTurnsDownwardIsTimedFromItsStart(t *testing.T) {
	t.Parallel()
	for seed := range uint64(30) {
		w := world(t, []string{"clean", "lossy"}[seed%2], seed)
		p := w.Connect(3)
		p.Call(10 * time.Second)
		w.Run(3 * time.Second)
		turn := time.Duration(1+w.Random.IntN(20)) * 100 * time.Millisecond
		fault(t, w, "blackout dir=up for=%v", turn+10*time.Millisecond)
		w.After(turn, func() { fault(t, w, "freeze relay=1 dir=down") })
		expectAbandonedOnce(t, seed, w, p)
	}
}

func TestReceiptsThatWereHeldBackGiveAFrozenPathNoMoreTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(100) {
		w := world(t, "clean,rtt=900ms", seed)
		p := awake(w, time.Minute)
		w.Run(6*time.Second + time.Duration(w.Random.Int64N(int64(2*time.Second))))
		fault(t, w, "hold dir=down for=%v", time.Duration(15+w.Random.IntN(12))*100*time.Millisecond)
		fault(t, w, "freeze relay=1 dir=up")
		expectAbandonedOnce(t, seed, w, p)
	}
}

// Packets that are all bulk hold no receipt, and so do not say how old they are.
func TestADownloadQueuedBeforeAFreezeGivesItsPathNoMoreTime(t *testing.T) {
	t.Parallel()
	for seed := range uint64(20) {
		w := world(t, "clean,rate-down=8M", seed)
		p := w.ConnectBy(choose(w, session.Unordered, session.Ordered), 2)
		p.Transfer(false)
		w.Run(2 * time.Second)
		fault(t, w, "throttle relay=1 dir=down rate=256k")
		w.Run(time.Duration(1+w.Random.IntN(30)) * 10 * time.Millisecond)
		fault(t, w, "freeze relay=1 dir=down")
		expectAbandonedOnce(t, seed, w, p)
	}
}
