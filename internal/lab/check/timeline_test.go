package check

import (
	"strings"
	"testing"

	"larchway.example/larchway/internal/lab/history"
)

func TestATimelineTellsOneClientsStoryInOrder(t *testing.T) {
	s := story{}
	s.flow("open", 1, 1, history.FlowOpen)
	s.carrier(1.3, 1, evUp)
	s.fault("cut", 2, 4, history.Fault{Kind: history.Partition, Target: "e2>e3", Exits: []uint16{2, 3}})
	s.stream("fetch", "fetch", 3, 12, history.FIN, stall(5, 11))
	s["another's"] = &record{Time: at(6), Client: "u2", Event: &history.Event{Name: evDial}}
	var k Checker
	for _, r := range s {
		k.Add(*r)
	}

	var got strings.Builder
	if err := k.Timeline(&got, "u1"); err != nil {
		t.Fatal(err)
	}
	const want = `12:00:01.000 flow   open proto=udp src=10.0.0.1:1 dst=198.18.1.1:443
12:00:01.300 event  carrier_up relay=198.18.1.1:443 kind=quic
12:00:02.000 fault  partition target=e2>e3 exits=[2,3] until=12:00:04.000
12:00:03.000 stream fetch 4 until 12:00:12.000: wrote 900 fin, read 5000 fin; destination from 12:00:03.000 until 12:00:12.000: wrote 5000 fin, read 900 fin
12:00:05.000 stall  fetch 4 until 12:00:11.000: 6s
12:00:12.000 BROKEN P4.progress: a stream got nothing for 6s`
	if !strings.HasPrefix(got.String(), want) || strings.Count(got.String(), "\n") != 6 {
		t.Errorf("got\n%s\nwant\n%s ...", &got, want)
	}
	if k.Timeline(&got, "u3") == nil {
		t.Error("a client that the history does not have got a timeline")
	}
}

func TestAViolationNamesItsClient(t *testing.T) {
	s := story{}
	s.tries(1, 1.5)
	s["another's"] = &record{Time: at(6), Client: "u2", Flow: s["try 1"].Flow}
	var k Checker
	for _, r := range s {
		k.Add(*r)
	}
	var table strings.Builder
	if err := k.Check().Table(&table); err != nil || !strings.Contains(table.String(), " (u1)\n") {
		t.Errorf("%v:\n%s", err, &table)
	}
}
