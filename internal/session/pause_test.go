package session

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/session/budget"
)

// A paused virtual machine's clock stands, so all that it dates afterwards seems to have waited that long.
func TestDatagramsPassAgainAfterTheSendersClockHasStood(t *testing.T) {
	const step = 10 * time.Millisecond
	for _, sender := range []Role{Client, Exit} {
		var ends [2]*Session
		var clocks [2]Time
		for role := range ends {
			ends[role] = New(0, Config{Role: Role(role), Pool: budget.NewPool(4 << 20)})
			ends[role].AddPath(0, 1, Ordered, step, true)
		}
		// talk sends a datagram in each step, and returns how many arrived.
		talk := func(steps int) (arrived int) {
			buf := make([]byte, MaxPacket)
			for range steps {
				_ = ends[sender].SendDatagram(clocks[sender], 1, make([]byte, 160))
				for role, s := range ends {
					clocks[role] += step
					s.HandleTimeout(clocks[role])
					for p, ok := s.PollPacket(clocks[role], buf); ok; p, ok = s.PollPacket(clocks[role], buf) {
						if err := ends[1-role].HandlePacket(clocks[1-role], p.Path, p.Number, buf[:p.Len]); err != nil {
							t.Fatal(err)
						}
					}
					for e, ok := s.PollEvent(); ok; e, ok = s.PollEvent() {
						if e.Kind == Datagram {
							arrived++
						}
					}
				}
			}
			return arrived
		}
		talk(500)
		clocks[1-sender] += 5 * time.Second
		talk(100)
		if arrived := talk(100); arrived < 95 {
			t.Errorf("sender %d: %d of 100 arrived, a second after its pause", sender, arrived)
		}
	}
}
