// Package poll has sockets that never make their caller wait, for a server that
// serves thousands of them from a few goroutines.
//
// On Linux they are taken out of the Go runtime's poller, which wakes a thread
// for every packet whether or not anybody is ready to read it. A [Set] looks at
// them only when asked. Elsewhere each socket has goroutines that wait for it.
//
// A socket is for one goroutine at a time. After it has returned [ErrWouldBlock],
// it calls its notify function once it is worth trying again. That call may come
// from any goroutine, more often than needed, and after Close.
package poll

import (
	"errors"
	"math"
	"time"
)

// ErrWouldBlock says that there is nothing to read, or no room to write.
var ErrWouldBlock = errors.New("the socket is not ready")

// Forever is a time limit that never comes.
const Forever time.Duration = math.MaxInt64
