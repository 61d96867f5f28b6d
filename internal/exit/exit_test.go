package exit

import (
	"bytes"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"slices"
	"syscall"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	frames "larchway.example/larchway/internal/session/wire"
	"larchway.example/larchway/internal/sys/loop"
)

// sink is a destination that reports how each connection ended.
func (r *rig) sink() (net.Addr, chan error) {
	ends := make(chan error, 1000)
	return r.serve(func(c *net.TCPConn) {
		_, err := io.Copy(io.Discard, c)
		ends <- err
	}), ends
}

func expectRST(t *testing.T, ends chan error) {
	t.Helper()
	if err := <-ends; !errors.Is(err, syscall.ECONNRESET) {
		t.Errorf("the destination saw %v, want a reset", err)
	}
}

func confirmed(st *session.Stream) uint64 {
	n, _ := st.Confirmed()
	return n
}

func TestHelloChangesNothing(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, h := r.exits[0], startHello(r.account(fleet.Account{}))
	packet := must(join.Initiate(x.key.Public, 9, h)).Packet()
	w := r.wire(x)
	if first := w.exchange(packet, join.TypeWelcome); !bytes.Equal(first, w.exchange(packet, join.TypeWelcome)) {
		t.Error("a repeated Hello got another answer")
	}
	r.wire(x).exchange(packet, join.TypeWelcome)

	random := rand.NewChaCha8([32]byte{})
	for n := range 1000 {
		junk := make([]byte, n%200)
		_, _ = random.Read(junk)
		w.send(junk)
	}
	r.wire(x).exchange([]byte{byte(join.TypeData) * join.Slots}, join.TypeUnknown)
	x.bindings.expire(x.now() + offerLife + time.Second)
	if n := x.stats.started.Load(); n != 0 || x.memory.used() != 0 {
		t.Errorf("%d sessions started, %d bytes in use", n, x.memory.used())
	}
}

// A restarted exit may answer a late copy of a Hello whose first answer the client has taken.
func TestAnOfferDoesNotHideThatAJoinsKeysAreLost(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{})
	_, lost := r.wire(x).greet(startHello(invite), join.Accepted)
	w := r.wire(x)
	w.greet(startHello(invite), join.Accepted)
	w.exchange(lost.Seal(nil, 0, nil), join.TypeUnknown)
}

func TestNothingIsConfirmedBeforeTheStandbyCounts(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	p := r.play(r.exits[0], r.account(fleet.Account{}))
	st := p.open(r.serve(func(c *net.TCPConn) { _, _ = io.Copy(c, c) }), "ping")
	takeover := p.hello
	takeover.Intent, takeover.Generation = join.Takeover, 1
	standby := r.wire(r.exits[1])
	p.until("the reply and the copy", func() bool {
		w, _ := standby.greet(takeover, join.Accepted)
		return st.Readable() == 4 && slices.Equal(w.Finals, []join.Final{{Stream: 1, Delivered: 4}})
	})
	if confirmed(st) != 0 {
		t.Fatal("confirmed before the echo")
	}
	p.awaitConfirm(st, 4)

	r.exits[1].Close()
	p.until("word of the loss", func() bool { return must(join.ParseStandby(p.notes[join.NoteStandby])).Missing })
	must(st.Write(p.to.now(), []byte("pong")))
	if p.until("the second reply", func() bool { return st.Readable() == 8 }); confirmed(st) != 4 {
		t.Fatal("confirmed with no standby")
	}
}

func TestAskAndTakeover(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	to, ends := r.sink()
	p := r.play(r.exits[0], r.account(fleet.Account{}))
	p.echo()
	st := p.open(to, "request")
	p.awaitConfirm(st, 7)

	h, standby := p.hello, r.wire(r.exits[1])
	h.Intent, h.Primary, h.Path, h.FirstStream = join.Ask, r.exits[0].self.ID, 2, 2
	if w, _ := standby.greet(h, join.Answer); w.Primary != join.Alive || !w.HasCopy {
		t.Errorf("answer = %+v", w)
	}
	// The client may take over even so, and the live primary must then let go.
	h.Intent = join.Takeover
	w, keys := standby.greet(h, join.Accepted)
	p.core.Restart(p.to.now(), session.ReasonFailover, nil)
	old := p.wire
	p.wire, p.keys = standby, keys
	p.core.AddPath(p.to.now(), 1, session.Unordered, 0, true)
	p.appoint(h.JoinEpoch())
	p.until("the old primary to let go", func() bool { return r.exits[0].stats.sessions.Load() == 0 })
	expectRST(t, ends)
	old.greet(p.hello, join.Stale)

	r.exits[0].Close()
	h.Intent, h.Epoch, h.Ticket = join.Ask, 2, w.Ticket
	eventually(t, "word of the death", func() bool {
		w, _ := standby.greet(h, join.Answer)
		return !w.Primary.Heard()
	})
}

