package egress

import (
	"fmt"
	"syscall"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/testkit"
)

// A destination with bytes unacknowledged backs off for as long as the stall
// lasts. One that only faces a closed window goes on as soon as that opens.
func TestAStalledDownloadDropsNothingThatItsWindowInvited(t *testing.T) {
	t.Parallel()
	const fast = 4 << 20
	var tunnels []*fakeTunnel
	var destinations []syscall.RawConn
	l, resume := listenTCP(t), make(chan struct{})
	for range 8 {
		tunnels = append(tunnels, connect(t, New(loopback), tcpAddr(l), fast))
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
		testkit.Eventually(t, fmt.Sprint("all that destination ", i, " sent to be acknowledged"), func() bool {
			var info *unix.TCPInfo
			err := control(d, func(fd int) (err error) {
				info, err = unix.GetsockoptTCPInfo(fd, unix.IPPROTO_TCP, unix.TCP_INFO)
				return err
			})
			return err == nil && info.Unacked == 0
		})
	}
}

func TestABufferThatLeapsPastItsLimitIsKeptAtTheLimit(t *testing.T) {
	l := listenTCP(t)
	connect(t, New(loopback), tcpAddr(l), 0)
	c := accept(t, l)
	raw := testkit.Must(c.SyscallConn())
	if err := setOption(raw, unix.SOL_SOCKET, unix.SO_RCVBUFFORCE, 2*maxBuffer); err != nil {
		t.Skip("only root can make such a buffer at will:", err)
	}
	b := &receiveBuffer{lender: &fakeTunnel{t: t}, sock: testkit.Must(New(loopback).adopt(c, func() {}))}
	defer b.sock.Close()
	if b.review(1); b.charged() != maxBuffer || b.sock.receiveSize() > maxBuffer {
		t.Errorf("%d bytes are charged, for a buffer of %d", b.charged(), b.sock.receiveSize())
	}
}
