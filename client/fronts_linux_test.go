package client_test

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"sync/atomic"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/proxy"
)

// A proxied is the proxy port in front of a real Client.
type proxied struct {
	*client.Client
	t      *testing.T
	port   uint16
	resets resets
	stop   func() // as SIGTERM does
}

func startProxy(t *testing.T) *proxied {
	t.Parallel()
	return startLoneProxy(t)
}

// startLoneProxy is for a test that moves megabytes, which would starve those beside it.
func startLoneProxy(t *testing.T) *proxied {
	return startProxyWith(t, func(_ *net.TCPListener, tunnel front.Network) front.Network { return tunnel })
}

func startProxyWith(t *testing.T, prepare func(*net.TCPListener, front.Network) front.Network) *proxied {
	p := &proxied{t: t, resets: newResets()}
	p.Client = start(t, client.Config{OnEvent: p.resets.add})
	l := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	ctx, cancel := context.WithCancel(t.Context())
	var served sync.WaitGroup
	network := prepare(l, front.Tunnel{Client: p.Client})
	served.Go(func() { front.Serve(ctx, l, proxy.Handler(network, "", nil)) })
	p.port, p.stop = l.Addr().(*net.TCPAddr).AddrPort().Port(), func() { cancel(); served.Wait(); p.Close() }
	t.Cleanup(p.stop)
	return p
}

// connect returns a program's connection to a new destination.
func (p *proxied) connect(destination func(*net.TCPConn)) *net.TCPConn {
	c := ft.Dial(p.t, p.port)
	ft.Send(p.t, c, "CONNECT "+serve(p.t, destination)+" HTTP/1.1\r\n\r\n")
	ft.Expect(p.t, c, "HTTP/1.1 200 Connection established\r\n\r\n")
	return c
}

// request is connect for plain HTTP. The destination has read the head.
func (p *proxied) request(fields string, destination func(*net.TCPConn)) *net.TCPConn {
	host := serve(p.t, func(c *net.TCPConn) {
		for head, b := "", []byte{0}; !strings.HasSuffix(head, "\r\n\r\n"); head += string(b) {
			if _, err := c.Read(b); err != nil {
				return
			}
		}
		destination(c)
	})
	c := ft.Dial(p.t, p.port)
	ft.Send(p.t, c, "PUT http://"+host+"/ HTTP/1.1\r\n"+fields+"\r\n\r\n")
	return c
}

// ways are the two that copy differently. Each sends a body of the given length.
var ways = map[string]func(p *proxied, length int, destination func(*net.TCPConn)) *net.TCPConn{
	"splice": func(p *proxied, _ int, destination func(*net.TCPConn)) *net.TCPConn { return p.connect(destination) },
	"plain HTTP": func(p *proxied, length int, destination func(*net.TCPConn)) *net.TCPConn {
		return p.request(fmt.Sprint("Connection: close\r\nContent-Length: ", length), destination)
	},
}

// reply is a response whose head the proxy passes on unchanged.
func reply(length, sent int) []byte {
	return append(fmt.Appendf(nil, "HTTP/1.1 200 OK\r\nContent-Length: %d\r\nConnection: close\r\n\r\n", length), random(1, sent)...)
}

// earlyReply is reply for a request whose body is still to come.
func earlyReply(length, sent int) []byte {
	return bytes.Replace(reply(length, sent), []byte("Connection: close\r\n"), nil, 1)
}

func control(c syscall.Conn, f func(fd int)) {
	_ = testkit.Must(c.SyscallConn()).Control(func(fd uintptr) { f(int(fd)) })
}

// resetOnceAcknowledged resets c when its peer has all that was written, and any FIN.
func resetOnceAcknowledged(c *net.TCPConn) {
	awaitAcknowledgement(c)
	_ = c.SetLinger(0)
	c.Close()
}

func awaitAcknowledgement(c *net.TCPConn) {
	for queued := 1; queued > 0; time.Sleep(time.Millisecond) {
		queued = 0
		control(c, func(fd int) { queued, _ = unix.IoctlGetInt(fd, unix.SIOCOUTQ) })
	}
}

