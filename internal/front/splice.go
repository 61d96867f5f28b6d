package front

import (
	"context"
	"errors"
	"os"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/sys/tcpsock"
)

const (
	// stuckTimeout is how long an application whose upload has failed may take
	// to read the rest of its download. Without a limit, one that is blocked
	// writing would never read, and never learn of the failure.
	stuckTimeout = time.Minute
	// stallCheck is how often a stalled upload looks whether its sender is gone.
	stallCheck = 2 * time.Second
)

// An App is the application's end of a splice. The methods are those of a tcpsock.Conn.
type App interface {
	Stream
	Progress() (tcpsock.Progress, error)
	Drain(ctx context.Context) tcpsock.Progress
	WaitClosed() error
}

// A resettable is a Stream that can report a reset to someone who is neither
// reading nor writing, as a *client.Conn can.
type resettable interface {
	Done() <-chan struct{}
	Err() error
}

// Splice copies both ways between app and far, and closes both. Each direction
// ends by itself with a half-close. If far is cut, app receives every byte that
// arrived and then a reset. If app is cut or ctx ends, both are reset at once.
func Splice(ctx context.Context, app App, far Stream) {
	ctx, abort := context.WithCancel(ctx)
	defer abort()
	s := &splice{app: app, far: far, abort: abort, uploaded: make(chan bool, 1)}
	keep := context.AfterFunc(ctx, func() {
		_ = far.Abort()
		_ = app.Abort()
	})
	go s.upload(ctx)

	err := Copy(app, far, far.WaitReadable)
	if err == nil {
		s.downloaded.Store(true)
		// If this fails the application is gone, which the upload finds out.
		_ = app.CloseWrite()
		if s.awaitUpload(ctx) && keep() {
			far.Close()
			app.Close()
			return
		}
	}
	if !errors.Is(err, ErrWrite) {
		app.Drain(ctx)
	}
	_ = far.Abort()
	_ = app.Abort()
}

type splice struct {
	app   App
	far   Stream
	abort context.CancelFunc

	uploaded   chan bool   // receives once: whether the upload ended cleanly
	downloaded atomic.Bool // set before app is sent a FIN
}

func (s *splice) upload(ctx context.Context) {
	err := Copy(s, s.app, s.app.WaitReadable)
	s.uploaded <- err == nil && s.far.CloseWrite() == nil
	switch {
	case err == nil:
		// Nothing reads from app any more, so watch for it to give up.
		if s.app.WaitClosed() == nil && !s.downloaded.Load() {
			s.abort()
		}
	case errors.Is(err, ErrWrite):
		select {
		case <-ctx.Done():
		case <-time.After(stuckTimeout):
			s.abort()
		}
	default:
		s.abort()
	}
}

// Write writes to far, but gives up if the application does in the meantime.
func (s *splice) Write(p []byte) (written int, err error) {
	for {
		_ = s.far.SetWriteDeadline(time.Now().Add(stallCheck))
		n, err := s.far.Write(p[written:])
		if written += n; !errors.Is(err, os.ErrDeadlineExceeded) {
			return written, err
		}
		if app, _ := s.app.Progress(); app.Closed && !app.End {
			s.abort()
			return written, err
		}
	}
}

// awaitUpload reports whether the upload ends cleanly, once the download has.
func (s *splice) awaitUpload(ctx context.Context) bool {
	var done <-chan struct{}
	far, ok := s.far.(resettable)
	if ok {
		done = far.Done()
	}
	for {
		select {
		case clean := <-s.uploaded:
			return clean
		case <-ctx.Done():
			return false
		case <-done:
			if far.Err() != nil {
				return false
			}
			done = nil
		}
	}
}
