package device

import (
	"net/netip"
	"testing"

	ft "larchway.example/larchway/internal/front/fronttest"
)

func TestABurstOfLookUpsDisplacesNoOtherSocket(t *testing.T) {
	s := &Server{Network: &ft.Network{}, flows: map[flowKey]*flow{}}
	socket := func(port uint16) flowKey { return flowKey{src: netip.AddrPortFrom(netip.IPv4Unspecified(), port)} }
	s.useFlow(t.Context(), socket(0), flowTimeout)
	for port := range uint16(2 * maxFlows) {
		s.useFlow(t.Context(), socket(1+port), dnsTimeout)
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flows[socket(0)] == nil || len(s.flows) != maxFlows {
		t.Errorf("%d flows, and the call's is %v", len(s.flows), s.flows[socket(0)])
	}
	for _, f := range s.flows {
		s.closeFlowLocked(f)
	}
}
