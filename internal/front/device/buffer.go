package device

import (
	"sync"
	"time"
)

// A connection's TCP buffers are in this process, and are full whenever the
// tunnel is slower than the application. The round trip to the application is
// microseconds, so a small buffer serves all but the fastest streams, and a few
// large ones are lent to those.
const (
	smallBuffer  = 32 << 10
	largeBuffer  = 256 << 10
	largeBuffers = 4
	// stackRoom is what the stack may hold of an upload. A meter keeps it from being reached.
	stackRoom = 4 * largeBuffer

	// A direction is fast if it moves fastBytes within fastPeriod: 80 Mbit/s.
	fastBytes  = 1 << 20
	fastPeriod = 100 * time.Millisecond

	// A loan ends so long after the direction was last fast.
	loanLasts = 10 * fastPeriod

	// A small buffer holds a remote application to one fill for each round trip, or
	// less. So it is fast if it moves half of one before a loan would end.
	remoteFastBytes    = smallBuffer / 2
	remoteLargeBuffers = 8
)

// A lender has the large buffers of all a device's connections.
type lender struct {
	lent       chan struct{} // one token for each
	fastBytes  int
	fastPeriod time.Duration
}

func newLender(remote bool) *lender {
	if remote {
		return &lender{make(chan struct{}, remoteLargeBuffers), remoteFastBytes, loanLasts}
	}
	return &lender{make(chan struct{}, largeBuffers), fastBytes, fastPeriod}
}

// A bufferLoan sizes one direction's buffer. It is safe for concurrent use.
type bufferLoan struct {
	*lender
	resize func(bytes int64, notify bool)

	mu     sync.Mutex
	bytes  int         // moved since start
	start  int64       // in the units of now
	expiry *time.Timer // not nil while the buffer is large
	closed bool
}

func (l *bufferLoan) init(from *lender, resize func(int64, bool)) {
	l.lender, l.resize, l.start = from, resize, now()
	resize(smallBuffer, true) // or the stack would tune it upwards
}

// moved counts n bytes, and takes or renews the loan if they make the stream fast.
func (l *bufferLoan) moved(n int) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.bytes += n
	if l.bytes < l.fastBytes || l.closed {
		return
	}
	fast := time.Duration(now()-l.start) < l.fastPeriod
	l.bytes, l.start = 0, now()
	switch {
	case !fast:
	case l.expiry != nil:
		l.expiry.Reset(loanLasts)
	default:
		select {
		case l.lent <- struct{}{}:
			l.resize(largeBuffer, true)
			l.expiry = time.AfterFunc(loanLasts, l.repay)
		default:
		}
	}
}

func (l *bufferLoan) repay() {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.expiry != nil {
		l.expiry.Stop()
		l.expiry = nil
		l.resize(smallBuffer, true)
		<-l.lent
	}
}

// close repays the loan, and takes no other.
func (l *bufferLoan) close() {
	l.mu.Lock()
	l.closed = true
	l.mu.Unlock()
	l.repay()
}
