package dialer

import (
	"fmt"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// behindOneCDN has three relays at one address, and so many more elsewhere.
func behindOneCDN(luck uint64, others int) (*Situation, *pool.Carrier) {
	s := newSituation(luck, make([]ways.Advice, 3+others)...)
	relays := s.Directory.Relays()
	for i := range relays {
		if relays[i].ID = fleet.NodeID(i + 1); i < 3 {
			relays[i].Addr, relays[i].CDNHost = relay(0), fmt.Sprintf("r%d.example", i)
		}
	}
	return s, &pool.Carrier{Dial: pool.Dial{Relay: relays[0], Kind: carrier.TLS}, Answered: true}
}

func TestRelaysThatShareAnAddressEachGetACarrier(t *testing.T) {
	s, c := behindOneCDN(1, 0)
	c.State, s.Pool.Carriers = pool.Active, []*pool.Carrier{c}
	r, _ := s.best(&want{})
	if r == nil || c.Through(r) || s.Pool.Twin(&pool.Carrier{Dial: pool.Dial{Relay: *r}}) != nil {
		t.Errorf("the spare goes to %v", r)
	}
}

func TestADeadRelayDoesNotHideTheOthersAtItsAddress(t *testing.T) {
	for luck := range uint64(20) {
		s, c := behindOneCDN(luck, 0)
		s.History.Judged(0, s.Pool, c, dial.Proven)
		if c.State = pool.Closed; luck%2 == 0 { // the CDN refuses, or else it stalls
			s.History.Judged(0, s.Pool, c, dial.Unreachable)
		}
		s.History.Changed(s.Now, s.Pool, c, pool.Dialing)
		if r, _ := s.best(&want{}); r == nil || r.ID == c.Relay.ID {
			t.Errorf("luck %d: the next dial goes to %v", luck, r)
		}
	}
}

func TestASilentAddressCountsAgainstAllItsRelays(t *testing.T) {
	for luck := range uint64(20) {
		s, c := behindOneCDN(luck, 1)
		c.State, c.Answered = pool.Closed, false
		s.History.Changed(s.Now, s.Pool, c, pool.Dialing)
		if r, _ := s.best(&want{urgent: true}); r.Addr == c.Relay.Addr {
			t.Errorf("luck %d: the next dial goes to %v", luck, r)
		}
	}
}

func TestAnUnusedRelayComesBeforeACellOfOneInUse(t *testing.T) {
	for luck := range uint64(20) {
		s := newSituation(luck, ways.Advice{Verdict: advice.Works}, ways.Advice{Cell: true}, ways.Advice{})
		relays := s.Directory.Relays()
		relays[0].ID, relays[1].ID, relays[2].ID = 1, 1, 2
		s.Pool.Carriers = []*pool.Carrier{{Dial: pool.Dial{Relay: relays[0]}, State: pool.Active}}
		if r, _ := s.best(&want{}); r.ID != 2 {
			t.Errorf("luck %d: the spare goes to %v", luck, r)
		}
	}
}

func TestNoTwoCarriersShareARelay(t *testing.T) {
	testkit.KnownIssue(t, `^the spare goes to`, "with cells and under four usable relays, a session can hold two carriers through one relay, at different addresses")
	s := newSituation(1, ways.Advice{}, ways.Advice{Cell: true})
	s.Pool.Carriers = []*pool.Carrier{{Dial: pool.Dial{Relay: s.Directory.Relays()[0]}, State: pool.Active}}
	if r, _ := s.best(&want{}); r != nil && s.Pool.Carriers[0].Through(r) {
		t.Errorf("two carriers go to the one address %v", r.Addr)
	} else if r != nil {
		t.Errorf("the spare goes to %v", r.Addr)
	}
}

func TestAnAddressGetsNoSecondDialWhileOneIsUnfinished(t *testing.T) {
	for luck := range uint64(20) {
		s, c := behindOneCDN(luck, 1)
		c.State, s.Pool.Carriers = pool.Dialing, []*pool.Carrier{c}
		if r, _ := s.best(&want{urgent: true}); r.Addr == c.Relay.Addr {
			t.Errorf("luck %d: the next dial goes to %v", luck, r)
		}
	}
}

func TestTheLastCallDoesNotWaitForADialToTheSameAddress(t *testing.T) {
	s, c := behindOneCDN(1, 0)
	c.State, s.Pool.Carriers = pool.Dialing, []*pool.Carrier{c}
	s.Deadline, s.History.count = 5*time.Minute, quickDials
	s.Now = s.Deadline - time.Second
	s.History.Planned(s.Now, new(Next(s)))
	s.Now += 100 * time.Millisecond // its jitter
	if plan := Next(s); plan.At > s.Now || plan.Dial.Relay.Addr != c.Relay.Addr {
		t.Errorf("the next dial goes to %v at %v", plan.Dial.Relay.Addr, plan.At)
	}
}

// A longer dial would take the places of the slots after it, which may be another uplink's.
func TestALastDialKeepsToItsSlotBehindACDN(t *testing.T) {
	for _, slot := range sharedCalls[carrier.UDP] {
		s := newSituation(1, ways.Advice{})
		s.Directory.Relays()[0].Endpoints = fleet.UsualEndpoints(true)
		s.Routes = map[netip.Addr][]dial.Route{relay(0).Addr(): {{}, {Device: "second"}}}
		s.Deadline, s.History.count = 5*time.Minute, quickDials
		s.Now = s.Deadline - slot.before
		s.History.last = s.Now - time.Second
		s.History.Planned(s.Now, new(Next(s)))
		s.Now += 100 * time.Millisecond // its jitter
		if plan := Next(s); plan.At > s.Now || plan.Dial.Patience > slot.patience {
			t.Errorf("the dial at %v lasts %v", plan.At, plan.Dial.Patience)
		}
	}
}

func TestACDNDoesNotTakeTheWholeLastCall(t *testing.T) {
	s := newSituation(1, ways.Advice{}, ways.Advice{})
	relays := s.Directory.Relays()
	relays[0].Endpoints = fleet.UsualEndpoints(true)
	used := &pool.Carrier{Dial: pool.Dial{Relay: relays[1]}, State: pool.Failed}
	s.History.Judged(0, s.Pool, used, dial.Proven)
	s.Deadline, s.Now = 5*time.Minute, 5*time.Minute-4*time.Second
	s.History.lastOf[carrier.TLS] = s.callBegins()
	for _, s.Pool.Carriers = range [][]*pool.Carrier{nil, {used}} {
		for _, kind := range []carrier.Kind{carrier.QUIC, carrier.TLS} {
			w := want{Plan: Plan{Mode: Outage, Dial: pool.Dial{Kind: kind}}, urgent: true, blocked: true, lastCall: true}
			if s.choose(&w); w.Dial.Relay.Proxied() || w.Dial.Kind != kind {
				t.Errorf("with %d carriers, the slot for %v goes to %v by %v", len(s.Pool.Carriers), kind, w.Dial.Relay.Addr, w.Dial.Kind)
			}
		}
	}
}

func TestEachUplinkHasALastTryOfEachSortOfRelay(t *testing.T) {
	for _, kind := range []carrier.Kind{carrier.QUIC, carrier.TLS} {
		s := newSituation(1, ways.Advice{}, ways.Advice{})
		s.Directory.Relays()[0].Endpoints = fleet.UsualEndpoints(true)
		s.Routes = map[netip.Addr][]dial.Route{relay(0).Addr(): {{}, {Device: "second"}}}
		s.History.call, s.History.last = forecast{likeliest: kind.Transport(), mixed: s.mixed()}, s.Now
		s.Deadline = s.Now + dial.Window + 10*time.Second
		tries, places := map[slot]bool{}, 0
		for _, c := range s.slots() {
			if places += c.places(); c.transport == carrier.TCP && places <= dial.Limit {
				tries[slot{uplink: c.uplink % 2, cdn: c.cdn}] = true
			}
		}
		if len(tries) < 2 {
			t.Errorf("after %v, there are only %d tries over TCP", kind, len(tries))
		} else if len(tries) != 4 {
			t.Errorf("after %v, the tries over TCP are %v", kind, tries)
		}
	}
}

func TestAnOutageTriesEveryRelayAtACDNBeforeAnyTwice(t *testing.T) {
	for luck := range uint64(20) {
		s, restarted := behindOneCDN(luck, 0)
		used := &pool.Carrier{Dial: pool.Dial{Relay: s.Directory.Relays()[1], Kind: carrier.TLS}, Answered: true, Confirmed: true, Judged: true}
		s.History.Record.Note(0, WayOf(&restarted.Dial), dial.Unreachable)
		s.History.Record.Note(0, WayOf(&used.Dial), dial.Proven)
		used.State = pool.Closed
		s.History.Ended(used)
		s.History.Changed(s.Now, s.Pool, used, pool.Failed)
		var dialled []fleet.NodeID
		for range 2 * len(s.Directory.Relays()) {
			r, _ := s.best(&want{Plan: Plan{Mode: Outage, Dial: used.Dial}, urgent: true, blocked: luck%2 == 0})
			refused := &pool.Carrier{Dial: pool.Dial{Relay: *r, Kind: carrier.TLS}, Answered: true, State: pool.Closed}
			s.History.Changed(s.Now, s.Pool, refused, pool.Dialing)
			dialled = append(dialled, r.ID)
		}
		if dialled[0] == dialled[1] || slices.Index(dialled, used.Relay.ID) != 2 || !slices.Equal(dialled[:3], dialled[3:]) {
			t.Errorf("luck %d: the dials go to %v", luck, dialled)
		}
	}
}
