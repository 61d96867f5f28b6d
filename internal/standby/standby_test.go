package standby

import (
	"math/rand/v2"
	"reflect"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/join"
)

const account = 7

var (
	key = join.NewSessionKey([32]byte{42})
	id  = key.Session()
)

type envelope struct {
	from, to uint16
	m        Message
}

// world is three exits and the messages between them. Exit 0 starts as primary.
type world struct {
	*testing.T
	now    Time
	self   [3]Self
	exits  [3]Ledger
	flight []envelope
}

func newWorld(t *testing.T) *world {
	w := &world{T: t, now: time.Hour}
	for i := range w.exits {
		w.restart(uint16(i))
	}
	w.open(0, join.Hello{Intent: join.Start})
	return w
}

func (w *world) restart(exit uint16) {
	w.exits[exit] = NewLedger(id)
	w.self[exit] = Self{ID: exit, Boot: w.self[exit].Boot + 1 + uint64(exit)<<32}
}

func (w *world) judge(exit uint16, h join.Hello) join.Welcome {
	return w.exits[exit].Judge(w.now, w.self[exit], account, &h)
}

func (w *world) expect(exit uint16, h join.Hello, want join.Verdict) join.Welcome {
	w.Helper()
	got := w.judge(exit, h)
	if got.Verdict != want {
		w.Fatalf("exit %d says %v to %+v, want %v", exit, got.Verdict, h, want)
	}
	return got
}

func (w *world) open(exit uint16, h join.Hello) join.Welcome {
	w.Helper()
	welcome := w.expect(exit, h, join.Accepted)
	if got := w.exits[exit].Commit(w.now, w.self[exit], account, &h, welcome.Ticket); got != Opened {
		w.Fatalf("Commit = %v", got)
	}
	w.exits[exit].Appoint(w.self[exit], key.Appoint(h.JoinEpoch(), exit))
	w.exits[exit].Heard(w.now + 302*time.Second)
	return welcome
}

func (w *world) choose(exit uint16, link uint64, peers ...uint16) {
	var list []Peer
	for _, p := range peers {
		list = append(list, Peer{ID: p, Boot: w.self[p].Boot, Link: link})
	}
	w.exits[exit].Choose(w.self[exit], list)
}

func (w *world) poll() {
	for i := range w.exits {
		for to, m, ok := w.exits[i].Poll(w.now); ok; to, m, ok = w.exits[i].Poll(w.now) {
			w.flight = append(w.flight, envelope{uint16(i), to, m})
		}
	}
}

func (w *world) deliver(e envelope) {
	m, err := ParseMessage(e.m.Append(nil))
	if err != nil {
		w.Fatal(err)
	}
	if reply, ok := w.exits[e.to].Handle(w.now, w.self[e.to], e.from, &m); ok {
		w.flight = append(w.flight, envelope{e.to, e.from, reply})
	}
}

func (w *world) settle() {
	for w.poll(); len(w.flight) > 0; w.poll() {
		e := w.flight[0]
		w.flight = w.flight[1:]
		w.deliver(e)
	}
}

func (w *world) confirms(exit uint16, want ...join.Final) {
	w.Helper()
	if got := w.exits[exit].Confirmable(); !slices.Equal(got, want) {
		w.Fatalf("exit %d may confirm %v, want %v", exit, got, want)
	}
}

func upTo(n uint64) join.Final { return join.Final{Stream: 1, Delivered: n} }

func takeover(epoch, generation uint32) join.Hello {
	return join.Hello{Intent: join.Takeover, Epoch: epoch, Generation: generation}
}

// protected returns a world in which exit 1 stands by and 100 bytes are confirmed.
func protected(t *testing.T) *world { return newWorld(t).protect() }

func (w *world) protect() *world {
	w.exits[0].Progress(upTo(100))
	w.choose(0, 1, 1)
	w.exits[0].Echo(1) // a guess, before the announcement
	w.confirms(0)
	w.settle()
	w.confirms(0)
	w.exits[0].Echo(w.exits[0].Announcement().Generation)
	w.confirms(0, upTo(100))
	return w
}

func TestNewGenerationCountsOnlyOnceEchoed(t *testing.T) {
	w := protected(t)
	w.exits[0].Progress(upTo(200))
	w.poll()
	w.choose(0, 1, 2)
	w.settle() // the old standby's Ack arrives too
	w.confirms(0)
	w.exits[0].Echo(2)
	w.confirms(0, upTo(200))
	w.expect(1, takeover(1, 2), join.NotHere)
	w.expect(2, takeover(1, 1), join.Accepted)
}

func TestNoStandbyConfirmsNothing(t *testing.T) {
	w := protected(t)
	w.choose(0, 1)
	w.exits[0].Progress(upTo(200))
	w.settle()
	w.confirms(0)
	if got, want := w.exits[0].Announcement(), (Announcement{1, 1, true}); got != want {
		t.Errorf("Announcement = %+v, want %+v", got, want)
	}
}

