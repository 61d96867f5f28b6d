package failover

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/join"
)

const (
	ms    = time.Millisecond
	never = time.Duration(0)
)

// A hearing is one silence of the primary, throughout which everybody keeps saying the same.
type hearing struct {
	relays     arbiter       // what relays say of the exits
	pongEvery  time.Duration // 50 ms if zero
	word       *join.Welcome // what another exit says, if any answers
	idle       bool
	overloaded bool // the primary last said so
}

// ruled returns when the arbiter first wants other relays, and when a takeover.
func (h hearing) ruled() (redial, takeOver time.Duration) {
	const step = 50 * ms
	a := h.relays
	for now := step; now < 5*time.Minute; now += step {
		r := reading{pongs: int(now / max(h.pongEvery, step)), time: now}
		if h.word != nil {
			a.hear(r, h.word.HasCopy, *h.word)
		}
		got := a.rule(r, !h.idle, h.overloaded)
		if got.takeOver {
			return redial, now
		}
		if got.tryOtherRelays && redial == never {
			redial = now
		}
	}
	return redial, never
}

func TestTheArbitersRulings(t *testing.T) {
	standby := func(c join.Condition) *join.Welcome { return &join.Welcome{HasCopy: true, Primary: c} }
	witness := func(c join.Condition) *join.Welcome { return &join.Welcome{Primary: c} }
	cutOff := arbiter{doubted: true, unreached: true, unreachable: true}
	bothGone, triedNewRelays, noWayLeft := cutOff, cutOff, cutOff
	bothGone.gone = true
	triedNewRelays.newRelays = leastNewRelays
	noWayLeft.way = noWay

	for _, c := range []struct {
		name string
		hearing
		redial, takeOver time.Duration
	}{
		{"its port is closed", hearing{word: standby(join.Gone)}, never, 500 * ms},
		{"its standby has lost it", hearing{word: standby(join.Silent)}, never, 700 * ms},
		{"the same, and few pongs pass", hearing{word: standby(join.Silent), pongEvery: time.Second}, never, 14 * time.Second},
		{"its port is closed, though it was overloaded", hearing{word: standby(join.Gone), overloaded: true}, never, 500 * ms},
		{"its standby has lost it while it was overloaded", hearing{word: standby(join.Silent), overloaded: true}, 20 * time.Second, 40 * time.Second},

		{"it is alive, and relays reach it", hearing{word: standby(join.Alive)}, 6 * time.Second, 40 * time.Second},
		{"the same, with no user waiting", hearing{word: standby(join.Alive), idle: true}, 80 * time.Second, 100 * time.Second},
		{"relays reach it, and no exit answers", hearing{}, 6 * time.Second, never},

		{"it is alive, and no relay reaches it", hearing{relays: cutOff, word: standby(join.Alive)}, 3500 * ms, 8 * time.Second},
		{"the same, and new relays have failed too", hearing{relays: triedNewRelays, word: standby(join.Alive)}, never, 3500 * ms},
		{"the same, and it has named no relay that does", hearing{relays: noWayLeft, word: standby(join.Alive)}, never, 8 * time.Second},
		{"it knows that no relay reaches it", hearing{relays: cutOff, word: standby(join.Isolated)}, never, 700 * ms},
		{"no relay reaches it, and no exit answers", hearing{relays: cutOff}, 6 * time.Second, never},
		{"no relay reaches either exit", hearing{relays: bothGone}, 6 * time.Second, 25 * time.Second},

		{"a third exit finds its port closed", hearing{relays: cutOff, word: witness(join.Gone)}, never, 3 * time.Second},
		{"a third exit finds both machines dark", hearing{relays: bothGone, word: witness(join.BothDark)}, never, 10 * time.Second},
		{"a third exit has only lost it", hearing{relays: cutOff, word: witness(join.Silent)}, never, 25 * time.Second},
	} {
		if redial, takeOver := c.ruled(); redial != c.redial || takeOver != c.takeOver {
			t.Errorf("%s: other relays after %v and a takeover after %v, want %v and %v", c.name, redial, takeOver, c.redial, c.takeOver)
		}
	}
}

func TestNoWordEndsAPrimaryWhileRelaysAreSilent(t *testing.T) {
	for _, condition := range []join.Condition{join.Alive, join.Isolated, join.Silent, join.Refusing, join.Gone, join.BothDark} {
		for _, hasCopy := range []bool{false, true} {
			h := hearing{word: &join.Welcome{HasCopy: hasCopy, Primary: condition}, pongEvery: time.Hour}
			if _, takeOver := h.ruled(); takeOver != never {
				t.Errorf("%+v led to a takeover after %v", *h.word, takeOver)
			}
		}
	}
}

func TestAThirdExitCannotOverruleTheStandby(t *testing.T) {
	var a arbiter
	a.hear(reading{}, true, join.Welcome{HasCopy: true, Primary: join.Alive})
	a.hear(reading{}, false, join.Welcome{Primary: join.Gone})
	if a.primaryStatus != saidAlive {
		t.Errorf("the primary's status is %d", a.primaryStatus)
	}
}
