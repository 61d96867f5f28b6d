package egress

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
)

// A destination with bytes unacknowledged backs off for as long as the stall
// lasts. One that only faces a closed window goes on as soon as that opens.
func TestAStalledDownloadDropsNothingThatItsWindowInvited(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	t.Run("after a fast phase", func(t *testing.T) { testStalledDownload(t, 4<<20, false) })
	t.Run("with no memory to spare", func(t *testing.T) { testStalledDownload(t, 100<<10, true) })
}

func testStalledDownload(t *testing.T, fast int, short bool) {
	t.Parallel()
	var tunnels []*fakeTunnel
	var destinations []syscall.RawConn
	l, resume := listenTCP(t), make(chan struct{})
	for range 8 {
		tunnels = append(tunnels, (&fakeTunnel{t: t, room: fast, short: short, poor: short}).connect(New(loopback), tcpAddr(l)))
		c := accept(t, l)
		raw, err := c.SyscallConn()
		if err != nil {
			t.Fatal(err)
		}
		destinations = append(destinations, raw)
		go func() {
			_, _ = c.Write(make([]byte, fast))
			<-resume
			_, _ = c.Write(make([]byte, 8*fast))
		}()
	}
	for _, f := range tunnels {
		f.await("an idle stream to repay", func() bool { return f.room == 0 && f.borrowed == 0 })
	}
	close(resume)
	time.Sleep(2 * stalledAfter)
	for i, d := range destinations {
		testkit.Eventually(t, fmt.Sprint("all that destination ", i, " sent to be acknowledged"), acknowledged(d))
	}
}

func acknowledged(destination syscall.RawConn) func() bool {
	return func() bool {
		var info *unix.TCPInfo
		err := control(destination, func(fd int) (err error) {
			info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
			return err
		})
		return err == nil && info.Unacked == 0
	}
}

func TestTheRestOfAnUnpaidWindowMayComeLate(t *testing.T) {
	const fast, first, rest = 16 << 20, 4 * usualReceive, usualReceive
	f, c := pair(t, fast)
	f.awaitConnection()
	f.between(func() { // this enlarges the buffer, as the kernel does by itself only for a fast reader
		testkit.Check(t, setOption(f.tcp.sock.polled, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 4*first))
		testkit.Check(t, setOption(f.tcp.sock.polled, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
	})
	testkit.Must(c.Write(make([]byte, fast)))
	f.await("the fast phase", func() bool { return f.room == 0 })
	var offered int
	f.between(func() { // as if the kernel had offered this window in a read, and the loan was then refused
		b := &f.tcp.buffers.receive
		f.with(func() { f.poor, f.borrowed, b.borrowed = true, 0, 0 })
		b.sock.unpinReceive(b.charged())
		offered = b.sock.invited()
	})
	if offered < 2*first {
		t.Skip("this kernel offered a small window, or does not tell")
	}
	testkit.Must(c.Write(make([]byte, first)))
	time.Sleep(3 * stalledAfter)
	testkit.Must(c.Write(make([]byte, rest)))
	testkit.Eventually(t, "all that was sent to be acknowledged", acknowledged(testkit.Must(c.SyscallConn())))
}

func TestAConnectionThatBeganNarrowGetsAWideWindow(t *testing.T) {
	l := listenTCP(t)
	f := (&fakeTunnel{t: t, room: 1 << 30, short: true, poor: true}).connect(New(loopback), tcpAddr(l))
	c := accept(t, l)
	windowAfter := func(n int) (window uint32) {
		f.with(f.down.Reset)
		testkit.Must(c.Write(make([]byte, n)))
		f.await("the bytes", func() bool { return f.down.Len() == n })
		_ = testkit.Must(c.SyscallConn()).Control(func(fd uintptr) {
			window = testkit.Must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)).Snd_wnd
		})
		return window
	}
	if w := windowAfter(100); w > narrowReceive {
		t.Errorf("a narrow connection offered %d bytes", w)
	}
	f.with(func() { f.short, f.poor = false, false })
	// Without scaling, which is fixed by the handshake, a window stays below this.
	testkit.Eventually(t, "a large window", func() bool { return windowAfter(4<<20) > 1<<16 })
}

func TestABufferThatLeapsPastItsLimitIsKeptAtTheLimit(t *testing.T) {
	l := listenTCP(t)
	connect(t, New(loopback), tcpAddr(l), 0)
	c := accept(t, l)
	raw := testkit.Must(c.SyscallConn())
	if err := setOption(raw, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 2*maxBuffer); err != nil {
		t.Skip("only root can make such a buffer at will:", err)
	}
	b := &receiveBuffer{floor: usualReceive, lender: &fakeTunnel{t: t}, guarantor: &fakeTunnel{t: t}, sock: testkit.Must(New(loopback).adopt(c, member{}, func() {}))}
	defer b.sock.Close()
	if b.review(1); b.charged() != maxBuffer || b.sock.receiveSize() > maxBuffer {
		t.Errorf("%d bytes are charged, for a buffer of %d", b.charged(), b.sock.receiveSize())
	}
}

// The burst comes before the exit can look at the socket, so only the kernel can make room for it.
func TestABurstAfterARestIsTakenBeforeItIsReviewed(t *testing.T) {
	const burst = 4 * usualReceive
	f, c := pair(t, 16<<20)
	f.awaitConnection()
	f.between(func() { // this enlarges the buffer, as the kernel does by itself only for a fast reader
		testkit.Check(t, setOption(f.tcp.sock.polled, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 4*burst))
		testkit.Check(t, setOption(f.tcp.sock.polled, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
	})
	testkit.Must(c.Write(make([]byte, 16<<20)))
	f.await("the fast phase", func() bool { return f.room == 0 })
	var offered int
	var taken bool
	f.between(func() {
		b := &f.tcp.buffers.receive
		b.idle()
		offered = b.sock.invited()
		if offered < 2*burst {
			return
		}
		go func() { _, _ = c.Write(make([]byte, burst)) }()
		for end := time.Now().Add(5 * time.Second); !taken && time.Now().Before(end); time.Sleep(time.Millisecond) {
			_ = control(b.sock.polled, func(fd int) error {
				waiting, err := unix.IoctlGetInt(fd, unix.SIOCINQ)
				taken = waiting == burst
				return err
			})
		}
	})
	if offered < 2*burst {
		t.Skip("this kernel offered a small window, or does not tell")
	}
	if !taken {
		t.Errorf("a burst of %d bytes was not taken, within a window of %d", burst, offered)
	}
}

func TestAnIdleWindowIsPromisedUntilItsSocketCloses(t *testing.T) {
	f, c := pair(t, 1<<30)
	f.awaitConnection()
	testkit.Must(c.Write(make([]byte, 4<<20)))
	f.await("the download", func() bool { return f.down.Len() == 4<<20 })
	var window, promised int
	f.between(func() {
		b := &f.tcp.buffers.receive
		b.shrink(narrowReceive)
		window = b.sock.invited()
	})
	f.with(func() { promised = f.promised })
	if promised == 0 || narrowReceive+promised < window {
		t.Errorf("%d bytes are promised for a window of %d", promised, window)
	}
	f.cut()
	f.await("the promise to end", func() bool { return f.promised == 0 })
}
