package floor

import (
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/dist"
	"larchway.example/larchway/internal/lab/middlebox"
)

func TestTheMedianFloorIsWhatTheLinkImposes(t *testing.T) {
	const ms = time.Millisecond
	var starts []time.Duration
	for i := range 20 {
		starts = append(starts, time.Duration(20+i)*time.Second)
	}
	for profile, want := range map[string][2]time.Duration{
		// Two round trips, 13,520 bytes at 20 Mbit/s and 1,016 at 5.
		"clean":                             {207 * ms, 208 * ms},
		"hostile,freeze=100%,burn-every=1s": {208 * ms, 213 * ms},
		"tcp-only,rtt=300ms":                {608 * ms, 613 * ms},
		"clean,rate-down=1M,queue=20ms":     {309 * ms, 312 * ms},
		"clean,jitter=40ms":                 {280 * ms, 367 * ms},
		// A download fills the queue, but not on a link whose loss holds it back.
		"clean,rate-down=5M,queue=500ms,neighbours=cubic":         {800 * ms, 1300 * ms},
		"clean,rate-down=5M,queue=500ms,neighbours=cubic,loss=5%": {220 * ms, 240 * ms},
		"clean,loss=100%": {Never, Never},
	} {
		link := Link{Policy: testkit.Must(middlebox.Parse(profile)), Seed: 1, Subscriber: netip.MustParseAddr("198.19.0.1")}
		if got := dist.Of(link.Fetches(starts, 2*time.Second)).Percentile(50); got < want[0] || got > want[1] {
			t.Errorf("%s: %v, want %v to %v", profile, got, want[0], want[1])
		}
	}
}
