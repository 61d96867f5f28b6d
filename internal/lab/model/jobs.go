package model

import (
	"encoding/binary"
	"math/rand/v2"
	"time"

	"larchway.example/larchway/internal/lab/dist"
	"larchway.example/larchway/internal/lab/traffic"
	"larchway.example/larchway/internal/session"
)

// Waits is how long each of many things took. One that never finished counts
// as forever.
type Waits []time.Duration

// Percentile returns the wait that the share p of them did not exceed.
func (w Waits) Percentile(p float64) time.Duration {
	return dist.Of(w).Percentile(100 * p)
}

// start adds a wait, and returns the function that ends it.
func (w *Waits) start(world *World) func() {
	i, began := len(*w), world.Now
	*w = append(*w, session.Never)
	return func() { (*w)[i] = world.Now - began }
}

// Ask sends a request, has the origin reply once it has it, and calls done when
// the reply is whole.
func (c *Conn) Ask(request, reply uint64, done func()) {
	asked, answered := c.App.goal+request, c.Origin.goal+reply
	c.Origin.OnRead = func() {
		if c.Origin.Read == asked && c.Origin.goal < answered {
			c.Origin.Send(reply)
		} else if c.Origin.EOF {
			c.Origin.CloseWrite()
		}
	}
	c.App.OnRead = func() {
		if c.App.Read == answered {
			c.App.OnRead = nil
			done()
		}
	}
	c.App.Send(request)
}

// secure makes a TLS-like round trip.
func (c *Conn) secure(then func()) { c.Ask(traffic.HelloSize, traffic.CertificateSize, then) }

// get asks for the last reply of a stream.
func (c *Conn) get(size uint64, done func()) {
	c.Ask(traffic.RequestSize, size, func() {
		done()
		c.App.CloseWrite()
	})
}

// Fetch gets 10 KB on a new stream.
func (c *Conn) Fetch(done func()) { c.secure(func() { c.get(traffic.FetchSize, done) }) }

// Page gets a document, and then one object on each of several streams.
func Page(open func() *Conn, page traffic.Page, random *rand.Rand, done func()) {
	sizes, streams := page.Objects(random), page.Connections
	object := func(c *Conn) {
		size := 1 + uint64(sizes[0]) // Ask needs a reply
		sizes = sizes[1:]
		c.get(size, func() {
			streams--
			if streams == 0 {
				done()
			}
		})
	}
	first := open()
	first.secure(func() {
		first.Ask(traffic.RequestSize, uint64(page.Document), func() {
			for range streams - 1 {
				c := open()
				c.secure(func() { object(c) })
			}
			object(first)
		})
	})
}

// Fetch makes one, and adds the time taken to waits.
func (p *Pair) Fetch(waits *Waits) { p.Open().Fetch(waits.start(p.w)) }

// Page likewise.
func (p *Pair) Page(waits *Waits, page traffic.Page) {
	Page(p.Open, page, p.w.Random, waits.start(p.w))
}

// Video gets two seconds of 2 Mbit/s at a time on one stream, for d.
func (p *Pair) Video(waits *Waits, d time.Duration) {
	const length, size = 2 * time.Second, 500_000
	w, end := p.w, p.w.Now+d
	var segment func(*Conn)
	segment = func(c *Conn) {
		done, next := waits.start(w), w.Now+length
		c.Ask(traffic.RequestSize, size, func() {
			done()
			if next < end {
				w.After(next-w.Now, func() { segment(c) })
			}
		})
	}
	c := p.Open()
	c.secure(func() { segment(c) })
}

// Chain makes requests on one stream for d, each a little after the last is answered,
// as a browser does over HTTP/2 when one reply names the next. Replies are from 1 to 16 KB.
func (p *Pair) Chain(waits *Waits, d time.Duration) {
	w, c, end := p.w, p.Open(), p.w.Now+d
	var ask func()
	ask = func() {
		done := waits.start(w)
		c.Ask(traffic.RequestSize, 1000+w.Random.Uint64N(15_000), func() {
			done()
			if w.Now < end {
				w.After(time.Duration(w.Random.ExpFloat64()*float64(10*time.Millisecond)), ask)
			}
		})
	}
	c.secure(ask)
}

// Every calls f at random times that are gap apart on average, for d.
func (w *World) Every(gap, d time.Duration, f func()) {
	for at := time.Duration(0); at < d; at += time.Duration(w.Random.ExpFloat64() * float64(gap)) {
		w.After(at, f)
	}
}

// Call is 50 datagrams a second of 160 bytes, each way.
type Call struct {
	Delays Waits // one way, of each datagram
}

// Call holds a call for d. It takes over both ends' OnEvent.
func (p *Pair) Call(d time.Duration) *Call { return p.callOf(traffic.PacketSize, d) }

func (p *Pair) callOf(size int, d time.Duration) *Call {
	call, w := &Call{}, p.w
	var arrived []func()
	for _, e := range []*End{p.Client, p.Exit} {
		e.OnEvent = func(event session.Event) {
			if event.Kind != session.Datagram {
				return
			}
			i := binary.BigEndian.Uint32(event.Data)
			if call.Delays[i] != session.Never {
				w.Broke("datagram %d arrived twice", i)
			}
			arrived[i]()
		}
		for at := e.CallPhase; at < d; at += traffic.PacketInterval {
			w.After(at, func() {
				payload := make([]byte, size+7) // with an IPv4 address
				binary.BigEndian.PutUint32(payload, uint32(len(arrived)))
				arrived = append(arrived, call.Delays.start(w))
				if err := e.SendDatagram(e.Now(), 1, payload); err != nil {
					w.Broke("%w", err)
				}
				e.Flush()
			})
		}
	}
	return call
}

// OnTime returns the share of datagrams that took no longer than limit.
func (c *Call) OnTime(limit time.Duration) float64 {
	late := 0
	for _, d := range c.Delays {
		if d > limit {
			late++
		}
	}
	return 1 - float64(late)/float64(max(len(c.Delays), 1))
}

// Transfer is an endless download or upload.
type Transfer struct {
	*Socket               // the receiving one
	Stall   time.Duration // the longest wait for a byte, after the first
}

// Transfer starts one.
func (p *Pair) Transfer(upload bool) *Transfer {
	c := p.Open()
	from, t := &c.Origin, &Transfer{Socket: &c.App}
	if upload {
		from, t.Socket = &c.App, &c.Origin
	}
	last := session.Never
	t.OnRead = func() { t.Stall, last = max(t.Stall, p.w.Now-last), p.w.Now }
	from.Send(1 << 60)
	p.Client.Flush()
	return t
}
