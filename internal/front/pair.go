package front

import (
	"context"
	"errors"
	"io"
	"math"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/sys/sockdiag"
	"larchway.example/larchway/internal/sys/tcpsock"
)

const (
	// stallCheck is how often a stalled upload looks whether its sender is gone.
	stallCheck = 2 * time.Second
	// uploadLull is the pause by which a stop knows that an upload has no more queued.
	uploadLull = 50 * time.Millisecond
)

// stopGrace is how long a pair has to hand over what it holds when the client stops.
var stopGrace = 2 * time.Second

// Why a pair is torn down.
var (
	errAborted = errors.New("the application gave up")
	errGivenUp = errors.New("the application did not read in time")
	errLeft    = errors.New("the pair is finished")
)

// A Pair is an application's connection and the stream that serves it. It owns
// their endings, by three rules:
//
//   - A byte is delivered once the receiver's TCP has acknowledged it. Nothing
//     is closed before that, and a stated offset counts no other byte.
//   - A direction is finished once its FIN has arrived. It is then delivered,
//     whatever becomes of its sender.
//   - A reset before the FIN is an abort. The application's follows what it sent, unless
//     that is slow. The stream's reaches the application after every byte that arrived.
//
// One goroutine uploads, to Up, and then calls EndUpload, Refuse or FailUpload. Another
// downloads to Down, and then calls Finish, FinishBehind, Release, Idle, Cut or Leave.
type Pair struct {
	app App
	far Stream

	stopping context.Context // ends when the client stops
	ctx      context.Context // ends when the pair is torn down
	tearDown context.CancelCauseFunc
	release  func()

	sent    atomic.Uint64 // bytes of the upload that far has taken
	writes  writeCount    // to far
	reset   appReset
	end     appEnd
	cutApp  func() (acked uint64)
	settle  func()        // ends what Rewrite began
	unhold  func()        // lets the stream state how far it got
	missed  uint64        // bytes that app's socket took, and a cut kept from the application
	refused atomic.Bool   // the application has written to a stream that is cut
	unread  atomic.Uint64 // bytes of the download that app's socket did not take
	sated   atomic.Bool   // no more of them are fetched

	// These are for the downloader's looks at the application's own socket.
	peer     sockdiag.Search
	lookedAt uint64 // sent, at its last look
	ages     downloadAges
	orphaned bool
	doubting atomic.Bool // a look is due
}

// A writeCount counts each write as it begins and as it ends, and knows when it last did.
type writeCount struct {
	atomic.Uint64
	at atomic.Int64 // nanoseconds since epoch
}

var epoch = time.Now()

func (w *writeCount) Add(n uint64) {
	w.at.Store(int64(time.Since(epoch)))
	w.Uint64.Add(n)
}

func (w *writeCount) idle() time.Duration { return time.Since(epoch) - time.Duration(w.at.Load()) }

// An accountable is a Stream that states how far it got, as a *client.Conn does.
type accountable interface {
	Interrupt()
	Reject()
	Release() bool
	Abandon(lost uint64) error
}

// Join pairs app with far. When ctx ends, they have stopGrace to finish.
func Join(ctx context.Context, app App, far Stream) *Pair {
	p := &Pair{app: app, far: far, stopping: ctx, cutApp: sync.OnceValue(app.Cut), settle: func() {}, unhold: func() {}}
	if far, ok := far.(interface{ Hold() func() }); ok {
		p.unhold = far.Hold()
	}
	p.ctx, p.tearDown = context.WithCancelCause(context.WithoutCancel(ctx))
	giveBack := func() {}
	if c, ok := app.(*Conn); ok {
		// A request that went on from here would get no answer, and its program would repeat it.
		if giveBack = c.lend(p); c.cut.Load() {
			c.Drain(ctx)
			p.Abort()
		}
	}
	unwatch := context.AfterFunc(ctx, p.stop)
	p.release = sync.OnceFunc(func() {
		unwatch()
		p.tearDown(errLeft)
		p.settle()
		p.unhold()
		giveBack()
	})
	return p
}

// Rewrite is for a downloader that does not pass on the stream's bytes as they are, and comes before its
// first write. The stream's event then waits for the pair's end, and counts what the application was given.
func (p *Pair) Rewrite() {
	if far, ok := p.far.(interface{ Rewrite() func(uint64) }); ok {
		start, gave := p.app.Written(), far.Rewrite()
		p.settle = func() { gave(max(p.app.Written()-p.missed, start) - start) }
	}
}

// abort resets the application, and wakes the downloader to end the stream.
func (p *Pair) abort(why error) {
	p.tearDown(why)
	if !errors.Is(context.Cause(p.ctx), errLeft) {
		_ = p.far.SetDeadline(time.Unix(1, 0))
		p.cutApp()
	}
}

func (p *Pair) stop() {
	grace, cancel := context.WithTimeout(p.ctx, stopGrace)
	defer cancel()
	if p.uploadEnds(grace) {
		_ = p.far.WaitDelivered(grace)
	}
	if far, ok := p.far.(accountable); ok {
		far.Interrupt()
	} else if p.ctx.Err() == nil {
		_ = p.far.Abort()
	}
	<-grace.Done()
	p.abort(errGivenUp)
}

