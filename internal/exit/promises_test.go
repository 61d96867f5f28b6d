package exit

import (
	"math"
	"testing"

	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/egress"
)

func TestIdleWindowsLeaveRoomForTwentyThousandSessions(t *testing.T) {
	const firstWindow, firstPromise = 116 << 10, 68 << 10
	m := newMemory(2 << 30)
	m.descriptorLimit = math.MaxInt32
	sessions := 0
	for ; m.pressure() < admission.NewSessions; sessions++ {
		m.loans.Open()
		m.floors.Add(sessionCost + streamCost + egress.TCPCost)
		if m.mayPromise(egress.FirstWindow, firstWindow, 0, 1) {
			m.chargePromised(firstPromise)
		}
	}
	if sessions < 20_000 {
		t.Errorf("%d sessions fit beside %d promised bytes", sessions, m.promised.Load())
	}
}

func TestLargeIdleWindowsKeepNobodyOut(t *testing.T) {
	const window = 1 << 20
	m := newMemory(2 << 30)
	takeAll := func() (has int64) {
		for ; m.mayPromise(egress.LargeWindow, window, has, 1); has += window {
			m.chargePromised(window)
		}
		return has
	}
	if first, second := takeAll(), takeAll(); second < first/3 {
		t.Errorf("one account was promised %d bytes, which left the next %d", first, second)
	}
	for takeAll() > 0 {
	}
	if m.pressure() > admission.LargeWindows || !m.mayPromise(egress.UsualWindow, window, 0, 1) {
		t.Errorf("large windows brought the pressure to %.2f", m.pressure())
	}
}
