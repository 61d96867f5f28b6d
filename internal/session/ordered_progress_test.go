package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/traffic"
	"larchway.example/larchway/internal/session"
)

// ask opens a stream, and keeps in longest the longest that it waits for a byte of its reply.
func ask(w *model.World, p *model.Pair, reply uint64, longest *time.Duration) {
	c, last, done := p.Open(), w.Now, false
	c.Ask(traffic.HelloSize, reply, func() { done = true })
	read := c.App.OnRead
	c.App.OnRead = func() {
		last = w.Now
		read()
	}
	var watch func()
	watch = func() {
		if !done {
			*longest = max(*longest, w.Now-last)
			w.After(50*time.Millisecond, watch)
		}
	}
	watch()
}

// A fade that takes a path's long flight stops it for seconds. It takes them all at once.
func TestOrderedStreamsMoveWhileEveryBusyPathIsStopped(t *testing.T) {
	testkit.Slow(t)
	for seed := range uint64(3) {
		w := world(t, "lossy", seed)
		p := w.ConnectBy(session.Ordered, 4)
		p.Transfer(false)
		var longest time.Duration
		w.Every(50*time.Millisecond, 20*time.Second, func() { ask(w, p, traffic.FetchSize, &longest) })
		w.Run(12 * time.Second)
		before := p.Exit.Paths()
		p.Call(8 * time.Second)
		w.Run(time.Second)
		for i, path := range p.Exit.Paths() {
			if path.BytesSent-before[i].BytesSent > 50e3 {
				fault(t, w, "hold flow=%d dir=down for=7s", w.Flows()[i].ID)
			}
		}
		w.Run(30 * time.Second)
		if longest > 4*time.Second {
			t.Errorf("seed %d: a stream waited %v", seed, longest)
		}
	}
}

func TestOrderedAllFreezeStreamsAllMove(t *testing.T) {
	w := world(t, "lossy,loss=10%,rtt=300ms", 1)
	p := w.ConnectBy(session.Ordered, 1)
	p.Client.SetAllFreeze(true)
	w.Run(2 * time.Second)
	var longest time.Duration
	for range 10 {
		ask(w, p, traffic.FetchSize, &longest)
	}
	if w.Run(time.Minute); longest > 4*time.Second {
		t.Errorf("a stream waited %v", longest)
	}
}

// What a benched path holds is still on its way.
func TestOrderedPathThatIsBenchedIsNotFilledAgain(t *testing.T) {
	testkit.Slow(t)
	w := world(t, "lossy,rtt=300ms", 1)
	p := w.ConnectBy(session.Ordered, 4)
	p.Transfer(false)
	w.Run(2 * time.Minute)
	var sent uint64
	for _, path := range p.Exit.Paths() {
		sent += path.BytesSent
	}
	if payload := p.Exit.Stats().PayloadSent; sent > payload*115/100 {
		t.Errorf("%d bytes were sent for %d of payload", sent, payload)
	}
}

// A reinjection on a lone path waits behind all that the path holds.
func TestOrderedLonePathThatWasSlowGetsLessForAWhile(t *testing.T) {
	testkit.Slow(t)
	testkit.Odds{Known: 0.25, Worse: 0.5}.Try(t, "a path was given a quarter of a second's bytes at once", 16, func(run uint64) bool { return floodedAfterAHold(t, run+1) })
}

func floodedAfterAHold(t *testing.T, seed uint64) bool {
	w := world(t, "clean", seed)
	p := w.ConnectBy(session.Ordered, 1)
	download := p.Transfer(false)
	read := func(d time.Duration) uint64 {
		before := download.Read
		w.Run(d)
		return download.Read - before
	}
	w.Run(10 * time.Second)
	usual := read(time.Second)
	fault(t, w, "hold flow=busiest dir=down for=2s")
	w.Run(2 * time.Second)
	var most uint64 // given to the path at once
	for range 30 {
		before := p.Exit.Paths()[0].BytesSent
		w.Run(20 * time.Millisecond)
		most = max(most, p.Exit.Paths()[0].BytesSent-before)
	}
	w.Run(5 * time.Second)
	if later := read(time.Second); later < usual*9/10 {
		t.Errorf("it carried %d bytes a second later, of %d", later, usual)
	}
	return most > usual/4
}