func TestRestartedStandbyIsFilledAgain(t *testing.T) {
	w := protected(t)
	w.restart(1)
	w.choose(0, 2, 1)
	w.exits[0].Progress(join.Final{Stream: 2, Delivered: 5})
	w.settle()
	if got := w.expect(1, takeover(1, 2), join.Accepted).Finals; len(got) != 2 {
		t.Errorf("finals = %v", got)
	}
}

func TestLateRecordDoesNotReviveALostCopy(t *testing.T) {
	w := newWorld(t)
	w.choose(0, 1, 1)
	w.poll()
	first := w.flight[0]
	w.settle()
	w.restart(1)
	w.deliver(first)
	w.expect(1, takeover(1, 1), join.NotHere)
}

func TestTakeoverFencesThePausedPrimary(t *testing.T) {
	w := protected(t)
	if got := w.open(1, takeover(1, 1)).Finals; !slices.Equal(got, []join.Final{upTo(100)}) {
		t.Errorf("finals = %v", got)
	}
	sleeper := w.exits[0].Clone()

	w.exits[0].Progress(upTo(200))
	w.settle()
	w.confirms(0)
	w.expect(0, join.Hello{Intent: join.Resume, Epoch: 1}, join.Stale)

	// Had it instead woken and expired everything, the session would live on.
	to, m, _ := sleeper.End(w.now, Expired)
	w.deliver(envelope{0, to, m})
	w.expect(1, join.Hello{Intent: join.Resume, Epoch: 2}, join.Accepted)
}

func TestIdlePrimaryIsToldOfTheTakeover(t *testing.T) {
	w := protected(t)
	w.open(1, takeover(1, 1))
	w.exits[1].Choose(w.self[1], []Peer{{ID: 0, Link: 1}, {ID: 2, Link: 1, Boot: w.self[2].Boot, Zone: "b"}})
	w.settle()
	if w.exits[0].Role() != Tombstone || w.exits[2].Role() != Copy {
		t.Errorf("roles are %v and %v", w.exits[0].Role(), w.exits[2].Role())
	}
}

func TestClockSurvivesThePrimary(t *testing.T) {
	w := protected(t)
	w.now += 900 * time.Millisecond // too little for the standby to be told
	heard := w.now
	w.exits[0].Heard(heard + 302*time.Second)
	w.now += 200 * time.Second
	w.settle()
	w.choose(0, 1, 2) // a standby chosen during the wait inherits the clock
	w.settle()
	for _, exit := range []uint16{1, 2} {
		w.now = heard + 302*time.Second
		w.expect(exit, takeover(1, 1), join.Accepted)
		w.now = heard + 305*time.Second
		if got := w.expect(exit, takeover(1, 1), join.Expired).Finals; len(got) != 1 {
			t.Errorf("finals = %v", got)
		}
	}
}

func TestOnlyItsOwnClientCanLapseAnEpoch(t *testing.T) {
	w := protected(t)
	lapsed, older := takeover(1, 1), takeover(0, 1)
	lapsed.Lapsed, older.Lapsed = true, true
	w.exits[1].Lapse(w.now, account+1, &lapsed)
	w.exits[1].Lapse(w.now, account, &older)
	w.expect(1, takeover(1, 1), join.Accepted)
	w.exits[1].Lapse(w.now, account, &lapsed)
	if got := w.expect(1, lapsed, join.Expired).Finals; len(got) != 1 {
		t.Errorf("finals = %v", got)
	}
}

func TestRetryAfterStopsTheClock(t *testing.T) {
	w := protected(t)
	w.now += 299 * time.Second
	w.exits[1].Hold(w.now, w.now+20*time.Second)
	w.now += 19 * time.Second
	w.expect(1, takeover(1, 1), join.Accepted)
	w.now += 2 * time.Second
	w.exits[1].Hold(w.now, w.now+20*time.Second)
	w.expect(1, takeover(1, 1), join.Expired)
}

func TestExpiryLeavesTombstonesAtBothExits(t *testing.T) {
	w := protected(t)
	last := join.Final{Stream: 1, Delivered: 150, Exact: true}
	w.exits[0].Progress(last)
	to, m, _ := w.exits[0].End(w.now, Expired)
	w.deliver(envelope{0, to, m})
	for exit, h := range []join.Hello{{Intent: join.Resume, Epoch: 1}, takeover(1, 1)} {
		if got := w.expect(uint16(exit), h, join.Expired).Finals; !slices.Equal(got, []join.Final{last}) {
			t.Errorf("exit %d: finals = %v", exit, got)
		}
	}
	w.expect(2, takeover(1, 1), join.NotHere)
}

