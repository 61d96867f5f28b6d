package swarm

import (
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/plot"
)

// fewestForP99 is the fewest fetches from which the timeline draws a point.
// Periods are pooled until they have as many.
const fewestForP99 = 200

// Plot draws the run's timeline into a file that ends in .svg.
func (s Summary) Plot(path string) error {
	exits, relays := s.traces(roleExit), s.traces(roleRelay)
	perSecond := 1 / sampleEvery.Seconds()
	joins := func(i int) (sum, most float64) {
		return over(exits, func(t *Trace) float64 { return t.step(Hellos, i) * perSecond })
	}
	largest := func(traces []*Trace, gauges ...Quantity) func(int) float64 {
		return func(i int) float64 {
			_, most := over(traces, func(t *Trace) float64 { return t.Samples[i].sum(gauges...) / mebibyte })
			return most
		}
	}
	return plot.Timeline(path,
		plot.Panel{Title: "Dials and joins in the whole fleet", YLabel: "a second", Series: []plot.Series{
			s.series("dials", func(i int) float64 { return float64(entry(s.Bins, i-1).Dials) * perSecond }),
			s.series("joins", func(i int) float64 { sum, _ := joins(i); return sum }),
		}},
		plot.Panel{Title: "Memory of the largest node", YLabel: "MiB", Series: []plot.Series{
			s.series("exit: resident and sockets", largest(exits, Resident, SocketMemory)),
			s.series("exit: sockets", largest(exits, SocketMemory)),
			s.series("relay: resident", largest(relays, Resident)),
		}},
		plot.Panel{Title: "Fetch p99", XLabel: "seconds", YLabel: "ms", Series: []plot.Series{
			s.series("untouched sessions", s.tail(func(i int) Histogram { return entry(s.Bins, i).Fetches })),
			s.series("affected sessions, less resets and blackouts", s.tail(s.affected)),
		}},
	)
}

// series has a value for each sample, and calls for them in order.
func (s Summary) series(name string, value func(sample int) float64) plot.Series {
	line := plot.Series{Name: name}
	for i := range int(s.Plan.Length / sampleEvery) {
		line.X, line.Y = append(line.X, (time.Duration(i)*sampleEvery).Seconds()), append(line.Y, value(i))
	}
	return line
}

// affected leaves out blackouts, in which a fetch only waits for the end, and
// fetches that a failover reset. The table counts both.
func (s Summary) affected(bin int) Histogram {
	at := time.Duration(bin+1) * sampleEvery
	if slices.ContainsFunc(s.Plan.Steps, func(step Step) bool { return step.dark() && step.window().covers(at) }) {
		return Histogram{}
	}
	return Histogram{Buckets: entry(s.Bins, bin).Affected.Buckets}
}

func (s Summary) tail(of func(bin int) Histogram) func(int) float64 {
	var pool Histogram
	return func(i int) float64 {
		pool.add(of(i - 1))
		if pool.Count() < fewestForP99 {
			return math.NaN()
		}
		defer func() { pool = Histogram{} }()
		return pool.Percentile(99).Milliseconds()
	}
}
