package check

import (
	"slices"
	"testing"
)

// The exit of the honest story is killed at 130 s, and the failover is at 133 s.
func TestOnlyOneUnknowingDialForAMissingSpareMayMeetAFailover(t *testing.T) {
	for name, c := range map[string]struct {
		more   func(s story)
		broken []string
	}{
		"by chance":                    {func(story) {}, nil},
		"after giving a carrier up":    {func(s story) { s.carrier(130.5, 13, evAbandoned) }, []string{p3NoDial}},
		"after the session is waiting": {func(s story) { s.say("noticed", 130.5, evWaiting) }, []string{p3NoDial}},
		"later than it could know":     {func(s story) { s["dial 11"].Time = at(131.3) }, []string{p3NoDial}},
		"and then another":             {func(s story) { s.carrier(132.5, 12, evDial) }, []string{p3NoDial}},
	} {
		s := honest()
		s.carrier(65, 7, evClosed)
		s.carrier(131, 11, evDial)
		c.more(s)
		if r := s.check(t); !slices.Equal(r.with(Broken), c.broken) {
			t.Errorf("%s:\n%v", name, r)
		}
	}
}
