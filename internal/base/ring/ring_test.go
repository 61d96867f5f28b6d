package ring

import (
	"math/rand/v2"
	"testing"
)

func TestQueueKeepsOrderAsItGrowsAndShrinks(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 1))
	var q Queue[int]
	pushed, popped := 0, 0
	for range 500 {
		for range random.IntN(100) {
			q.Push(pushed)
			pushed++
		}
		for range random.IntN(q.Len() + 1) {
			if got := q.Pop(); got != popped {
				t.Fatalf("popped %d, want %d", got, popped)
			}
			popped++
		}
		for q.Shrink() {
		}
		if q.Len() != pushed-popped || len(q.slots) > max(2, 2*q.Len()) {
			t.Fatalf("%d elements in %d slots, want %d", q.Len(), len(q.slots), pushed-popped)
		}
	}
}