func TestExpiryStatesOffsetsAndFreesEverything(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	to, ends := r.sink()
	p := r.play(x, r.account(fleet.Account{}))
	p.echo()
	st := p.open(to, "request")
	udp := must(net.ListenUDP("udp", &net.UDPAddr{IP: localhost.AsSlice()}))
	defer udp.Close()
	p.until("the confirm and the flow", func() bool {
		_ = p.core.SendDatagram(x.now(), 1, must(dest.FromNetAddr(udp.LocalAddr())).Append(nil))
		return confirmed(st) == 7 && x.memory.descriptors.Load() == 2
	})

	e := x.sessions.lock(p.hello.Session)
	heard := e.live.core.LastHeard()
	expiresAfter := func(silence time.Duration) bool {
		x.pulsed.Store(int64(heard + silence)) // or the jump would pass for a pause of the exit
		e.expireIfDue(heard + silence)
		return e.live == nil
	}
	early, inTime := expiresAfter(300*time.Second), expiresAfter(305*time.Second)
	if x.sessions.unlock(e); early || !inTime {
		t.Fatalf("expired within 300 s: %t; within 305 s: %t", early, inTime)
	}

	expectRST(t, ends)
	want := []join.Final{{Stream: 1, Delivered: 7, Exact: true}}
	if w, _ := p.greet(p.hello, join.Expired); !slices.Equal(w.Finals, want) {
		t.Errorf("finals = %+v", w.Finals)
	}
	eventually(t, "the standby's tombstone", func() bool { return r.exits[1].census().ended == 1 })
	if m := x.memory; m.used() != ledgerCost || m.descriptors.Load() != 0 || m.kernel.Load() != 0 || x.stats.joins.Load() != 0 {
		t.Errorf("left over: %d bytes, %d descriptors, %d in the kernel", m.used(), m.descriptors.Load(), m.kernel.Load())
	}
}

func TestAbortedStreamsLeaveNothing(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	endless := r.serve(func(c *net.TCPConn) { _, _ = io.Copy(c, rand.NewChaCha8([32]byte{})) })
	p := r.play(x, r.account(fleet.Account{}))
	p.echo()
	for i := range 200 {
		st := p.open(endless, "go")
		p.until("the stream to start", func() bool { return st.ID() != 0 && (i%2 == 0 || st.Readable() > 0) })
		st.Reset(x.now(), session.ReasonAborted, 0, false)
	}
	p.until("the exit to let go", func() bool {
		return x.stats.streamsOpened.Load() >= 100 && p.core.Stats().Streams == 0 && x.memory.floors.Load() == sessionCost+ledgerCost
	})
	p.core.SetNote(x.now(), join.NoteGoodbye, nil)
	p.until("the goodbye", func() bool { return x.memory.used() == ledgerCost })
	if x.memory.descriptors.Load() != 0 || x.memory.kernel.Load() != 0 {
		t.Error("sockets are still charged")
	}
	p.greet(p.hello, join.NotHere)
}

func TestBadAccountsAreRefused(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	r.addRelay()
	w := r.wire(r.exits[0])
	w.greet(startHello(&fleet.Invite{Token: []byte("junk")}), join.Refused)
	w.greet(startHello(&fleet.Invite{Token: fleet.NewSigner([32]byte{1}).SignToken(fleet.Account{ID: 1})}), join.Refused)
	w.greet(startHello(r.account(fleet.Account{Expires: time.Unix(1e9, 0)})), join.Refused)

	h := r.play(r.exits[0], r.account(fleet.Account{})).hello
	other := r.account(fleet.Account{})
	h.Token, h.Proof = other.Token, other.Key.Prove(h.Session)
	w.greet(h, join.NotHere)
}

func TestRevocationEndsALiveSession(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	to, ends := r.sink()
	invite := r.account(fleet.Account{})
	p := r.play(r.exits[0], invite)
	p.echo()
	st := p.open(to, "request")
	p.awaitConfirm(st, 7)

	must(r.authority.Revoke(invite.Account.ID))
	r.push(r.exits[1])
	p.awaitReset(st, session.ReasonRevoked)
	expectRST(t, ends)
	p.until("the note", func() bool { return p.notes[join.NoteRevoked] != nil })
	p.greet(p.hello, join.Revoked)
	eventually(t, "the session to end", func() bool { return r.exits[0].stats.sessions.Load() == 0 })
}

func TestSessionLimits(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(s *nodefile.Settings) { s.MaxSessions = 2 })
	x, limited := r.exits[0], r.account(fleet.Account{MaxSessions: 1})
	early := r.wire(x)
	_, keys := early.greet(startHello(limited), join.Accepted)
	first := r.play(x, limited)
	r.wire(x).greet(startHello(limited), join.Refused)
	early.exchange(keys.Seal(nil, 0, nil), join.TypeUnknown) // an offer gathered earlier is no way round

	late := r.offer(x, r.account(fleet.Account{}))
	r.play(x, r.account(fleet.Account{}))
	late.until("a request to move on", func() bool { return late.notes[join.NoteDrain] != nil })
	w, _ := r.wire(x).greet(startHello(r.account(fleet.Account{})), join.Elsewhere)
	if !bytes.Equal(w.Card, r.exits[1].node.Certificate) {
		t.Error("not sent to the other exit")
	}
	r.wire(x).greet(first.hello, join.Accepted)
}

