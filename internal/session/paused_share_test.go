package session_test

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestANewStreamIsFastThoughPausedOnesHoldItsShareOfTheExit(t *testing.T) {
	testkit.KnownIssue(t, `with no paused streams`, "if a session's paused streams hold all of its share of the exit's memory, its new streams are slow")
	download := func(besidePaused bool) int {
		w := world(t, "clean", 1)
		p := w.Connect(4)
		p.Exit.Pool.Resize(10 << 20)
		for besidePaused && p.Exit.Borrow(64<<10) { // as their sockets' buffers do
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
	if alone, beside := download(false), download(true); beside < alone/2 {
		t.Errorf("in 4 s it got %d bytes, and %d with no paused streams", beside, alone)
	}
}
