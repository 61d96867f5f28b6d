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
