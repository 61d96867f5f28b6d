package bench

import (
	"testing"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/history"
	"larchway.example/larchway/internal/lab/load"
)

func TestSlowFetchesAreSortedByCause(t *testing.T) {
	began := time.Unix(1000, 0)
	at := func(seconds int) time.Time { return began.Add(time.Duration(seconds) * time.Second) }
	var records []history.Record
	carrier := func(relay, kind, proto string, from, to int, cause string) {
		records = append(records,
			history.Record{Time: at(from), Flow: &history.Flow{What: history.FlowOpen, Proto: proto, Dst: relay}},
			history.Record{Time: at(from), Event: &history.Event{Name: string(report.CarrierUp), Kind: kind, Relay: relay}},
			history.Record{Time: at(to), Flow: &history.Flow{What: history.FlowFreeze, Proto: proto, Dst: relay, Cause: cause}})
	}
	carrier("a", "quic", "udp", 0, 3, "allowance")
	carrier("b", "quic", "udp", 4, 20, "burned")
	carrier("c", "quic", "udp", 5, 30, "burned")
	carrier("d", "quic", "udp", 40, 50, "blocked")
	carrier("d", "tls", "tcp", 60, 100, "burned")
	u := &User{began: began, lives: livesOf(records)}
	u.Length, u.UDPEnds, u.Proxy = 100*time.Second, 0.5, "cubic"
	const slow = load.Wait(2 * time.Second)
	for start, want := range map[int]cause{2: arriving, 10: otherQUIC, 19: besideDead, 29: burned, 35: burned, 55: lostUDP, 70: proxied} {
		u.fetches, u.floors = []load.Sample{{Start: at(start), Wait: load.Failed}}, []load.Sample{{}}
		if got := u.causeOf(0, slow); got != want {
			t.Errorf("a fetch at %d s was put down to %q, and not %q", start, got, want)
		}
	}
	if u.floors[0].Wait = slow + 1; u.causeOf(0, slow) != slowLink {
		t.Error("a fetch whose floor is as slow was not put down to its link")
	}
}
