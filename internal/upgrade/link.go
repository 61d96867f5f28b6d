package upgrade

import (
	"bufio"
	"encoding/binary"
	"encoding/json"
	"fmt"
	"io"
	"net"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/sys/udpio"
	"larchway.example/larchway/internal/sys/uptime"
)

// A Kind says what a frame is for. Unknown kinds are skipped. Those below
// FirstKind are this package's own.
type Kind uint8

// FirstKind is the least that a Node may use.
const FirstKind Kind = 32

const (
	frameHeader = 1 + 4 // the kind, and the length of the body
	maxFrame    = 64 << 20
	// packetBacklog is as a socket's buffer. Packets that would wait behind more are better lost.
	packetBacklog = 4 << 20
	// maxBacklog is reached only if the other process has stopped reading.
	maxBacklog = 256 << 20
	keptBuffer = 1 << 20
	// closeWait is how long the last frames have to be taken.
	closeWait = 2 * time.Second
)

// A Link carries frames, in order, between two processes of one node. Sending
// never waits, and is safe for concurrent use.
type Link struct {
	*pipe
	// In a branch, each frame is wrapped in one of the kind outer, whose body begins with label.
	outer Kind
	label []byte
}

// A pipe is what a Link shares with its branches.
type pipe struct {
	conn    net.Conn
	in      *bufio.Reader
	body    []byte
	wake    chan struct{}
	written chan struct{} // closed when the writer has ended

	mu      sync.Mutex
	out     []byte
	closing bool
}

// NewLink makes a link of conn, and closes that when the link ends.
func NewLink(conn net.Conn) *Link {
	l := &Link{pipe: &pipe{conn: conn, in: bufio.NewReaderSize(conn, 256<<10), wake: make(chan struct{}, 1), written: make(chan struct{})}}
	go l.write()
	return l
}

// Branch returns a link for one of several like parts of a node. Each of its frames arrives
// inside one of the given kind, for Unwrap. A label has at most 255 bytes.
func (l *Link) Branch(kind Kind, label string) *Link {
	return &Link{l.pipe, kind, append([]byte{byte(len(label))}, label...)}
}

// Unwrap takes the body of a branch's frame: the label's length (1) | label | kind (1) | body.
func Unwrap(frame []byte) (label string, kind Kind, body []byte, err error) {
	if len(frame) == 0 || len(frame) < int(frame[0])+2 {
		return "", 0, nil, io.ErrUnexpectedEOF
	}
	end := 1 + int(frame[0])
	return string(frame[1:end]), Kind(frame[end]), frame[end+1:], nil
}

// Send queues a frame. It does not keep body.
func (l *Link) Send(kind Kind, body []byte) {
	if !l.queue(kind, body, maxBacklog, 0) {
		l.conn.Close()
	}
}

// SendJSON is Send for a value that JSON can hold.
func (l *Link) SendJSON(kind Kind, v any) {
	body, err := json.Marshal(v)
	if err != nil {
		panic(err)
	}
	l.Send(kind, body)
}

// Offer is Send for a frame that is dropped if the other process is behind.
func (l *Link) Offer(kind Kind, body []byte) { l.queue(kind, body, packetBacklog, 0) }

// OfferPackets is Offer for users' packets. As in a socket, they are dropped too once they have waited for udpio.StaleAfter.
func (l *Link) OfferPackets(kind Kind, body []byte) { l.queue(kind, body, packetBacklog, uptime.Now()) }

func appendFrame(dst []byte, kind Kind, body []byte) []byte {
	return append(binary.BigEndian.AppendUint32(append(dst, byte(kind)), uint32(len(body))), body...)
}

// queue reports false if the backlog is beyond limit. sentAt is zero for a frame that keeps.
func (l *Link) queue(kind Kind, body []byte, limit int, sentAt time.Duration) bool {
	if l.label != nil {
		kind, body = l.outer, slices.Concat(l.label, []byte{byte(kind)}, body)
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	if len(l.out) > limit {
		return false
	}
	if l.closing {
		return true
	}
	if sentAt != 0 {
		var stamp [8]byte
		binary.BigEndian.PutUint64(stamp[:], uint64(sentAt))
		l.out = appendFrame(l.out, kindSentAt, stamp[:])
	}
	l.out = appendFrame(l.out, kind, body)
	l.wakeWriter()
	return true
}

func (l *Link) wakeWriter() {
	select {
	case l.wake <- struct{}{}:
	default:
	}
}

func (l *Link) write() {
	defer close(l.written)
	defer l.conn.Close()
	var batch []byte
	for closing := false; !closing; {
		<-l.wake
		if cap(batch) > keptBuffer {
			batch = nil
		}
		l.mu.Lock()
		batch, l.out, closing = l.out, batch[:0], l.closing
		l.mu.Unlock()
		// After an error the reader still gets what the other process wrote before it went.
		_, _ = l.conn.Write(batch)
	}
}

// Close ends the link once what is queued has been sent. For a branch it does nothing, since the other parts go on.
func (l *Link) Close() {
	if l.label != nil {
		return
	}
	l.mu.Lock()
	l.closing = true
	l.mu.Unlock()
	_ = l.conn.SetWriteDeadline(time.Now().Add(closeWait))
	l.wakeWriter()
	<-l.written
}

// read returns the next frame that is not stale, whose body lasts until the next call.
func (l *Link) read() (Kind, []byte, error) {
	for {
		kind, body, err := l.readFrame()
		if err != nil || kind != kindSentAt || len(body) != 8 {
			return kind, body, err
		}
		sentAt := time.Duration(binary.BigEndian.Uint64(body))
		if kind, body, err = l.readFrame(); err != nil || uptime.Now()-sentAt <= udpio.StaleAfter {
			return kind, body, err
		}
	}
}

func (l *Link) readFrame() (Kind, []byte, error) {
	var header [frameHeader]byte
	if _, err := io.ReadFull(l.in, header[:]); err != nil {
		return 0, nil, err
	}
	n := binary.BigEndian.Uint32(header[1:])
	if n > maxFrame {
		return 0, nil, fmt.Errorf("a frame of %d bytes", n)
	}
	if cap(l.body) > keptBuffer {
		l.body = nil
	}
	l.body = slices.Grow(l.body[:0], int(n))[:n]
	_, err := io.ReadFull(l.in, l.body)
	return Kind(header[0]), l.body, err
}

// Decode passes a JSON body to take.
func Decode[T any](body []byte, take func(T)) error {
	var v T
	if err := json.Unmarshal(body, &v); err != nil {
		return err
	}
	take(v)
	return nil
}
