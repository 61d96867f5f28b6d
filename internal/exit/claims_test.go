package exit

import (
	"encoding/json"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/upgrade"
)

// In these tests the rig's exits play two processes of one.

// lead puts old behind head, which must pass it no packet.
func lead(t *testing.T, head, old *Exit) *older {
	return upgradable{head}.Lead(linkTo(t, func(kind upgrade.Kind, body []byte) error {
		if kind == kindPackets {
			t.Error("a Hello went to a process that would deny it")
		}
		if kind != kindPeer {
			return nil
		}
		return fromHead{Exit: old}.handle(kind, body)
	})).(*older)
}

func atWork(x *Exit) map[join.SessionID]claim {
	x.family.answering.Lock()
	defer x.family.answering.Unlock()
	return x.sessionsAtWork()
}

// The client is at a third exit, which makes the head its standby. The older process
// still serves an epoch whose Fence was lost, or has an offer that was never used.
func TestAnOlderProcessNeverHidesTheHeadsCopy(t *testing.T) {
	testkit.Slow(t)
	for name, c := range map[string]struct{ live, claimFirst bool }{
		"epoch, claim first": {true, true}, "epoch, copy first": {true, false}, "offer": {false, true},
	} {
		t.Run(name, func(t *testing.T) {
			r := newRig(t, nil)
			old, head := r.exits[0], r.exits[1]
			begin := r.offer
			if c.live {
				begin = r.play
			}
			p := begin(old, r.account(fleet.Account{}))
			h := p.hello
			claimed, o := atWork(old)[h.Session], lead(t, head, old)
			if c.claimFirst {
				o.claim([]claim{claimed})
			}
			head.fromMesh(3, &standby.Message{
				Kind: standby.Full, Session: h.Session, Account: uint64(claimed.Account),
				Epoch: 2, Generation: 1, Sequence: 1, Boot: head.self.Boot, Remaining: 2 * patience, Mandate: p.key.Appoint(2, 3),
			})
			if !c.claimFirst {
				o.claim([]claim{claimed})
			}
			h.Intent, h.Epoch, h.Generation = join.Takeover, 2, 1
			if !head.passHello(unreadHello{binding: new(binding)}, &h) {
				t.Error("two processes own the session")
			}
			eventually(t, "the older process to let go", func() bool { return len(atWork(old)) == 0 })

			// What it leaves behind does not harm the copy.
			e := old.sessions.lock(h.Session)
			from, m, ok := e.ledger.HandoverRecord(old.now(), old.self)
			if old.sessions.unlock(e); ok {
				head.inheritLedger(from, &m)
			}
			o.release(h.Session)
			r.wire(head).greet(h, join.Accepted)
		})
	}
}

func TestAHeadOpensAnEpochThatItsPredecessorOfferedUnlessLedgersWereLost(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, nil)
	old, head := r.exits[0], r.exits[1]
	invite := r.account(fleet.Account{})
	first, second := r.offer(old, invite), r.offer(old, invite)
	r.wire(head).greet(first.hello, join.NotHere)

	o := lead(t, head, old)
	if err := o.Handle(kindPredecessors, must(json.Marshal(old.lineage()))); err != nil {
		t.Fatal(err)
	}
	first.wire = r.wire(head)
	_, first.keys = first.greet(first.hello, join.Accepted)
	first.appoint(1)
	first.until("a standby", func() bool { return first.notes[join.NoteStandby] != nil })

	o.claim([]claim{atWork(old)[second.hello.Session]})
	o.Ended(false)
	r.wire(head).greet(second.hello, join.NotHere)
}

func TestAHeadLeavesAloneTheSessionsOfAProcessThatHasYetToTurnToIt(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, nil)
	old, head := r.exits[0], r.exits[1]
	h := r.play(old, r.account(fleet.Account{})).hello
	o := lead(t, head, old)
	if err := o.Handle(kindAwaited, h.Session[:]); err != nil {
		t.Fatal(err)
	}
	if o.Ended(false); !head.passHello(unreadHello{}, &h) {
		t.Error("the head would answer")
	}
	head.inheritLedger(0, &standby.Message{Kind: standby.End, Session: h.Session, Epoch: 1})
	if head.passHello(unreadHello{}, &h) {
		t.Error("the head has the ledger, and would not answer")
	}
}