// replyAndCutTheUpload returns a destination that resets once its reply is acknowledged and the upload has begun.
// The reply must be more than the sockets hold. A program that shrank its buffer instead would drop segments, and
// then miss the opening of our window.
func replyAndCutTheUpload(reply []byte) func(*net.TCPConn) {
	return func(c *net.TCPConn) {
		_, _ = c.Write(reply)
		awaitAcknowledgement(c)
		_, _ = c.Read(make([]byte, 1))
		resetOnceAcknowledged(c)
	}
}

func flood(c net.Conn) (err error) {
	for chunk := make([]byte, 256<<10); err == nil; {
		_, err = c.Write(chunk)
	}
	return err
}

// writeMebibytes gives each its own deadline, so that only a write that is stuck times out.
func writeMebibytes(c net.Conn, n int) (err error) {
	for piece := make([]byte, 1<<20); err == nil && n > 0; n-- {
		_ = c.SetDeadline(time.Now().Add(ft.Timeout))
		_, err = c.Write(piece)
	}
	return err
}

// The reset is what a kernel sends for a closed socket that it has forgotten.
func TestAClosedUploadIsDeliveredThoughAResetFollows(t *testing.T) {
	testkit.Slow(t)
	for name, open := range ways {
		t.Run(name, func(t *testing.T) {
			p, upload := startProxy(t), random(2, 300<<10)
			got := make(chan []byte, 1)
			c := open(p, len(upload), func(c *net.TCPConn) {
				time.Sleep(2 * time.Second) // busy, so that most of the upload waits in the tunnel
				if b, err := io.ReadAll(c); err == nil {
					got <- b
				}
			})
			testkit.Must(c.Write(upload))
			testkit.Check(t, c.CloseWrite())
			resetOnceAcknowledged(c)
			if b := testkit.Receive(t, got); !bytes.Equal(b, upload) {
				t.Errorf("the destination read %d bytes", len(b))
			}
		})
	}
}

// A kernel resets when its program closes with bytes unread, such as TLS session tickets.
func TestAMessageArrivesThoughItsProgramLeftAGreetingUnread(t *testing.T) {
	p, message := startProxy(t), make([]byte, 2000)
	for range 20 {
		got := make(chan int, 1)
		c := p.connect(func(c *net.TCPConn) {
			_, _ = io.WriteString(c, "hello")
			b, err := io.ReadAll(c)
			if err == nil {
				t.Error("the destination saw a clean end")
			}
			got <- len(b)
		})
		ft.Expect(t, c, "h")
		testkit.Must(c.Write(message))
		c.Close()
		if n := testkit.Receive(t, got); n != len(message) {
			t.Fatalf("%d of %d bytes arrived", n, len(message))
		}
	}
}

func TestAStopStatesWhatEachProgramGot(t *testing.T) {
	testkit.Slow(t)
	for name, open := range ways {
		for _, finished := range []bool{false, true} {
			t.Run(fmt.Sprint(name, " finished ", finished), func(t *testing.T) {
				const size = 450 << 10
				p := startProxy(t)
				c := open(p, 0, func(c *net.TCPConn) {
					if _, _ = c.Write(reply(size, size)); finished {
						_ = c.CloseWrite()
					}
				})
				if testkit.Check(t, c.SetReadBuffer(32<<10)); finished {
					testkit.Check(t, c.CloseWrite())
				}
				testkit.Eventually(t, "the download arrives", func() bool { return p.Status().BytesReceived > size })
				p.stop()
				got, err := io.ReadAll(c)
				if e := testkit.Receive(t, p.resets); err == nil || e.Reason != "closed" || e.DownDelivered != uint64(len(got)) {
					t.Errorf("the program read %d bytes and %v; the event says %s, %+v", len(got), err, e.Reason, *e.Reset)
				}
				p.resets.expectNone(t)
			})
		}
	}
}

// A fullTunnel's streams take nothing until full ends. Real ones would first take megabytes,
// which is more than a busy machine delivers in a stop's grace.
type fullTunnel struct {
	front.Network
	full context.Context
}

