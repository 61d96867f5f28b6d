package core

import (
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"sync/atomic"
)

// These keep the process small. journal/client-memory.md has the measurements.
const (
	// runtimeLimit is for all that Go's runtime holds. With the resident part of
	// the program's file it makes 50 MB.
	runtimeLimit = 25 << 20
	// leastGarbage is the room that the collector always has. Without it, live
	// data near the limit would make it run without pause and free nothing.
	leastGarbage = 3 << 20
	// gcPercent suits a heap of buffers that are reused and hold no pointers.
	// Much lower, and collections empty the pools faster than they fill.
	gcPercent = 50
	// maxThreads is enough for one session, which runs under one lock. Each
	// further thread would only keep a buffer of its own in every pool.
	maxThreads = 4
)

// isSmall is set by SpareMemory.
var isSmall atomic.Bool

// SpareMemory is for a device that its owner has said to be small. Its heap is large only while many downloads
// are unread, and those make little garbage, so the collector is left less room there.
func SpareMemory() { isSmall.Store(true) }

// TuneRuntime fits Go's runtime to a process that is only a client, unless the
// environment says otherwise.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOGC") == "" && os.Getenv("GOMEMLIMIT") == "" {
		reviewLimit()
	}
	if os.Getenv("GOMAXPROCS") == "" {
		fitThreads(min(runtime.GOMAXPROCS(0), maxThreads))
	}
}

// reviewLimit sets the runtime's soft limit, now and after every collection.
func reviewLimit() {
	live := readMetric("/gc/heap/live:bytes")
	needed := readMetric("/memory/classes/total:bytes") + live
	for _, class := range []string{"objects", "free", "released"} {
		needed -= readMetric("/memory/classes/heap/" + class + ":bytes")
	}
	debug.SetMemoryLimit(max(runtimeLimit, needed+garbageRoom(live)))
	runtime.AddCleanup(new([32]byte), func(struct{}) { reviewLimit() }, struct{}{})
}

// garbageRoom grows with a heap that is over the limit anyway. Each collection takes longer
// there, and the runtime keeps 3% of its limit in hand, which would soon be all of leastGarbage.
func garbageRoom(live int64) int64 {
	excess := max(live-runtimeLimit, 0)
	if isSmall.Load() {
		return leastGarbage + excess/10
	}
	return leastGarbage + excess/3
}

func readMetric(name string) int64 {
	sample := []metrics.Sample{{Name: name}}
	metrics.Read(sample)
	return int64(sample[0].Value.Uint64())
}