func TestTicketOpensAnEpochOnlyOnce(t *testing.T) {
	w := newWorld(t)
	resume := join.Hello{Intent: join.Resume, Epoch: 1, Ticket: w.expect(1, join.Hello{Intent: join.Start}, join.Accepted).Ticket}
	w.open(1, resume) // the Start's own join never carried a packet
	w.exits[1].End(w.now, Closed)
	for !w.exits[1].Forgettable(w.now, 0) {
		w.expect(1, resume, join.NotHere)
		w.now += time.Second
	}
	w.exits[1] = NewLedger(id)
	w.expect(1, resume, join.NotHere)

	resume.Ticket = w.expect(2, join.Hello{Intent: join.Start}, join.Accepted).Ticket
	w.restart(2)
	w.expect(2, resume, join.NotHere)
}

func TestOtherAccountsAreTurnedAway(t *testing.T) {
	w := protected(t)
	h := takeover(1, 1)
	if got := w.exits[1].Judge(w.now, w.self[1], account+1, &h); got.Verdict != join.NotHere {
		t.Errorf("verdict = %v", got.Verdict)
	}
}

func TestStandbysSpreadOverOtherZones(t *testing.T) {
	self := Self{Zone: "a", Boot: 1}
	peers := []Peer{{1, "a", 1, 1, false, false}, {2, "b", 1, 1, false, false}, {3, "c", 1, 1, false, false}, {4, "b", 1, 1, true, false}, {5, "b", 1, 1, false, true}}
	counts := map[uint16]int{}
	for i := range 1000 {
		l := NewLedger(join.SessionID{byte(i), byte(i >> 8)})
		l.Commit(0, self, account, &join.Hello{}, join.Ticket{Boot: 1})
		l.Appoint(self, &join.Mandate{Epoch: 1})
		l.Choose(self, peers)
		to, _, _ := l.Poll(0)
		counts[to]++
	}
	if len(counts) != 2 || counts[2] < 400 || counts[3] < 400 {
		t.Errorf("standbys chosen: %v", counts)
	}
}

// Whatever is lost, repeated, reordered or restarted, no exit accepts a
// takeover with a copy that is behind a confirm.
func TestCopyIsNeverBehindAConfirm(t *testing.T) {
	var confirms int
	for seed := range uint64(300) {
		r, w := rand.New(rand.NewPCG(seed, 0)), newWorld(t)
		var written, confirmed uint64
		var echoed uint32
		for step := range uint64(300) {
			switch n := r.IntN(20); {
			case n == 0:
				w.choose(0, step+1, uint16(1+r.IntN(2)))
			case n == 1 && r.IntN(3) == 0:
				w.restart(uint16(1 + r.IntN(2)))
			case n < 5:
				echoed = w.exits[0].Announcement().Generation
			case n < 8:
				w.exits[0].Echo(echoed)
			case n < 11:
				written++
				w.exits[0].Progress(upTo(written))
			case len(w.flight) > 0:
				i := r.IntN(len(w.flight))
				e := w.flight[i]
				if r.IntN(5) > 0 {
					w.flight = slices.Delete(w.flight, i, i+1)
				}
				if r.IntN(20) > 0 {
					w.deliver(e)
				}
			}
			w.poll()
			for _, f := range w.exits[0].Confirmable() {
				confirmed = f.Delivered
				confirms++
			}
			for exit := uint16(1); exit < 3 && confirmed > 0; exit++ {
				a := w.judge(exit, takeover(1, echoed))
				if a.Verdict == join.Accepted && (len(a.Finals) == 0 || a.Finals[0].Delivered < confirmed || a.Finals[0].Delivered > written) {
					t.Fatalf("seed %d: exit %d states %v; confirmed %d, written %d", seed, exit, a.Finals, confirmed, written)
				}
			}
		}
	}
	if confirms < 1000 {
		t.Errorf("only %d confirms were checked", confirms)
	}
}

func FuzzMessage(f *testing.F) {
	f.Add((&Message{Kind: Full, Epoch: 1, Generation: 1, Sequence: 1, Streams: []join.Final{upTo(9)}, Gone: []uint64{3}}).Append(nil))
	f.Fuzz(func(t *testing.T, p []byte) {
		m, err := ParseMessage(p)
		if err != nil {
			return
		}
		if again, _ := ParseMessage(m.Append(nil)); !reflect.DeepEqual(again, m) {
			t.Errorf("%+v became %+v", m, again)
		}
		w := protected(t)
		w.deliver(envelope{1, 0, m})
		w.deliver(envelope{0, 1, m})
	})
}

func TestStreamsThatEndWhileARecordIsUnansweredMakeNoRecordTooLong(t *testing.T) {
	w := protected(t)
	l := &w.exits[0]
	l.Progress(upTo(200))
	w.poll()
	for stream := range uint64(4 * maxGone) {
		l.Progress(join.Final{Stream: 2 + stream})
		l.Forget(2 + stream)
	}
	for len(w.flight) > 0 {
		e := w.flight[0]
		if len(e.m.Gone) > maxGone {
			t.Fatalf("a record names %d streams that have gone", len(e.m.Gone))
		}
		w.flight = w.flight[1:]
		w.deliver(e)
		w.poll()
	}
	l.Echo(l.Announcement().Generation)
	w.confirms(0, upTo(200))
}
