package front_test

import (
	"io"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAWriteAfterACutFailsThoughMuchIsUnread(t *testing.T) {
	testkit.KnownLimit(t, `a write succeeded`, "a program that has read over 16 KiB and left over 1 KiB unread learns of a cut only once it reads on, or at its second write")
	c, _, p := paired(t)
	needSockDiag(t, c)
	testkit.Check(t, c.SetDeadline(time.Now().Add(time.Minute)))
	testkit.Must(p.Down().Write(make([]byte, 32_000)))
	testkit.Must(io.CopyN(io.Discard, c, 30_000))
	cut := make(chan struct{})
	go func() { p.Cut(); close(cut) }()
	select {
	case <-cut:
	case <-time.After(3 * time.Second):
	}
	if _, err := io.WriteString(c, "message"); err == nil {
		t.Error("a write succeeded 3 s after the cut")
		go p.Refuse() // as the uploader does when it has read that
		testkit.Receive(t, cut)
		if _, err := io.WriteString(c, "another"); err == nil {
			t.Error("the second write went through too")
		}
	}
	c.Close()
	testkit.Receive(t, cut)
}

func TestAResetDoesNotWaitForAGreetingThatHasJustCome(t *testing.T) {
	testkit.KnownLimit(t, `a write would have succeeded`, "a write after a cut succeeds if all that its program has left unread came in the last 200 ms")
	if took := quickestCut(t, 0); took >= 400*time.Millisecond {
		t.Errorf("the reset was held for %v, where 200 ms is usual", took)
	} else if took >= 100*time.Millisecond {
		t.Errorf("a write would have succeeded for %v", took)
	}
}