type fullConn struct {
	*client.Conn
	full context.Context
}

func (n fullTunnel) Dial(ctx context.Context, to dest.Addr) (front.Stream, error) {
	return fullConn{testkit.Must(n.Network.Dial(ctx, to)).(*client.Conn), n.full}, nil
}

func (c fullConn) Write(p []byte) (int, error) {
	<-c.full.Done()
	return c.Conn.Write(p)
}

func TestAStopLetsAQueuedUploadFinish(t *testing.T) {
	testkit.Slow(t)
	full, makeRoom := context.WithCancel(t.Context())
	defer makeRoom()
	p := startProxyWith(t, func(l *net.TCPListener, tunnel front.Network) front.Network {
		control(l, func(fd int) { testkit.Check(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVBUF, 8<<10)) })
		return fullTunnel{tunnel, full}
	})
	got, size := make(chan error, 2), make(chan int64, 1)
	c := p.connect(func(c *net.TCPConn) {
		got <- nil
		n, err := io.Copy(io.Discard, c)
		if want := <-size; err == nil && n != want {
			err = fmt.Errorf("it read %d of %d bytes", n, want)
		}
		got <- err
	})
	testkit.Check(t, errors.Join(testkit.Receive(t, got), c.SetWriteBuffer(8<<10)))
	var sent int64
	for n := 1; n > 0; sent += int64(n) { // until every buffer is full, so that the FIN cannot pass
		_ = c.SetWriteDeadline(time.Now().Add(time.Second))
		n, _ = c.Write(make([]byte, 64<<10))
	}
	size <- sent
	testkit.Check(t, c.CloseWrite())
	time.AfterFunc(200*time.Millisecond, makeRoom)
	began := time.Now()
	p.stop()
	if err := testkit.Receive(t, got); err != nil {
		t.Errorf("%v after the stop: %v", time.Since(began), err)
	}
}

func TestAStopCorrectsAnOffsetThatItMakesFalse(t *testing.T) {
	testkit.Slow(t)
	p := startProxy(t)
	c := p.connect(func(c *net.TCPConn) { _, _ = c.Write(make([]byte, 450<<10)); resetOnceAcknowledged(c) })
	testkit.Check(t, c.SetReadBuffer(32<<10))
	testkit.Receive(t, p.resets)
	p.stop()
	got, _ := io.ReadAll(c)
	if e := testkit.Receive(t, p.resets); e.DownDelivered != uint64(len(got)) {
		t.Errorf("the program read %d bytes; the event says %+v", len(got), *e.Reset)
	}
}

func TestAProgramBlockedInAWriteGetsWhatArrivedBeforeTheCut(t *testing.T) {
	for name, open := range ways {
		t.Run(name, func(t *testing.T) {
			p, want := startLoneProxy(t), earlyReply(1<<20, 450<<10)
			destination := replyAndCutTheUpload(want)
			c := open(p, 1<<30, destination)
			testkit.Check(t, writeMebibytes(c, 64))
			if got, err := io.ReadAll(c); !bytes.Equal(got, want) || !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("read %d of %d bytes, and then %v", len(got), len(want), err)
			}
		})
	}
}

func TestASlowReaderThatWritesToACutStreamGetsWhatArrived(t *testing.T) {
	testkit.Long(t)
	p, want := startProxy(t), random(3, 450<<10)
	c := p.connect(func(c *net.TCPConn) { _, _ = c.Write(want); resetOnceAcknowledged(c) })
	testkit.Check(t, errors.Join(c.SetReadBuffer(32<<10), c.SetDeadline(time.Now().Add(3*time.Minute))))
	testkit.Receive(t, p.resets)
	var got bytes.Buffer
	for range 70 { // which is longer than a program that reads nothing is given
		ft.Send(t, c, "heartbeat")
		_, err := io.CopyN(&got, c, 3<<10)
		testkit.Check(t, err)
		time.Sleep(time.Second)
	}
	if _, err := got.ReadFrom(c); !bytes.Equal(got.Bytes(), want) || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read %d of %d bytes, and then %v", got.Len(), len(want), err)
	}
}

