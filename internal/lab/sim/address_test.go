package sim

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/session"
)

// anyTime is a story whose fault comes at any point of the first two minutes.
func anyTime(network string, habits []habit, do func(*world, *client)) Scenario {
	s := story(network, func(w *world, c *client) { w.schedule(w.between(0, 100*second), func() { do(w, c) }) })
	s.habits, s.length = habits, 2*minute
	return s
}

// Once nothing answers, and between an idle client's keep-alives, no two flows
// send together. So here even the flows that the NAT moved keep the limit, unless
// a user has just come back to an idle session.
func TestANewAddressDuringABlackoutBreaksNoLimit(t *testing.T) {
	for _, network := range []string{"clean", "lossy", "hostile", "tcp-only"} {
		t.Run(network, func(t *testing.T) {
			t.Parallel()
			if network == "hostile" {
				rebindInABlackout(t, network, map[habit]uint64{idle: 9, {}: 11}) // see the next test
			} else {
				rebindInABlackout(t, network, nil)
			}
		})
	}
}

// The client cannot tell whether the flow that probed has moved, and P5 comes first.
func TestAnOutageSoonAfterANewAddressHasItsPromisedDial(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, "after a change of address in an outage, another outage within the minute can have its first dial late, to be sure of the limit of six")
	rebindInABlackout(t, "hostile", nil)
}

// rebindInABlackout excuses a late first dial in the one seed that is given for a habit.
func rebindInABlackout(t *testing.T, network string, late map[habit]uint64) {
	blackout := func(w *world, c *client) {
		d := w.between(8*second, minute)
		c.censor("blackout", "", d)
		w.schedule(d-second, c.rebind)
	}
	for _, light := range []habit{idle, {}} {
		s := anyTime(network, []habit{light, steady, light}, blackout)
		s.length = 3 * minute // its end brings every user back
		sum := sweepBut(t, "recovery.first", s, 12, Options{})
		for _, f := range sum.Failures {
			if f.Seed != late[light] {
				t.Errorf("seed %d, with light users of %+v: %v", f.Seed, light, f.Broken)
			}
		}
		if sum.Counts.Forgiven > 0 && light == (habit{}) {
			t.Error(sum.Counts)
		}
	}
}

// No pong can tell of a new address that comes as the network goes.
func TestDialsLeaveRoomForFlowsThatMayHaveMoved(t *testing.T) {
	t.Parallel()
	sweep(t, anyTime("lossy", []habit{steady}, func(w *world, c *client) {
		c.censor("blackout", "", 90*second)
		w.schedule(w.between(0, second), c.rebind)
	}), 8, Options{})
}

// Each story comes while the dials of the start still fill the gate.
func TestAChangeOfAddressIsNotForgotten(t *testing.T) {
	for name, story := range map[string]struct {
		habit habit
		do    func(*world, *client)
	}{
		"when the client is killed just after it": {steady, func(w *world, c *client) {
			c.rebind()
			w.schedule(w.between(700*time.Millisecond, second), func() { c.kill(second, false) })
		}},
		"when the machine changes network later in the outage": {restless, func(w *world, c *client) {
			c.censor("blackout", "dir=up", 25*second)
			w.schedule(second, c.rebind)
			w.schedule(w.between(8*second, 22*second), c.move)
		}},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			s := anyTime("clean", []habit{story.habit}, story.do)
			s.script = func(w *world, _ plan) {
				w.schedule(w.between(8*second, 20*second), func() { story.do(w, w.clients[0]) })
			}
			s.length = minute
			sweep(t, s, 30, Options{})
		})
	}
}

func TestANewClientInABlackoutShowsOneFlowAtATime(t *testing.T) {
	t.Parallel()
	s := anyTime("clean", []habit{steady}, nil)
	s.length, s.script = 30*second, func(w *world, _ plan) {
		w.censor("blackout", "", 15*second)
		w.schedule(warmUp+w.between(0, 12*second), w.clients[0].rebind)
	}
	for seed := range uint64(30) {
		if r := run(t, s, seed+1, Options{}); r.Err() != nil || r.Report.Counts.Excused > 1 {
			t.Errorf("seed %d: %d flows moved; %v", seed+1, r.Report.Counts.Excused, r.Err())
		}
	}
}

func TestASessionResumesJustBeforeItsDeadline(t *testing.T) { resumeJustBeforeTheDeadline(t, 8) }

func resumeJustBeforeTheDeadline(t *testing.T, seeds int) {
	for name, c := range map[string]struct {
		network string
		moves   bool
	}{"relays are burned": {"hostile", false}, "UDP is blocked": {"tcp-only", false}, "and the client moves": {"tcp-only", true}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			sum := sweep(t, anyTime(c.network, []habit{steady}, func(w *world, k *client) {
				const d = session.ResumeWindow - 5*second
				if k.censor("blackout", "", d); c.moves {
					w.schedule(w.between(5*second, d-time.Minute), k.move)
				}
			}), seeds, Options{})
			if n := sum.Events[report.SessionExpired]; n > 0 {
				t.Errorf("%d of %d sessions expired", n, sum.Runs)
			}
		})
	}
}

// The exit acts on a join's first packet, so it never had this session.
func TestASessionThatItsExitNeverHeardExpires(t *testing.T) {
	t.Parallel()
	s := story("clean", func(*world, *client) {})
	s.script = func(w *world, _ plan) {
		for w.result.Events[report.SessionStarted] == 0 {
			w.Run(time.Millisecond)
			if c := w.clients[0]; c.run != nil && w.offered.hellos > 0 && w.result.Faults["middlebox blackout"] == 0 {
				c.censor("blackout", "dir=up", session.ResumeWindow+10*second)
			}
		}
	}
	if sum := sweep(t, s, 2, Options{}); sum.Events[report.SessionLost] > 0 || sum.Events[report.SessionExpired] == 0 {
		t.Errorf("events: %v", sum.Events)
	}
}

// With a third of the packets lost, the few dials that are left can all fail.
func TestEverySessionResumesJustBeforeItsDeadline(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	testkit.KnownIssue(t, "at 30% loss, 2 to 3% of sessions expire after an outage of 270 to 295 s, and more at 299 s, if relays are blocked too, or UDP is and the address changes")
	resumeJustBeforeTheDeadline(t, 60)
}
