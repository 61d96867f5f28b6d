package dialer

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

func TestCarriersThatNoRelayAcceptsLeadToTheMirror(t *testing.T) {
	for confirmed, want := range map[bool]Errand{false: FetchRelays, true: NoErrand} {
		s := newSituation(1, ways.Advice{})
		s.Mirror, s.History.fruitless = true, quickDials
		c := &pool.Carrier{State: pool.Joining}
		s.History.Changed(s.Now, s.Pool, c, pool.Dialing)
		c.State, c.Confirmed = pool.Closed, confirmed
		s.History.Changed(s.Now, s.Pool, c, pool.Joining)
		w := s.in(Start, c.Kind)
		if s.addErrand(&w); w.Errand != want {
			t.Errorf("accepted %t: errand %v", confirmed, w.Errand)
		}
	}
}

// fetches returns when a mirror is asked in five minutes beside a carrier whose relay answers.
// Every dial fails at once.
func fetches(t *testing.T, relays int, needs func(Time) Needs) (at []Time) {
	t.Helper()
	s := newSituation(1, make([]ways.Advice, relays)...)
	s.Pool.Carriers = []*pool.Carrier{{Dial: pool.Dial{Relay: s.Directory.Relays()[0]}, State: pool.Joining, Answered: true, Confirmed: true}}
	return fetchesIn(t, s, false, needs)
}

func fetchesIn(t *testing.T, s *Situation, mirrorAnswers bool, needs func(Time) Needs) (at []Time) {
	t.Helper()
	for ; s.Now < 5*time.Minute; s.Now += 100 * time.Millisecond {
		s.Needs = needs(s.Now)
		plan := Next(s)
		if s.History.Planned(s.Now, &plan); !plan.Wanted || plan.At > s.Now {
			continue
		}
		c := s.Pool.Add(s.Now, plan.Dial)
		if c == nil {
			t.Fatalf("at %v a dial is planned that the gate refuses", s.Now)
		}
		s.History.Dialled(s.Now, &plan, false, 1)
		s.Pool.Left(s.Now, c.ID)
		if s.Pool.Close(s.Now, c, "no answer"); plan.Errand == FetchRelays {
			if at = append(at, s.Now); mirrorAnswers {
				s.History.Mirrored()
			}
		}
	}
	return at
}

func TestARelayThatReachesNoExitDoesNotHideTheMirror(t *testing.T) {
	for _, relays := range []int{1, 3} {
		for _, noSession := range []bool{false, true} {
			at := fetches(t, relays, func(Time) Needs { return Needs{Mirror: true, OtherRelays: true, NoSession: noSession} })
			if len(at) < 3 || at[0] < mirrorAfter || at[0] > 70*time.Second {
				t.Errorf("%d relays, no session %t: asked at %v", relays, noSession, at)
			}
			for i := 1; i < len(at); i++ {
				if at[i] < at[i-1]+dial.Window {
					t.Errorf("%d relays, no session %t: asked twice in a minute: %v", relays, noSession, at)
				}
			}
		}
	}
}

func TestNoMirrorIsAskedWithoutNeed(t *testing.T) {
	for name, needs := range map[string]func(Time) Needs{
		"the invite names none": func(Time) Needs { return Needs{OtherRelays: true, NoSession: true} },
		"an exit answers":       func(Time) Needs { return Needs{Mirror: true} },
		"brief silences":        func(now Time) Needs { return Needs{Mirror: true, OtherRelays: now%(30*time.Second) < 15*time.Second} },
	} {
		if at := fetches(t, 3, needs); len(at) > 0 {
			t.Errorf("%s: asked at %v", name, at)
		}
	}
}

func TestAMirrorTakesNoPlaceFromTheLastCall(t *testing.T) {
	for deadline := 4 * time.Minute; deadline <= 5*time.Minute; deadline += 5 * time.Second {
		at := fetches(t, 3, func(now Time) Needs {
			return Needs{Mirror: now <= deadline, OtherRelays: true, Deadline: deadline}
		})
		if len(at) == 0 || at[len(at)-1]+carrier.DialTimeout+dial.Window > deadline-earliest(lastCalls[forecast{likeliest: carrier.UDP}]).before {
			t.Errorf("with a deadline of %v: asked at %v", deadline, at)
		}
	}
}

func TestAMirrorThatAnswersIsAskedJustBeforeTheLastCall(t *testing.T) {
	const deadline = 5 * time.Minute
	for _, answers := range []bool{false, true} {
		at := fetchesIn(t, newSituation(1, make([]ways.Advice, 6)...), answers, func(Time) Needs { return Needs{Mirror: true, Deadline: deadline} })
		if len(at) == 0 || (at[len(at)-1] > deadline-dial.Window) != answers {
			t.Errorf("it answers: %t; asked at %v", answers, at)
		}
	}
}

func TestWhereAllFreezeARelayThatReachesNoExitDoesNotHideTheMirror(t *testing.T) {
	for cutOff, want := range map[bool]int{true: 4, false: 0} {
		s := newSituation(1, make([]ways.Advice, 3)...)
		at := fetchesIn(t, s, false, func(Time) Needs {
			h := s.History
			h.allFreeze, h.trickling, h.attempts, h.fruitless = true, true, 0, 0 // as when a carrier has come up
			return Needs{Mirror: true, OtherRelays: cutOff}
		})
		if min(len(at), 4) != want {
			t.Errorf("cut off %t: asked at %v", cutOff, at)
		}
	}
}
