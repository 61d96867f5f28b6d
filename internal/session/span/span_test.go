package span

import (
	"math/rand/v2"
	"testing"
)

func TestSetAgreesWithABitmap(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var set, other Set
	var want, inOther [200]bool
	for step := range 20_000 {
		start := random.Uint64N(180)
		end := start + random.Uint64N(20)
		op := random.IntN(5)
		[]func(uint64, uint64){
			set.Add, set.Remove, other.Add, other.Remove,
			func(start, end uint64) { set.AddExcept(start, end, &other) },
		}[op](start, end)
		for v := start; v < end; v++ {
			switch op {
			case 0, 1:
				want[v] = op == 0
			case 2, 3:
				inOther[v] = op == 2
			default:
				want[v] = want[v] || !inOther[v]
			}
		}
		ranges := 0
		for v, in := range want {
			if set.Contains(uint64(v)) != in {
				t.Fatalf("step %d: Contains(%d) = %v in %v", step, v, !in, set)
			}
			if in && (v == 0 || !want[v-1]) {
				ranges++
			}
		}
		if set.Len() != ranges {
			t.Fatalf("step %d: %v is not merged into %d ranges", step, set, ranges)
		}
	}
}
