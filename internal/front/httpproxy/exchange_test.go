package httpproxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"syscall"
	"testing"
	"time"

	"golang.org/x/time/rate"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

const done = "HTTP/1.1 204 Done\r\n\r\n"

func listen(t *testing.T) net.Listener {
	l := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	t.Cleanup(func() { l.Close() })
	return l
}

// accept returns the next connection to l.
func accept(t *testing.T, l net.Listener) net.Conn {
	testkit.Check(t, l.(*net.TCPListener).SetDeadline(time.Now().Add(time.Minute)))
	c, err := l.Accept()
	testkit.Check(t, err)
	t.Cleanup(func() { c.Close() })
	testkit.Check(t, c.SetDeadline(time.Now().Add(time.Minute)))
	return c
}

// reply reads a request's head, and answers it.
func reply(t *testing.T, server net.Conn, answer string) {
	_, err := http.ReadRequest(bufio.NewReader(server))
	testkit.Check(t, err)
	ft.Send(t, server, answer)
}

func get(l net.Listener) string { return fmt.Sprint("GET http://", l.Addr(), "/ HTTP/1.1\r\n\r\n") }

func TestARequestIsNeverTakenForABodyThatWasLeftOut(t *testing.T) {
	for _, answer := range []string{done, crlf("HTTP/1.1 204 Done|Connection: close||")} {
		l, c := listen(t), ft.Dial(t, start(t, ""))
		ft.Send(t, c, crlf(fmt.Sprint("PUT http://", l.Addr(), "/ HTTP/1.1|Expect: 100-continue|Content-Length: 1000||")))
		server := accept(t, l)
		reply(t, server, answer)
		ft.Expect(t, c, answer)
		ft.Send(t, c, get(listen(t)))
		if n, _ := server.Read(make([]byte, 1)); n > 0 {
			t.Errorf("after %q the server got another site's request", answer)
		}
	}
}

// A kept stream could meet the server's limit on idle connections in any stall.
func TestEachRequestHasAStreamOfItsOwn(t *testing.T) {
	testkit.Slow(t)
	l, c := listen(t), ft.Dial(t, start(t, ""))
	for range 5 {
		ft.Send(t, c, get(l))
		reply(t, accept(t, l), done)
		ft.Expect(t, c, done)
		time.Sleep(200 * time.Millisecond)
	}
}

// releasing is a network whose streams, like a tunnel's, can be released.
type releasing struct {
	front.Direct
	released chan bool
}

type releasable struct {
	front.Stream
	released chan bool
}

func (n releasing) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	stream, err := n.Direct.Dial(ctx, to)
	return releasable{stream, n.released}, err
}

func (releasable) Interrupt()             {}
func (releasable) Reject()                {}
func (s releasable) Abandon(uint64) error { return s.Abort() }
func (s releasable) Release() bool        { s.released <- true; return s.Abort() == nil }

func TestBeyondItsRateTheProxyLeavesNoPortRestingAtTheExit(t *testing.T) {
	network := releasing{released: make(chan bool, 2)}
	s := &Server{Network: network}
	s.once.Do(func() { s.closes = rate.NewLimiter(0, 1) })
	l, port := listen(t), ft.Serve(t, s.Serve)
	for _, clean := range []bool{true, false} {
		c := ft.Dial(t, port)
		ft.Send(t, c, get(l))
		server := accept(t, l)
		reply(t, server, done)
		ft.Expect(t, c, done)
		if _, err := io.ReadAll(server); (err == nil) != clean {
			t.Errorf("the server's connection ended with %v", err)
		}
	}
	testkit.Receive(t, network.released)
}

// postBeyondTheRate returns how the server's connection ends, once it has answered.
func postBeyondTheRate(t *testing.T) error {
	s := &Server{Network: releasing{released: make(chan bool, 1)}}
	s.once.Do(func() { s.closes = rate.NewLimiter(0, 0) })
	l, c := listen(t), ft.Dial(t, ft.Serve(t, s.Serve))
	ft.Send(t, c, crlf(fmt.Sprint("POST http://", l.Addr(), "/ HTTP/1.1|Content-Length: 4||")))
	server := accept(t, l)
	reply(t, server, "")
	ft.Send(t, c, "body")
	ft.Expect(t, server, "body")
	ft.Send(t, server, done)
	ft.Expect(t, c, done)
	_, err := io.ReadAll(server)
	return err
}

func TestAnUploadThatWasAcceptedIsNeverFollowedByAReset(t *testing.T) {
	if err := postBeyondTheRate(t); errors.Is(err, syscall.ECONNRESET) {
		t.Error("a server that had yet to read the upload would have lost it")
	}
}

func TestAFloodOfUploadsLeavesNoPortRestingAtTheExit(t *testing.T) {
	testkit.KnownIssue(t, `the first to close`, "beyond about 200 plain HTTP uploads a second to one server, the proxy answers 502, since each leaves a port resting at the exit")
	if postBeyondTheRate(t) == nil {
		t.Error("the proxy was the first to close")
	}
}

// At close, curl would stop sending and report success.
func TestAServerThatHasAskedForTheBodyDoesNotDeclineIt(t *testing.T) {
	const asked = "HTTP/1.1 100 Continue\r\n\r\n"
	l, c := listen(t), ft.Dial(t, start(t, ""))
	ft.Send(t, c, crlf(fmt.Sprint("PUT http://", l.Addr(), "/ HTTP/1.1|Expect: 100-continue|Content-Length: 4||")))
	server := accept(t, l)
	reply(t, server, asked+crlf("HTTP/1.1 204 Done|Connection: close||"))
	ft.Expect(t, c, asked+done)
	ft.Send(t, c, "body")
	ft.Expect(t, server, "body")
}
