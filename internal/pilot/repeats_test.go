package pilot_test

import (
	"testing"
	"time"
)

// moveUnderTheNextDial has a NAT change the address before that dial's first repeat, which would then be a new flow.
func (w *world) moveUnderTheNextDial() {
	flows := len(w.Dials)
	w.until(70*second, "dial", func() bool { return len(w.Dials) > flows })
	w.fault("blackout dir=down for=3s")
	w.Run(second / 2)
	w.Rebind()
	w.Run(5 * second)
}

func TestADialsRepeatsKeepTheLimitAfterAReset(t *testing.T) {
	seeds(t, "tcp-only", func(_ *testing.T, w *world) time.Duration {
		w.fetch(endless)
		if w.Run(15 * second); len(w.Dials) < 5 {
			w.fault("reset")
			w.until(10*second, "fifth flow", func() bool { return len(w.Dials) == 5 })
			w.RunUntil(20*second, func() bool { return w.delivering() > 0 })
		}
		w.fault("reset")
		w.moveUnderTheNextDial()
		return 0
	})
}

func TestADialsRepeatsKeepTheLimitWhereEveryFlowFreezes(t *testing.T) {
	seeds(t, "all-freeze", func(_ *testing.T, w *world) time.Duration {
		w.fetch(10_000_000)
		w.Run(w.between(3*time.Minute, 4*time.Minute))
		w.moveUnderTheNextDial()
		return 0
	})
}
