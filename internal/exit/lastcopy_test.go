package exit

import (
	"context"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
)

func TestADrainingExitCountsASessionOfWhichItHasTheLastCopy(t *testing.T) {
	testkit.Slow(t)
	r := newRig(t, nil)
	primary, x := r.exits[0], r.exits[1]
	r.play(primary, r.account(fleet.Account{}))
	sessions := func() int {
		x.departure.Store(x.depart(standby.MinKeep))
		return x.load().Sessions
	}
	if n := sessions(); n != 0 {
		t.Fatalf("it counts %d sessions whose primary lives", n)
	}
	primary.Close()
	eventually(t, "the copy to count", func() bool { return sessions() == 1 })
}

func TestAStandbyTellsAPrimaryThatItsClientHasAskedAfterIt(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	primary, x := r.exits[0], r.exits[1]
	h := r.play(primary, r.account(fleet.Account{})).hello
	primary.trunks.Close() // so that it does not take the word itself
	h.Intent, h.Primary, h.Standby = join.Ask, primary.self.ID, x.self.ID
	x.judge(&join.Request{Hello: h})
	eventually(t, "word that a client has asked after it", primary.mesh.Doubted)
}

func TestAnUpgradeHandsOnWhichCopiesAreTheLast(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	primary, x, successor := r.exits[0], r.exits[1], newRig(t, nil).exits[1]
	r.play(primary, r.account(fleet.Account{}))
	primary.Close()
	eventually(t, "the copy to be the last", func() bool { return x.census().last == 1 })
	x.family.head.Store(linkTo(t, (&older{x: successor}).Handle))
	x.handOverLedgers()
	x.family.head.Store(nil)
	eventually(t, "the successor to know", func() bool { return successor.census().last == 1 })
}

func TestASessionOutlivesARestartOfBothItsExits(t *testing.T) {
	testkit.Slow(t)
	for name, ranOut := range map[string]bool{"a current copy": false, "one that ran out": true} {
		t.Run(name, func(t *testing.T) { takeOverAfterRestart(t, ranOut) })
	}
}

func takeOverAfterRestart(t *testing.T, ranOut bool) {
	t.Parallel()
	r := newRig(t, nil)
	primary, x := r.exits[0], r.exits[1]
	invite := r.account(fleet.Account{})
	p := r.play(primary, invite)
	p.echo()
	primary.Close()
	eventually(t, "the link's end", func() bool { return x.census().last == 1 })
	x.sessions.each(func(e *entry) {
		e.ledger.Lapse(x.now(), uint64(invite.Account.ID), &join.Hello{Epoch: 1, Lapsed: ranOut})
	})
	stopped, stop := context.WithCancel(t.Context())
	stop()
	testkit.Check(t, x.Run(stopped))
	x = must(Start(x.cfg))
	defer x.Close()

	h := p.hello
	h.Intent, h.Present = join.Takeover, ranOut
	e := x.sessions.lock(h.Session)
	defer x.sessions.unlock(e)
	if w := e.ledger.Judge(x.now(), x.self, uint64(invite.Account.ID), &h); w.Verdict != join.Accepted {
		t.Errorf("a takeover is answered with %v", w.Verdict)
	}
	if left := e.ledger.Expiry() - x.now(); left > session.LongestAbsence+session.KeepAlive {
		t.Errorf("the session has %v left", left)
	}
}

func TestACopyIsMadeOnceItsStandbyHasRoom(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, nil)
	primary, copies, hog := r.exits[0], r.exits[1].sessions.copies, peer(99)
	all := r.exits[1].memory.floorLimit
	copies.Charge(hog, all)
	p := r.offer(primary, r.account(fleet.Account{}))
	p.until("the record to be dropped", func() bool { return copies.Report().Drops > 0 })
	copies.Release(hog, all)
	p.until("a standby", func() bool { return p.notes[join.NoteStandby] != nil })
}

