package device

import (
	"math"
	"time"

	"gvisor.dev/gvisor/pkg/waiter"
)

// probeAfter is how long a shut window is waited for before the stack gets a byte with which to probe it.
const probeAfter = 200 * time.Millisecond

// WaitWritable waits until the application's window has room, and returns how much, which is at least one byte. A copy that
// writes no more leaves the download of a paused application in the session, whose memory is limited, and none in the stack.
func (c *conn) WaitWritable() int {
	if room := c.meter.room(int64(c.Written()), nil); room > 0 {
		return int(min(room, math.MaxInt32))
	}
	entry, notified := waiter.NewChannelEntry(waiter.WritableEvents | waiter.EventHUp | waiter.EventErr)
	c.queue.EventRegister(&entry)
	defer c.queue.EventUnregister(&entry)
	for probe := time.After(probeAfter); !c.over() && !c.closed.Load(); {
		room := c.meter.room(int64(c.Written()), func() { entry.NotifyEvent(waiter.WritableEvents) })
		if room > 0 || room == 0 && probe == nil {
			return int(min(max(room, 1), math.MaxInt32))
		}
		select {
		case <-notified:
		case <-probe:
			probe = nil
		}
	}
	return math.MaxInt32 // the write fails
}
