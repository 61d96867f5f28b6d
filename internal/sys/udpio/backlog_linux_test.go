package udpio

import (
	"testing"
	"time"
)

func TestTheBufferHoldsWhatIsReadInTime(t *testing.T) {
	const charge = 1024
	read := make([]Packet, serverSlots)
	for i := range read {
		read[i].Data = make([]byte, charge-datagramOverhead)
	}
	for perSecond, want := range map[int]int{
		32:      leastBuffer,
		3200:    3200 * charge * 4 / 10 / 2,
		320_000: serverBuffer,
	} {
		var b backlog
		start, size := time.Unix(1, 0), 0
		for now := start; now.Sub(start) < 3*time.Second; now = now.Add(time.Second * serverSlots / time.Duration(perSecond)) {
			if n := b.behind(now, read); n > 0 {
				if size = n; now.Sub(start) < maxWait {
					t.Fatalf("a burst of %v changed the buffer", now.Sub(start))
				}
			}
		}
		if size != want {
			t.Errorf("at %d datagrams a second the buffer is %d, want %d", perSecond, size, want)
		}
		if first, second := b.caughtUp(), b.caughtUp(); first != serverBuffer || second != 0 {
			t.Errorf("catching up set the buffer to %d, and then %d", first, second)
		}
	}
}