// Whatever precedes a request in TCP may be a hole in front of it.
func TestOrderedPathThatEndsAnOutageCarriesRequestsFirst(t *testing.T) {
	const requests, size = 8, 700
	w := world(t, "clean,rate=256k", 1)
	p := w.ConnectBy(session.Ordered, 0)
	upload := p.Open()
	upload.App.Send(50_000)
	var whole int
	var ahead uint64
	for range requests {
		c := p.Open()
		c.Origin.OnRead = func() {
			if c.Origin.Read == size {
				whole, ahead = whole+1, upload.Origin.Read
			}
		}
		c.App.Send(size)
	}
	w.Run(3 * time.Second)
	p.Dial()
	if w.Run(5 * time.Second); whole != requests || ahead > 200 {
		t.Errorf("%d of %d requests arrived, the last behind %d bytes of an upload", whole, requests, ahead)
	}
}

// The way back can stand for seconds while the way out delivers, and then the path has room only for reinjections.
func TestOrderedLonePathCarriesNewBytesWhileReceiptsAreHeldUp(t *testing.T) {
	for _, network := range []string{"clean,rtt=300ms", "clean,rtt=300ms,rate=128k"} {
		for up, back := range map[bool]string{false: "up", true: "down"} {
			w := world(t, network, 1)
			reader := w.ConnectBy(session.Ordered, 1).Transfer(up)
			w.Run(20 * time.Second)
			if longest := waitWhileHeld(t, w, reader, back); longest > 2*time.Second {
				t.Errorf("%s: with the way %s held, the reader waited %v", network, back, longest)
			}
		}
	}
}

// waitWhileHeld holds one direction for 5.5 s, and returns the longest that the reader then waits.
func waitWhileHeld(t *testing.T, w *model.World, reader *model.Transfer, dir string) (longest time.Duration) {
	t.Helper()
	fault(t, w, "hold dir=%s for=5500ms", dir)
	for last, end := w.Now, w.Now+8*time.Second; w.Now < end; {
		before := reader.Read
		if w.Run(50 * time.Millisecond); reader.Read > before {
			last = w.Now
		}
		longest = max(longest, w.Now-last)
	}
	return longest
}

// Abandoned paths stay open, in case they revive.
func TestOrderedPathBesideAbandonedOnesIsLone(t *testing.T) {
	for up, back := range map[bool]string{false: "up", true: "down"} {
		w := world(t, "clean,rtt=300ms", 1)
		reader := w.ConnectBy(session.Ordered, 3).Transfer(up)
		w.Run(10 * time.Second)
		for _, flow := range w.Flows()[1:] {
			fault(t, w, "freeze flow=%d", flow.ID)
		}
		w.Run(10 * time.Second)
		if longest := waitWhileHeld(t, w, reader, back); longest > 2*time.Second {
			t.Errorf("with the way %s held, the reader waited %v", back, longest)
		}
	}
}

// What was on its way at the old rate must first cross at the new one.
func TestOrderedStreamsMoveWhenTheLinkSlowsManyTimesOver(t *testing.T) {
	testkit.KnownLimit(t, testkit.MissedGoal, "on tls, streams can stand for over 5 s when a busy link suddenly becomes 20 or more times slower")
	w := world(t, "clean", 1)
	p := w.ConnectBy(session.Ordered, 1)
	p.Transfer(false)
	w.Run(10 * time.Second)
	fault(t, w, "throttle rate=64k for=1m")
	w.Run(200 * time.Millisecond)
	var longest time.Duration
	ask(w, p, 100, &longest)
	w.Run(20 * time.Second)
	// The stream is never served, since nothing here dials. A real client does once the path has been given up.
	if longest > 5*time.Second && p.Client.Delivering() {
		t.Error("the path was kept")
	}
	testkit.Ceiling(t, "the longest wait", longest, 5*time.Second, 20*time.Second)
}
