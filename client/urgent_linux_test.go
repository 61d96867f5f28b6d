package client_test

import (
	"io"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
)

// Linux answers EAGAIN at an urgent byte while a signal is pending. Go sends itself SIGURG, and takes no harm from more.
func TestUrgentBytesStallNoStreamWhileSignalsArrive(t *testing.T) {
	send := func(c *net.TCPConn) {
		control(c, func(fd int) { _ = unix.Send(fd, []byte("abc!"), unix.MSG_OOB) })
		_, _ = c.Write([]byte("def"))
	}
	c := startLoneProxy(t).connect(func(c *net.TCPConn) {
		for b := make([]byte, 7); ; send(c) {
			if _, err := io.ReadFull(c, b); err != nil {
				return
			}
		}
	})
	threads := testkit.Must(os.ReadDir("/proc/self/task"))
	go func() {
		for t.Context().Err() == nil {
			for _, thread := range threads {
				_ = unix.Tgkill(os.Getpid(), testkit.Must(strconv.Atoi(thread.Name())), unix.SIGURG) // it may have ended
			}
			time.Sleep(50 * time.Microsecond)
		}
	}()
	for end := time.Now().Add(2 * time.Second); time.Now().Before(end); {
		send(c)
		ft.Expect(t, c, "abc!def")
	}
}
