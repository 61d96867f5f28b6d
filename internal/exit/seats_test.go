package exit

import (
	"io"
	"net"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/upgrade"
)

// takeOver moves a player's session to its standby.
func (p *player) takeOver(to *Exit) {
	p.Helper()
	h := p.hello
	h.Intent, h.FirstStream, p.wire = join.Takeover, uint64(p.core.NextStream()), p.rig.wire(to)
	_, p.keys = p.greet(h, join.Accepted)
	p.core.Restart(to.now(), session.ReasonFailover, nil)
	p.core.AddPath(to.now(), 1, session.Unordered, 0, true)
	p.appoint(h.JoinEpoch())
	before := to.stats.takenOver.Load()
	p.until("the takeover", func() bool { return to.stats.takenOver.Load() > before })
}

func TestASessionThatIsToldToLeaveGivesUpItsSeat(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{MaxSessions: 1})
	old := r.play(x, invite)
	x.update(func(s *live, now session.Time) { s.askToLeave(now, session.Never) })
	old.until("the notice", func() bool { return old.notes[join.NoteDrain] != nil })
	r.play(x, invite)
	r.wire(x).greet(startHello(invite), join.Refused)
}

func TestATakeoverNeedsNoSeatUntilItOpensAStream(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	standby, invite := r.exits[1], r.account(fleet.Account{MaxSessions: 1})
	old, next := r.play(r.exits[0], invite), r.play(standby, invite)
	old.takeOver(standby)

	next.core.SetNote(standby.now(), join.NoteGoodbye, []byte{0})
	next.until("a free seat", func() bool { return !standby.shutOut(invite.Account, true) })
	st := old.open(r.serve(func(c *net.TCPConn) { _, _ = io.Copy(c, c) }), "hello")
	old.until("the reply", func() bool { return st.Readable() > 0 })
	r.wire(standby).greet(startHello(invite), join.Refused)
}

func TestTakeoversKeepToAnAccountsStandingRoom(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	standby, invite := r.exits[1], r.account(fleet.Account{MaxSessions: 1})
	h := r.play(r.exits[0], invite).hello
	h.Intent = join.Takeover
	early := r.wire(standby)
	_, keys := early.greet(h, join.Accepted)
	for range 1 + standingRoom {
		p := r.play(standby, invite)
		standby.update(func(s *live, now session.Time) { s.askToLeave(now, session.Never) })
		p.until("the notice", func() bool { return p.notes[join.NoteDrain] != nil })
	}
	r.wire(standby).greet(h, join.Refused)
	r.wire(standby).greet(startHello(invite), join.Refused)
	early.exchange(keys.Seal(nil, 0, nil), join.TypeUnknown)
}

func TestALoweredLimitEndsTheNewestSessions(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{})
	r.play(x, invite) // its client has crashed
	players := []*player{r.play(x, invite), r.play(x, invite), r.play(x, invite)}
	sessions := x.accounts.Of(invite.Account.ID)
	testkit.Check(t, r.authority.Amend(must(r.authority.UsersInService()), func(a *fleet.Account) { a.MaxSessions = 2 }))
	r.push(x)
	for i, p := range players[:2] {
		p.until("the roll call", func() bool { return sessions[1+i].present.Load() == 2 })
	}
	x.sweep()
	if seated := x.seatedOf(invite.Account.ID); !slices.Equal(seated, sessions[:3]) {
		t.Errorf("%d sessions have seats, and not all but the newest", len(seated))
	}
	last := players[2]
	if last.until("the notice", func() bool { return last.notes[join.NoteDrain] != nil }); last.notes[join.NoteRevoked] != nil {
		t.Error("its client was told that the account is finished")
	}
}

func TestASessionInAnOutageMakesRoomAndLivesOn(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{MaxSessions: 1})
	phone := r.play(x, invite)
	time.Sleep(abandonedAfter + time.Second)
	r.play(x, invite)
	r.wire(x).greet(phone.hello, join.Accepted)
	r.wire(x).greet(startHello(invite), join.Refused)
}

func TestASessionThatMayHaveFailedOverKeepsItsSeatOnlyIfItAnswers(t *testing.T) {
	testkit.Slow(t)
	for name, answers := range map[string]bool{"it has moved": false, "it is still here": true} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			r := newRig(t, nil)
			x, invite := r.exits[0], r.account(fleet.Account{MaxSessions: 1})
			p := r.play(x, invite)
			r.exits[1].Close()
			eventually(t, "news of the standby", func() (told bool) {
				x.update(func(s *live, _ session.Time) { told = s.told.standby.Missing })
				return told
			})
			want := join.Accepted
			if answers {
				want = join.Refused
				p.until("the answer", func() (answered bool) {
					x.update(func(s *live, _ session.Time) { answered = !s.mayHaveMoved() })
					return answered
				})
			}
			time.Sleep(answerTime + time.Second)
			r.wire(x).greet(startHello(invite), want)
		})
	}
}

func TestSessionsInAnOlderProcessCountAgainstTheExitsLimit(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(s *nodefile.Settings) { s.MaxSessions = 2 })
	x, stays, moves := r.exits[0], r.account(fleet.Account{}), r.account(fleet.Account{})
	o := upgradable{x}.Lead(linkTo(t, func(upgrade.Kind, []byte) error { return nil })).(*older)
	defer o.Ended(false)
	o.claim([]claim{{Session: newSessionKey().Session(), Account: stays.Account.ID}, {Session: newSessionKey().Session(), Account: moves.Account.ID}})
	o.hear(olderReport{})
	newcomer := startHello(r.account(fleet.Account{}))
	r.wire(x).greet(newcomer, join.Elsewhere)
	r.play(x, moves)
	o.hear(olderReport{})
	r.wire(x).greet(newcomer, join.Elsewhere)
	r.play(x, stays)
}
