package pilot_test

import (
	"fmt"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/pilot"
)

// Seven relays are blocked. The other five work, but the fleet may still warn of them, as after a block that was lifted.
func TestRelaysThatWereBlockedEarlierAreTriedWhenTheRestFail(t *testing.T) {
	for _, others := range []advice.Verdict{advice.Unknown, advice.Blocked} {
		t.Run(others.String(), func(t *testing.T) {
			seeds(t, "clean", func(t *testing.T, w *world) time.Duration {
				w.settle()
				blockAllButFive(w, others)
				w.fetch(1000)
				w.Run(3 * time.Minute) // time to dial each of the seven once, and then another
				if w.count(report.SessionResumed) == 0 {
					t.Error("no carrier in three minutes")
				}
				w.fault("clear")
				return w.mustFetch(1000, time.Minute)
			})
		})
	}
}

// blockAllButFive spares five relays that are not in use, and tells the client that verdict on them. The rest are said to work.
func blockAllButFive(w *world, onSpared advice.Verdict) {
	var told advice.Advice
	spared := 0
	for _, relay := range w.Invite.Relays {
		verdict := advice.Works
		inUse := slices.ContainsFunc(w.Pilot.Links(), func(l *pilot.Link) bool { return l.Addr() == relay.Addr })
		if !inUse && spared < 5 {
			verdict, spared = onSpared, spared+1
		} else {
			w.fault(fmt.Sprint("burn relay=", relay.Addr))
		}
		rating := advice.Rating{Kinds: advice.Verdicts{verdict, verdict}, Weight: advice.EvenWeight}
		told = append(told, advice.Entry{At: advice.TagOf(relay.Addr), Rating: rating})
	}
	w.Pilot.Advise(w.Clock(), told.Marshal())
	w.Drive()
}
