package dialer

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// A list is a directory, and an owner that does nothing.
type list struct {
	relays []fleet.Relay
	advice map[netip.AddrPort]ways.Advice
}

func (l *list) Relays() []fleet.Relay                                  { return l.relays }
func (*list) Listed(netip.AddrPort) bool                               { return true }
func (l *list) Advice(addr netip.AddrPort, _ carrier.Kind) ways.Advice { return l.advice[addr] }
func (*list) Names() []string                                          { return nil }
func (*list) Leads() []advice.Lead                                     { return nil }
func (*list) Send(*pool.Carrier, carrier.Message)                      {}
func (*list) Changed(Time, *pool.Carrier, pool.State)                  {}
func (*list) Judged(Time, *pool.Carrier, dial.Outcome)                 {}

func relay(n int) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, byte(n), 1}), 443)
}

// newSituation has a relay for each piece of advice, numbered from 0.
func newSituation(luck uint64, advised ...ways.Advice) *Situation {
	l := &list{advice: map[netip.AddrPort]ways.Advice{}}
	for i, a := range advised {
		l.relays, l.advice[relay(i)] = append(l.relays, fleet.Relay{Addr: relay(i)}), a
	}
	random := rand.New(rand.NewPCG(luck, 0))
	return &Situation{Now: time.Second, Pool: pool.New(0, dial.NewBudget(0, dial.Gate{}, func() {}), l, random), History: NewHistory(ways.Record{}, random.Uint64()), Directory: l}
}

// order returns the relays as they would be chosen, one after another.
func order(s *Situation, urgent bool) (numbers []int) {
	l := s.Directory.(*list)
	all := slices.Clone(l.relays)
	defer func() { l.relays = all }()
	for {
		r, _ := s.best(&want{urgent: urgent})
		if r == nil {
			return numbers
		}
		addr := r.Addr
		numbers = append(numbers, int(addr.Addr().As4()[2]))
		l.relays = slices.DeleteFunc(l.relays, func(o fleet.Relay) bool { return o.Addr == addr })
	}
}

func TestHistoryOrdersRelays(t *testing.T) {
	s := newSituation(1, make([]ways.Advice, 4)...)
	for n, outcome := range map[int]dial.Outcome{0: dial.Unreachable, 1: dial.Froze, 3: dial.Proven} {
		s.History.Record.Note(0, ways.Way{Addr: relay(n), Kind: carrier.QUIC}, outcome)
	}
	for _, c := range []struct {
		now    Time
		urgent bool
		want   []int
	}{
		{time.Minute, false, []int{3, 2}},
		{time.Minute, true, []int{3, 2, 1, 0}},
		{3 * time.Minute, false, []int{3, 2, 0}},
		{time.Hour, false, []int{3, 2, 0, 1}},
	} {
		if s.Now = c.now; !slices.Equal(order(s, c.urgent), c.want) {
			t.Errorf("at %v, urgent %v: %v", c.now, c.urgent, order(s, c.urgent))
		}
	}
}

func TestAdviceOrdersRelaysAndExperienceOutranksIt(t *testing.T) {
	s := newSituation(1, ways.Advice{Verdict: advice.Blocked}, ways.Advice{Verdict: advice.Freezes}, ways.Advice{}, ways.Advice{Verdict: advice.Works})
	if got, leisurely := order(s, true), order(s, false); !slices.Equal(got, []int{3, 2, 1, 0}) || !slices.Equal(leisurely, []int{3, 2}) {
		t.Errorf("by advice: %v, and at leisure %v", got, leisurely)
	}
	if s.Vouched(relay(3), carrier.QUIC) {
		t.Error("the fleet's word spares a validation on a network that freezes")
	}
	s.History.Record.Note(0, ways.Way{Addr: relay(1), Kind: carrier.QUIC}, dial.Proven)
	s.History.Record.Note(0, ways.Way{Addr: relay(3), Kind: carrier.QUIC}, dial.Froze)
	if got := order(s, true); !slices.Equal(got, []int{1, 2, 3, 0}) || !s.Vouched(relay(1), carrier.QUIC) {
		t.Errorf("by experience: %v", got)
	}
}

func TestWeightsShareOutDials(t *testing.T) {
	const runs = 4000
	heavy := 0
	for luck := range uint64(runs) {
		s := newSituation(luck, ways.Advice{Verdict: advice.Works, Weight: 1}, ways.Advice{Verdict: advice.Works, Weight: 3})
		if Next(s).Dial.Relay.Addr == relay(1) {
			heavy++
		}
	}
	if heavy < runs*72/100 || heavy > runs*78/100 {
		t.Errorf("a relay with three times the weight got %d dials of %d", heavy, runs)
	}
}

