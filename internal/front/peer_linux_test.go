package front_test

import (
	"context"
	"errors"
	"io"
	"net"
	"net/netip"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/sys/sockdiag"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// paired returns a program's connection, and the Pair that serves it, for the test to drive.
func paired(t *testing.T) (*net.TCPConn, *front.Conn, *front.Pair) {
	return pairedBy(t, func(handle front.Handler) *net.TCPConn { return ft.Dial(t, ft.Serve(t, handle)) })
}

func pairedBy(t *testing.T, connect func(front.Handler) *net.TCPConn) (*net.TCPConn, *front.Conn, *front.Pair) {
	accepted, left := make(chan *front.Conn, 1), make(chan struct{})
	c := connect(func(_ context.Context, c *front.Conn) { accepted <- c; <-left })
	t.Cleanup(func() { close(left) })
	app := testkit.Receive(t, accepted)
	far := testkit.Must(new(ft.Network).Dial(t.Context(), dest.Addr{Port: ft.Serve(t, ft.Echo)}))
	p := front.Join(context.Background(), app, far)
	t.Cleanup(p.Leave)
	return c, app, p
}

func needSockDiag(t *testing.T, c net.Conn) {
	if _, ok := sockdiag.TCP(c.LocalAddr().(*net.TCPAddr).AddrPort(), c.RemoteAddr().(*net.TCPAddr).AddrPort()); !ok {
		t.Skip("this kernel does not show sockets")
	}
}

func TestAGreetingDoesNotCostAClosedUploadWhatItsKernelHolds(t *testing.T) {
	c, app, p := paired(t)
	needSockDiag(t, c)
	greetClosedUpload(t, c, app, p)
}

// fillKernel writes until the kernel takes no more.
func fillKernel(t *testing.T, c *net.TCPConn) (sent int) {
	for sent == 0 {
		testkit.Check(t, c.SetDeadline(time.Now().Add(200*time.Millisecond)))
		sent, _ = c.Write(make([]byte, 16<<20))
	}
	return sent
}

func greetClosedUpload(t *testing.T, c *net.TCPConn, app *front.Conn, p *front.Pair) {
	sent := fillKernel(t, c)
	arrived := app.Queued()
	c.Close()
	ft.Send(t, p.Down(), "hello")
	if n, err := io.Copy(io.Discard, app); n == 0 || n < int64(arrived) || n > int64(sent) {
		t.Errorf("the client's own kernel had %d bytes, and gave %d", arrived, n)
	} else if n != int64(sent) || err != nil {
		t.Errorf("%d of %d bytes came, and then %v", n, sent, err)
	}
}

func TestAMessageLeavesTheKernelOfAProgramThatIgnoresAGreeting(t *testing.T) {
	c, app, p := paired(t)
	var err error
	testkit.Check(t, testkit.Must(c.SyscallConn()).Control(func(fd uintptr) {
		_, err = unix.GetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_BUF_LOCK)
	}))
	if err != nil {
		t.Skip("this kernel cannot hand a buffer back:", err)
	}
	ft.Send(t, c, "request")
	ft.Expect(t, app, "request")
	ft.Send(t, p.Down(), "hello")
	const size = 200_000
	go func() { _, _ = c.Write(make([]byte, size)) }()
	testkit.Eventually(t, "the message arrives with nobody reading", func() bool { return app.Queued() == size })
}

func TestAResetWaitsUntilADownloadHasBeenRead(t *testing.T) {
	c, _, p := paired(t)
	needSockDiag(t, c)
	cutUnreadDownload(t, c, p)
}

func cutUnreadDownload(t *testing.T, c *net.TCPConn, p *front.Pair) {
	testkit.Must(p.Down().Write(make([]byte, 30_000)))
	testkit.Must(io.CopyN(io.Discard, c, 20_000))
	cut := make(chan struct{})
	go func() { p.Cut(); close(cut) }()
	select {
	case <-cut:
		t.Error("the reset came behind unread bytes")
	case <-time.After(500 * time.Millisecond):
	}
	if n, err := io.Copy(io.Discard, c); n != 10_000 || !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("read %d bytes, and then %v", n, err)
	}
}

func TestAResetGivesAProgramAMomentToReadAShortDownload(t *testing.T) {
	c, _, p := paired(t)
	needSockDiag(t, c)
	began := time.Now()
	testkit.Must(p.Down().Write(make([]byte, 5000)))
	if p.Cut(); time.Since(began) < 200*time.Millisecond {
		t.Errorf("the reset came %v behind unread bytes", time.Since(began))
	}
}

