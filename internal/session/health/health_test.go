package health

import (
	"testing"
	"time"
)

func TestOnlyARecentPacketRevivesAPath(t *testing.T) {
	var m Monitor
	timing := Timing{RTT: 100 * time.Millisecond, Timeout: 150 * time.Millisecond, Enough: 3}
	for now := time.Second; now <= 6*time.Second; now += time.Second {
		m.Asked(now, timing.Enough)
		m.Tick(now, timing)
	}
	m.Heard(100)
	if m.Receipted(100, time.Second); m.State() != Abandoned {
		t.Errorf("a receipt for a packet 5 s old left it %v", m.State())
	}
	if m.Receipted(100, 6*time.Second); m.State() != Trial {
		t.Errorf("a receipt for the last packet left it %v", m.State())
	}
}
