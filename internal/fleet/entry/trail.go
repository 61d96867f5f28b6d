package entry

import (
	"cmp"
	"encoding/binary"
	"slices"
)

// A trail says when and by how much a carry has grown, so that a setting which comes late can be put in its place.
// Each step has its stamp less that of the step before, its amount, and its time less that of its stamp, as varints.
//
// A step is one addition, until there are over maxSteps. Neighbours are then joined under the later stamp.
// So a setting never overrules an addition that came after it. See journal/late-settings.md.
type trail []byte

const maxSteps = 32

// newTrail reorders and reuses steps.
func newTrail(steps []Addition) (t trail) {
	slices.SortStableFunc(steps, func(a, b Addition) int { return cmp.Compare(a.Stamp, b.Stamp) })
	for len(steps) > maxSteps {
		i := leastMissed(steps)
		steps = slices.Replace(steps, i, i+2, joined(steps[i], steps[i+1]))
	}
	var before uint64
	for _, a := range steps {
		t = binary.AppendUvarint(t, a.Stamp-before)
		t = binary.AppendUvarint(t, a.Amount)
		t = binary.AppendVarint(t, int64(a.At-secondsAt(a.Stamp)))
		before = a.Stamp
	}
	return t
}

// additions returns the steps, by rising stamp.
func (t trail) additions(term Field) (steps []Addition) {
	var stamp uint64
	for len(t) > 0 {
		var gap, amount uint64
		t = cutUvarints(t, &gap, &amount)
		offset, n := binary.Varint(t)
		if n <= 0 {
			break
		}
		t = t[n:]
		stamp += gap
		steps = append(steps, Addition{Term: term, Stamp: stamp, Amount: amount, At: secondsAt(stamp) + uint64(offset)})
	}
	return steps
}

// leastMissed returns the step that, joined with the next, would span the least time for its age. So recent steps stay the finest.
func leastMissed(steps []Addition) int {
	newest := steps[len(steps)-1].Stamp
	coarseness := func(i int) float64 {
		end := steps[i+1].Stamp
		return float64(end-steps[i-1].Stamp) / float64(newest-end+1)
	}
	best := 1 // nothing says when the first step began
	for i := 2; i+1 < len(steps); i++ {
		if coarseness(i) < coarseness(best) {
			best = i
		}
	}
	return best
}

// joined returns one addition that does to any limit what two do in the order of their times.
func joined(a, b Addition) Addition {
	both := Addition{Term: a.Term, Stamp: max(a.Stamp, b.Stamp), Amount: a.Amount + b.Amount}
	if b.At < a.At {
		a, b = b, a
	}
	both.At = max(a.At, b.At-min(b.At, a.Amount))
	return both
}
