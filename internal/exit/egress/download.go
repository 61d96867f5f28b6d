package egress

import (
	"errors"
	"io"
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/poll"
)

// brokenGrace is how long what a destination sent before its reset may wait for a
// grant. Then the tunnel must take it all, and the reset, since an application that
// only writes would otherwise never be told.
const brokenGrace = 10 * time.Second

// stalledAfter is how long without a grant makes a stream stalled. Its buffer is then
// reviewed, and again at growing intervals of up to longestReview.
const stalledAfter, longestReview = 500 * time.Millisecond, 2 * time.Second

// downloader is the state of the bytes from the destination.
type downloader struct {
	stalled   bool         // the tunnel had no room, and has not said Writable since
	reviewAt  session.Time // of the buffer, if it is still stalled then
	grantedAt session.Time
	sawEOF    bool
}

// download moves the destination's bytes into the tunnel, one read at a time.
// It asks for room only when there are some, so an idle stream holds no grant.
func (t *TCP) download(now session.Time) (next session.Time, err error) {
	d := &t.down
	if d.sawEOF || !t.sock.polled.Readable() {
		return session.Never, nil
	}
	if !d.stalled {
		t.buffers.use(now)
		if room := t.tunnel.Room(); room > 0 {
			d.grantedAt = now
			return session.Never, t.forward(room, t.tunnel.Write)
		}
		d.stalled, d.reviewAt = true, now+stalledAfter
		t.buffers.reviewReceive(0)
	}
	if now >= d.reviewAt {
		t.buffers.receive.hold()
		d.reviewAt = now + min(max(now-d.grantedAt, stalledAfter), longestReview)
	}
	if t.up.brokenAt == 0 {
		return d.reviewAt, nil
	}
	if end := max(t.up.brokenAt, d.grantedAt) + brokenGrace; now < end {
		return min(d.reviewAt, end), nil
	}
	for err == nil && !d.sawEOF && t.sock.polled.Readable() {
		err = t.forward(maxBuffer, t.tunnel.WriteLast)
	}
	return now, err
}

func (t *TCP) forward(room int, write func([]byte) error) (err error) {
	var n int
	withBuffer(min(room, t.buffers.receive.charged()/2), func(buf []byte) {
		if n, err = t.sock.Read(buf); n > 0 {
			err = write(buf[:n])
		}
	})
	switch {
	case errors.Is(err, io.EOF):
		t.down.sawEOF = true
		t.buffers.receive.finish()
		t.tunnel.CloseWrite()
	case err == nil:
		t.buffers.reviewReceive(n)
		if t.sock.polled.Readable() {
			t.tunnel.Wake()
		}
	case !errors.Is(err, poll.ErrWouldBlock):
		return err
	}
	return nil
}
