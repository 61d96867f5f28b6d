package client_test

import (
	"bytes"
	"context"
	"io"
	"os"
	"testing"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

// A stumbling stream has no room for the word "tail" at first, and says so when it is told to.
type stumbling struct {
	*client.Conn
	told chan bool
}

func (s stumbling) Write(p []byte) (int, error) {
	if bytes.HasSuffix(p, []byte("tail")) && <-s.told {
		return 0, os.ErrDeadlineExceeded
	}
	return s.Conn.Write(p)
}

func TestTheEndOfALongUploadPrecedesItsProgramsResetWithNoStandby(t *testing.T) {
	testkit.Slow(t)
	withNoStandby(t, client.Config{}, func(c *client.Client) {
		near, far := pipe(t, c)
		stream, accepted := stumbling{near, make(chan bool, 1)}, make(chan *front.Conn, 1)
		program := ft.Dial(t, ft.Serve(t, func(ctx context.Context, app *front.Conn) { accepted <- app; front.Splice(ctx, app, stream) }))
		app := testkit.Receive(t, accepted)
		testkit.Check(t, far.SetDeadline(time.Now().Add(testkit.Patience)))
		go func() { _, _ = program.Write(make([]byte, 300_000)) }()
		testkit.Must(io.CopyN(io.Discard, far, 300_000))
		ft.Send(t, far, "hello")
		ft.Expect(t, program, "h")
		ft.Send(t, program, "tail")
		resetOnceAcknowledged(program)
		testkit.Eventually(t, "the reset", func() bool { p, _ := app.Progress(); return p.Closed })
		stream.told <- true
		close(stream.told)
		ft.Expect(t, far, "tail")
	})
}

func TestAStreamIsReleasedWithNoStandby(t *testing.T) {
	testkit.Slow(t)
	withNoStandby(t, client.Config{}, func(c *client.Client) {
		near, far := pipe(t, c)
		ft.Send(t, near, "request")
		ft.Expect(t, far, "request")
		testkit.Eventually(t, "the release", near.Release)
	})
}
