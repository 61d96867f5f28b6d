package upgrade

import (
	"errors"
	"io"
	"os"
	"sync"
)

// A lifeline ties a node's later processes to its first, which is the one that a
// supervisor signals and waits for. The zero value is that of a first process
// that has started none.
type lifeline struct {
	mu sync.Mutex
	// These are the ends that the later processes share. The first closes the
	// other end of stop to have them drain. When the other end of alive closes it
	// has died, and so must they. The last head writes to alive if all went well.
	stop, alive *os.File
	// These are the first process's, and nil in the others.
	stopper, watch *os.File
}

func (l *lifeline) askToStop() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.stopper != nil {
		l.stopper.Close()
	}
}

// obey follows the first process, in a later one.
func (l *lifeline) obey(drain func()) {
	go func() {
		_, _ = io.Copy(io.Discard, l.stop)
		drain()
	}()
	go func() {
		_, _ = io.Copy(io.Discard, l.alive)
		os.Exit(1)
	}()
}

func (l *lifeline) reportSuccess() {
	if l.alive != nil && l.watch == nil {
		_, _ = l.alive.Write([]byte{0}) // if it fails, nobody is waiting
	}
}

// wait returns at once, but in the first process when all the others have ended.
func (l *lifeline) wait() error {
	if l.watch == nil {
		return nil
	}
	l.alive.Close()
	go reap()
	if n, _ := io.Copy(io.Discard, l.watch); n == 0 {
		return errors.New("the node's newest process has failed")
	}
	return nil
}
