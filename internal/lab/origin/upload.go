package origin

import (
	"time"

	"larchway.example/larchway/internal/lab/traffic"
)

// An acknowledger writes one byte for each step of an upload. The application sees no
// progress within a step, so the history is told when the bytes of a slow one arrived. Those that
// complete a step are left out: they count once the application has their acknowledgement.
type acknowledger struct {
	stream *traffic.Stream
	every  int64 // the bytes in a step

	// These are of the current step.
	since    time.Time
	unacked  int64
	arrivals []time.Time
}

func (a *acknowledger) arrived(n int) {
	a.unacked += int64(n)
	if a.unacked < a.every {
		a.arrivals = append(a.arrivals, time.Now())
		return
	}
	a.endStep()
	_ = a.stream.Write(a.unacked / a.every) // see serveTurns
	a.unacked %= a.every
}

func (a *acknowledger) endStep() {
	a.stream.Trickled(a.since, a.arrivals)
	a.since, a.arrivals = time.Now(), a.arrivals[:0]
}
