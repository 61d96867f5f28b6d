package device

import (
	"context"
	"net/netip"
	"testing"

	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/front/names"
)

func TestLookUpsAndOtherSocketsDoNotDisplaceEachOther(t *testing.T) {
	s := &Server{Network: &ft.Network{}, Names: new(names.Resolver), flows: map[flowKey]*flow{}}
	socket := func(port uint16, resolver netip.AddrPort) flowKey {
		return flowKey{src: netip.AddrPortFrom(netip.IPv4Unspecified(), port), asked: resolver, resolver: resolver}
	}
	for port := range uint16(maxFlows) {
		s.useFlow(t.Context(), socket(port, netip.AddrPort{}))
	}
	for port := range uint16(2 * maxFlows) {
		s.useFlow(t.Context(), socket(port, openResolver))
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if call := s.flows[socket(0, netip.AddrPort{})]; call == nil || s.flows[socket(maxFlows, openResolver)] == nil || len(s.flows) != 2*maxFlows {
		t.Errorf("%d flows, and the call's is %v", len(s.flows), call)
	}
	for _, f := range s.flows {
		s.closeFlowLocked(f)
	}
}

func TestALANKeepsItsSocketsAndABusyHostDisplacesOnlyItsOwn(t *testing.T) {
	displaced := 0
	s := &Server{Network: idleNetwork{}, Names: new(names.Resolver), flows: map[flowKey]*flow{}, Displaced: func() { displaced++ }}
	open := func(host byte, sockets uint16) {
		for port := range sockets {
			s.useFlow(t.Context(), flowKey{src: netip.AddrPortFrom(netip.AddrFrom4([4]byte{10, 0, 0, host}), port)})
		}
	}
	const quiet, busy = 300, 2000
	open(1, quiet)
	open(2, busy)
	s.mu.Lock()
	defer s.mu.Unlock()
	kept := 0
	for key, f := range s.flows {
		if key.src.Addr().As4()[3] == 1 {
			kept++
		}
		s.closeFlowLocked(f)
	}
	if kept != quiet || displaced != quiet+busy-maxLocalFlows {
		t.Errorf("the quiet host kept %d sockets, and %d were said to be displaced", kept, displaced)
	}
}

type idleNetwork struct{ front.Network }

func (idleNetwork) Associate(context.Context, front.Receiver) (front.Association, error) {
	return ft.Recorder{}, nil
}
