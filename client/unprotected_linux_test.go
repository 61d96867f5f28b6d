package client_test

import (
	"bytes"
	"context"
	"errors"
	"io"
	"net"
	"os"
	"syscall"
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

// closeOnAFullSocket closes a stream whose exit has the whole upload, and whose destination has room for little of it.
func closeOnAFullSocket(t *testing.T, c *client.Client, size int) (*client.Conn, net.Conn) {
	config := net.ListenConfig{Control: func(_, _ string, raw syscall.RawConn) error {
		return raw.Control(func(fd uintptr) { _ = syscall.SetsockoptInt(int(fd), syscall.SOL_SOCKET, syscall.SO_RCVBUF, 4096) })
	}}
	l := testkit.Must(config.Listen(t.Context(), "tcp", "127.0.0.1:0"))
	defer l.Close()
	near := testkit.Must(c.DialContext(t.Context(), "tcp", l.Addr().String())).(*client.Conn)
	far := testkit.Must(l.Accept())
	t.Cleanup(func() { far.Close() })
	testkit.Must(near.Write(make([]byte, size)))
	testkit.Check(t, near.Close())
	testkit.Eventually(t, "the exit has it all", func() bool { return near.Passed() == uint64(size) })
	return near, far
}

func TestAClosedStreamThatIsNeverReadIsGivenUpWithNoStandby(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	withNoStandby(t, client.Config{}, func(c *client.Client) {
		near, _ := closeOnAFullSocket(t, c, 100_000)
		testkit.Eventually(t, "it is given up", near.OutwaitOrphan)
		testkit.Receive(t, near.Done())
		if reset, ok := errors.AsType[*client.ResetError](near.Err()); !ok || reset.Reason != "timeout" {
			t.Errorf("it ended with %v", near.Err())
		}
	})
}

func TestAClosedStreamThatIsReadSlowlyIsNotGivenUpWithNoStandby(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	withNoStandby(t, client.Config{}, func(c *client.Client) {
		const size, step = 100_000, 20_000
		near, far := closeOnAFullSocket(t, c, size)
		for read := step; read <= 2*step; read += step {
			before := near.RestartOrphan()
			testkit.Must(io.CopyN(io.Discard, far, step))
			testkit.Eventually(t, "the exit tells of it", func() bool { n, _ := near.Headway(); return n > before })
			if near.OutwaitOrphan() {
				t.Fatalf("it was given up with %d bytes read", read)
			}
		}
		if n, err := io.Copy(io.Discard, far); n != size-2*step || err != nil {
			t.Errorf("the last %d bytes ended with %v", n, err)
		}
	})
}
