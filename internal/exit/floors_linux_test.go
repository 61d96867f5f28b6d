package exit

import (
	"errors"
	"io"
	"net"
	"os"
	"strconv"
	"testing"
	"time"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

// The player never echoes its standby, so nothing is confirmed, as with one exit left.
func TestFinishedStreamsThatWaitForAStandbyCostLittle(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, nil)
	x := r.exits[0]
	site := r.serve(func(c *net.TCPConn) { _, _ = io.Copy(c, c) })
	p := r.play(x, r.account(fleet.Account{}))
	before := x.memory.floors.Load()
	const fetches = 100
	for range fetches {
		st := p.open(site, "request")
		st.CloseWrite(x.now())
		p.until("the reply", func() bool {
			_, err := st.Read(x.now(), make([]byte, 100))
			return errors.Is(err, io.EOF)
		})
	}
	if each := (x.memory.floors.Load() - before) / fetches; each > streamCost {
		t.Errorf("each finished stream is charged %d bytes", each)
	}
}

func TestWhatABrokenSocketHeldTakesNoLoanFromOthers(t *testing.T) {
	testkit.Slow(t)
	const held = 1 << 20
	r := newRig(t, nil)
	x := r.exits[0]
	p := r.play(x, r.account(fleet.Account{}))
	floors := x.memory.floors.Load()
	st := p.open(r.serve(func(c *net.TCPConn) { _, _ = io.Copy(c, c) }), "request")
	p.until("the reply", func() bool { return st.Readable() > 0 })
	x.update(func(s *live, now session.Time) {
		s.turnAt = now
		broken := s.streams[st.ID()]
		testkit.Check(t, broken.WriteLast(make([]byte, held)))
		broken.Reset(session.ReasonDestinationReset, egress.Delivery{})
		s.turnAt = 0
		if lent, charged := x.memory.loans.Used(), x.memory.floors.Load()-floors; lent > 0 || charged < held {
			t.Errorf("%d bytes are lent, and the floors pay for %d", lent, charged)
		}
	})
	p.until("the reset", func() bool { _, err := st.Read(x.now(), make([]byte, held)); return err != nil })
	p.until("the memory to be given back", func() bool {
		x.sweep()
		return x.memory.loans.Used() == 0 && x.memory.floors.Load()-floors <= emptyCost
	})
}

func TestManySocketsBuffersLeaveTheirSessionMemoryToSendWith(t *testing.T) {
	r := newRig(t, nil)
	x := r.exits[0]
	p := r.play(x, r.account(fleet.Account{}))
	st := p.open(r.serve(func(c *net.TCPConn) { _, _ = io.Copy(c, c) }), "request")
	p.until("the reply", func() bool { return st.Readable() > 0 })
	x.update(func(s *live, _ session.Time) {
		const buffer = 128 << 10
		for range 2 { // what was repaid can be borrowed again
			k := &socket{session: s}
			for k.Borrow(buffer) {
				k = &socket{session: s, borrowed: k.borrowed}
			}
			if share := s.core.Share(); k.borrowed < share/2 || k.borrowed > share/4*3+buffer {
				t.Errorf("buffers took %d bytes of a share of %d", k.borrowed, share)
			}
			k.Repay(k.borrowed)
		}
	})
}

func tcpInfo(c *net.TCPConn) (info *unix.TCPInfo) {
	_ = must(c.SyscallConn()).Control(func(fd uintptr) { info = must(unix.GetsockoptTCPInfo(int(fd), unix.IPPROTO_TCP, unix.TCP_INFO)) })
	return info
}

// farEnd returns the exit's socket at the other end of c.
func farEnd(t *testing.T, c *net.TCPConn) int {
	is := func(want net.Addr, name func(int) (unix.Sockaddr, error), fd int) bool {
		got, _ := name(fd)
		in, ok := got.(*unix.SockaddrInet4)
		return ok && (&net.TCPAddr{IP: in.Addr[:], Port: in.Port}).String() == want.String()
	}
	for _, entry := range must(os.ReadDir("/proc/self/fd")) {
		if fd := must(strconv.Atoi(entry.Name())); is(c.RemoteAddr(), unix.Getsockname, fd) && is(c.LocalAddr(), unix.Getpeername, fd) {
			return fd
		}
	}
	t.Fatal("the exit has no such socket")
	return -1
}