func TestAProgramThatOnlyWritesLearnsOfTheCut(t *testing.T) {
	testkit.Slow(t)
	for name, open := range ways {
		t.Run(name, func(t *testing.T) {
			destination := replyAndCutTheUpload(reply(1<<20, 450<<10))
			c := open(startLoneProxy(t), 1<<40, destination)
			if err := writeMebibytes(c, 1<<10); !errors.Is(err, syscall.ECONNRESET) && !errors.Is(err, syscall.EPIPE) {
				t.Errorf("its write ended with %v", err)
			}
		})
	}
}

func TestAnAbortedUploadThatIsStalledIsReset(t *testing.T) {
	testkit.Slow(t)
	for name, open := range ways {
		t.Run(name, func(t *testing.T) {
			p := startProxy(t)
			c := open(p, 1<<40, func(*net.TCPConn) {})
			_ = c.SetWriteDeadline(time.Now().Add(2 * time.Second))
			_ = flood(c)
			_ = c.SetLinger(0)
			c.Close()
			if e := testkit.Receive(t, p.resets); e.Reason != "aborted" {
				t.Errorf("the reason is %s", e.Reason)
			}
		})
	}
}

func TestAnUploadGoesOnAfterAnEarlyAnswer(t *testing.T) {
	const size = 8 << 20
	got := make(chan error, 1)
	c := startLoneProxy(t).request(fmt.Sprint("Content-Length: ", size), func(c *net.TCPConn) {
		_, _ = c.Write(reply(2, 2))
		_, err := io.CopyN(io.Discard, c, size)
		got <- err
	})
	_, err := c.Write(make([]byte, size))
	testkit.Check(t, errors.Join(err, testkit.Receive(t, got)))
}

func TestAnUploadThatIsAcceptedAndThenCutFails(t *testing.T) {
	c := startProxy(t).request("Content-Length: 100000000", func(c *net.TCPConn) { _, _ = c.Write(reply(2, 2)); resetOnceAcknowledged(c) })
	testkit.Eventually(t, "a write is refused", func() bool { // too slowly to send it all
		_, err := c.Write(make([]byte, 8<<10))
		return errors.Is(err, syscall.ECONNRESET) || errors.Is(err, syscall.EPIPE)
	})
}

func TestASmallUploadThatIsAcceptedAndThenCutDoesNotEndCleanly(t *testing.T) {
	const size = 300 << 10 // which the tunnel takes at once
	c := startProxy(t).request(fmt.Sprint("Connection: close\r\nContent-Length: ", size), func(c *net.TCPConn) {
		time.Sleep(300 * time.Millisecond)
		_, _ = c.Write(reply(2, 2))
		time.Sleep(300 * time.Millisecond)
		resetOnceAcknowledged(c)
	})
	_, err := c.Write(make([]byte, size))
	if got, readErr := io.ReadAll(c); err == nil && readErr == nil {
		t.Errorf("it ended cleanly, after %q", got)
	}
}

func TestAnEarlyAnswerOnAKeptConnectionDoesNotHideACutUpload(t *testing.T) {
	testkit.Slow(t)
	const size = 300 << 10
	c := startProxy(t).request(fmt.Sprint("Content-Length: ", size), func(c *net.TCPConn) {
		_, _ = c.Write(reply(2, 2))
		time.Sleep(time.Second)
		resetOnceAcknowledged(c)
	})
	in := bufio.NewReader(c)
	resp, err := http.ReadResponse(in, nil)
	testkit.Check(t, errors.Join(err, resp.Body.Close()))
	if resp.Close {
		t.Error("the answer says that the connection will close, at which curl stops sending")
	}
	_, err = c.Write(make([]byte, size))
	if _, readErr := io.ReadAll(in); err == nil && readErr == nil {
		t.Error("it ended cleanly")
	}
}

