package exit

import (
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

func (p *player) standbyMissing() bool {
	n, err := join.ParseStandby(p.notes[join.NoteStandby])
	return err == nil && n.Missing
}

func TestExpiredSessionsLeaveTheirStandbyRoom(t *testing.T) {
	t.Parallel()
	x := newRig(t, func(s *nodefile.Settings) { s.Memory = nodefile.MinMemory }).exits[0]
	const primary = 99
	streams := make([]join.Final, 2000)
	for i := range streams {
		streams[i].Stream = uint64(i)
	}
	for i := byte(0); x.sessions.copies.Report().Drops == 0 && i < 255; i++ {
		key := newSessionKey()
		x.fromPeer(primary, &standby.Message{
			Kind: standby.End, Cause: standby.Expired, Session: key.Session(), Mandate: key.Appoint(1, primary),
			Boot: x.self.Boot, Epoch: 1, Generation: 1, Streams: streams,
		})
	}
	x.sweep()
	if used := x.sessions.copies.Used(); used > x.sessions.copies.Left()/2 {
		t.Errorf("expired sessions hold %d bytes, and leave %d", used, x.sessions.copies.Left())
	}
}

func TestAClientIsToldWhileItsStandbyHasNoRoom(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	r := newRig(t, nil)
	copies, hog, all := r.exits[1].sessions.copies, peer(99), r.exits[1].memory.floorLimit
	copies.Charge(hog, all)
	p := r.offer(r.exits[0], r.account(fleet.Account{}))
	p.until("word that there is no standby", p.standbyMissing)
	copies.Release(hog, all)
	p.until("a standby", func() bool { return !p.standbyMissing() })
}

func TestAClientIsToldOfAStandbyThatDiedWithItsFirstAnswer(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	r.play(x, r.account(fleet.Account{}))
	x.update(func(s *live, now session.Time) {
		s.ledger.Choose(x.self, []standby.Peer{{ID: 99, Link: 1}})
		to, m, _ := s.ledger.Poll(now)
		m.Kind = standby.Ack
		s.ledger.Handle(now, x.self, to, &m)
		s.ledger.Choose(x.self, nil)
		if s.noteStandby(now); !s.told.standby.Missing {
			t.Error("the client is told nothing")
		}
	})
}
