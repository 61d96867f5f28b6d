package tunbox

import "testing"

func TestATapCountsOnlyHolesThatAreAcknowledgedUnfilled(t *testing.T) {
	var tap taps
	for _, from := range []uint32{0, 100, 300, 200, 500, 800} {
		tap.sent(segment{from: from, to: from + 100})
	}
	for ack, want := range []int{4: 0, 5: 1, 6: 1, 7: 2} {
		if tap.acknowledged(uint32(100 * ack)); tap.unseen[0] != want {
			t.Errorf("%d holes are counted at %d, and not %d", tap.unseen[0], 100*ack, want)
		}
	}
}
