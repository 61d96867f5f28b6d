package exit

import (
	"testing"

	"larchway.example/larchway/internal/exit/egress"
)

func TestASleepersSocketsLeaveAnotherAccountRoomForMany(t *testing.T) {
	m := newMemory(128 << 20)
	m.floors.Add(m.floorLimit * 6 / 10)
	const step, sockets = 4 << 10, 280
	for has := int64(0); m.mayPromise(egress.UsualWindow, step, has, sockets); {
		m.chargePromised(step)
		has += step
	}
	if !m.admitsSocket(48) {
		t.Errorf("a 49th socket is refused, at a pressure of %.2f", m.pressure())
	}
}