// strain gives x's loop more work than it can do, until the test ends.
func strain(t *testing.T, x *Exit) {
	for range 20 * len(x.senders) {
		task := new(loop.Task)
		task.Run = func(loop.Turn) (session.Time, loop.Class) {
			if !ctxtime.Sleep(t.Context(), time.Millisecond) {
				return session.Never, loop.Urgent
			}
			return 0, loop.Urgent
		}
		x.loop.Wake(task, loop.Urgent)
	}
	eventually(t, "the strain to show", x.strained)
}

func TestAStrainedExitSendsNewSessionsOnUnlessAllAreStrained(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{})
	sentOn := func() (n int) {
		hello := startHello(invite)
		for range 40 {
			if w, _ := x.judge(&join.Request{Hello: hello}); w.Verdict == join.Elsewhere {
				n++
			}
		}
		return n
	}
	first := r.play(x, invite)
	if n := sentOn(); n > 0 {
		t.Fatalf("an exit at ease sent %d of 40 on", n)
	}
	strain(t, x)
	eventually(t, "most to be sent on", func() bool { return sentOn() > 20 })
	r.wire(x).greet(first.hello, join.Accepted)
	for _, other := range r.exits[1:] {
		strain(t, other)
	}
	// On a slow machine the session at x has to wait for its turns, and x then rightly admits nobody.
	x = r.exits[1]
	eventually(t, "a few to be admitted, and the rest told that it is full", func() bool {
		accepted, full := 0, 0
		for hello := startHello(invite); accepted+full < 40; {
			switch w, _ := x.judge(&join.Request{Hello: hello}); {
			case w.Verdict == join.Accepted:
				accepted++
			case w.Overloaded:
				full++
			default:
				return false
			}
		}
		return accepted > 0 && full > 0
	})
}

func TestRelayListIsSentWhenItDiffers(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[0], r.account(fleet.Account{})
	r.push(x)
	p := r.play(x, invite)
	p.core.SetNote(x.now(), join.NoteHaveRelays, join.Number(fleet.DigestRelays(invite.Relays)))
	p.awaitReset(p.open(dest.Addr{IP: localhost}, ""), session.ReasonForbidden) // a round trip
	if p.notes[join.NoteRelays] != nil {
		t.Error("sent a list that the client has")
	}
	r.addRelay()
	r.push(x)
	p.until("the list", func() bool { return p.notes[join.NoteRelays] != nil })
	list := new(join.RelayAssembler).Add(join.NoteRelays, p.notes[join.NoteRelays])
	if relays, err := invite.Authority.UpdateRelays(invite.Relays, list); len(relays) != 2 {
		t.Errorf("%d relays, %v", len(relays), err)
	}
}

func TestGreedySessionLeavesRoomForOthers(t *testing.T) {
	t.Parallel()
	r := newRig(t, func(s *nodefile.Settings) { s.Memory = nodefile.MinMemory })
	x := r.exits[0]
	to, _ := r.sink()
	greedy := r.play(x, r.account(fleet.Account{}))
	var last *session.Stream
	for range session.MaxStreams {
		last = greedy.open(to, "x")
	}
	greedy.awaitReset(last, session.ReasonBusy)
	greedy.until("the refused streams to go", func() bool { return x.Health() == nil })

	p := r.play(x, r.account(fleet.Account{}))
	p.echo()
	for range 12 {
		st := p.open(to, "request")
		p.awaitConfirm(st, 7)
	}
}

// A refused stream is remembered until the client receipts its reset.
func TestRefusedStreamsTakeNoFloors(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	x := r.exits[0]
	deaf := r.play(x, r.account(fleet.Account{}))
	before := x.memory.floors.Load()
	for id := uint64(1); id <= session.MaxStreams; id++ {
		deaf.send(deaf.keys.Seal(nil, 1000+id, frames.Open{Stream: id}.Append(nil)))
		eventually(t, "the refusal", func() bool { return x.stats.resets[session.ReasonUnreachable].Load() == id })
		// That is 1 MiB for every 512.
		if taken := x.memory.floors.Load() - before; id%512 == 0 && taken > int64(id/512)<<20 {
			t.Errorf("%d streams that hold no bytes took %d of the floors", id, taken)
		}
	}
}

func TestAnAccountThatOpensStreamsTooFastIsNotHeard(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, greedy := r.exits[0], r.account(fleet.Account{})
	p, other := r.play(x, greedy), r.play(x, r.account(fleet.Account{}))
	s := x.accounts.Of(greedy.Account.ID)[0]
	for range time.Minute / x.accounts.OpenGap {
		s.countOpen(x.now())
	}
	p.send(p.keys.Seal(nil, 1000, frames.Open{Stream: 1}.Append(nil)))
	eventually(t, "the account to be blamed", func() bool { return x.accounts.Sockets.Report().Blamed == s.holder().String() })
	other.send(other.keys.Seal(nil, 1000, frames.Open{Stream: 1}.Append(nil)))
	eventually(t, "the other account's stream", func() bool { return x.stats.streamsOpened.Load() > 0 })
	if s.do(func(session.Time) {}); s.lastOpen != 0 {
		t.Error("the stream was opened all the same")
	}
}
