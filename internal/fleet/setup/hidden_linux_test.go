package setup_test

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAServerThatWasDownShowsAStrangerNoControlPort(t *testing.T) {
	testkit.KnownIssue(t, `^a stranger reached`, "if a machine's exits start together and no exit elsewhere answers, their control ports are open to all for 10 s")
	w := newWorld(t)
	w.addServer(1, false)
	w.addServer(2, false)
	w.setUp("ada@" + first)
	w.setUp("ada@" + second)
	control, seen := w.controlPort(second), false
	w.replaceFirst("relay@r2", "exit@e3", "exit@e4")
	testkit.Eventually(t, "it calls the third server", func() bool {
		calls := w.callsThird()
		seen = seen || w.reaches("11.22.2.1", control)
		return calls
	})
	if seen {
		t.Error("a stranger reached its control port")
	}
}
