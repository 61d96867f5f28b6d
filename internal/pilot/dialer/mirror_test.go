package dialer

import (
	"testing"

	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

func TestCarriersThatNoRelayAcceptsLeadToTheMirror(t *testing.T) {
	for confirmed, want := range map[bool]Errand{false: FetchRelays, true: NoErrand} {
		s := newSituation(1, dial.Advice{})
		s.Mirror, s.History.fruitless = true, quickDials
		c := &pool.Carrier{State: pool.Joining}
		s.History.Changed(s.Now, c, pool.Dialing)
		c.State, c.Confirmed = pool.Closed, confirmed
		s.History.Changed(s.Now, c, pool.Joining)
		w := in(Start, c.Kind)
		if s.addErrand(&w); w.Errand != want {
			t.Errorf("accepted %t: errand %v", confirmed, w.Errand)
		}
	}
}
