package scorecard

import (
	"cmp"
	"encoding/json"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"

	"larchway.example/larchway/internal/lab/dist"
	"larchway.example/larchway/internal/lab/sim"
)

// A Value may be infinite, which is null in JSON.
type Value float64

func (v Value) infinite() bool { return math.IsInf(float64(v), 1) }

func (v Value) String() string {
	switch {
	case v.infinite():
		return "never"
	case v >= 100 || v == Value(int(v)):
		return strconv.Itoa(int(v))
	case v < 0.1:
		return strconv.FormatFloat(float64(v), 'g', 1, 64)
	case v >= 10:
		return strconv.FormatFloat(float64(v), 'f', 1, 64)
	}
	return strconv.FormatFloat(float64(v), 'f', 2, 64)
}

// MarshalJSON implements json.Marshaler.
func (v Value) MarshalJSON() ([]byte, error) {
	if v.infinite() {
		return []byte("null"), nil
	}
	return json.Marshal(float64(v))
}

// UnmarshalJSON implements json.Unmarshaler.
func (v *Value) UnmarshalJSON(b []byte) error {
	*v = Value(math.Inf(1))
	return json.Unmarshal(b, (*float64)(v)) // which null leaves as it is
}

// A Summary describes all the samples of one measure.
type Summary struct {
	Count int   `json:"count"`
	Mean  Value `json:"mean"`
	P50   Value `json:"p50"`
	P90   Value `json:"p90"`
	P99   Value `json:"p99"`
	P999  Value `json:"p99.9"`
	Max   Value `json:"max"`
}

// A Figure is one of a row's headline numbers. Other seeds would put it between
// Low and High nine times in ten.
type Figure struct {
	Name  string `json:"name"`
	Value Value  `json:"value"`
	Low   Value  `json:"low"`
	High  Value  `json:"high"`
	Goal  Value  `json:"goal"` // negative if there is none
}

// A pool is one measure's samples from many runs, in ascending order.
type pool struct {
	samples []sample
	runs    int
}

type sample struct {
	value float64
	run   int
}

func poolOf(scores []sim.Score, m sim.Measure) pool {
	p := pool{runs: len(scores)}
	for run, score := range scores {
		for _, v := range score.Samples[m] {
			p.samples = append(p.samples, sample{v, run})
		}
	}
	slices.SortStableFunc(p.samples, func(a, b sample) int { return cmp.Compare(a.value, b.value) })
	return p
}

// statistic returns a percentile or the mean, with each run counted as often as its weight says.
func (p pool) statistic(percent float64, weights []int) Value {
	count, sum := 0, 0.0
	for _, s := range p.samples {
		if w := weights[s.run]; w > 0 {
			count, sum = count+w, sum+float64(w)*s.value
		}
	}
	if percent == sim.Mean {
		return Value(sum / float64(max(count, 1)))
	}
	rank := dist.Rank(count, percent)
	for _, s := range p.samples {
		if rank -= weights[s.run]; rank <= 0 {
			return Value(s.value)
		}
	}
	return Value(math.Inf(1)) // no run got as far as a sample
}

func (p pool) at(percent float64) Value { return p.statistic(percent, slices.Repeat([]int{1}, p.runs)) }

func (p pool) summary() Summary {
	return Summary{len(p.samples), p.at(sim.Mean), p.at(50), p.at(90), p.at(99), p.at(99.9), p.at(100)}
}

// figure finds its range by the bootstrap. It draws whole runs, since one stall delays many fetches.
func (p pool) figure(f sim.Figure) Figure {
	random := rand.New(rand.NewPCG(1, 1))
	values, weights := make([]Value, 200), make([]int, p.runs)
	for i := range values {
		clear(weights)
		for range p.runs {
			weights[random.IntN(p.runs)]++
		}
		values[i] = p.statistic(f.Percent, weights)
	}
	name := string(f.Measure) + " p" + strconv.FormatFloat(f.Percent, 'f', -1, 64)
	if f.Percent == sim.Mean {
		name = string(f.Measure) + " mean"
	}
	sorted := dist.Of(values)
	return Figure{name, p.at(f.Percent), sorted.Percentile(5), sorted.Percentile(95), Value(f.Goal)}
}
