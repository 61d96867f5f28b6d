package client_test

import (
	"bufio"
	"errors"
	"io"
	"net"
	"net/http"
	"strings"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestAClosedUploadOutlivesALongAnswer(t *testing.T) {
	testkit.Slow(t)
	for name, open := range ways {
		t.Run(name, func(t *testing.T) {
			const size, answer = 300 << 10, 8 << 20
			p, closed, got := startLoneProxy(t), make(chan struct{}), make(chan *net.TCPConn, 1)
			c := open(p, size, func(c *net.TCPConn) {
				<-closed
				_, _ = c.Write(reply(answer, answer))
				got <- c
			})
			testkit.Must(c.Write(make([]byte, size)))
			testkit.Check(t, c.CloseWrite())
			awaitAcknowledgement(c)
			c.Close()
			close(closed)
			server := <-got
			for p.Status().BytesReceived < answer && len(p.resets) == 0 {
				before := p.Status().BytesReceived
				testkit.Eventually(t, "the answer moves", func() bool { n := p.Status().BytesReceived; return n > before || n >= answer || len(p.resets) > 0 })
			}
			testkit.Check(t, server.SetDeadline(time.Now().Add(time.Minute)))
			if n, err := io.CopyN(io.Discard, server, size); err != nil {
				t.Errorf("the server read %d bytes, and then %v", n, err)
			}
		})
	}
}

func TestACancelledDownloadStatesWhatItsProgramGot(t *testing.T) {
	testkit.Slow(t)
	testkit.NeedTCPFilters(t)
	for name, open := range ways {
		t.Run(name, func(t *testing.T) {
			const size = 450 << 10
			p := startLoneProxy(t)
			c := open(p, 0, func(c *net.TCPConn) { _, _ = c.Write(reply(2*size, size)) })
			var queued int
			testkit.Eventually(t, "the download arrives", func() bool {
				control(c, func(fd int) { queued, _ = unix.IoctlGetInt(fd, unix.SIOCINQ) })
				return queued > 0 && p.Status().BytesReceived > size
			})
			control(c, func(fd int) {
				testkit.Check(t, testkit.Deafen(fd)) // so that nothing arrives between the count and the close
				queued = testkit.Must(unix.IoctlGetInt(fd, unix.SIOCINQ))
			})
			c.Close()
			if e := testkit.Receive(t, p.resets); e.DownDelivered != uint64(queued) {
				t.Errorf("the program had %d bytes; the event says %+v", queued, *e.Reset)
			}
		})
	}
}

func TestAnEventIsNotExactWhileItsProgramMayYetGetLess(t *testing.T) {
	testkit.Slow(t)
	p := startProxy(t)
	c := p.connect(func(c *net.TCPConn) { _, _ = c.Write(make([]byte, 450<<10)); resetOnceAcknowledged(c) })
	testkit.Check(t, c.SetReadBuffer(32<<10))
	first := testkit.Receive(t, p.resets)
	p.stop()
	got, _ := io.ReadAll(c)
	if first.DownExact || !first.DownPending || first.DownDelivered <= uint64(len(got)) {
		t.Errorf("the program was to read %d bytes; the first event says %+v", len(got), *first.Reset)
	}
	if e := testkit.Receive(t, p.resets); e.DownPending {
		t.Errorf("the last event says %+v", *e.Reset)
	}
}

func TestAHeldEventIsExactOnceItIsSettled(t *testing.T) {
	p := startProxy(t)
	near, far := pipe(t, p.Client)
	settle := near.Hold()
	ft.Send(t, far, "line")
	ft.Expect(t, near, "line")
	testkit.Check(t, near.Abort())
	settle()
	if e := testkit.Receive(t, p.resets); !e.DownExact || e.DownPending || e.DownDelivered != 4 {
		t.Errorf("the event says %+v", *e.Reset)
	}
	p.stop()
	p.resets.expectNone(t)
}

func TestABadAnswerIsNotBlamedOnTheProgram(t *testing.T) {
	p := startProxy(t)
	for _, answer := range []string{string(reply(20, 10)), "nonsense\r\n\r\n"} {
		got, _ := io.ReadAll(p.request("Content-Length: 0", func(c *net.TCPConn) { _, _ = io.WriteString(c, answer); _ = c.CloseWrite() }))
		if e := testkit.Receive(t, p.resets); e.Reason != "bad_response" {
			t.Errorf("the program read %q, and the reason is %s", got, e.Reason)
		}
	}
}

func TestOneEventStatesWhatAProgramGotOfAnAnswerThatWasRewritten(t *testing.T) {
	const chunked = "HTTP/1.1 200 OK\r\nTransfer-Encoding: chunked\r\n\r\n4\r\nhalf\r\n"
	for name, tc := range map[string]struct{ version, answer string }{
		"chunks taken off": {"1.0", chunked},
		"chunks added":     {"1.1", "HTTP/1.1 200 OK\r\n\r\nhalf"},
		"half a size":      {"1.1", chunked + "10"},
		"fields taken off": {"1.1", "HTTP/1.1 200 OK\r\nKeep-Alive: timeout=5\r\nContent-Length: 8\r\n\r\nhalf"},
	} {
		t.Run(name, func(t *testing.T) {
			p := startProxy(t)
			host := serve(t, func(c *net.TCPConn) {
				_, _ = http.ReadRequest(bufio.NewReader(c))
				_, _ = io.WriteString(c, tc.answer)
				resetOnceAcknowledged(c)
			})
			c := ft.Dial(t, p.port)
			ft.Send(t, c, "GET http://"+host+"/ HTTP/"+tc.version+"\r\n\r\n")
			got, _ := io.ReadAll(c)
			if e := testkit.Receive(t, p.resets); e.DownDelivered != uint64(len(got)) || e.Reason != "destination_reset" {
				t.Errorf("the program read %d bytes; the event says %s and %+v", len(got), e.Reason, *e.Reset)
			}
			p.stop()
			p.resets.expectNone(t)
		})
	}
}

func TestAnEventCountsNoEarlierAnswerOnItsProgramsConnection(t *testing.T) {
	p := startProxy(t)
	c := p.request("Content-Length: 0", func(c *net.TCPConn) { _, _ = c.Write(earlyReply(2, 2)) })
	ft.Expect(t, c, string(earlyReply(2, 2)))
	host := serve(t, func(c *net.TCPConn) {
		_, _ = http.ReadRequest(bufio.NewReader(c))
		_, _ = c.Write(reply(20, 10))
		resetOnceAcknowledged(c)
	})
	ft.Send(t, c, "GET http://"+host+"/ HTTP/1.1\r\n\r\n")
	got, _ := io.ReadAll(c)
	if e := testkit.Receive(t, p.resets); e.DownDelivered != uint64(len(got)) {
		t.Errorf("the program read %d bytes; the event says %+v", len(got), *e.Reset)
	}
}

func TestAnErrorPageDoesNotNameTheTunnel(t *testing.T) {
	got, _ := io.ReadAll(startProxy(t).request("Content-Length: 0", resetOnceAcknowledged))
	if page := strings.ToLower(string(got)); !strings.Contains(page, "destination_reset") || strings.Contains(page, "larchway") {
		t.Errorf("the page is %q", got)
	}
}

// Each connection that the exit closes first keeps one of its ports for a minute.
func TestAReleasedStreamIsResetWithNoEvent(t *testing.T) {
	p := startProxy(t)
	near, far := pipe(t, p.Client)
	ft.Send(t, near, "request")
	ft.Expect(t, far, "request")
	testkit.Eventually(t, "the confirm", near.Release)
	testkit.Check(t, far.SetDeadline(time.Now().Add(time.Minute)))
	if _, err := io.ReadAll(far); !errors.Is(err, unix.ECONNRESET) {
		t.Errorf("the server's connection ended with %v", err)
	}
	p.stop()
	p.resets.expectNone(t)
}

// A proxy closes the stream once its program has gone, and only then learns what that did not get.
func TestAStreamThatIsAbandonedAfterItsCloseStatesWhatWasPassedOn(t *testing.T) {
	p := startProxy(t)
	for _, resetFirst := range []bool{false, true} {
		near, far := pipe(t, p.Client)
		ft.Send(t, far, "linelate")
		ft.Expect(t, near, "linelate")
		testkit.Check(t, near.Close())
		if resetFirst {
			ft.Send(t, far, "x")
			testkit.Receive(t, p.resets)
		}
		if _ = near.Abandon(4); !resetFirst {
			ft.Send(t, far, "x")
		}
		if e := testkit.Receive(t, p.resets); e.DownDelivered != 4 {
			t.Errorf("the program got 4 bytes; the event says %+v", *e.Reset)
		}
	}
}

func TestAResetEventIsExactUnlessItsProxyIsInDoubt(t *testing.T) {
	p := startProxy(t)
	for _, c := range []struct{ fewer, more, least, most uint64 }{{0, 0, 4, 0}, {0, 3, 4, 7}, {4, 0, 0, 4}} {
		near, far := pipe(t, p.Client)
		ft.Send(t, far, "linelate")
		ft.Expect(t, near, "linelate")
		near.Doubt(c.fewer, c.more)
		testkit.Check(t, near.Abandon(4))
		e := testkit.Receive(t, p.resets)
		if e.DownDelivered != c.least || e.DownAtMost != c.most || e.DownExact != (c.most == 0) {
			t.Errorf("for %+v the event says %+v", c, *e.Reset)
		}
	}
}

func TestAResetEventCountsFromTheLastExchange(t *testing.T) {
	p := startProxy(t)
	near, far := pipe(t, p.Client)
	for _, text := range []string{"the first", "next"} {
		near.NextExchange()
		ft.Send(t, near, text)
		ft.Expect(t, far, text)
		ft.Send(t, far, text)
		ft.Expect(t, near, text)
	}
	resetOnceAcknowledged(far)
	if e := testkit.Receive(t, p.resets); e.UpDelivered != 4 || e.UpConfirmed > 4 || e.DownDelivered != 4 {
		t.Errorf("the event states %+v", *e.Reset)
	}
}
