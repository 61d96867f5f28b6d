package testkit

import (
	"math"
	"testing"
)

// Rarely fails a test if something happened in more of its seeded runs than a known rate explains.
// Any change that shifts a packet deals every seed anew, and at most one such deal in a thousand fails here by chance.
func Rarely(t testing.TB, what string, happened, runs int, rate float64) {
	t.Helper()
	if most := mostByChance(runs, rate); happened > most {
		t.Errorf("%s in %d runs of %d, and the known rate of %v explains %d", what, happened, runs, rate, most)
	} else if happened > 0 {
		t.Logf("%s in %d runs of %d", what, happened, runs)
	}
}

// mostByChance returns the 99.9th percentile of a binomial distribution.
func mostByChance(runs int, rate float64) (n int) {
	logTerm := float64(runs) * math.Log1p(-rate)
	for sum := math.Exp(logTerm); sum < 0.999 && n < runs; sum += math.Exp(logTerm) {
		n++
		logTerm += math.Log(float64(runs-n+1) / float64(n) * rate / (1 - rate))
	}
	return n
}

// Odds are the share of its runs in which a story is Known to go badly, and a Worse one that its test must notice.
type Odds struct{ Known, Worse float64 }

// Judge is Rarely, but a long test then calls again for one new seed after another, until the runs tell the two shares apart.
// That is Wald's sequential test. It fails three deals in five at the worse share, more above it, and one in 500 at most by chance.
func (o Odds) Judge(t testing.TB, what string, happened, runs int, again func(run uint64) bool) {
	t.Helper()
	Rarely(t, what, happened, runs, o.Known)
	if !IsLong() || o.Known == 0 {
		return
	}
	for ; !t.Failed(); runs++ {
		if ratio := o.likelihoodRatio(happened, runs); ratio >= 1000 {
			t.Errorf("%s in %d runs of %d, though the known rate is %v", what, happened, runs, o.Known)
		} else if ratio <= 0.4 {
			t.Logf("%s in %d runs of %d in all", what, happened, runs)
			return
		} else if again(uint64(runs)) {
			happened++
		}
	}
}

// Try makes so many runs, numbered from zero, and judges them.
func (o Odds) Try(t testing.TB, what string, runs int, goesBadly func(run uint64) bool) {
	t.Helper()
	happened := 0
	for run := range uint64(runs) {
		if goesBadly(run) {
			happened++
		}
	}
	o.Judge(t, what, happened, runs, goesBadly)
}

// likelihoodRatio returns how many times likelier a count is at the worse share than at the known one.
func (o Odds) likelihoodRatio(happened, runs int) float64 {
	return math.Pow(o.Worse/o.Known, float64(happened)) * math.Pow((1-o.Worse)/(1-o.Known), float64(runs-happened))
}
