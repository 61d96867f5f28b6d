package egress

import (
	"bytes"
	"io"
	"net"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
)

// gVisorSlack is the least send buffer there, and so how far a count can lag before the FIN.
const gVisorSlack = 4 << 10

// stalledUpload sends to a destination that reads nothing, until the exit's kernel holds bytes that it cannot deliver.
func stalledUpload(t *testing.T, halfClosed bool) (*fakeTunnel, *net.TCPConn) {
	l := listenTCP(t)
	f, c := connect(t, New(loopback), tcpAddr(l), 1<<30), accept(t, l)
	if halfClosed {
		testkit.Check(t, c.CloseWrite())
	}
	f.send(noise(16<<20), true)
	last := -1
	testkit.Eventually(t, "the upload stalls", func() bool {
		time.Sleep(2 * maxPoll)
		before := last
		last = f.Buffered()
		return last == before
	})
	return f, c
}

// unread returns how many bytes have arrived at a destination that has read none.
func unread(t *testing.T, c *net.TCPConn) uint64 {
	var n int
	testkit.Check(t, testkit.Must(c.SyscallConn()).Control(func(fd uintptr) {
		n = testkit.Must(unix.IoctlGetInt(int(fd), unix.SIOCINQ))
	}))
	return uint64(n)
}

func TestUnderGVisorOnlyBytesThatArrivedAreConfirmed(t *testing.T) {
	if testkit.RanUnderGVisor(t) {
		return
	}
	for _, halfClosed := range []bool{false, true} {
		f, c := stalledUpload(t, halfClosed)
		var confirmed Delivery
		f.with(func() { confirmed = f.progress })
		arrived := unread(t, c)
		if confirmed.Bytes == 0 || confirmed.Bytes > arrived || confirmed.End {
			t.Errorf("%+v is confirmed, and %d bytes arrived", confirmed, arrived)
		}
		c.Close() // a reset, which empties the exit's buffer
		if stated := f.outcome(); stated.clean || stated.Exact || stated.Bytes > arrived || stated.Bytes < confirmed.Bytes {
			t.Errorf("the reset states %+v, and %d bytes arrived", stated, arrived)
		}
	}
}

func TestUnderGVisorAnUploadToADestinationThatHasGoneIsNotWhole(t *testing.T) {
	if testkit.RanUnderGVisor(t) {
		return
	}
	for range 20 {
		l := listenTCP(t)
		f, c := connect(t, New(loopback), tcpAddr(l), 1<<30), accept(t, l)
		c.Close()
		f.await("the FIN", func() bool { return f.downEnd })
		f.send([]byte("late"), true)
		if got := f.outcome(); got.clean || got.End || got.Bytes > 0 {
			t.Fatalf("nothing was read, but the outcome is %+v", got)
		}
	}
}

func TestUnderGVisorAWholeUploadIsConfirmedWhicheverEndClosesFirst(t *testing.T) {
	if testkit.RanUnderGVisor(t) {
		return
	}
	for _, size := range []int{0, 1, gVisorSlack + 1, 4 << 20} {
		for _, destinationFirst := range []bool{false, true} {
			l, data := listenTCP(t), noise(size)
			f, c := connect(t, New(loopback), tcpAddr(l), 1<<30), accept(t, l)
			if destinationFirst {
				testkit.Check(t, c.CloseWrite())
				f.await("the FIN", func() bool { return f.downEnd })
			}
			f.send(data, false)
			got := make([]byte, size)
			testkit.Must(io.ReadFull(c, got))
			f.await("all but the last bytes are confirmed", func() bool { return f.progress.Bytes+gVisorSlack >= uint64(size) })
			f.send(nil, true)
			if rest := testkit.Must(io.ReadAll(c)); len(rest) > 0 || !bytes.Equal(got, data) {
				t.Errorf("the %d bytes did not arrive as they were sent", size)
			}
			c.Close()
			if o := f.outcome(); !o.clean || !o.End || o.Bytes != uint64(size) {
				t.Errorf("the outcome of %d bytes is %+v", size, o)
			}
		}
	}
}
