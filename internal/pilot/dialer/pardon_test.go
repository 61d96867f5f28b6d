package dialer

import (
	"testing"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// ignored has a dial of that kind to the first relay go unanswered.
func ignored(s *Situation, kind carrier.Kind) {
	r := s.Directory.Relays()[0]
	s.History.Dialled(0, &Plan{Dial: pool.Dial{Relay: r, Kind: kind}}, false, 1)
	s.History.Record.Note(0, ways.Way{Addr: r.Addr, Kind: kind}, dial.Unreachable)
	s.History.Avoid(0, r.Addr)
}

func TestATryOfUDPIsNotHeldAgainstARelayThatTheFleetVouchesFor(t *testing.T) {
	for _, c := range []struct {
		name     string
		verdict  advice.Verdict
		kind     carrier.Kind
		udpWorks bool
		want     int
	}{
		{"vouched", advice.Works, carrier.QUIC, false, 0},
		{"not vouched", advice.Unknown, carrier.QUIC, false, 1},
		{"it ignored TCP", advice.Works, carrier.TLS, false, 1},
		{"UDP works elsewhere", advice.Works, carrier.QUIC, true, 1},
	} {
		s := newSituation(1, ways.Advice{Verdict: c.verdict}, ways.Advice{})
		ignored(s, c.kind)
		s.History.answered[carrier.QUIC] = c.udpWorks
		if r, _ := s.best(&want{Plan: Plan{Dial: pool.Dial{Kind: carrier.TLS}}}); r.Addr != relay(c.want) {
			t.Errorf("%s: the dial over TCP went to %v", c.name, r.Addr)
		}
	}
}

func TestBehindAProxyThePoolIsFilledBeforeUDPIsTriedAgain(t *testing.T) {
	for proxied, want := range map[bool]carrier.Kind{false: carrier.QUIC, true: carrier.TLS} {
		s := newSituation(1, make([]ways.Advice, 6)...)
		ignored(s, carrier.QUIC)
		if s.Proxied = proxied; s.spareKind(2) != want {
			t.Errorf("proxied %t: the third carrier is to be %v", proxied, s.spareKind(2))
		}
		if s.History.count = dial.Limit; s.spareKind(2) != carrier.QUIC {
			t.Errorf("proxied %t: UDP is never tried again", proxied)
		}
	}
}
