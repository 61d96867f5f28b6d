package sim

import (
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

// The exit knows the exact offsets, so the client asks it if it can. Only the loss of a whole dial may put that off.
func TestAnExpiryIsLoggedSoonAfterTheNetworkReturns(t *testing.T) {
	t.Parallel()
	for network, mayBeLate := range map[string]int{"clean": 0, "lossy": 4} {
		late := 0
		for seed := range uint64(40) {
			s := must(NewStage(network, seed, 12, nil))
			conn := must(s.Connect())
			for range 50 {
				conn.App.Send(1000)
				s.Run(100 * time.Millisecond)
			}
			s.client.censor("blackout", "", 320*second)
			expired := func() bool {
				return slices.ContainsFunc(s.Events, func(e report.Event) bool { return e.Name == report.SessionExpired })
			}
			if s.Run(340 * second); !expired() {
				late++
			}
			if s.Run(21 * second); !expired() || conn.App.Err == nil {
				t.Errorf("%s, seed %d: no expiry after six minutes", network, seed)
			}
			for _, err := range s.Judge() {
				t.Errorf("%s, seed %d: %v", network, seed, err)
			}
		}
		if late > mayBeLate {
			t.Errorf("%s: %d of 40 expiries came over 20 s after the blackout", network, late)
		}
	}
}