// quickestCut returns how soon, at best, a program is reset that has ignored a greeting for so long, and is then sent more.
func quickestCut(t *testing.T, ignored time.Duration, more ...string) time.Duration {
	best := time.Hour
	for try := 0; try < 10 && best >= 100*time.Millisecond; try++ {
		c, _, p := paired(t)
		needSockDiag(t, c)
		ft.Send(t, p.Down(), "hello")
		time.Sleep(ignored)
		for _, text := range more {
			ft.Send(t, p.Down(), text)
		}
		began := time.Now()
		p.Cut()
		best = min(best, time.Since(began))
	}
	return best
}

func TestAResetDoesNotWaitForAGreetingThatHasLongBeenIgnored(t *testing.T) {
	if took := quickestCut(t, 250*time.Millisecond); took >= 200*time.Millisecond {
		t.Errorf("a write would have succeeded for %v", took)
	}
}

func TestAResetDoesNotWaitForAFarewellBehindAnIgnoredGreeting(t *testing.T) {
	if took := quickestCut(t, 250*time.Millisecond, "goodbye"); took >= 100*time.Millisecond {
		t.Errorf("a write would have succeeded for %v", took)
	}
}

func TestAProgramThatHasReadItsGreetingHasAMomentForWhatFollows(t *testing.T) {
	c, _, p := paired(t)
	needSockDiag(t, c)
	ft.Send(t, p.Down(), "hello")
	ft.Expect(t, c, "hello")
	time.Sleep(250 * time.Millisecond)
	began := time.Now()
	ft.Send(t, p.Down(), "half")
	if p.Cut(); time.Since(began) < 200*time.Millisecond {
		t.Errorf("the reset came %v behind unread bytes", time.Since(began))
	}
}

func TestAResetDoesNotWaitForALeftoverToBeRead(t *testing.T) {
	testkit.Slow(t)
	c, _, p := paired(t)
	testkit.Must(p.Down().Write(make([]byte, 30_001)))
	testkit.Must(io.CopyN(io.Discard, c, 30_000))
	cut := make(chan struct{})
	go func() { p.Cut(); close(cut) }()
	testkit.Receive(t, cut)
}

func TestHeartbeatsDoNotCostAPausedReaderItsBytes(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	*front.DeafTimeout = -1
	c, _, p := paired(t)
	ft.Send(t, c, "heartbeat")
	testkit.Check(t, c.CloseWrite())
	p.Refuse()
	ft.Send(t, p.Down(), "the rest")
	ft.Expect(t, c, "the rest")
}

func TestTheWindowOfALargeBufferIsOpenedInOneStep(t *testing.T) {
	if testkit.Slow(t); testkit.RanApart(t) {
		return
	}
	const buffer = 32 << 20
	*front.ReadAheadEvery = 0
	l := testkit.Must(net.ListenTCP("tcp", &net.TCPAddr{IP: net.IPv4(127, 0, 0, 1)}))
	var err error
	testkit.Check(t, testkit.Must(l.SyscallConn()).Control(func(fd uintptr) {
		err = unix.SetsockoptInt(int(fd), unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, buffer)
	}))
	if err != nil {
		t.Skip("needs root:", err)
	}
	accepted := make(chan *front.Conn, 1)
	go front.Serve(t.Context(), l, func(ctx context.Context, c *front.Conn) { accepted <- c; <-ctx.Done() })
	c := testkit.Must(tcpsock.Wrap(ft.Dial(t, l.Addr().(*net.TCPAddr).AddrPort().Port())))
	testkit.Must(c.Write(make([]byte, buffer/2)))
	c.Drain(t.Context())
	app := testkit.Receive(t, accepted)
	front.KeepWindowMoving(app)
	if freed := buffer/2 - app.Queued(); freed < buffer/16 {
		t.Errorf("%d bytes were read ahead", freed)
	}
}

func TestADirectConnectionOutlastsAnOutageOfSixMinutes(t *testing.T) {
	var socket syscall.RawConn
	direct := front.Direct{Control: func(_, _ string, raw syscall.RawConn) error { socket = raw; return nil }}
	defer testkit.Must(direct.Dial(t.Context(), dest.Addr{IP: netip.MustParseAddr("127.0.0.1"), Port: ft.Serve(t, ft.Echo)})).Close()
	testkit.Check(t, socket.Control(func(fd uintptr) {
		option := func(name int) int { return testkit.Must(unix.GetsockoptInt(int(fd), unix.IPPROTO_TCP, name)) }
		if seconds := option(unix.TCP_KEEPINTVL) * option(unix.TCP_KEEPCNT); seconds <= 360 {
			t.Errorf("its keep-alives give up after %d s", seconds)
		}
	}))
}
