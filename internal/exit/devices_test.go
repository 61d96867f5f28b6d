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

// playAs is play for a device that says which it is. The others go on answering their exits meanwhile.
// It returns nil if the device is refused.
func (r *rig) playAs(x *Exit, invite *fleet.Invite, place join.Place, others ...*player) *player {
	r.Helper()
	key := newSessionKey()
	p := &player{wire: r.wire(x), key: key, hello: startHelloWith(key, invite), notes: map[session.NoteKind][]byte{}}
	p.hello.Place = place
	for deadline := time.Now().Add(patience); time.Now().Before(deadline); {
		p.slot = (p.slot + 1) % join.Slots
		i := must(join.Initiate(x.key.Public, p.slot, p.hello))
		p.send(i.Packet())
		for _, o := range others {
			o.until("the answer to another device", func() bool { return len(p.in) > 0 })
		}
		w, keys, err := i.Finish(testkit.Receive(r, p.in))
		switch {
		case err != nil:
			r.Fatal(err)
		case w.Verdict == join.Refused:
			return nil
		case w.Verdict == join.Accepted:
			p.begin(w, keys)
			p.until("word of its place", func() bool { return p.notes[join.NotePlace] != nil })
			return p
		}
		time.Sleep(50 * time.Millisecond) // the exit is short of CPU
	}
	r.Fatal("no exit had room")
	return nil
}

// place returns what the player would say in the Hello of its next session.
func (p *player) place() join.Place {
	return join.Place{Device: p.hello.Place.Device, Since: must(join.ParseNumber(p.notes[join.NotePlace])), Follows: p.hello.Session.Short()}
}

func newRigWithALimitOfOne(t *testing.T) (*rig, *fleet.Invite) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	invite := r.account(fleet.Account{Devices: 1})
	r.push(r.exits[0])
	r.push(r.exits[1])
	return r, invite
}

func TestADeviceThatIsToldToLeaveHoldsItsPlaceUntilItLeavesTheAccount(t *testing.T) {
	r, invite := newRigWithALimitOfOne(t)
	x := r.exits[0]
	old := r.playAs(x, invite, join.Place{Device: 1})
	x.update(func(s *live, now session.Time) { s.askToLeave(now, session.Never) })
	old.core.SetNote(x.now(), join.NoteFormer, []byte(join.SameAccount))
	old.until("the notice", func() bool { return old.notes[join.NoteDrain] != nil && old.core.NoteDelivered(join.NoteFormer) })
	if r.playAs(x, invite, join.Place{Device: 2}, old) != nil {
		t.Fatal("another device took its place")
	}
	old.core.SetNote(x.now(), join.NoteFormer, nil)
	old.until("the receipt", func() bool { return old.core.NoteDelivered(join.NoteFormer) })
	if r.playAs(x, invite, join.Place{Device: 2}, old) == nil {
		t.Error("it holds the place of an account that it has left")
	}
}

func TestADeviceThatIsCutOffIsNotToldThatItsAccountHasEnded(t *testing.T) {
	r, invite := newRigWithALimitOfOne(t)
	x := r.exits[0]
	silent := r.playAs(x, invite, join.Place{Device: 1})
	extra := r.playAs(x, invite, join.Place{Device: 2})
	st := extra.open(r.serve(func(c *net.TCPConn) { _, _ = io.Copy(io.Discard, c) }), "hello")
	extra.until("a standby", func() bool { return extra.notes[join.NoteStandby] != nil })
	extra.awaitConfirm(st, 5)

	next := r.playAs(x, invite, silent.place())
	next.until("the roll call", func() bool {
		return x.stats.resets[session.ReasonTurnedAway].Load()+x.stats.resets[session.ReasonRevoked].Load() > 0
	})
	extra.awaitReset(st, session.ReasonTurnedAway)
	if extra.until("the note", func() bool { return extra.notes[join.NoteTurnedAway] != nil }); extra.notes[join.NoteRevoked] != nil {
		t.Error("it was told so")
	}
}
