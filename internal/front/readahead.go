package front

import (
	"context"
	"io"
	"time"

	"golang.org/x/sync/semaphore"
)

// The end of an upload that its application has closed may still be in that one's
// kernel, and Linux drops it once the window has been shut for about 330 s. Nothing
// shows that it has closed, so any upload that stands for long has its window opened.
// Package device, which sets its own windows, does the same there.

// readAheadStep is a sixteenth of a large receive buffer, which is what it takes to open its window.
const readAheadStep = 1 << 20

var (
	readAheadEvery = 4 * time.Minute
	// readAheadRation is for all uploads together.
	readAheadRation = semaphore.NewWeighted(32 << 20)
)

// readAhead takes what has arrived, for a later Read. None may be in progress. It
// counts against the ration until ctx ends.
func (c *Conn) readAhead(ctx context.Context) {
	n := int64(min(c.Queued(), readAheadStep))
	if !readAheadRation.TryAcquire(n) {
		return
	}
	context.AfterFunc(ctx, func() { readAheadRation.Release(n) })
	p := make([]byte, n)
	read, _ := io.ReadFull(c.Conn, p) // a failure shows again at the next Read
	c.unread = append(c.unread, p[:read]...)
}
