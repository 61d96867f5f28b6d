package standby

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/join"
)

// claims returns what a seized exit might send another, with each mandate that it could come by.
func (w *world) claims(from, to uint16) (all []envelope) {
	altered := *key.Appoint(1, 0)
	altered.Epoch, altered.Exit = 2, from
	for _, mandate := range []*join.Mandate{nil, key.Appoint(1, 0), &altered, join.NewSessionKey([32]byte{1}).Appoint(2, from)} {
		for _, kind := range []Kind{Fence, Full, Delta, End} {
			for epoch := uint32(1); epoch <= 2; epoch++ {
				m := Message{Kind: kind, Session: id, Account: account, Epoch: epoch, Generation: 9, Sequence: 1, Boot: w.self[to].Boot, Remaining: time.Minute}
				if kind.carriesMandate() {
					m.Mandate = mandate
				}
				all = append(all, envelope{from, to, m})
			}
		}
	}
	return all
}

func TestAnExitThatTheClientNeverChoseCannotEndItsSession(t *testing.T) {
	for _, seized := range []uint16{1, 2} { // the standby, and a stranger
		w := protected(t)
		for _, e := range w.claims(seized, 0) {
			if w.deliver(e); w.exits[0].Role() != Primary {
				t.Fatalf("the primary gave way to exit %d's %+v", seized, e.m)
			}
		}
	}
}

func TestAnExitThatTheClientNeverChoseCannotSpoilItsCopy(t *testing.T) {
	w := protected(t)
	for _, e := range w.claims(2, 1) {
		w.deliver(e)
		if got := w.expect(1, takeover(1, 1), join.Accepted).Finals; len(got) != 1 || got[0] != upTo(100) {
			t.Fatalf("after %+v the copy has %v", e.m, got)
		}
	}
}

// The seized exit gets in first, before the standby has heard of the session.
func TestAnExitThatTheClientNeverChoseCannotPlantALedger(t *testing.T) {
	for i := range newWorld(t).claims(2, 1) {
		t.Run(fmt.Sprint(i), func(t *testing.T) {
			w := newWorld(t)
			planted := w.claims(2, 1)[i]
			w.deliver(planted)
			if role := w.exits[1].Role(); role != Blank {
				t.Fatalf("after %+v the ledger has role %d", planted.m, role)
			}
			w.expect(1, takeover(planted.m.Epoch, 0), join.NotHere)
			w.expect(1, join.Hello{Intent: join.Start}, join.Accepted)
			w.protect().open(1, takeover(1, 1))
		})
	}
}

func TestATakeoverFencesThePrimary(t *testing.T) {
	w := protected(t)
	w.open(1, takeover(1, 1))
	w.choose(1, 1, 2)
	w.settle()
	w.choose(0, 2, 2) // it wakes, and hears of the takeover from a third exit
	w.settle()
	if w.exits[0].Role() != Tombstone {
		t.Errorf("the old primary has role %d", w.exits[0].Role())
	}
}

func TestAnInheritedCopyKeepsItsMandate(t *testing.T) {
	w := protected(t)
	from, m, _ := w.exits[1].HandoverRecord(w.now, w.self[1])
	m, err := ParseMessage(m.Append(nil))
	if err != nil {
		t.Fatal(err)
	}
	w.restart(1)
	w.exits[1].Inherit(w.now, w.self[1], from, m)
	w.deliver(envelope{2, 1, Message{Kind: Fence, Session: id, Epoch: 2}})
	w.expect(1, takeover(1, 1), join.Accepted)
}
