package core

import (
	"runtime"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// A client with a hundred busy streams holds this much.
func TestALargeHeapLeavesTheCollectorRoom(t *testing.T) {
	if testkit.RanApart(t) {
		return
	}
	live := make([]byte, 120<<20)
	runtime.GC()
	reviewLimit()
	if room := readMetric("/gc/heap/goal:bytes") - readMetric("/gc/heap/live:bytes"); room < int64(len(live))/10 {
		t.Errorf("the next collection is due after %d bytes", room)
	}
	runtime.KeepAlive(live)
}
