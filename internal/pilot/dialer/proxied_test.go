package dialer

import (
	"testing"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// onTLS returns a client in use whose one try of UDP was ignored, and which has n tls carriers.
func onTLS(n int, behindProxy bool) *Situation {
	s := newSituation(1, make([]ways.Advice, 6)...)
	ignored(s, carrier.QUIC)
	for _, r := range s.Directory.Relays()[1 : 1+n] {
		s.Now += 2 * dial.Gap
		c := s.Pool.Add(s.Now, pool.Dial{Relay: r, Kind: carrier.TLS})
		s.Pool.Left(s.Now, c.ID)
		c.State, c.Answered, c.Validated, c.BehindProxy = pool.Active, true, true, behindProxy
	}
	s.Pool.InUse = true
	return s
}

func TestACarriersWordOfAProxyPutsOffTheSecondTryOfUDP(t *testing.T) {
	for behindProxy, want := range map[bool]carrier.Kind{false: carrier.QUIC, true: carrier.TLS} {
		if got := onTLS(2, behindProxy).spareKind(2); got != want {
			t.Errorf("behind a proxy %t: the third carrier is to be %v", behindProxy, got)
		}
	}
}

func TestScarceCarriersLeaveUDPOnlyTheLastPlace(t *testing.T) {
	for n, want := range map[int]carrier.Kind{2: carrier.TLS, 3: carrier.QUIC} {
		s := onTLS(n, true)
		s.History.count, s.Pool.Backlogged = dial.Limit, true
		if got := s.spareKind(n); got != want {
			t.Errorf("beside %d carriers, the next is to be %v", n, got)
		}
	}
}

func TestASilentCarrierIsReplacedSoonWhereCarriersAreScarce(t *testing.T) {
	for _, c := range []struct {
		behindProxy bool
		rate        float64
		want        bool
	}{{true, 60e3, true}, {true, 1e6, false}, {false, 60e3, false}} {
		s := onTLS(pool.Size, c.behindProxy)
		s.Now, s.Pool.Backlogged, s.Pool.Rate = s.Now+scarceHope, true, c.rate
		s.Pool.Carriers[0].State = pool.Failed
		if w, wanted := s.spare(); wanted != c.want || wanted && (w.Victim != s.Pool.Carriers[0] || w.reserve > 0) {
			t.Errorf("%+v: a dial is wanted: %t, with a reserve of %d", c, wanted, w.reserve)
		}
	}
}

func TestAFullPoolBehindAProxyStillTriesUDPAgain(t *testing.T) {
	s := onTLS(pool.Size, true)
	if _, wanted := s.spare(); wanted {
		t.Error("a carrier is given up in the first minute")
	}
	s.Now += dial.Window
	if w, wanted := s.spare(); !wanted || w.Dial.Kind != carrier.QUIC || w.Victim == nil {
		t.Errorf("after it, a dial of %v is wanted: %t", w.Dial.Kind, wanted)
	}
}