func TestACutUploadThatTheProxyHadWholeResetsAKeptConnection(t *testing.T) {
	t.Run("idle", func(t *testing.T) { cutBehind(t, func(*net.TCPConn) error { return nil }) })
	t.Run("half-closed", func(t *testing.T) { cutBehind(t, (*net.TCPConn).CloseWrite) })
}

func cutBehind(t *testing.T, then func(*net.TCPConn) error) {
	const size = 300 << 10
	written := make(chan struct{})
	c := startProxy(t).request(fmt.Sprint("Content-Length: ", size), func(c *net.TCPConn) {
		<-written
		time.Sleep(300 * time.Millisecond)
		_, _ = c.Write(reply(2, 2))
		time.Sleep(300 * time.Millisecond)
		resetOnceAcknowledged(c)
	})
	testkit.Must(c.Write(make([]byte, size)))
	close(written)
	ft.Expect(t, c, string(earlyReply(2, 2)))
	_ = then(c) // the reset may have come already
	if got, err := io.ReadAll(c); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it ended with %v, after %q", err, got)
	}
}

// closeAfterAnUpload sends an upload that destination answers, and then a last request.
func closeAfterAnUpload(p *proxied, size int, destination func(*net.TCPConn)) *net.TCPConn {
	const answer = "HTTP/1.1 204 Done\r\n\r\n"
	c := p.request(fmt.Sprint("Content-Length: ", size), func(c *net.TCPConn) {
		destination(c)
		_, _ = io.WriteString(c, answer)
		<-p.t.Context().Done()
	})
	testkit.Must(c.Write(make([]byte, size)))
	ft.Expect(p.t, c, answer)
	ft.Send(p.t, c, "GET http://"+serve(p.t, func(c *net.TCPConn) { _, _ = io.WriteString(c, answer) })+"/ HTTP/1.0\r\n\r\n")
	ft.Expect(p.t, c, "HTTP/1.1 204 Done\r\nConnection: close\r\n\r\n")
	return c
}

func TestAStopThatCutsAnEarlierUploadEndsNoConnectionCleanly(t *testing.T) {
	testkit.Slow(t)
	p := startProxy(t)
	c := closeAfterAnUpload(p, 300<<10, func(*net.TCPConn) {})
	p.stop()
	if _, err := io.ReadAll(c); !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("it ended with %v", err)
	}
}

func TestAConnectionEndsThoughAnEarlierServerHasVanished(t *testing.T) {
	testkit.Long(t)
	c := closeAfterAnUpload(startProxy(t), 5, func(c *net.TCPConn) {
		_, _ = io.CopyN(io.Discard, c, 5)
		control(c, func(fd int) {
			dropAll := unix.SockFprog{Len: 1, Filter: &unix.SockFilter{Code: unix.BPF_RET}}
			_ = unix.SetsockoptSockFprog(fd, unix.SOL_SOCKET, unix.SO_ATTACH_FILTER, &dropAll)
		})
	})
	_, err := io.ReadAll(c)
	testkit.Check(t, err)
}

func TestTheNextRequestDoesNotWaitForAnUploadsEnd(t *testing.T) {
	const size, answer = 300 << 10, "HTTP/1.1 204 Done\r\n\r\n"
	c := startProxy(t).request(fmt.Sprint("Content-Length: ", size), func(c *net.TCPConn) {
		_, _ = io.WriteString(c, answer)
		<-t.Context().Done() // with its window shut
	})
	testkit.Must(c.Write(make([]byte, size)))
	ft.Expect(t, c, answer)
	ft.Send(t, c, "GET http://"+serve(t, func(c *net.TCPConn) { _, _ = io.WriteString(c, answer) })+"/ HTTP/1.1\r\n\r\n")
	ft.Expect(t, c, answer)
}

