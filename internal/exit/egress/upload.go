package egress

import (
	"bytes"
	"errors"
	"io"
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/poll"
	"larchway.example/larchway/internal/sys/tcpsock"
)

// The kernel does not signal acknowledgements, so they are polled for: often
// while they keep coming, and ever more rarely while they do not.
const (
	minPoll = 2 * time.Millisecond
	maxPoll = 500 * time.Millisecond
	// Each confirm costs a round trip to the standby. So in a long upload one waits
	// for confirmStep bytes, or for steadyPoll.
	confirmStep, steadyPoll = 32 << 10, 25 * time.Millisecond
)

// uploader is the state of the bytes for the destination.
type uploader struct {
	drained bool   // the tunnel had no more, and has not said Readable since
	pending []byte // read from the tunnel, and waiting for room in the socket
	sentEnd bool
	// At that time the connection was still open or merely forgotten, and the destination had not ended its half.
	finLeft, endedFirst bool

	reported Delivery
	pollAt   session.Time // zero while all that was written is acknowledged
	wait     time.Duration
	brokenAt session.Time // when it failed, or zero
}

// upload moves the tunnel's bytes to the destination, and reports their progress.
func (t *TCP) upload(now session.Time) (next session.Time) {
	u := &t.up
	if u.brokenAt != 0 {
		return session.Never
	}
	written, sentEnd := t.sock.Written(), u.sentEnd
	err := t.copyUp(now)
	if t.sock.Written() != written || u.sentEnd != sentEnd {
		at := now + minPoll
		if u.reported.Bytes > confirmStep && t.sock.Written()-u.reported.Bytes < confirmStep && !u.sentEnd {
			at = now + steadyPoll
		}
		u.wait = minPoll
		if u.pollAt == 0 || u.pollAt > at {
			u.pollAt = at
		}
	}
	if err == nil && u.pollAt != 0 && now >= u.pollAt {
		err = t.pollAcks(now)
	}
	if err != nil {
		u.brokenAt, u.pollAt, u.pending = now, 0, nil
	}
	if u.pollAt == 0 {
		return session.Never
	}
	return u.pollAt
}

// copyUp makes one write.
func (t *TCP) copyUp(now session.Time) (err error) {
	u := &t.up
	switch {
	case len(u.pending) > 0:
		u.pending, err = t.write(now, u.pending)
	case u.drained || u.sentEnd:
		return nil
	default:
		buffered := t.tunnel.Buffered()
		if buffered > 0 {
			t.buffers.use(now)
		}
		// Reading gives the client credit, so what we hold beside a blocked
		// socket must stay in proportion to what we have been granted.
		withBuffer(min(max(buffered, 1), t.buffers.send.size/2), func(buf []byte) {
			var n int
			if n, err = t.tunnel.Read(buf); n > 0 {
				buf, err = t.write(now, buf[:n])
				u.pending = bytes.Clone(buf)
			}
			u.drained = n == 0
		})
	}
	if errors.Is(err, io.EOF) {
		err = t.sock.CloseWrite()
		u.sentEnd, u.finLeft, u.endedFirst = true, err == nil || t.sock.Forgotten(), !t.sock.polled.PeerEnded()
		return err
	}
	if len(u.pending) == 0 && !u.drained {
		t.tunnel.Wake()
	}
	return err
}

// write returns what the socket had no room for, or nil.
func (t *TCP) write(now session.Time, p []byte) (rest []byte, err error) {
	n, err := t.sock.Write(p)
	if n > 0 {
		t.buffers.wrote(now, n, t.sock.Written()-t.up.reported.Bytes)
	}
	if errors.Is(err, poll.ErrWouldBlock) {
		return p[n:], nil
	}
	return nil, err
}

func (t *TCP) pollAcks(now session.Time) error {
	u := &t.up
	p, err := t.sock.Progress()
	if err != nil {
		return err
	}
	u.wait = min(u.wait+u.wait/2, maxPoll)
	if d := (Delivery{Bytes: p.Acked, Exact: p.End && tcpsock.Exact(), End: p.End}); d != u.reported {
		u.reported, u.wait = d, minPoll
		t.tunnel.Progress(d)
	}
	u.pollAt = now + u.wait
	if p.Acked == t.sock.Written() && p.End == u.sentEnd {
		u.pollAt = 0
	}
	if p.Closed && !p.End {
		return tcpsock.ErrReset
	}
	return nil
}
