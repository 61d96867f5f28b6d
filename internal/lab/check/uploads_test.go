package check

import (
	"slices"
	"testing"

	"larchway.example/larchway/internal/lab/history"
)

func (s story) outcome(t *testing.T, clause string) Outcome {
	verdicts := s.check(t).Verdicts
	return verdicts[slices.IndexFunc(verdicts, func(v Verdict) bool { return v.ID == clause })].Outcome
}

// The application has read three acknowledgements, and waits for the fourth from 200 s to 212 s.
func TestAnUploadMovesWhileItsBytesArrive(t *testing.T) {
	for name, c := range map[string]struct {
		wrote    int64
		arrivals []float64
		want     Outcome
	}{
		"bytes every 5 s":          {3, []float64{202, 207}, Held},
		"no bytes":                 {3, nil, Broken},
		"the first bytes are late": {3, []float64{205.1, 208, 211.9}, Broken},
		"a gap between bytes":      {3, []float64{202, 207.1, 211.9}, Broken},
		"the last bytes, or their acknowledgement, are late": {3, []float64{202, 206.9}, Broken},
		"bytes while an acknowledgement is stuck":            {4, []float64{202, 207, 211.9}, Broken},
	} {
		s := honest()
		wait := stall(200, 212)
		wait.Read = 3
		s.stream("upload", "upload", 190, 213, history.FIN, wait)
		trickle := history.Trickle{Wrote: c.wrote}
		for _, arrival := range c.arrivals {
			trickle.Arrivals = append(trickle.Arrivals, at(arrival))
		}
		s["upload dest"].Stream.Trickles = []history.Trickle{trickle}
		if got := s.outcome(t, p4Progress); got != c.want {
			t.Errorf("%s: %s, want %s", name, got, c.want)
		}
	}
}
