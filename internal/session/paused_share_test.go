package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestANewStreamIsFastThoughPausedOnesHoldItsShareOfTheExit(t *testing.T) {
	testkit.KnownIssue(t, testkit.MissedGoal, "if a session's paused streams hold all of its share of the exit's memory, its new streams are slow")
	download := func(besidePaused bool) int {
		w := world(t, "clean", 1)
		p := w.Connect(4)
		p.Exit.Pool.Resize(10 << 20)
		for besidePaused && p.Exit.Borrow(0, 64<<10) { // as their sockets' buffers do
			continue
		}
		for range 3 { // other sessions come, and its share shrinks
			defer p.Exit.Pool.Open().Close()
		}
		c := p.Open()
		c.App.Send(1)
		c.Origin.Send(1 << 30)
		w.Run(4 * time.Second)
		return int(c.App.Read)
	}
	alone := download(false)
	testkit.Floor(t, "what it got in 4 s, in bytes,", download(true), alone/2, 240_000)
}
