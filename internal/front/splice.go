package front

import (
	"context"
	"errors"

	"larchway.example/larchway/internal/sys/tcpsock"
)

// An App is the application's end of a Pair. The methods are those of a tcpsock.Conn.
type App interface {
	Socket
	Written() uint64
	Progress() (tcpsock.Progress, error)
	Drain(ctx context.Context) tcpsock.Progress
	Cut() (acked uint64)
	PeerEnded() bool
	WaitClosed() error
}

// Splice copies both ways between app and far, and closes both. Each direction
// ends by itself with a half-close. Pair says what happens if either is cut.
func Splice(ctx context.Context, app App, far Stream) { Join(ctx, app, far).Splice() }

// Splice is the function of that name, for a pair that may have carried bytes already.
func (p *Pair) Splice() {
	go func() {
		err := Copy(p.Up(), p.app, p.app.WaitReadable)
		switch {
		case err == nil:
			p.EndUpload()
		case errors.Is(err, ErrWrite):
			p.Refuse()
		default:
			p.FailUpload()
		}
	}()
	whole := false
	if p.copyDown() == nil {
		_ = p.app.CloseWrite() // if this fails the application is gone, which the upload finds out
		whole = p.far.WaitDelivered(p.ctx) == nil && p.Drain()
	}
	if !whole {
		p.Cut()
		return
	}
	p.app.Close()
	p.Finish()
}