// At Connection: close, curl stops sending and reports success.
// cutUnderAnAnswer returns a kept connection whose first upload is cut while its program leaves the second answer unread.
func cutUnderAnAnswer(p *proxied, fields string, answer []byte) *net.TCPConn {
	cut := make(chan struct{})
	c := p.request("Content-Length: 300000", func(c *net.TCPConn) {
		_ = c.SetReadBuffer(4 << 10)
		_, _ = c.Write(earlyReply(0, 0))
		<-cut
		_ = c.SetLinger(0)
		c.Close()
	})
	testkit.Check(p.t, c.SetReadBuffer(64<<10))
	testkit.Must(c.Write(make([]byte, 300000)))
	ft.Expect(p.t, c, string(earlyReply(0, 0)))
	ft.Send(p.t, c, "GET http://"+serve(p.t, func(c *net.TCPConn) { _, _ = c.Write(answer) })+"/ HTTP/1.1\r\n"+fields+"\r\n")
	testkit.Eventually(p.t, "the answer arrives", func() bool { return p.Status().BytesReceived > uint64(min(len(answer), 300<<10)) })
	close(cut)
	testkit.Receive(p.t, p.resets)
	time.Sleep(500 * time.Millisecond)
	return c
}

func TestACutUploadTakesNothingFromALaterAnswer(t *testing.T) {
	testkit.Slow(t)
	for name, size := range map[string]int{"being passed on": 8 << 20, "in the socket": 300 << 10} {
		t.Run(name, func(t *testing.T) {
			want := earlyReply(size, size)
			got, err := io.ReadAll(cutUnderAnAnswer(startLoneProxy(t), "", want))
			if !bytes.Equal(got, want) || !errors.Is(err, syscall.ECONNRESET) {
				t.Errorf("the program read %d of %d bytes, and then %v", len(got), len(want), err)
			}
		})
	}
}

// A program repeats a request that gets no answer on a kept connection.
func TestNoRequestIsPassedOnAfterACutUpload(t *testing.T) {
	testkit.Slow(t)
	c := cutUnderAnAnswer(startLoneProxy(t), "", earlyReply(8<<20, 8<<20))
	var forwarded atomic.Int64
	host := serve(t, func(c *net.TCPConn) { n, _ := c.Read(make([]byte, 1)); forwarded.Add(int64(n)) })
	ft.Send(t, c, "DELETE http://"+host+"/ HTTP/1.1\r\n\r\n")
	_, _ = io.Copy(io.Discard, c)
	if time.Sleep(500 * time.Millisecond); forwarded.Load() > 0 {
		t.Error("it reached its server")
	}
}

func TestAStopStatesWhatArrivedOfALastAnswerAfterACutUpload(t *testing.T) {
	testkit.Slow(t)
	p := startProxy(t)
	c := cutUnderAnAnswer(p, "Connection: close\r\n", reply(210<<10, 210<<10))
	p.stop()
	got, err := io.ReadAll(c)
	if e := testkit.Receive(t, p.resets); err == nil || e.DownDelivered != uint64(len(got)) {
		t.Errorf("the program read %d bytes and %v; the event says %+v", len(got), err, *e.Reset)
	}
}

func TestAnEarlyAnswerGainsNoConnectionClose(t *testing.T) {
	const size = 300 << 10
	for _, asks := range []string{"HTTP/1.1\r\nConnection: close", "HTTP/1.0", "HTTP/1.0\r\nConnection: keep-alive"} {
		t.Run(asks, func(t *testing.T) {
			got := make(chan error, 1)
			c := ft.Dial(t, startProxy(t).port)
			host := serve(t, func(c *net.TCPConn) {
				req, err := http.ReadRequest(bufio.NewReader(c))
				if err == nil {
					_, _ = c.Write(reply(0, 0))
					_, err = io.Copy(io.Discard, req.Body)
				}
				got <- err
			})
			ft.Send(t, c, fmt.Sprintf("PUT http://%s/ %s\r\nContent-Length: %d\r\n\r\n", host, asks, size))
			ft.Expect(t, c, "HTTP/1.1 200 OK\r\nContent-Length: 0\r\n\r\n")
			testkit.Must(c.Write(make([]byte, size)))
			rest, err := io.ReadAll(c)
			if err := errors.Join(err, testkit.Receive(t, got)); err != nil || len(rest) > 0 {
				t.Errorf("it ended with %q, %v", rest, err)
			}
		})
	}
}

