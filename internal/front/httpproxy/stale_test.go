package httpproxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
	"sync/atomic"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/client"
	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/sys/sockerr"
)

// A staleNetwork is also its first stream. Once that is down, it delivers nothing, and ends in reset.
type staleNetwork struct {
	front.Stream
	down      atomic.Bool
	written   atomic.Uint64 // before that
	swallowed chan struct{} // closed by the exclamation mark that ends a request
	reset     client.ResetError
}

func (n *staleNetwork) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	stream, err := front.Direct{}.Dial(ctx, to)
	if n.down.Load() {
		return stream, err
	}
	n.Stream = stream
	return n, err
}

func (*staleNetwork) Associate(context.Context, front.Receiver) (front.Association, error) {
	return nil, net.ErrClosed
}

func (n *staleNetwork) Write(p []byte) (int, error) {
	if !n.down.Load() {
		n.written.Add(uint64(len(p)))
		return n.Stream.Write(p)
	}
	if bytes.ContainsRune(p, '!') {
		close(n.swallowed)
	}
	return len(p), nil
}

func (n *staleNetwork) WaitDelivered(context.Context) error {
	reset := n.reset
	reset.UpDelivered += n.written.Load()
	return &reset
}

// postOnAStaleStream sends a request on a kept stream, which its server then closes.
func postOnAStaleStream(t *testing.T, reset client.ResetError, rest string, linger int) (net.Conn, net.Listener) {
	network := &staleNetwork{reset: reset, swallowed: make(chan struct{})}
	s := &Server{Network: network}
	s.once.Do(func() { s.closes = closes{afterUploads: rate.NewLimiter(0, 0), idle: time.Hour, life: time.Hour} })
	l, c := listen(t), ft.Dial(t, ft.Serve(t, s.Serve))
	server := upload(t, c, l, nil, done)
	network.down.Store(true)
	ft.Send(t, c, crlf(fmt.Sprint("POST http://", l.Addr(), "/ HTTP/1.1|", rest)))
	testkit.Receive(t, network.swallowed)
	testkit.Check(t, server.(*net.TCPConn).SetLinger(linger))
	server.Close()
	return c, l
}

func TestARequestThatAServerMayHaveSeenIsNotRepeated(t *testing.T) {
	for _, end := range []struct {
		reset  client.ResetError
		linger int
	}{
		{client.ResetError{Reason: "destination_reset", Reset: report.Reset{UpDelivered: 1}}, -1},
		{client.ResetError{Reason: "destination_reset"}, 0},  // a reset acknowledges nothing
		{client.ResetError{Reason: "destination_reset"}, -1}, // and a server may read behind its FIN
		{client.ResetError{Reason: "failover"}, -1},
	} {
		c, _ := postOnAStaleStream(t, end.reset, "Content-Length: 4||end!", end.linger)
		if got, err := io.ReadAll(c); len(got) > 0 || os.IsTimeout(err) {
			t.Errorf("after %+v, the program's connection ended with %q, %v", end, got, err)
		}
	}
}

func TestARequestThatMissedItsKeptStreamTakesANewOne(t *testing.T) {
	testkit.KnownIssue(t, `it got no answer`, "in a flood of plain HTTP uploads, an outage that outlasts the server's idle limit resets those under way")
	c, l := postOnAStaleStream(t, client.ResetError{Reason: "destination_reset", Reset: report.Reset{UpExact: true}}, "Content-Length: 4||end!", -1)
	go http.Serve(l, http.HandlerFunc(func(_ http.ResponseWriter, r *http.Request) { _, _ = io.Copy(io.Discard, r.Body) })) //nolint:errcheck // it ends with l
	answer, err := http.ReadResponse(bufio.NewReader(c), nil)
	switch {
	case err == nil:
		defer answer.Body.Close()
		if answer.StatusCode != http.StatusOK {
			t.Errorf("it was told %s", answer.Status)
		}
	case errors.Is(err, sockerr.ConnReset):
		t.Error("it got no answer, but a reset")
	default:
		t.Error("it was not even reset, and so would not try again:", err)
	}
}
