package exit

import (
	"io"
	"net"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

func smallest(s *nodefile.Settings) { s.Memory = nodefile.MinMemory }

// fillTo charges x's floors up to a pressure, or frees them down to it.
func fillTo(x *Exit, p admission.Pressure) {
	x.memory.floors.Add(int64(float64(p)*float64(x.memory.floorLimit)) - x.memory.floors.Load())
}

func (r *rig) discarder() net.Addr {
	return r.serve(func(c *net.TCPConn) { _, _ = io.Copy(io.Discard, c) })
}

// served opens a stream, and reports whether its first byte arrives.
func (p *player) served(to net.Addr) bool {
	p.Helper()
	st := p.open(to, "x")
	p.until("an answer", func() bool { p.echo(); return confirmed(st) == 1 || st.Err() != nil })
	return st.Err() == nil
}

func (p *player) askedToMove() bool { return p.notes[join.NoteDrain] != nil }

func TestAFullExitMovesItsSessionsToOneWithRoom(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, smallest)
	x, to := r.exits[0], r.discarder()
	idle, busy := r.play(x, r.account(fleet.Account{})), r.play(x, r.account(fleet.Account{}))
	if !busy.served(to) {
		t.Fatal("an empty exit refused a stream")
	}
	fillTo(x, admission.Takeovers+0.01)
	idle.until("the idle session to be moved", idle.askedToMove)
	if shed := x.stats.shed.Load(); shed != 1 {
		t.Errorf("%d were moved, though there is room for the streams of the one that has some", shed)
	}
	fillTo(x, 1.1)
	busy.until("the other to be moved before it is refused", busy.askedToMove)
}

func TestACrowdThatIsTakenOverLeavesRoomForThoseThatWereThere(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, smallest)
	x, to := r.exits[0], r.discarder()
	resident := r.play(x, r.account(fleet.Account{}))
	resident.served(to)
	var crowd []*player
	for range admission.MostPassing(x.capacity()) + 2 {
		p := r.play(r.exits[1], r.account(fleet.Account{}))
		p.served(to)
		crowd = append(crowd, p)
	}
	r.exits[1].Close()

	early, late := crowd[0], crowd[1]
	early.takeOver(x)
	fillTo(x, admission.Newcomers+0.001)
	early.awaitReset(early.open(to, "x"), session.ReasonBusy)
	early.until("it to be moved", early.askedToMove)
	for _, p := range crowd[2:] {
		p.takeOver(x)
		p.until("it to be passed on", p.askedToMove)
	}
	late.hello.Intent = join.Takeover
	r.wire(x).greet(late.hello, join.RetryAfter)
	st := resident.open(to, "x")
	resident.until("an answer", func() bool { return x.stats.streams.Load() == 2 || st.Err() != nil })
	if st.Err() != nil {
		t.Errorf("a session that was there before is refused at a pressure of %.2f", x.memory.pressure())
	}

	crowd[2].core.SetNote(x.now(), join.NoteGoodbye, []byte{0})
	crowd[2].until("it to leave", func() bool { return x.passing.Load() < admission.MostPassing(x.capacity()) })
	r.wire(x).greet(late.hello, join.Accepted)
}

func TestAnAccountIsMovedBeforeItRunsOutOfSockets(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, smallest)
	x, to, invite := r.exits[0], r.discarder(), r.account(fleet.Account{})
	crashed, restarted := r.play(x, invite), r.play(x, invite)
	streams := 0
	for _, p := range []*player{crashed, restarted} {
		for ; p == crashed && streams < 260 || p == restarted && !p.askedToMove(); streams++ {
			if !p.served(to) {
				t.Fatalf("stream %d was refused at a pressure of %.2f, beside an exit that is empty", streams, x.memory.pressure())
			}
		}
	}
	if streams < 380 {
		t.Errorf("the account was moved after only %d streams", streams)
	}
}

func TestAnExitStaysClosedOnlyForAsLongAsItWasBehind(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	for _, behind := range []time.Duration{0, 5 * time.Second, time.Minute} {
		d := newHelloDesk(r, r.exits[0])
		for end := d.now() + behind; d.now() <= end; d.clock.now += time.Second {
			d.overload.extend(d.now())
		}
		d.clock.now += overloadMemory - time.Second + min(behind, settleIn)
		closed := !d.hasCPU()
		if d.clock.now += time.Millisecond; !closed || !d.hasCPU() {
			t.Errorf("behind for %v: closed until its time: %v; open after it: %v", behind, closed, d.hasCPU())
		}
	}
}

func TestASessionThatNeverLeavesKeepsNoOtherFromPassing(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, smallest)
	x := r.exits[0]
	r.play(x, r.account(fleet.Account{}))
	x.update(func(s *live, now session.Time) {
		s.passThrough(now)
		s.opened = now - settleIn
	})
	fillTo(x, admission.Full)
	eventually(t, "its place to be free", func() bool { return x.passing.Load() == 0 })
}

func TestAFullExitMovesItsLastSessionsAsFastAsItsFirst(t *testing.T) {
	t.Parallel()
	r := newRig(t, smallest)
	x := r.exits[0]
	for range 5 {
		r.play(x, r.account(fleet.Account{}))
	}
	fillTo(x, admission.Full)
	eventually(t, "the other exit to be open", func() bool { return admission.AnyIsOpen(x.env.Mesh) })
	x.relieve(&relief{crowd: 5 * reliefShare}, x.now())
	if shed := x.stats.shed.Load(); shed != 5 {
		t.Errorf("%d of the last five were moved in one round", shed)
	}
}
