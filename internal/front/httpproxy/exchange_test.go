package httpproxy

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"os"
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
	s.once.Do(func() { s.closes.afterFetches = rate.NewLimiter(0, 1) })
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

// startFlooded starts a proxy that is beyond both its rates of closing.
func startFlooded(t *testing.T, trial, life time.Duration) uint16 {
	s := &Server{Network: releasing{released: make(chan bool, 1)}}
	s.once.Do(func() { s.closes = closes{rate.NewLimiter(0, 0), rate.NewLimiter(0, 0), trial, time.Hour, life} })
	return ft.Serve(t, s.Serve)
}

// upload makes a POST whose body follows its head, and returns the server's connection, which is a new one if server is nil.
func upload(t *testing.T, c net.Conn, l net.Listener, server net.Conn, answer string) net.Conn {
	ft.Send(t, c, crlf(fmt.Sprint("POST http://", l.Addr(), "/ HTTP/1.1|Content-Length: 4||")))
	if server == nil {
		server = accept(t, l)
	}
	reply(t, server, "")
	ft.Send(t, c, "body")
	ft.Expect(t, server, "body")
	ft.Send(t, server, answer)
	ft.Expect(t, c, answer)
	return server
}

func TestAnUploadThatWasAnsweredIsNeverFollowedByAReset(t *testing.T) {
	for _, answer := range []string{done, crlf("HTTP/1.1 303 See Other|Content-Length: 0||")} {
		c := ft.Dial(t, startFlooded(t, 0, time.Hour))
		server := upload(t, c, listen(t), nil, answer)
		c.Close()
		if _, err := io.ReadAll(server); errors.Is(err, syscall.ECONNRESET) {
			t.Errorf("after %q, a server that had yet to read the upload would have lost it", answer)
		}
	}
}

func TestAFloodOfUploadsSharesAStreamAndNoneIsRepeated(t *testing.T) {
	l, c := listen(t), ft.Dial(t, startFlooded(t, 0, time.Hour))
	var server net.Conn
	for _, answer := range []string{done, done, done, ""} {
		server = upload(t, c, l, server, answer)
	}
	server.Close()
	if got, err := io.ReadAll(c); len(got) > 0 || os.IsTimeout(err) {
		t.Errorf("a stale connection ended with %q, %v", got, err)
	}
}

func TestAFloodOfUploadsToTwoServersKeepsAStreamToEach(t *testing.T) {
	first, second, c := listen(t), listen(t), ft.Dial(t, startFlooded(t, 0, time.Hour))
	var a, b net.Conn
	for range 3 {
		a, b = upload(t, c, first, a, done), upload(t, c, second, b, done)
	}
}

// An abandoning network tells how many bytes its stream was said to have lost.
type abandoning struct {
	front.Direct
	releasable
	lost chan uint64
}

func (n abandoning) Dial(ctx context.Context, to dest.Addr) (_ front.Stream, err error) {
	n.Stream, err = n.Direct.Dial(ctx, to)
	return n, err
}

func (n abandoning) Abandon(lost uint64) error { n.lost <- lost; return n.Abort() }

func TestChunksThatAreTakenOffAreNotCountedAsLost(t *testing.T) {
	network := abandoning{lost: make(chan uint64, 1)}
	l, c := listen(t), ft.Dial(t, ft.Serve(t, (&Server{Network: network}).Serve))
	ft.Send(t, c, crlf(fmt.Sprint("GET http://", l.Addr(), "/ HTTP/1.0||")))
	server := accept(t, l)
	reply(t, server, crlf("HTTP/1.1 200 OK|Transfer-Encoding: chunked||4|half|"))
	server.Close()
	_, _ = io.ReadAll(c)
	if lost := testkit.Receive(t, network.lost); lost != 0 {
		t.Errorf("the program has all that came, yet %d bytes count as lost", lost)
	}
}

func TestAKeptStreamTakesNoRequestAfterItsLife(t *testing.T) {
	l, c := listen(t), ft.Dial(t, startFlooded(t, 0, 0))
	first := upload(t, c, l, nil, done)
	upload(t, c, l, nil, done)
	testkit.Must(io.ReadAll(first))
}

func TestAServerThatMayCloseUnannouncedGetsANewStream(t *testing.T) {
	l, c := listen(t), ft.Dial(t, startFlooded(t, time.Hour, time.Hour))
	for range 3 {
		upload(t, c, l, nil, done)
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
