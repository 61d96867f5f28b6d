package session

import "testing"

func TestARunsPaddingKeepsToTheSessionsTrim(t *testing.T) {
	for _, trim := range []int{0, 4, 30, 64} {
		var s Session
		s.config.Trim, s.turns.ordered = trim, true
		full := MaxPacket - trim
		for size, want := range map[int]int{full: full, full - 10: full, full - 100: full - 100} {
			for _, limit := range []int{full, MaxPacket} {
				d := draft{bytes: make([]byte, size), limit: limit}
				if s.fillUp(&d); len(d.bytes) != want {
					t.Errorf("with a trim of %d, %d bytes became %d, want %d", trim, size, len(d.bytes), want)
				}
			}
		}
	}
}