// growFarBuffer has the kernel enlarge the buffer at the exit's end of c to hold n bytes. By itself
// it does so only for a fast reader, which the exit is not on a busy machine.
func growFarBuffer(t *testing.T, c *net.TCPConn, n int) {
	fd := farEnd(t, c)
	testkit.Check(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, n))
	testkit.Check(t, unix.SetsockoptInt(fd, unix.SOL_SOCKET, unix.SO_RCVLOWAT, 1))
}

// burstAfterIdling has a stream give back its large buffer. The destination then uses the
// window that it was offered, while the client is away and squeeze has taken memory. It
// returns how many segments the exit goes on dropping.
func burstAfterIdling(t *testing.T, squeeze func(*memory)) uint32 {
	const warmUp = 8 << 20
	r := newRig(t, nil)
	x, accepted := r.exits[0], make(chan *net.TCPConn, 1)
	site := r.serve(func(c *net.TCPConn) { accepted <- c; <-t.Context().Done() })
	p := r.play(x, r.account(fleet.Account{}))
	st := p.open(site, "request")
	p.until("the connection", func() bool { return len(accepted) > 0 })
	c, got, buf := <-accepted, 0, make([]byte, 1<<20)
	p.until("the request", func() bool { return tcpInfo(c).Bytes_received > 0 }) // until then the exit's socket may change its descriptor
	growFarBuffer(t, c, 512<<10)
	go func() { _, _ = c.Write(make([]byte, warmUp)) }()
	for got < warmUp {
		p.until("more of the download", func() bool { return st.Readable() > 0 })
		got += must(st.Read(x.now(), buf))
	}
	borrowed := func() (n int) {
		x.update(func(s *live, _ session.Time) { n = s.streams[st.ID()].borrowed })
		return n
	}
	if borrowed() == 0 {
		t.Skip("this kernel did not grow the buffer")
	}
	p.until("the buffer to be given back", func() bool { return borrowed() == 0 })

	room := func() int { return must(unix.GetsockoptInt(farEnd(t, c), unix.SOL_SOCKET, unix.SO_RCVBUF)) }
	idle := room()
	squeeze(x.memory)
	go func() { _, _ = c.Write(make([]byte, warmUp)) }()
	time.Sleep(3 * time.Second)
	if room() <= idle {
		return tcpInfo(c).Unacked
	}
	// The exit has made room in time. What was dropped before that waits for its sender's next try.
	for end := time.Now().Add(testkit.Patience); ; time.Sleep(20 * time.Millisecond) {
		if dropped := tcpInfo(c).Unacked; dropped == 0 || time.Now().After(end) {
			return dropped
		}
	}
}

func TestAnIdleStreamsWindowIsHonouredWhenTheLoansAreOut(t *testing.T) {
	testkit.Slow(t)
	if dropped := burstAfterIdling(t, func(m *memory) { m.loans.Resize(0) }); dropped > 0 {
		t.Errorf("%d segments were dropped, so their sender is backing off", dropped)
	}
}

func TestAnIdleStreamsWindowIsHonouredWhenAllMemoryIsOut(t *testing.T) {
	testkit.Slow(t)
	if dropped := burstAfterIdling(t, func(m *memory) { m.loans.Resize(0); m.floors.Add(m.floorLimit) }); dropped > 0 {
		t.Errorf("%d segments were dropped, so their sender is backing off", dropped)
	}
}

func TestAnIdleStreamsWindowIsHonouredWhenTheOverdraftIsOutToo(t *testing.T) {
	testkit.Slow(t)
	if dropped := burstAfterIdling(t, func(m *memory) { m.loans.Resize(0); m.chargePromised(m.overdraft + m.floorLimit) }); dropped > 0 {
		t.Errorf("%d segments were dropped, so their sender is backing off", dropped)
	}
}
