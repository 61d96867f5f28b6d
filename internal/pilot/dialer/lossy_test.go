package dialer

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

func TestWhereAllFreezeSlowHandshakesCountAgainstTLS(t *testing.T) {
	for handshake, want := range map[time.Duration]carrier.Kind{time.Second / 3: carrier.TLS, 2 * time.Second: carrier.QUIC} {
		s := newSituation(1, ways.Advice{})
		s.History.handshake = handshake
		for kind, bytes := range map[carrier.Kind]float64{carrier.QUIC: 9e3, carrier.TLS: 12e3} {
			s.History.yield[kind].bytes, s.History.yield[kind].weight = bytes, 1
		}
		if got := s.richestKind(); got != want {
			t.Errorf("with handshakes of %v it chose %v", handshake, got)
		}
	}
}

func TestAStalledQUICHandshakeCompletesAStreakOfFreezes(t *testing.T) {
	for _, answered := range []bool{false, true} {
		s := newSituation(1, ways.Advice{})
		s.History.freezes, s.History.shortLived = sureFreezes, freezeStreak-1
		c := &pool.Carrier{State: pool.Closed, Answered: answered}
		c.Relay.Addr, c.Kind = relay(0), carrier.QUIC
		if s.History.Changed(longDial, s.Pool, c, pool.Dialing); s.History.AllFreeze() != answered {
			t.Errorf("answered: %v; all freeze: %v", answered, !answered)
		}
	}
}

func TestALastCallsTLSCarrierIsFollowedByAQUICDialUntilTheSessionResumes(t *testing.T) {
	for deadline, want := range map[Time]carrier.Kind{0: carrier.TLS, 3 * time.Second: carrier.QUIC} {
		s := newSituation(1, make([]ways.Advice, 2)...)
		c := &pool.Carrier{State: pool.Joining, Answered: true}
		c.Relay.Addr, c.Kind = relay(0), carrier.TLS
		s.Pool.Carriers, s.Deadline = append(s.Pool.Carriers, c), deadline
		s.History.answered[carrier.TLS], s.History.call = true, forecast{likeliest: carrier.UDP, lossy: true}
		if w, wanted := s.spare(); !wanted || w.Dial.Kind != want {
			t.Errorf("with a deadline at %v it chose %v", deadline, w.Dial.Kind)
		}
	}
}
