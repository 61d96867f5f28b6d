package directory

import (
	"math/rand/v2"
	"sync"
)

// A Writer names a database that orders changes to accounts. The operator's commands share the empty name.
type Writer string

// writers gives each write a random mark. It needs to remember only two, however many writers there are.
type writers struct {
	mu     sync.Mutex
	last   Writer
	mark   uint64 // of the last write
	others uint64 // of the last one that another writer made
}

func (ws *writers) note(w Writer) {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w != ws.last {
		ws.last, ws.others = w, ws.mark
	}
	ws.mark = rand.Uint64()
}

// markFor returns the mark of the last write that was not w's.
func (ws *writers) markFor(w Writer) uint64 {
	ws.mu.Lock()
	defer ws.mu.Unlock()
	if w == ws.last {
		return ws.others
	}
	return ws.mark
}
