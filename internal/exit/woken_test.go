package exit

import (
	"net"
	"sync/atomic"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

func TestAWokenExitSendsNothingOnUntilItsClientAnswers(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	var arrived atomic.Int64
	p := r.play(x, r.account(fleet.Account{}))
	st := p.open(r.serve(func(c *net.TCPConn) {
		for _, err := c.Read(make([]byte, 1)); err == nil; _, err = c.Read(make([]byte, 1)) {
			arrived.Add(1)
		}
	}), "a")
	p.until("the first byte", func() bool { return arrived.Load() == 1 })

	x.wakefulness.woke.Store(int64(x.now()))
	must(st.Write(x.now(), []byte("b")))
	// This is what waited in the socket. The client then reads nothing, as if it had failed over.
	buf := make([]byte, session.MaxPacket)
	eventually(t, "the exit to have the next", func() (has bool) {
		p.core.HandleTimeout(x.now())
		for out, ok := p.core.PollPacket(x.now(), buf); ok; out, ok = p.core.PollPacket(x.now(), buf) {
			p.send(p.keys.Seal(nil, out.Number, buf[:out.Len]))
		}
		x.update(func(s *live, _ session.Time) { has = s.streams[st.ID()].core.Readable() > 0 })
		return has || arrived.Load() > 1
	})
	if time.Sleep(200 * time.Millisecond); arrived.Load() > 1 {
		t.Fatal("it was sent on, though the client may have reset the stream")
	}
	p.until("it to go on", func() bool { return arrived.Load() == 2 })
}

func TestOnlyAPauseThatAStandbyCouldNoticeCounts(t *testing.T) {
	var w wakefulness
	now := time.Duration(0)
	for range 100 {
		if now += riskyPause - publishEvery; w.note(now) != 0 {
			t.Fatal("a short pause counts")
		}
	}
	now += join.Silence - 150*time.Millisecond // its last status may have left that much earlier
	if w.note(now) != now || w.note(now+time.Millisecond) != now {
		t.Error("a long one does not, or counts twice")
	}
}