// uploadEnds waits for the application's FIN for as long as bytes come that it could be behind.
func (p *Pair) uploadEnds(ctx context.Context) bool {
	for last := uint64(math.MaxUint64); !p.app.PeerEnded(); time.Sleep(uploadLull) {
		queued, writes := p.uploadQueued(), p.writes.Load()
		if writes == last && writes%2 == 0 && !queued || ctx.Err() != nil {
			return p.app.PeerEnded() // which it may have since the last look
		}
		last = writes
	}
	return true
}

// uploadQueued tells an uploader that is short of a processor from one that has nothing to read.
func (p *Pair) uploadQueued() bool {
	c, ok := p.app.(interface{ Queued() uint64 })
	return ok && c.Queued() > 0
}

// Abort tears the pair down because the application has failed.
func (p *Pair) Abort() { p.abort(errAborted) }

type writerFunc func([]byte) (int, error)

func (f writerFunc) Write(p []byte) (int, error) { return f(p) }

// Down returns the writer for the download. Once the application is gone it drops
// what it is given, since only the uploader can tell a close from an abort.
func (p *Pair) Down() io.Writer { return writerFunc(p.writeDown) }

func (p *Pair) writeDown(b []byte) (n int, err error) {
	p.expectMessage()
	if !p.closedBehindUpload() {
		if n, err = p.app.Write(b); err == nil {
			p.ages.wrote(p.app.Written())
			return n, nil
		}
	}
	p.unread.Add(uint64(len(b) - n))
	if !tcpsock.Exact() { // there the uploader cannot tell
		p.Abort()
	} else if p.sated.Load() {
		<-p.ctx.Done()
	}
	return len(b), context.Cause(p.ctx)
}

// Drain waits until the application has all that was written, and reports
// whether it does.
func (p *Pair) Drain() bool {
	return p.app.Drain(p.ctx).Acked >= p.app.Written() && p.unread.Load() == 0 && p.ctx.Err() == nil
}

// Finish closes the stream cleanly, and leaves the application's connection to the caller.
func (p *Pair) Finish() {
	p.far.Close()
	p.release()
}

// FinishBehind is Finish for an upload that may still be on its way. The caller
// can go on using app, which is reset if that is cut, and until then cannot end cleanly.
func (p *Pair) FinishBehind(app *Conn) {
	p.release()
	app.behind.Go(func() {
		if !p.deliverUpload(p.stopping) {
			app.cut.Store(true)
			if p.stopping.Err() == nil { // a stop first hands over what has arrived
				go app.reportCut() // which may wait for a Pair that waits for behind
			}
		}
		p.far.Close()
	})
}

// Release is for a stream that has no more to carry either way. Once the upload has passed it is
// reset, with no event, which leaves no port resting at the exit. Failing that, finish is called.
func (p *Pair) Release(app *Conn, finish func()) {
	p.release()
	app.behind.Go(func() {
		patience, cancel := context.WithTimeout(p.stopping, stallCheck)
		defer cancel()
		for far, ok := p.far.(accountable); !ok || !far.Release(); {
			if !ok || !ctxtime.Sleep(patience, confirmPoll) {
				finish()
				return
			}
		}
	})
}

// Leave resets the stream, and leaves the application's connection to the caller.
func (p *Pair) Leave() {
	if far, ok := p.far.(accountable); ok && p.stopping.Err() != nil {
		far.Interrupt()
	}
	_ = p.far.Abort()
	p.release()
}

// Reject blames the destination, and not the application, for the Leave or Cut that follows.
// It does nothing if the pair has been torn down, which is then why the download failed.
func (p *Pair) Reject() {
	if far, ok := p.far.(accountable); ok && p.ctx.Err() == nil {
		far.Reject()
	}
}

// A bounded is an App whose Cut may not know how many bytes the application got.
type bounded interface {
	Bounds() (least, most uint64)
}

// stateDoubt tells the stream how far the application's true count can be from acked.
func (p *Pair) stateDoubt(acked uint64) {
	app, isBounded := p.app.(bounded)
	far, listens := p.far.(interface{ Doubt(fewer, more uint64) })
	if isBounded && listens {
		least, most := app.Bounds()
		far.Doubt(acked-min(least, acked), max(most, acked)-acked)
	}
}

// Cut resets both ends, once the application has all that was written.
func (p *Pair) Cut() {
	defer p.release()
	if p.Drain() {
		if tcpsock.Exact() { // the count is final, and the reader may take long
			p.unhold()
		}
		p.awaitReader()
	}
	acked := p.cutApp()
	p.stateDoubt(acked)
	p.missed = p.app.Written() - min(acked, p.app.Written())
	far, ok := p.far.(accountable)
	if !ok {
		_ = p.far.Abort()
		return
	}
	if p.stopping.Err() != nil && !errors.Is(context.Cause(p.ctx), errAborted) {
		far.Interrupt()
	}
	_ = far.Abandon(p.missed + p.unread.Load())
}
