package pilot_test

import (
	"fmt"
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// meetsANewAddressOnceIdle has it come just as the promise begins to excuse only one flow.
func (w *world) meetsANewAddressOnceIdle(firstFetch time.Duration) {
	w.Run(20 * second)
	w.mustFetch(10_000, firstFetch)
	w.Run(13100 * time.Millisecond)
	w.Rebind()
	w.Run(5 * second)
}

func TestAClientThatFallsIdleOnALongRouteSoonSendsOnOneFlow(t *testing.T) {
	newWorld(t, "clean,rtt=900ms", 1).meetsANewAddressOnceIdle(20 * second)
}

func TestAClientThatFallsIdleOnALongLossyRouteSoonSendsOnOneFlow(t *testing.T) {
	testkit.Long(t)
	t.Parallel()
	for seed := uint64(0); seed < 1000 && !t.Failed(); seed++ {
		t.Run(fmt.Sprint(seed), func(t *testing.T) { newWorld(t, "lossy,rtt=600ms", seed).meetsANewAddressOnceIdle(2 * time.Minute) })
	}
}
