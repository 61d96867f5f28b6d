package dial

import (
	"testing"
	"time"
)

func TestADialThatLeavesAfterItWasGivenUpCountsFromThen(t *testing.T) {
	b, _, now := working(0)
	b.Closed(now+time.Second, b.Open(now, Traits{}), Dropped)
	left := now + 5*time.Second
	b.LeftLate(left)
	if free := b.Certain().Free(left + time.Minute); free != Limit-1 {
		t.Errorf("%d places were free within a minute of its packet", free)
	}
	if free := b.Certain().Free(left + Window); free != Limit {
		t.Errorf("%d places were free after that minute", free)
	}
}
