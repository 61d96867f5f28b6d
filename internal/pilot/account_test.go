package pilot_test

import (
	"errors"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot"
)

func (w *world) relink(revoked bool) {
	w.t.Helper()
	invite := w.NewInvite()
	if revoked {
		w.RevokeAccount(invite.Account.ID)
	}
	if err := w.Pilot.SetInvite(w.Clock(), invite); err != nil {
		w.t.Fatal(err)
	}
	w.Drive()
}

func TestARevokedLinkLeavesTheOldOneInPlace(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		w.relink(true)
		took := w.mustFetch(1000, 10*second)
		if given, err := w.Pilot.InviteVerdict(); !given || !errors.Is(err, pilot.ErrInviteRefused) || w.Pilot.Invite() != w.Invite {
			t.Errorf("the verdict is %t, %v", given, err)
		}
		w.goesOn(f)
		w.expect(report.SessionStarted, 1)
		w.expectState(report.Connected)
		return took
	})
}

func TestTheEndOfANewAccountSparesTheOldOnesStreams(t *testing.T) {
	seeds(t, "lossy", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		w.relink(false)
		w.mustFetch(1000, 5*second)
		w.RevokeAccount(w.Pilot.Invite().Account.ID)
		if w.Run(20 * second); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		w.expectState(report.Refused)
		f.Abort()
		return w.until(30*second, "refusal", w.lockedOut)
	})
}

func TestAnAccountWarningDoesNotOutliveItsExit(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.SetExpiry(time.Now().Add(72 * time.Hour))
	w.busy()
	if w.status().Warning == "" {
		t.Fatal("there is no warning")
	}
	w.primary().Crash()
	w.SetExpiry(time.Time{})
	w.until(5*second, "failover", func() bool { return w.count(report.Failover) > 0 })
	if w.Run(10 * second); w.status().Warning != "" {
		t.Errorf("the warning is still %q", w.status().Warning)
	}
}

func TestALinkThatIsGivenBeforeAnySessionServes(t *testing.T) {
	seeds(t, "clean", func(_ *testing.T, w *world) time.Duration {
		w.fault("blackout for=3s")
		w.Run(second)
		w.relink(false)
		return w.mustFetch(1000, 30*second)
	})
}

func TestARevokedLinkGivesWayToOneThatWasNeverTried(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		w.busy()
		w.relink(false)
		good := w.Pilot.Invite()
		w.relink(true)
		took := w.mustFetch(1000, 10*second)
		if given, err := w.Pilot.InviteVerdict(); !given || !errors.Is(err, pilot.ErrInviteRefused) || w.Pilot.Invite() != good {
			t.Errorf("the verdict is %t, %v, and the link is of account %v", given, err, w.Pilot.Invite().Account.ID)
		}
		return took
	})
}

func TestAnOlderSessionHasItsLastCallWhileTheNextHasYetToStart(t *testing.T) {
	testkit.Slow(t)
	seeds(t, "clean,block-udp=true", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		w.fault("blackout for=298s")
		w.Run(w.between(10*second, 40*second))
		w.Rebind()
		w.relink(false)
		w.Run(5 * time.Minute)
		if w.expect(report.SessionExpired, 0); f.done() {
			t.Errorf("stream: %v", f.err())
		}
		return 0
	})
}

func TestAStopGivesNoVerdictOnALink(t *testing.T) {
	w := newWorld(t, "clean", 1)
	w.busy()
	w.fault("blackout for=10s")
	w.relink(true)
	w.Stop()
	if given, err := w.Pilot.InviteVerdict(); given {
		t.Errorf("no exit has heard of the link, and the verdict is %v", err)
	}
}

func TestTheOldAccountServesWhileNoExitHasRoomForTheNew(t *testing.T) {
	seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
		f := w.busy()
		for _, x := range w.Exits {
			x.Answer(&join.Welcome{Verdict: join.Elsewhere})
		}
		w.relink(false)
		took := w.mustFetch(1000, 10*second)
		if given, err := w.Pilot.InviteVerdict(); given {
			t.Errorf("no exit has accepted the link, and the verdict is %v", err)
		}
		for _, x := range w.Exits {
			x.Answer(nil)
		}
		w.until(30*second, "second session", func() bool { return w.count(report.SessionStarted) == 2 })
		w.goesOn(f)
		f.Abort()
		w.until(30*second, "end of the old session", func() bool { return w.Pilot.Sessions() == 1 })
		w.mustFetch(1000, 5*second)
		return took
	})
}

func TestAFlowKeepsItsPortThroughALinkToAnotherAccount(t *testing.T) {
	w := newWorld(t, "clean", 1).settle()
	testkit.Check(t, w.Pilot.SendDatagram(w.Clock(), 1, []byte{0})) // to no address, so that nothing answers
	w.relink(false)
	if w.Run(10 * time.Minute); w.Pilot.Sessions() != 2 {
		t.Error("the session that has the flow's port is gone")
	}
	testkit.Check(t, w.Pilot.SendDatagram(w.Clock(), 2, []byte{0})) // a new flow does not hold it
	w.Pilot.CloseFlow(w.Clock(), 1)
	w.Drive()
	w.until(5*second, "end of the old session", func() bool { return w.Pilot.Sessions() == 1 })
}

func TestALinkWithALaterExpiryCountsAtOnce(t *testing.T) {
	w := newWorld(t, "clean", 1).settle()
	id := w.Invite.Account.ID + 1
	for _, expires := range []time.Time{time.Now().Add(72 * time.Hour), {}} {
		testkit.Check(t, w.Pilot.SetInvite(w.Clock(), w.InviteFor(fleet.Account{ID: id, Expires: expires})))
		w.Drive()
		w.mustFetch(1000, 5*second)
		if w.Run(20 * second); (w.status().Warning == "") != expires.IsZero() {
			t.Errorf("with the expiry %v, the warning is %q", expires, w.status().Warning)
		}
	}
}

func TestALinkWithAnotherKeyToTheSameAccountIsPutOnTrial(t *testing.T) {
	w := newWorld(t, "clean", 1)
	f := w.busy()
	dead := w.NewInvite() // the exits refuse its token, as they do a replaced one
	w.RevokeAccount(dead.Account.ID)
	dead.Account.ID, dead.Account.Link = w.Invite.Account.ID, fleet.Link{1}
	testkit.Check(t, w.Pilot.SetInvite(w.Clock(), dead))
	w.Drive()
	w.mustFetch(1000, 10*second)
	if _, err := w.Pilot.InviteVerdict(); !errors.Is(err, pilot.ErrInviteRefused) || w.Pilot.Invite() != w.Invite {
		t.Errorf("the verdict is %v", err)
	}
	w.goesOn(f)
}