func TestAFewDialsExplore(t *testing.T) {
	const runs = 4000
	explored := 0
	for luck := range uint64(runs) {
		s := newSituation(luck, ways.Advice{Verdict: advice.Works}, ways.Advice{Verdict: advice.Freezes})
		s.History.count = 2 * dial.Limit
		if r, _ := s.best(&want{Plan: Plan{Leisurely: true}}); r.Addr == relay(1) {
			explored++
		}
	}
	if explored < runs/100 || explored > runs/25 {
		t.Errorf("%d dials of %d explored", explored, runs)
	}
}

func TestOnlyRelaysWithARouteAreDialled(t *testing.T) {
	s := newSituation(1, ways.Advice{Verdict: advice.Works}, ways.Advice{})
	s.Routes = map[netip.Addr][]dial.Route{relay(0).Addr(): nil, relay(1).Addr(): nil}
	if plan := Next(s); !plan.NoRoute || plan.At != pool.Never {
		t.Errorf("with no route: %+v", plan)
	}
	route := dial.Route{Via: netip.MustParseAddr("64:ff9b::198.18.1.1")}
	s.Routes[relay(1).Addr()] = []dial.Route{route}
	if plan := Next(s); plan.At > s.Now || plan.Dial.Relay.Addr != relay(1) || plan.Dial.Route != route {
		t.Errorf("with one: %+v", plan)
	}
}

func TestANewClientTriesTCPToAWebPortByItsThirdDial(t *testing.T) {
	for luck := range uint64(200) {
		s := newSituation(luck, make([]ways.Advice, 12)...)
		for i := range s.Directory.Relays()[:10] {
			r := &s.Directory.Relays()[i]
			r.Addr = netip.AddrPortFrom(r.Addr.Addr(), uint16(20000+i))
		}
		var dials []ways.Way
		for ; len(dials) < 3; s.Now += 50 * time.Millisecond {
			plan := Next(s)
			if s.History.Planned(s.Now, &plan); plan.At <= s.Now {
				dials = append(dials, WayOf(&plan.Dial))
				c := s.Pool.Add(s.Now, plan.Dial)
				s.History.Dialled(s.Now, &plan, false, luck+uint64(s.Now))
				s.Pool.Left(s.Now, c.ID)
				s.Pool.Close(s.Now, c, "no answer")
			}
		}
		if !slices.ContainsFunc(dials, func(w ways.Way) bool { return w.Kind == carrier.TLS && w.Addr.Port() == 443 }) {
			t.Errorf("luck %d: %v", luck, dials)
		}
	}
}

func TestANameThatFrozeAtOneRelaySendsTheOthersWithItDownTheQueue(t *testing.T) {
	for luck := range uint64(20) {
		s := newSituation(luck, make([]ways.Advice, 4)...)
		relays := s.Directory.Relays()
		for i, name := range []string{"frozen.example", "frozen.example", "other.example", "frozen.example"} {
			relays[i].ServerName = name
		}
		froze := &pool.Carrier{Dial: pool.Dial{Relay: relays[0], Name: relays[0].ServerName}, State: pool.Failed, Answered: true}
		s.History.Judged(0, s.Pool, froze, dial.Froze)
		if got := order(s, true); got[0] != 2 || got[3] != 0 {
			t.Errorf("luck %d: %v", luck, got)
		}
	}
}

// A mirror's file from before a change of pool names the former relays, and leaves out the new ones.
func TestTheFewRelaysOfAnotherListHaveEverySecondDialOfAnOutage(t *testing.T) {
	for luck := range uint64(20) {
		advised, fewLeftOut := make([]ways.Advice, 16), luck%2 == 0
		for i := range advised {
			advised[i].LeftOut = i >= 12 == fewLeftOut
		}
		s, few := newSituation(luck, advised...), 0
		for ; s.History.attempts < 12; s.History.attempts++ {
			r, _ := s.best(new(s.in(Outage, carrier.QUIC)))
			if s.History.Avoid(s.Now, r.Addr); s.Directory.Advice(r.Addr, carrier.QUIC).LeftOut == fewLeftOut {
				few++
			}
		}
		if few != 6 {
			t.Errorf("luck %d: they had %d dials of 12", luck, few)
		}
	}
}
