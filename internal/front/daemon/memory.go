package daemon

import (
	"os"
	"runtime"
	"runtime/debug"
)

// These keep the process small. docs/use.md has the measured sizes.
const (
	// memoryLimit is the client's; its one session can use about half.
	memoryLimit = 20 << 20
	// gcPercent suits a heap of buffers that are reused and hold no pointers.
	// Much lower, and collections empty the pools faster than they fill.
	gcPercent = 50
	// maxThreads is enough for one session, which runs under one lock. Each
	// further thread would only keep a buffer of its own in every pool.
	maxThreads = 4
)

// TuneRuntime fits Go's runtime to a process that is only a client, unless the
// environment says otherwise.
func TuneRuntime() {
	if os.Getenv("GOGC") == "" {
		debug.SetGCPercent(gcPercent)
	}
	if os.Getenv("GOMAXPROCS") == "" && runtime.GOMAXPROCS(0) > maxThreads {
		runtime.GOMAXPROCS(maxThreads)
	}
}
