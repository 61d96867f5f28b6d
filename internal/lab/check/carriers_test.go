package check

import (
	"testing"

	"larchway.example/larchway/internal/lab/history"
)

// The client dials the relay of a silent carrier over TCP, in vain, and then that carrier revives.
func TestARevivedCarrierIsJudgedByItsOwnFlow(t *testing.T) {
	const own, dialled = "10.0.0.1:7001", "10.0.0.1:7002"
	for frozen, want := range map[string]Outcome{own: Broken, dialled: Held} {
		s := honest()
		flow := func(name string, t float64, what history.FlowEvent, from string) {
			s.flow(name, t, 1, what)
			s[name].Flow.Proto, s[name].Flow.Src = "tcp", from
		}
		event := func(name string, t float64, what, reason string) {
			s.event(name, t, history.Event{Name: what, Relay: relay(1), Kind: "tls", Reason: reason})
		}
		flow("own flow", 200, history.FlowOpen, own)
		event("tls up", 200.3, evUp, "")
		event("tls silent", 205, evAbandoned, "")
		flow("later flow", 206, history.FlowOpen, dialled)
		event("tls revived", 207, evUp, "revived")
		flow("tcp freeze", 210, history.FlowFreeze, frozen)
		flow("tcp sent", 210.1, history.FlowSent, frozen)
		event("tls given up", 220, evAbandoned, "")
		if got := s.outcome(t, p4Abandon); got != want {
			t.Errorf("a freeze of the flow from %s: %s, want %s", frozen, got, want)
		}
	}
}
