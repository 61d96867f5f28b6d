package load

import (
	"context"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/lab/traffic"
)

// Endless is the size of a transfer that only its context ends.
const Endless = traffic.Endless

// ackEvery is the step in which the origin reports an upload's progress, which
// the application cannot tell from its own writes.
const ackEvery = 8 << 10

// retryPause is how long a broken transfer waits before it starts again.
const retryPause = 250 * time.Millisecond

// Download gets size bytes on one stream, which the origin then closes. It has
// no time-out. An Endless download starts again when its stream breaks.
func (u *User) Download(ctx context.Context, size int64) error {
	t := get(size)
	t.Close = true
	return u.transfer(ctx, Download, t, &u.Stats.download, 1)
}

// Upload sends size bytes on one stream, and is otherwise like Download.
func (u *User) Upload(ctx context.Context, size int64) error {
	// The one byte of reply tells that the last of the upload has arrived.
	return u.transfer(ctx, Upload, traffic.Turn{Up: size, AckEvery: ackEvery, Down: 1}, &u.Stats.upload, ackEvery)
}

// transfer takes turn t, in which each byte read stands for scale bytes moved.
func (u *User) transfer(ctx context.Context, kind Kind, t traffic.Turn, m *meter, scale int64) error {
	size := max(t.Up, t.Down)
	start := time.Now()
	last, left := start, size
	moved := func(n int) {
		now, bytes := time.Now(), min(int64(n)*scale, left)
		m.add(bytes, now.Sub(last))
		last, left = now, left-bytes
	}
	m.transfers.Add(1)
	for {
		err := u.stream(ctx, kind, func(c conn) error { return c.turn(t, moved) })
		if size == Endless && ctxtime.SleepUntil(ctx, time.Now().Add(retryPause)) {
			continue
		}
		switch {
		case left == 0:
			u.Stats.addWait(kind, start, Wait(last.Sub(start)))
			return err
		case ctx.Err() == nil:
			u.Stats.addWait(kind, start, Failed)
		}
		moved(0) // a stall that never ended counts too
		return err
	}
}

// A meter follows the bulk transfers in one direction.
type meter struct {
	transfers, bytes atomic.Int64
	stall            atomic.Int64 // the longest time.Duration without progress
}

func (m *meter) add(bytes int64, after time.Duration) {
	m.bytes.Add(bytes)
	for old := m.stall.Load(); int64(after) > old && !m.stall.CompareAndSwap(old, int64(after)); {
		old = m.stall.Load()
	}
}
