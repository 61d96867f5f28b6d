package tls

import (
	"errors"
	"sync/atomic"
	"syscall"
	"time"
)

// Some paths drop full segments and send no ICMP, and by default Linux never
// finds out. A small segment size in every SYN would get round that, but would
// mark the client. So it is announced only after a handshake has shown the need.

const (
	// A handshake is looked at this often, and given up after so many bad looks.
	narrowLook, narrowLooks = 250 * time.Millisecond, 12
	narrowFor               = 30 * time.Minute
)

var errNarrow = errors.New("the path seems to drop full-size packets")

// narrowPaths is for the whole process, whose dials all leave by one link.
var narrowPaths narrowMemory

type narrowMemory struct {
	until atomic.Int64 // by clock
}

func (m *narrowMemory) suspected() bool { return clock() < time.Duration(m.until.Load()) }

// watch follows a handshake until settle is told how it ended. It calls abort
// for one that cannot succeed.
func (m *narrowMemory) watch(raw syscall.RawConn, abort func(error)) (settle func(succeeded bool)) {
	if raw == nil || m.suspected() {
		return func(bool) {}
	}
	done, bad := make(chan bool), 0
	go func() {
		for {
			select {
			case succeeded := <-done:
				if bad > 0 && succeeded {
					m.until.Store(0) // it was only unlucky
				}
				return
			case <-time.After(narrowLook):
				if !losesFullSegments(raw) {
					continue
				}
				m.until.Store(int64(clock() + narrowFor))
				bad++
				if bad == narrowLooks {
					abort(errNarrow)
				}
			}
		}
	}()
	return func(succeeded bool) { done <- succeeded }
}