// The server is like Node's, which reads on after its answer unless it was told to close.
func TestEarlyAnswersCostNoUploadAndNoLaterRequest(t *testing.T) {
	const size = 300 << 10
	for _, status := range []int{http.StatusAccepted, http.StatusTemporaryRedirect} {
		t.Run(http.StatusText(status), func(t *testing.T) {
			p, got := startProxy(t), make(chan int64, 1)
			c := ft.Dial(t, p.port)
			for range 3 {
				host := serve(t, func(c *net.TCPConn) {
					var n int64
					if req, err := http.ReadRequest(bufio.NewReader(c)); err == nil {
						if fmt.Fprintf(c, "HTTP/1.1 %d Early\r\nContent-Length: 0\r\n\r\n", status); !req.Close {
							n, _ = io.Copy(io.Discard, req.Body)
						}
					}
					c.Close()
					got <- n
				})
				ft.Send(t, c, fmt.Sprintf("PUT http://%s/ HTTP/1.1\r\nContent-Length: %d\r\n\r\n", host, size))
				resp, err := http.ReadResponse(bufio.NewReader(c), nil)
				testkit.Check(t, err)
				_, err = c.Write(make([]byte, size))
				if n := testkit.Receive(t, got); errors.Join(err, resp.Body.Close()) != nil || n != size {
					t.Fatalf("the server read %d bytes, and the write ended with %v", n, err)
				}
				if resp.Close {
					c = ft.Dial(t, p.port)
				}
			}
		})
	}
}

func TestAWholeExchangeEndsCleanlyThoughTheServerResets(t *testing.T) {
	c := startProxy(t).request("Connection: close\r\nContent-Length: 2", func(c *net.TCPConn) {
		_, _ = io.CopyN(io.Discard, c, 2)
		_, _ = c.Write(reply(2, 2))
		resetOnceAcknowledged(c)
	})
	ft.Send(t, c, "up")
	if got, err := io.ReadAll(c); !bytes.Equal(got, reply(2, 2)) || err != nil {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAProgramThatWithholdsItsBodyGetsTheServersEnd(t *testing.T) {
	c := startProxy(t).request("Connection: close\r\nExpect: 100-continue\r\nContent-Length: 2", func(c *net.TCPConn) {
		_, _ = c.Write(reply(2, 2))
		_ = c.CloseWrite()
	})
	if got, err := io.ReadAll(c); !bytes.Equal(got, earlyReply(2, 2)) || err != nil {
		t.Errorf("read %q, %v", got, err)
	}
}

func TestAStopStatesWhatAProgramGotThoughChunksWereAdded(t *testing.T) {
	testkit.Slow(t)
	const head, size = "HTTP/1.1 200 OK\r\n\r\n", 450 << 10
	p := startProxy(t)
	c := p.request("Content-Length: 0", func(c *net.TCPConn) { _, _ = c.Write(append([]byte(head), make([]byte, size)...)) })
	testkit.Check(t, c.SetReadBuffer(32<<10))
	testkit.Eventually(t, "the download arrives", func() bool { return p.Status().BytesReceived > size })
	p.stop()
	got, _ := io.ReadAll(c)
	if e := testkit.Receive(t, p.resets); e.DownDelivered != uint64(len(got)) {
		t.Errorf("the program read %d bytes; the event says %+v", len(got), *e.Reset)
	}
}

func TestUrgentBytesStayInTheStream(t *testing.T) {
	send := func(c *net.TCPConn) {
		control(c, func(fd int) {
			_ = unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_OOBINLINE, 1)
			_ = unix.Send(fd, []byte("abc!"), unix.MSG_OOB) // the last byte is the urgent one
		})
		_, _ = c.Write([]byte("def"))
	}
	got := make(chan string, 1)
	c := startProxy(t).connect(func(c *net.TCPConn) {
		b := make([]byte, 7)
		_, _ = io.ReadFull(c, b)
		send(c)
		got <- string(b)
	})
	send(c)
	ft.Expect(t, c, "abc!def")
	if s := testkit.Receive(t, got); s != "abc!def" {
		t.Errorf("the destination read %q", s)
	}
}
