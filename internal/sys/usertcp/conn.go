package usertcp

import (
	"cmp"
	"encoding/binary"
	"net"
	"sync"
	"time"
)

// linger is how long a closed connection waits for its FIN to be acknowledged.
const linger = 2 * time.Second

// A link carries one connection's segments.
type link interface {
	// read calls f with the next packet, or with a refusal.
	read(f func(packet []byte)) error
	// write may drop the segment.
	write(segment []byte)
	Close() error
}

// A Conn is an adopted connection. It is safe for concurrent use, and moves only
// while [Conn.Receive] runs.
type Conn struct {
	link   link
	unread func() []byte // empties the kernel's socket
	born   time.Time

	mu      sync.Mutex
	room    sync.Cond // for Write
	m       *machine
	base    int64 // what Receive adds to the machine's offsets
	timer   *time.Timer
	timerAt time.Duration
	out     segment
	buf     []byte
	watcher watcher
	lent    *burstBuffer // to the machine, until all that it holds is acknowledged
}

// A burstBuffer holds a connection's first writes after a pause, if those are of leastBurst bytes or more.
type burstBuffer [32 << 10]byte

const leastBurst = 1 << 10

var burstBuffers = sync.Pool{New: func() any { return new(burstBuffer) }}

func newConn(s state, backlog []byte, l link, unread func() []byte, window int) *Conn {
	c := &Conn{link: l, unread: unread, born: time.Now(), m: newMachine(s, window), timerAt: never, buf: make([]byte, s.MSS+60)}
	c.m.inherit(backlog, s.Unsent)
	c.room.L = &c.mu
	c.timer = time.AfterFunc(never, func() {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.timerAt = never
		c.flushLocked()
	})
	return c
}

func (c *Conn) now() time.Duration { return time.Since(c.born) }

func (c *Conn) flushLocked() {
	if c.lent != nil && c.m.buffer == nil {
		burstBuffers.Put(c.lent)
		c.lent = nil
	}
	now := c.now()
	for c.m.poll(now, &c.out) {
		c.link.write(c.m.encode(c.buf, &c.out))
	}
	if c.m.err == nil && c.m.finished() && c.m.ended() != nil {
		c.m.err = net.ErrClosed
	}
	if c.m.err != nil {
		c.timer.Stop()
		c.link.Close()
	} else if at := c.m.deadline(); at < c.timerAt {
		c.timerAt = at
		c.timer.Reset(at - now)
	}
	c.room.Broadcast()
}

// Receive takes over from whoever was reading the kernel's socket, and had come to
// offset. It hands over each byte once, as it arrives. It returns when the
// connection or deliver fails, with io.EOF after the peer's last byte. deliver
// must not keep data.
func (c *Conn) Receive(offset int64, deliver func(offset int64, data []byte) error) (err error) {
	if unread := c.unread(); len(unread) > 0 {
		err = deliver(offset, unread)
		offset += int64(len(unread))
	}
	c.mu.Lock()
	c.base = offset
	c.mu.Unlock()
	var fresh []piece
	handle := func(packet []byte) {
		var ended error
		fresh, ended = c.handle(packet, fresh[:0])
		for i := 0; i < len(fresh) && err == nil; i++ {
			err = deliver(offset+fresh[i].offset, fresh[i].data)
		}
		clear(fresh)
		c.report()
		err = cmp.Or(err, ended)
	}
	for err == nil {
		if broken := c.link.read(handle); broken != nil {
			return c.fail(broken)
		}
	}
	c.Close()
	go func() {
		for c.link.read(func(packet []byte) { _, _ = c.handle(packet, nil) }) == nil {
		}
	}()
	return err
}

type piece struct {
	offset int64
	data   []byte
}

// handle appends a packet's new bytes to fresh, and says if no more are wanted.
func (c *Conn) handle(packet []byte, fresh []piece) ([]piece, error) {
	if len(packet) == refusalSize {
		c.mu.Lock()
		defer c.mu.Unlock()
		c.m.refused(c.now(), int(binary.BigEndian.Uint16(packet)))
		c.flushLocked()
		return fresh, nil
	}
	s, ok := c.m.parse(packet)
	if !ok {
		return fresh, nil
	}
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.handle(c.now(), &s, func(offset int64, data []byte) { fresh = append(fresh, piece{offset, data}) })
	c.flushLocked()
	if c.m.closing {
		return nil, net.ErrClosed
	}
	return fresh, cmp.Or(c.m.err, c.m.ended())
}

// fail returns the first cause of the connection's end.
func (c *Conn) fail(err error) error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.err = cmp.Or(c.m.err, err)
	c.flushLocked()
	return c.m.err
}

// Write queues p, after waiting for room. It starts a new segment unless
// earlier bytes are still waiting.
func (c *Conn) Write(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for c.m.err == nil && !c.m.closing && (len(c.m.buffer) >= maxWindow || c.m.unsent() >= burst*c.m.mss) {
		c.room.Wait()
	}
	if c.m.err != nil || c.m.closing {
		return 0, cmp.Or(c.m.err, net.ErrClosed)
	}
	c.m.label(c.now(), len(p), c.watcher.labels)
	c.watcher.labels = nil
	if c.lent == nil && c.m.buffer == nil && len(p) >= leastBurst {
		c.lent = burstBuffers.Get().(*burstBuffer)
		c.m.buffer = c.lent[:0]
	}
	c.m.buffer = append(c.m.buffer, p...)
	c.flushLocked()
	return len(p), nil
}

// Settings are how a connection sends.
type Settings struct {
	// Rate limits all that is sent, resends included, in bytes a second.
	Rate float64
	// Segment, if it is not zero, limits new segments to less than the peer takes.
	Segment int
	// OutOfOrder says that the peer reads so. It is spared the resends that only
	// a peer which reads in order gains by.
	OutOfOrder bool
	// FirstRepeats is how many times a new segment is repeated before there can be news
	// of its loss, and LaterRepeats is the same for a resend.
	FirstRepeats, LaterRepeats int
}

// Set changes the settings. A zero rate is left as it was.
func (c *Conn) Set(s Settings) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.m.set(s)
}

func (m *machine) set(s Settings) {
	m.rate, m.mss, m.anyOrder = cmp.Or(s.Rate, m.rate), min(cmp.Or(s.Segment, m.MSS), m.MSS), s.OutOfOrder
	m.firstRepeats, m.laterRepeats = s.FirstRepeats, s.LaterRepeats
}

// Info returns a snapshot.
func (c *Conn) Info() Info {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.m.snapshot()
}

// Held returns how many bytes are kept until the peer has acknowledged them.
func (c *Conn) Held() int {
	c.mu.Lock()
	defer c.mu.Unlock()
	return len(c.m.buffer)
}

// Close sends a FIN after what was written, and resets the connection if it has
// not ended after linger. It does not wait.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	if !c.m.closing {
		c.m.closing = true
		c.flushLocked()
		time.AfterFunc(linger, c.Abort)
	}
	return nil
}

// Abort resets the connection.
func (c *Conn) Abort() {
	c.mu.Lock()
	defer c.mu.Unlock()
	if c.m.err == nil {
		c.m.fill(c.now(), &c.out, c.m.next)
		c.out.reset, c.m.err = true, net.ErrClosed
		c.link.write(c.m.encode(c.buf, &c.out))
		c.flushLocked()
	}
}
