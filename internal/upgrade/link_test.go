package upgrade

import (
	"net"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/sys/udpio"
)

func TestPacketsThatWaitOutAPauseAreDropped(t *testing.T) {
	testkit.Slow(t)
	t.Parallel()
	a, b := net.Pipe()
	from, to := NewLink(a), NewLink(b)
	defer from.Close()
	defer to.Close()
	from.OfferPackets(FirstKind, []byte("late"))
	from.Branch(FirstKind+1, "part").OfferPackets(FirstKind, []byte("late"))
	from.Offer(FirstKind, []byte("news"))
	time.Sleep(udpio.StaleAfter + 100*time.Millisecond)
	from.OfferPackets(FirstKind, []byte("fresh"))
	for _, want := range []string{"news", "fresh"} {
		if _, got, err := to.read(); err != nil || string(got) != want {
			t.Fatalf("read %q (%v), want %q", got, err, want)
		}
	}
}
