package tls

import (
	"testing"
	"time"

	"larchway.example/larchway/internal/base/testkit"
)

// A governor that never competes keeps 13 ms of queue here.
func TestJitterIsNotTakenForANeighbour(t *testing.T) {
	testkit.Long(t)
	if _, _, queue := (link{rate: 1e6, buffer: 5e5, jitter: 50 * time.Millisecond}).mean(4, 4); queue > 65*time.Millisecond {
		t.Errorf("the queue has grown to %v, from 51 ms", queue)
	} else if queue > 30*time.Millisecond {
		t.Errorf("the mean queue was %v", queue)
	}
}

// Many segments that wait for the latest of them have a steady delay. A governor that never competes keeps 9 ms of queue here.
func TestHeavyJitterOnAFastLinkIsNotTakenForANeighbour(t *testing.T) {
	testkit.Long(t)
	testkit.KnownIssue(t, `the mean queue was`, "on tls, jitter of 100 ms on a fast link can pass for a neighbour's queue")
	_, _, queue := link{rate: 2.5e6, buffer: 1e6, loss: 0.02, jitter: 100 * time.Millisecond}.mean(4, 4)
	if queue > 65*time.Millisecond {
		t.Errorf("the queue has grown to %v, from 51 ms", queue)
	} else if queue > 30*time.Millisecond {
		t.Errorf("the mean queue was %v", queue)
	}
}

// Governors that never compete keep 48 ms of queue here.
func TestSeveralSessionsCarriersDoNotCompeteWithEachOther(t *testing.T) {
	testkit.Long(t)
	if _, _, queue := (link{rate: 1e6, buffer: 5e5, strangers: true}).mean(12, 4); queue > 90*time.Millisecond {
		t.Errorf("the mean queue was %v", queue)
	}
}
