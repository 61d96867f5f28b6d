package egress

import (
	"errors"
	"io"
	"os"
	"time"

	"larchway.example/larchway/internal/tcpsock"
)

// The kernel does not signal acknowledgements, so they are polled for: often
// while they keep coming, and ever more rarely while they do not.
const (
	minPoll = 2 * time.Millisecond
	maxPoll = 500 * time.Millisecond
	// stalledWrite is how often a blocked Write stops to report progress.
	stalledWrite = 50 * time.Millisecond
)

// An uploader moves the tunnel's bytes to the destination. It runs only while
// there are bytes to write or unacknowledged.
type uploader struct {
	*TCP
	sock   *socket
	buffer sendBuffer

	reported Delivery
	polled   time.Time
	sentEnd  bool
}

func (t *TCP) upload(conn *socket) {
	u := uploader{TCP: t, sock: conn, buffer: sendBuffer{tunnel: t.tunnel, sock: conn, size: sendFloor, max: t.egress.maxSend}}
	if err := u.run(); err != nil {
		close(t.broken) // uploading stays set, so this happens once
	}
}

func (u *uploader) run() error {
	timer := time.NewTimer(maxPoll)
	defer timer.Stop()
	for wait := minPoll; ; {
		wrote, err := u.copy()
		if err != nil {
			return err
		}
		before := u.reported
		if err := u.poll(); err != nil {
			return err
		}
		if wait = min(wait+wait/2, maxPoll); wrote || u.reported != before {
			wait = minPoll
		}
		settled := u.reported.Bytes == u.sock.Written() && u.reported.End == u.sentEnd
		switch {
		case settled && u.sentEnd:
			u.buffer.shrink()
			return nil
		case settled && u.buffer.grown():
			wait = shrinkAfter
		case settled && u.rest():
			return nil
		}
		timer.Reset(wait)
		select {
		case <-u.readable:
		case <-timer.C:
			if settled {
				u.buffer.shrink()
			}
		case <-u.ctx.Done():
			return u.ctx.Err()
		}
	}
}

// rest reports whether the goroutine may end, leaving Readable to start another.
func (u *uploader) rest() bool {
	u.mu.Lock()
	defer u.mu.Unlock()
	u.uploading = len(u.readable) > 0
	return !u.uploading
}

// copy writes all that the tunnel has.
func (u *uploader) copy() (wrote bool, err error) {
	for more := !u.sentEnd; more && err == nil; {
		// Reading gives the client credit, so what we hold beside a blocked
		// socket must stay in proportion to what we have been granted.
		withBuffer(min(max(u.tunnel.Buffered(), 1), u.buffer.size/2), func(buf []byte) {
			var n int
			n, err = u.tunnel.Read(buf)
			if more = n > 0; more {
				wrote = true
				if werr := u.write(buf[:n]); werr != nil {
					err = werr
				}
			}
		})
	}
	if errors.Is(err, io.EOF) {
		u.sentEnd = true
		return true, u.guarded(u.sock.CloseWrite)
	}
	return wrote, err
}

func (u *uploader) write(p []byte) error {
	for len(p) > 0 {
		start := time.Now()
		var n int
		err := u.guarded(func() (err error) {
			if err = u.sock.SetWriteDeadline(start.Add(stalledWrite)); err == nil {
				n, err = u.sock.Write(p)
			}
			return err
		})
		if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) {
			return err
		}
		p = p[n:]
		now := time.Now()
		u.buffer.wrote(now, n, u.sock.Written()-u.reported.Bytes)
		if now.Sub(u.polled) >= minPoll {
			if err := u.poll(); err != nil {
				return err
			}
		}
	}
	return nil
}

// guarded writes to the socket unless its fate is decided, so that no byte or
// FIN follows the offset that a reset states as exact.
func (u *uploader) guarded(write func() error) error {
	u.mu.Lock()
	err := u.ctx.Err()
	u.writing = err == nil
	u.mu.Unlock()
	if err != nil {
		return err
	}
	err = write()
	u.mu.Lock()
	u.writing = false
	u.mu.Unlock()
	return err
}

func (u *uploader) poll() error {
	p, err := u.sock.Progress()
	if err != nil {
		return err
	}
	u.polled = time.Now()
	if d := (Delivery{Bytes: p.Acked, Exact: p.End && tcpsock.Exact, End: p.End}); d != u.reported {
		u.reported = d
		u.tunnel.Progress(d)
	}
	if p.Closed && !p.End {
		return tcpsock.ErrReset
	}
	return nil
}
