package egress

import (
	"errors"
	"io"
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/poll"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// brokenGrace is how long what a destination sent before its reset may wait
// for a grant. An application that only writes would otherwise never be told.
const brokenGrace = 10 * time.Second

// stalledAfter is how long without a grant makes a stream stalled.
const stalledAfter = 500 * time.Millisecond

// downloader is the state of the bytes from the destination.
type downloader struct {
	stalled  bool         // the tunnel had no room, and has not said Writable since
	reviewAt session.Time // of the buffer, if it is still stalled then
	sawEOF   bool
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
			return session.Never, t.forward(room)
		}
		d.stalled, d.reviewAt = true, now+stalledAfter
		t.buffers.reviewReceive(0)
	}
	if now >= d.reviewAt {
		t.buffers.reviewReceive(0)
		d.reviewAt = session.Never
	}
	if t.up.brokenAt == 0 {
		return d.reviewAt, nil
	} else if now >= t.up.brokenAt+brokenGrace {
		return session.Never, tcpsock.ErrReset
	}
	return min(d.reviewAt, t.up.brokenAt+brokenGrace), nil
}

func (t *TCP) forward(room int) (err error) {
	var n int
	withBuffer(min(room, t.buffers.receive.charged()/2), func(buf []byte) {
		if n, err = t.sock.Read(buf); n > 0 {
			err = t.tunnel.Write(buf[:n])
		}
	})
	switch {
	case errors.Is(err, io.EOF):
		t.down.sawEOF = true
		t.buffers.receive.idle()
		t.tunnel.CloseWrite()
	case err == nil:
		if t.buffers.reviewReceive(n); t.sock.polled.Readable() {
			t.tunnel.Wake()
		}
	case !errors.Is(err, poll.ErrWouldBlock):
		return err
	}
	return nil
}
