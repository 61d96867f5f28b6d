package tls

import (
	"bufio"
	"errors"
	"net"
	"net/http"
	"net/http/httptest"
	"testing"
	"testing/synctest"
	"time"

	"github.com/gorilla/websocket"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

type hijackable struct {
	http.ResponseWriter
	conn net.Conn
}

func (h hijackable) Hijack() (net.Conn, *bufio.ReadWriter, error) {
	return h.conn, bufio.NewReadWriter(bufio.NewReader(h.conn), bufio.NewWriter(h.conn)), nil
}

func TestAPingToAFullSocketIsAnsweredAndBreaksNothing(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		near, far := net.Pipe()
		defer near.Close()
		upgraded := make(chan *websocket.Conn)
		go func() {
			request := testkit.Must(http.ReadRequest(bufio.NewReader(far)))
			upgraded <- testkit.Must(new(websocket.Upgrader).Upgrade(hijackable{httptest.NewRecorder(), far}, request, nil))
		}()
		dialer := websocket.Dialer{NetDial: func(string, string) (net.Conn, error) { return near, nil }}
		c, _, err := dialer.Dial("ws://relay.test/", nil)
		testkit.Check(t, err)
		ours, proxy := newWebSocket(c), <-upgraded
		go func() { _ = ours.read(func([]byte) error { return nil }) }()

		var pong string
		proxy.SetPongHandler(func(text string) error { pong = text; return nil })
		for _, ping := range []string{"first", "second", "last"} {
			testkit.Check(t, proxy.WriteControl(websocket.PingMessage, []byte(ping), time.Time{}))
			time.Sleep(5 * time.Second)
		}
		go func() { _, _, _ = proxy.ReadMessage() }()
		if synctest.Wait(); pong != "last" {
			t.Errorf("the last pong was %q", pong)
		}
		testkit.Check(t, ours.WriteMessage(websocket.BinaryMessage, []byte("data")))
	})
}

func TestAProxysLimitIsNoRefusalOfTheSecret(t *testing.T) {
	for status, refused := range map[int]bool{200: true, 404: true, 408: false, 429: false, 503: false} {
		if err := refusal(&http.Response{StatusCode: status}); errors.Is(err, carrier.ErrRefused) != refused {
			t.Errorf("status %d: %v", status, err)
		}
	}
}
