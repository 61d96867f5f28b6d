package front

import (
	"io"
	"sync/atomic"
	"time"
)

// A download's packets arrive one by one, and passing each to the application costs more than
// receiving it. So a long, unbroken one is passed on in pieces. See journal/a-client-that-rests.md.
const (
	// A run is bytes with no pause of runGap between them, and none from the application,
	// which may be waiting for each answer before it asks again. Its rate is taken over each runBytes.
	runBytes = 1 << 20
	runGap   = 50 * time.Millisecond

	pieceBytes = 32 << 10
	// A stream that fills a piece sooner than in leastGather comes in large reads by itself.
	leastGather, mostGather = 2 * time.Millisecond, 10 * time.Millisecond
)

// A gatherer reads a download, and tells how long to let its bytes gather.
type gatherer struct {
	io.Reader
	sent *atomic.Uint64 // bytes of the upload
	room int            // if above zero, the most that the next read may bring

	seen  uint64    // sent, at the last read
	last  time.Time // of a read
	since time.Time
	bytes int           // read since then
	every time.Duration // how long a piece takes to come; zero until the run is long
	rest  time.Duration // before the next read
}

func (g *gatherer) Read(p []byte) (int, error) {
	if g.room > 0 {
		p = p[:min(len(p), g.room)]
	}
	n, err := g.Reader.Read(p)
	g.note(time.Now(), n, n == len(p))
	return n, err
}

func (g *gatherer) note(now time.Time, n int, more bool) {
	if sent := g.sent.Load(); sent != g.seen || now.Sub(g.last) > runGap {
		g.seen, g.since, g.bytes, g.every = sent, now, 0, 0
	}
	g.last, g.bytes = now, g.bytes+n
	if g.bytes >= runBytes {
		g.every = min(now.Sub(g.since)/time.Duration(g.bytes/pieceBytes), mostGather)
		g.since, g.bytes = now, 0
	}
	g.rest = g.every
	if more || g.every < leastGather {
		g.rest = 0
	}
}

// copyDown is Copy for the download.
func (p *Pair) copyDown() error {
	g := &gatherer{Reader: p.far, sent: &p.sent}
	return Copy(p.Down(), g, func() error {
		if g.rest > 0 {
			time.Sleep(g.rest - time.Since(g.last))
		}
		err := p.far.WaitReadable()
		if app, ok := p.app.(interface{ WaitWritable() int }); ok {
			g.room = app.WaitWritable()
		}
		return err
	})
}
