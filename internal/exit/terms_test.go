package exit

import (
	"io"
	"net"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

func TestAJumpOfOneExitsClockStopsNoClient(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	for _, jump := range []time.Duration{0, 48 * time.Hour} {
		r := newRig(t, nil)
		x := r.exits[0]
		p := r.play(x, r.account(fleet.Account{}))
		x.update(func(s *live, _ session.Time) { s.openedOn = s.openedOn.Add(-jump) })
		testkit.Check(t, r.authority.Amend(must(r.authority.UsersInService()), func(a *fleet.Account) { a.Expires = time.Now().Add(-time.Hour).Truncate(time.Second) }))
		r.push(x)
		p.until("a note", func() bool { return p.notes[join.NoteDrain] != nil || p.notes[join.NoteRevoked] != nil })
		if stopped := p.notes[join.NoteRevoked] != nil; stopped != (jump == 0) {
			t.Errorf("after a jump of %v, the client is stopped: %v", jump, stopped)
		}
		x.update(func(s *live, _ session.Time) { s.steadyUntil -= jumpGrace })
		eventually(t, "the session to end", func() bool { return x.stats.sessions.Load() == 0 })
	}
}

func TestStreamsOutliveAJumpOfTheirExitsClock(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	p := r.play(x, r.account(fleet.Account{}))
	st := p.open(r.serve(func(c *net.TCPConn) { _, _ = io.Copy(c, c) }), "hello")
	p.until("the reply", func() bool { return st.Readable() > 0 })
	x.update(func(s *live, _ session.Time) { s.openedOn = s.openedOn.Add(-48 * time.Hour) })
	testkit.Check(t, r.authority.Amend(must(r.authority.UsersInService()), func(a *fleet.Account) { a.Expires = time.Now().Add(-time.Hour).Truncate(time.Second) }))
	r.push(x)
	p.until("a request to leave", func() bool { return p.notes[join.NoteDrain] != nil })
	p.greet(p.hello, join.Accepted)
	if st.Err() != nil || x.stats.streams.Load() != 1 {
		t.Errorf("the stream has ended: %v", st.Err())
	}
}
