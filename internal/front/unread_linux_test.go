package front_test

import (
	"io"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

// A program's kernel resets at such a close, and drops whatever our window has kept back.
func TestAProgramThatClosesWithBytesUnreadLosesNothingThatItWrote(t *testing.T) {
	testkit.KnownLimit(t, `bytes that it wrote`, "a program that closes with bytes unread can lose what its own kernel had not yet sent")
	c, app, p := paired(t)
	ft.Send(t, p.Down(), "hello")
	ft.Expect(t, c, "h")
	var sent int
	for sent == 0 {
		testkit.Check(t, c.SetDeadline(time.Now().Add(200*time.Millisecond)))
		sent, _ = c.Write(make([]byte, 16<<20))
	}
	arrived := app.Queued()
	c.Close()
	if n, _ := io.Copy(io.Discard, app); n == 0 || n < int64(arrived) || n > int64(sent) {
		t.Errorf("the client's own kernel had %d bytes, and gave %d", arrived, n)
	} else if n != int64(sent) {
		t.Errorf("%d came of the %d bytes that it wrote", n, sent)
	}
}
