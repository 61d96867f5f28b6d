package dialer

import (
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/ways"
)

func TestAClientWithOnlyCellsAsksTheMirrorAfterTheFiveMinutes(t *testing.T) {
	const deadline = 5 * time.Minute
	s := newSituation(1, ways.Advice{Cell: true})
	at := fetchesIn(t, s, false, func(Time) Needs { return Needs{Mirror: true, Deadline: deadline} })
	if last := at[len(at)-1]; last < deadline-4500*time.Millisecond || s.History.last <= last {
		t.Errorf("it asked at %v, and last dialled at %v", at, s.History.last)
	}
}

func TestAnOutagesFetchEndsAMinuteBeforeTheLastCall(t *testing.T) {
	s := newSituation(1, ways.Advice{})
	s.Needs, s.History.count, s.History.fruitless = Needs{Mirror: true, Deadline: 5 * time.Minute}, quickDials, quickDials
	s.Now = s.callBegins() - dial.Window - 2*time.Second
	if plan := Next(s); plan.Errand != FetchRelays || plan.Dial.Patience > 2*time.Second {
		t.Errorf("errand %v lasts %v", plan.Errand, plan.Dial.Patience)
	}
}

func TestTheMirrorIsAskedByEachUplink(t *testing.T) {
	s := newSituation(1, ways.Advice{})
	s.Routes = map[netip.Addr][]dial.Route{relay(0).Addr(): {{}, {Device: "second"}}}
	s.Mirror, s.History.count, s.History.fruitless = true, quickDials, quickDials
	devices := map[string]bool{}
	for range 2 {
		s.Now, s.History.attempts = s.Now+2*dial.Window, 4
		plan := Next(s)
		devices[plan.Dial.Route.Device] = plan.Errand == FetchRelays
		s.History.Dialled(s.Now, &plan, false, 1)
	}
	if !devices[""] || !devices["second"] {
		t.Errorf("it was asked by %v", devices)
	}
}

func TestEachOfTwoUplinksHasTwoLastTriesOfTheLikelierTransport(t *testing.T) {
	for likelier, slots := range sharedCalls {
		var tries [2]int
		for _, s := range slots {
			if s.transport == likelier {
				tries[s.uplink%2]++
			}
		}
		if tries != [2]int{2, 2} {
			t.Errorf("over %v they have %v", likelier, tries)
		}
	}
}
