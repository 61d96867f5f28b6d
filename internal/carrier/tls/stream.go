// Package tls is the carrier for networks that block UDP: a WebSocket over TLS,
// opened with a browser's hello and a cookie from package login.
//
// Each binary WebSocket message is a bundle of carrier messages, each after its
// length in two bytes, and fits one TLS record.
package tls

import (
	"encoding/binary"
	"errors"
	"io"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"

	"larchway.example/larchway/internal/carrier"
)

const (
	lengthSize = 2
	// maxBundle leaves room in a TLS record for the WebSocket header.
	maxBundle = 16384 - 16

	// A lossy connection delivers in bursts, so the session sends in bursts too.
	// The send queue takes them while it moves, and only shortQueue bundles once
	// the oldest has waited for stalled. What waits longer is better lost, since
	// the session can resend it on another carrier.
	shortQueue, longQueue = 2, 128
	stalled               = 1500 * time.Millisecond
	// Beyond ownQueue, all streams together get sharedQueue bundles, or 64 MiB.
	ownQueue, sharedQueue = 16, 4096

	// readBuffer is small because every idle carrier holds one; bundles bypass it.
	readBuffer = 256
)

var errMalformed = errors.New("malformed bundle on a tls carrier")

// A bundle's buffer is borrowed only while there is traffic.
type bundle struct {
	data    []byte
	started time.Time
	shared  bool // counted in sharedBundles
}

func (b *bundle) release() {
	if b.shared {
		sharedBundles.Add(-1)
	}
	b.shared = false
	bundles.Put(b)
}

var (
	bundles       = sync.Pool{New: func() any { return &bundle{data: make([]byte, 0, maxBundle+1)} }}
	sharedBundles atomic.Int32
	writeBuffers  sync.Pool // for package websocket
)

// A stream carries messages over a WebSocket, at either end.
type stream struct {
	ws      *websocket.Conn
	socket  net.Conn // beneath TLS, so that closing it never waits
	padding carrier.Padding

	mu      sync.Mutex
	queue   []*bundle // not empty only while a goroutine is writing
	writing bool
	broken  bool // a write has failed
	writer
	chaser
}

// send queues the messages that there is room for.
func (s *stream) send(msgs []carrier.Message) {
	now := time.Now()
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, m := range msgs {
		s.enqueueLocked(m, now)
	}
}

// enqueueLocked reports whether m was queued.
func (s *stream) enqueueLocked(m carrier.Message, now time.Time) bool {
	if !m.Sendable() || !s.pushLocked(m, now) {
		return false
	}
	s.chases = 0
	s.carried(m, now)
	return true
}

// pushLocked is enqueueLocked for any message, the carrier's own included.
func (s *stream) pushLocked(m carrier.Message, now time.Time) bool {
	if s.broken {
		return false
	}
	n := len(s.queue)
	if n == 0 || len(s.queue[n-1].data) > maxBundle-lengthSize-carrier.MaxMessage {
		if n >= longQueue || n >= shortQueue && now.Sub(s.queue[0].started) > stalled {
			return false
		}
		if n >= ownQueue && sharedBundles.Add(1) > sharedQueue {
			sharedBundles.Add(-1)
			return false
		}
		b := bundles.Get().(*bundle)
		b.data, b.started, b.shared = b.data[:0], now, n >= ownQueue
		s.queue = append(s.queue, b)
	}
	b := s.queue[len(s.queue)-1]
	b.data = appendMessage(b.data, m, s.padding.For(len(m.Payload)))
	if !s.writing {
		s.writing = true
		go s.write()
	}
	return true
}

func (s *stream) dequeue() *bundle {
	s.mu.Lock()
	defer s.mu.Unlock()
	if len(s.queue) == 0 {
		s.restLocked()
		return nil
	}
	b := s.queue[0]
	s.queue = slices.Delete(s.queue, 0, 1)
	return b
}

func (s *stream) discard() {
	s.mu.Lock()
	defer s.mu.Unlock()
	for _, b := range s.queue {
		b.release()
	}
	s.queue, s.broken = nil, true
}

// read delivers each bundle's messages until the stream fails, and then closes it.
func (s *stream) read(deliver func([]carrier.Message)) error {
	defer s.socket.Close()
	s.ws.SetReadLimit(maxBundle)
	var msgs []carrier.Message
	for {
		_, r, err := s.ws.NextReader()
		if err != nil {
			return err
		}
		b := bundles.Get().(*bundle)
		if err = b.fill(r); err == nil {
			msgs, err = parseBundle(msgs[:0], b.data)
		}
		if err == nil && len(msgs) > 0 {
			s.carried(msgs[0], time.Now())
			deliver(msgs)
			clear(msgs) // or they would keep the pooled buffer alive
		} else {
			s.eager.Store(true) // only a chase holds nothing
		}
		bundles.Put(b)
		if err != nil {
			return err
		}
	}
}

// fill reads a whole WebSocket message, which the read limit keeps shorter than
// the buffer.
func (b *bundle) fill(r io.Reader) error {
	b.data = b.data[:0]
	for len(b.data) < cap(b.data) {
		n, err := r.Read(b.data[len(b.data):cap(b.data)])
		b.data = b.data[:len(b.data)+n]
		if err == io.EOF {
			return nil
		} else if err != nil {
			return err
		}
	}
	return errMalformed
}

func appendMessage(dst []byte, m carrier.Message, pad int) []byte {
	start := len(dst)
	dst = carrier.AppendMessage(append(dst, 0, 0), m, pad)
	binary.BigEndian.PutUint16(dst[start:], uint16(len(dst)-start-lengthSize))
	return dst
}

// parseBundle appends the bundle's messages to msgs, leaving out Control ones.
func parseBundle(msgs []carrier.Message, data []byte) ([]carrier.Message, error) {
	for len(data) > 0 {
		if len(data) < lengthSize {
			return nil, errMalformed
		}
		end := lengthSize + int(binary.BigEndian.Uint16(data))
		if end > len(data) {
			return nil, errMalformed
		}
		m, ok := carrier.ParseMessage(data[lengthSize:end:end])
		if !ok {
			return nil, errMalformed
		}
		if m.Type != carrier.Control {
			msgs = append(msgs, m)
		}
		data = data[end:]
	}
	return msgs, nil
}
