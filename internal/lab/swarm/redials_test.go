package swarm

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
)

func TestOnlyASettledClientsDialIsARedial(t *testing.T) {
	for _, c := range []struct {
		kinds  []string
		closed string // the first, for this reason
		want   int
	}{
		{[]string{"quic", "quic"}, "", 0},
		{[]string{"quic", "quic"}, "silent", 1},
		{[]string{"tls", "quic", "quic", "quic"}, "replaced", 0},
		{[]string{"quic", "quic", "quic", "quic"}, "replaced", 1},
	} {
		v := new(visit)
		for i, kind := range c.kinds {
			v.events = append(v.events, event{name: report.CarrierUp, carrier: uint32(i), kind: kind})
		}
		if c.closed != "" {
			v.events = append(v.events, event{at: time.Minute, name: report.CarrierClosed, reason: c.closed})
		}
		v.events = append(v.events, event{at: time.Minute, name: report.Dial})
		if got := v.redials(window{time.Second, time.Hour}); got != c.want {
			t.Errorf("%+v: %d", c, got)
		}
	}
}
