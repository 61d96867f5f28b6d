package directory

import (
	"testing"
	"time"
)

func TestARelayIsWaitedForWhileItsParcelsCome(t *testing.T) {
	var d deliveries
	now := time.Unix(1e9, 0)
	for range 100 {
		d.called(now, 1, false, extent{})
		if now = now.Add(deliveryTime - time.Second); !d.underWay(now) {
			t.Fatal("a gap was taken for their end")
		}
		d.progressed(now)
	}
	now = now.Add(deliveryTime)
	if d.called(now, 1, false, extent{}); d.underWay(now) || d.above(0) != nil {
		t.Error("a relay that has no proof, and brings nothing, holds the exit up")
	}
}

func TestOnlyAnExitCanMakeATally(t *testing.T) {
	exits, stranger := newPacker([32]byte{1}), newPacker([32]byte{2})
	if own, forged := exits.openTally(exits.sealTally(extent{9, 5})), exits.openTally(stranger.sealTally(extent{9, 5})); own != (extent{9, 5}) || forged != (extent{}) || exits.openTally(nil) != (extent{}) {
		t.Errorf("an exit's tally says %v, and a stranger's %v", own, forged)
	}
}
