package check

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/lab/history"
)

func (s story) frozenBy(cause string, t float64, n int) {
	name := fmt.Sprint("frozen ", n)
	s.flow(name, t, n, history.FlowFreeze)
	s[name].Flow.Cause = cause
}

// unlucky has so many dials, a second apart. All freeze but the second, whose relay is burned at 40 s.
func unlucky(dials int) story {
	s := story{}
	for n := range dials {
		if s.dial(float64(n), n); n != 1 {
			s.frozenBy("allowance", float64(n)+0.5, n)
		}
	}
	s.frozenBy("burned", 40, 1)
	s.say("still there", 150, "relays_updated")
	return s
}

func TestOnlyAWaitForAPlaceIsForced(t *testing.T) {
	for name, c := range map[string]struct {
		dials int
		then  func(story)
		want  []history.Span
		late  bool
	}{
		"six dials spent": {dials: 6, then: func(s story) { s.dial(60.5, 9) }, want: []history.Span{stall(40, 60.8)}},
		"the last spent in the wait": {dials: 4, want: []history.Span{stall(40, 60.8)},
			then: func(s story) { s.dial(43, 8); s.frozenBy("allowance", 44, 8); s.dial(60.5, 9) }},
		"all freeze": {dials: 6, then: func(s story) { s.frozenBy("allowance", 2, 1); s.dial(60.5, 9) }, want: []history.Span{stall(0, 60.8)}},
		"the next freezes too": {dials: 6, want: []history.Span{stall(40, 65)},
			then: func(s story) { s.dial(60.5, 8); s.frozenBy("allowance", 61, 8); s.dial(80, 9) }},
		"places unused":         {dials: 4, then: func(s story) { s.dial(60.5, 9) }},
		"the sixth works":       {dials: 5, then: func(s story) { s.dial(43, 9) }},
		"another carrier works": {dials: 6, then: func(s story) { delete(s, "frozen 2"); s.dial(60.5, 9) }},
		"it closed its own":     {dials: 6, then: func(s story) { s.carrier(30, 1, evClosed); s.dial(60.5, 9) }},
		"it wasted a good one":  {dials: 6, then: func(s story) { delete(s, "frozen 2"); s.carrier(20, 2, evClosed); s.dial(60.5, 9) }},
		"it idled first": {dials: 4, want: []history.Span{stall(59, 60.8)},
			then: func(s story) { s.dial(59, 8); s.frozenBy("allowance", 59.5, 8); s.dial(60.5, 9) }},
		"after its first minute": {dials: 2, then: func(s story) {
			for n := 4; n < 9; n++ {
				s.dial(float64(67+n), n)
				s.frozenBy("allowance", float64(68+n), n)
			}
			s.frozenBy("burned", 80, 1)
			s.dial(131.5, 9)
		}},
		"a late dial":        {dials: 6, then: func(s story) { s.dial(62.5, 9) }, late: true},
		"a dial that failed": {dials: 6, then: func(s story) { s.tries(60.5); s.dial(70, 9) }, late: true},
	} {
		s := unlucky(c.dials)
		c.then(s)
		var k Checker
		for _, r := range s {
			k.Add(*r)
		}
		got, err := k.ForcedWaits("u1")
		same := func(a, b history.Span) bool { return a.From.Sub(b.From).Abs()+a.To.Sub(b.To).Abs() < time.Millisecond }
		if (err != nil) != c.late || !slices.EqualFunc(got, c.want, same) {
			t.Errorf("%s: %v, %v", name, got, err)
		}
	}
}
