package tls

import (
	"io"
	"sync"
	"sync/atomic"
	"time"

	"github.com/gorilla/websocket"
)

// readBuffer is small because every idle carrier holds one; bundles bypass it.
const readBuffer = 256

var writeBuffers sync.Pool // for package websocket

// webSocket is the framing that any proxy passes.
type webSocket struct{ *websocket.Conn }

// newWebSocket answers a proxy's latest ping whenever the socket has room. Package websocket
// would hold up the reader for a second, and then drop the pong or fail every later write.
func newWebSocket(c *websocket.Conn) webSocket {
	var owed atomic.Pointer[string]
	c.SetPingHandler(func(ping string) error {
		if owed.Swap(&ping) != nil {
			return nil
		}
		go func() {
			for paid := false; !paid; {
				latest := owed.Load()
				_ = c.WriteControl(websocket.PongMessage, []byte(*latest), time.Time{}) // the next write fails too
				paid = owed.CompareAndSwap(latest, nil)
			}
		}()
		return nil
	})
	return webSocket{c}
}

func (w webSocket) write(messages []byte, _ int) error {
	for len(messages) > 0 {
		n := wholeMessages(messages, maxBundle)
		if err := w.WriteMessage(websocket.BinaryMessage, messages[:n]); err != nil {
			return err
		}
		messages = messages[n:]
	}
	return nil
}

func (w webSocket) read(take func([]byte) error) error {
	w.SetReadLimit(maxBundle)
	for {
		_, r, err := w.NextReader()
		if err != nil {
			return err
		}
		b := bundles.Get().(*bundle)
		if err = b.fill(r); err == nil {
			err = take(b.data)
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