func TestAnExitThatStopsWithALastCopyIsNotCalledGoneAtOnce(t *testing.T) {
	t.Parallel()
	r := newRig(t, nil)
	x, invite := r.exits[1], r.account(fleet.Account{})
	h := r.play(r.exits[0], invite).hello
	r.exits[0].Close()
	eventually(t, "the copy to be the last", func() bool { return x.census().last == 1 })
	primary := must(Start(r.exits[0].cfg))
	defer primary.Close()
	neighbour := func() mesh.Neighbour { n, _ := primary.mesh.Neighbour(x.self.ID); return n }
	r.awaitReady(primary)
	eventually(t, "a vigil", func() bool { return x.mesh.WatchedBy(primary.self.ID) })

	x.beginDrain().step()
	eventually(t, "word of the stop", func() bool { return neighbour().Returning })
	x.Close()
	eventually(t, "the link's end", func() bool { return neighbour().Gone })
	h.Primary, h.Standby = primary.self.ID, x.self.ID
	if w, _ := r.wire(primary).greet(h, join.NotHere); w.StandbyGone {
		t.Error("the client is told that the standby has died, and would give up the session")
	}
}

// restartAlone restarts a session's primary, while shut closes the standby's port. It returns
// the primary once it has tried that port, and the client's takeover.
func restartAlone(t *testing.T, shut func(standby *Exit)) (*Exit, join.Hello) {
	r := newRig(t, nil)
	away := r.exits[1].self.ID
	h := r.play(r.exits[0], r.account(fleet.Account{})).hello
	r.exits[0].Close()
	shut(r.exits[1])
	x := must(Start(r.exits[0].cfg))
	t.Cleanup(func() { x.Close() })
	eventually(t, "an attempt to connect", func() bool { n, _ := x.mesh.Neighbour(away); return n.Returning })
	h.Intent, h.Epoch, h.Primary, h.Standby = join.Takeover, 1, x.self.ID, away
	return x, h
}

func TestARestartedPrimaryAwaitsAStandbyThatMayBeReturning(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	x, h := restartAlone(t, (*Exit).Close)
	if w, _ := x.judge(&join.Request{Hello: h}); w.Verdict != join.NotHere || w.StandbyGone {
		t.Errorf("the primary answered %+v of a standby that may have stored the last copy", w)
	}
}

func TestARestartedExitSaysOnlyThatThePrimarysPortRefuses(t *testing.T) {
	t.Parallel()
	x, h := restartAlone(t, func(other *Exit) { other.mesh.Close() })
	h.Primary = h.Standby
	for _, h.Standby = range []uint16{x.self.ID, h.Primary} { // as the standby, and as a third exit
		for _, h.Intent = range []join.Intent{join.Ask, join.Takeover} {
			if w, _ := x.judge(&join.Request{Hello: h}); w.Primary != join.Refusing || w.StandbyGone {
				t.Errorf("it answered %+v of a primary that may be behind a firewall", w)
			}
		}
	}
}

func TestAFirewallThatForgesResetsDoesNotPassForADeath(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	x, h := restartAlone(t, func(standby *Exit) { standby.mesh.Close() })
	time.Sleep(mesh.ReturnTime + 2*time.Second)
	if w, _ := x.judge(&join.Request{Hello: h}); w.StandbyGone {
		t.Error("a standby that holds the copy is called dead")
	}
}

func TestAnExitThatStopsAtOnceStillSaysThatItHasALastCopy(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	r := newRig(t, func(s *nodefile.Settings) { s.DrainTime = 0 })
	x := r.exits[1]
	r.play(r.exits[0], r.account(fleet.Account{}))
	r.exits[0].Close()
	eventually(t, "the copy to be the last", func() bool { return x.census().last == 1 })
	primary := must(Start(r.exits[0].cfg))
	defer primary.Close()
	r.awaitReady(primary)
	eventually(t, "a vigil", func() bool { return x.mesh.WatchedBy(primary.self.ID) })

	x.Drain()
	var n mesh.Neighbour
	eventually(t, "the link's end", func() bool { n, _ = primary.mesh.Neighbour(x.self.ID); return n.Gone })
	if !n.Returning {
		t.Error("the standby is called dead, and its client would give up the session")
	}
}
