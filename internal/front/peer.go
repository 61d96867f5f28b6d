package front

import (
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/sys/sockdiag"
)

// TCP does not tell that an application has closed behind an upload, nor whether it
// has read what it acknowledged. For one on this machine, Linux does.

const (
	// lookAfter is how much of an upload passes between two looks at its sender. One that
	// moves less between two pieces of the download, and has nothing queued, has no backlog.
	lookAfter = 4 << 10
	// refillLag is how soon more of a backlog arrives once there is room, even on a busy machine.
	refillLag = 250 * time.Millisecond

	// leastDownload is what Node.js reads before it pauses. An application that has read less, and has left
	// a byte unread for greetingAfter, may be ignoring a greeting, and must find the reset at its next write.
	leastDownload, greetingAfter = 16 << 10, 200 * time.Millisecond
	// So must one that leaves a few bytes unread for leftoverAfter, such as a last line end.
	maxLeftover, leftoverAfter = 1 << 10, time.Second
	maxReadPoll                = 250 * time.Millisecond

	// readLag is how soon an application that waits for bytes has read them.
	readLag = 10 * time.Millisecond
)

// appIsRemote reports whether it is known that no search would find the application's socket.
func (p *Pair) appIsRemote() bool {
	c, ok := p.app.(*Conn)
	return ok && c.remote
}

// closedBehindUpload reports whether the application has closed, and its kernel still
// holds the end of the upload. Any byte of the download would make it drop that.
func (p *Pair) closedBehindUpload() bool {
	if !p.orphaned && !p.appIsRemote() {
		sent, busy := p.sent.Load(), p.writes.Load()%2 == 1 || p.uploadQueued()
		if busy || sent-p.lookedAt >= lookAfter {
			p.lookedAt, p.orphaned = sent, p.peer.Orphan(p.app, busy || p.writes.idle() < refillLag)
		}
	}
	return p.orphaned && !p.app.PeerEnded()
}

// expectMessage comes before each piece of the download. An application that ignores a greeting closes with
// a reset, at which its kernel drops what our window has kept back. So it gets a wider one than others do.
func (p *Pair) expectMessage() {
	c, ok := p.app.(*Conn)
	switch {
	case !ok || c.Written() >= leastDownload:
	case p.sent.Load() == 0:
		c.intake.Widen(c.Conn)
	case p.doubting.CompareAndSwap(false, true): // as with TLS, whose last words are session tickets
		time.AfterFunc(readLag, func() {
			p.doubting.Store(false)
			if s, _ := sockdiag.Peer(p.app); s.Unread > 0 {
				c.intake.Widen(c.Conn)
			}
		})
	}
}

// awaitReader holds a reset back until the application has read what is before it, or
// writes. Node.js takes a reset that it finds behind unread bytes for a clean end.
func (p *Pair) awaitReader() {
	if p.appIsRemote() {
		return
	}
	var last uint64
	began := time.Now()
	for wait, readAt := time.Millisecond, began; !p.refused.Load(); wait = min(2*wait, maxReadPoll) {
		app, _ := p.app.Progress()
		if app.End || app.Closed {
			return
		}
		unread := uint64(p.peer.Unread(p.app, began))
		if unread != last {
			last, readAt = unread, time.Now()
		}
		nap := wait
		if read := app.Acked - min(app.Acked, unread); read < leastDownload {
			nap = min(nap, p.ages.momentLeft(read))
		}
		ignored := nap <= 0 || unread <= maxLeftover && time.Since(readAt) > leftoverAfter
		if unread == 0 || ignored || !ctxtime.Sleep(p.ctx, nap) {
			return
		}
	}
}

// downloadAges tells how long ago the bytes of a download were written. It may make them younger, never older.
type downloadAges struct {
	old, marked      uint64 // the bytes below these are older than greetingAfter, and as old as markedAt
	markedAt, lastAt time.Time
}

// wrote notes that the bytes below end have been written.
func (a *downloadAges) wrote(end uint64) {
	a.lastAt = time.Now()
	if a.lastAt.Sub(a.markedAt) > greetingAfter {
		a.old, a.marked, a.markedAt = a.marked, end, a.lastAt
	}
}

// momentLeft returns how long it is until the byte at offset has waited for greetingAfter.
func (a *downloadAges) momentLeft(offset uint64) time.Duration {
	switch {
	case offset < a.old:
		return 0
	case offset < a.marked:
		return greetingAfter - time.Since(a.markedAt)
	}
	return greetingAfter - time.Since(a.lastAt)
}
