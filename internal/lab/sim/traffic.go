package sim

import (
	"time"

	"larchway.example/larchway/internal/lab/load"
)

// A habit is how a client uses the tunnel.
type habit struct {
	fetchEvery time.Duration // on average; 0 is never
	// chunk is what a download and an upload each move four times a second; 0 is neither.
	chunk    uint64
	bulk     bool          // the download takes all that it can get
	callGap  time.Duration // between datagrams; 0 is no call
	unsteady bool          // either end may cut a stream
}

const chunkEvery = 250 * time.Millisecond

// trickle is not load.Upload, which the checker takes for one that never pauses.
const trickle load.Kind = "trickle"

// work keeps up a habit until the world stops, across the client's restarts.
func (c *client) work(h habit) {
	w := c.w
	if h.fetchEvery > 0 {
		c.repeat(func() time.Duration { return w.exponential(h.fetchEvery) }, func() {
			// In an outage a user soon stops asking for more.
			if len(c.run.open) < 12 {
				c.run.fetch(h.unsteady)
			}
		})
	}
	if h.chunk > 0 {
		var download, upload *stream
		c.repeat(func() time.Duration { return chunkEvery }, func() {
			if download == nil || download.over {
				download = c.run.transfer(load.Download, h)
			}
			if upload == nil || upload.over {
				upload = c.run.transfer(trickle, h)
			}
		})
	}
	if h.callGap > 0 {
		c.repeat(func() time.Duration { return h.callGap }, func() { c.call.speak(c.run) })
	}
}

func (c *client) repeat(gap func() time.Duration, f func()) {
	if c.w.stopping {
		return
	}
	if c.run.running() {
		f()
	}
	c.w.After(gap(), func() { c.repeat(gap, f) })
}

// fetch makes one request. Some are large, and some end their half at once.
func (r *clientRun) fetch(unsteady bool) *stream {
	w, s := r.w, must(r.connect(load.Fetch))
	request, reply := 1+w.Random.Uint64N(800), 1+w.Random.Uint64N(12_000)
	if w.oneIn(20) {
		reply *= 20
	} else if w.oneIn(20) {
		request *= 50
	}
	s.owed = request < 1000 // a long upload is no stall
	s.Origin.OnRead = func() {
		if s.Origin.Read == request && s.Origin.Written+s.Origin.Backlog() == 0 {
			s.Origin.Send(reply)
		}
		if s.Origin.EOF {
			s.Origin.CloseWrite()
		}
	}
	s.App.OnRead = func() {
		if s.App.Read == reply {
			s.owed = false
			s.App.CloseWrite()
		}
	}
	s.App.Send(request)
	if w.oneIn(4) {
		s.App.CloseWrite()
	}
	if unsteady && w.oneIn(8) {
		s.cutSoon(500 * time.Millisecond)
	}
	return s
}

func (s *stream) cutSoon(within time.Duration) {
	s.client.after(s.w.between(0, within), func() {
		if s.dest != nil && s.w.oneIn(2) {
			s.dest.refuse()
		} else {
			s.abort()
		}
	})
}

// transfer keeps a stream moving until the world stops, and then ends it cleanly.
func (r *clientRun) transfer(kind load.Kind, h habit) *stream {
	w, s := r.w, must(r.connect(kind))
	from, to, chunk := &s.App, &s.Origin, h.chunk
	after := r.after
	if kind == load.Download {
		from, to, s.owed, after = to, from, true, w.After
		if h.bulk {
			chunk = 1 << 20
		}
	}
	to.OnRead = func() {
		if to.EOF {
			to.CloseWrite()
		}
	}
	var step func()
	step = func() {
		switch {
		case s.over:
		case w.stopping:
			from.CloseWrite()
		default:
			if from.Backlog() < chunk {
				from.Send(chunk)
			}
			after(chunkEvery, step)
		}
	}
	s.App.Send(1)
	step()
	if h.unsteady && w.oneIn(4) {
		s.cutSoon(30 * time.Second)
	}
	return s
}

// canFetch reports whether a new request is answered.
func (c *client) canFetch() bool {
	s := c.run.fetch(false)
	return c.w.await(finishLimit, func() bool { return s.over }) && s.Err() == nil
}
