package tls

import (
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"sync"
	"sync/atomic"
	"syscall"
	"time"

	"github.com/gorilla/websocket"
	utls "github.com/refraction-networking/utls"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/sys/sockerr"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	// With no loss, TCP's and TLS's handshakes take less than so many round trips and so much time.
	handshakeRounds, handshakeWork = 3, 100 * time.Millisecond
	// lossyProtocol is offered beside the keys' name by a client that expects loss. Both ends
	// then leave the kernel at once, while the pause that this takes holds nothing up.
	lossyProtocol = "l"
	lossyFor      = 10 * time.Minute
)

// expectLossTo is a while after any of this process's carriers was last seen to be lossy.
var expectLossTo atomic.Int64

var clientPools = newPools(nil)

// A conn is the client's end of a carrier.
type conn struct {
	*stream
	closed atomic.Bool
}

// Dial opens a carrier to t, over one new TCP connection.
func Dial(ctx context.Context, t carrier.Target, o carrier.Options, h carrier.Handler) (carrier.Conn, error) {
	began := time.Now()
	connecting, stop := context.WithDeadline(ctx, o.AnswerDeadline(began))
	defer stop()
	tcp, err := connect(connecting, t.Addr, o, o.Lean || t.SmallHello)
	if err != nil {
		return nil, err
	}
	ctx, cancel := context.WithDeadline(ctx, began.Add(carrier.HandshakeTimeout(time.Since(began))))
	defer cancel()
	ctx, abort := context.WithCancelCause(ctx)
	defer abort(nil)
	c := &conn{stream: newStream(newSocket(tcp, clientWindow), t.Padding, clientPools)}
	c.governor.seed, c.siblings = clientSeed, o.Siblings
	c.mostEarly.Store(earlyProbes)
	if o.Lean {
		c.mostEarly.Store(leanProbes)
	}
	keep := context.AfterFunc(ctx, func() { tcp.Close() })
	settle := narrowPaths.watch(c.socket.raw, abort)
	err = c.open(t, o, began)
	settle(err == nil)
	if !keep() {
		err = context.Cause(ctx)
	}
	if err != nil {
		tcp.Close()
		return nil, err
	}
	if !o.Lean && !t.SmallHello {
		c.trustHandshake()
	}
	go func() {
		err := c.read(h.Received)
		o.Siblings.Leave(&c.socket.fill)
		h.Ended(c.explain(err))
	}()
	return c, nil
}

func connect(ctx context.Context, addr netip.AddrPort, o carrier.Options, small bool) (*net.TCPConn, error) {
	dialer, sent := o.Dialer("tcp"), sync.OnceFunc(o.Sent)
	watch := &synWatch{Context: ctx, sent: sent}
	dialer.Control = func(network, address string, raw syscall.RawConn) error {
		tune(raw)
		// A small handshake has no full segment, and so would not find a narrow path.
		if small || narrowPaths.suspected() {
			limitSegments(raw)
		}
		watch.ready.Store(o.Sent != nil)
		if o.Control == nil {
			return nil
		}
		return o.Control(network, address, raw)
	}
	c, err := dialer.DialContext(watch, "tcp", addr.String())
	if o.Sent != nil {
		sent()
	}
	if o.Answered != nil && (err == nil || errors.Is(err, sockerr.ConnRefused)) {
		o.Answered()
	}
	if err != nil {
		return nil, err
	}
	socket := c.(*net.TCPConn)
	// Otherwise the kernel would go on resending for a closed or failed carrier.
	_ = socket.SetLinger(0)
	return socket, nil
}

// open makes the TLS handshake and the first request. Closing the socket interrupts it.
func (c *conn) open(t carrier.Target, o carrier.Options, began time.Time) error {
	exact := &recordReader{Conn: c.socket}
	secure, err := handshake(exact, t, o, t.CDNHost != "" || offers.forPage(t, o))
	switch {
	case err != nil:
		return err
	case secure.ConnectionState().NegotiatedProtocol == http2:
		exact.greedy = true
		return c.openRequests(secure, t, o)
	case t.CDNHost != "":
		return errors.New("the CDN does not offer HTTP/2")
	}
	return c.upgrade(secure, exact, t, o, began)
}

// upgrade makes the WebSocket's handshake on secure, which reads from exact.
func (c *conn) upgrade(secure *utls.UConn, exact *recordReader, t carrier.Target, o carrier.Options, began time.Time) error {
	state := secure.ConnectionState()
	keys, direct := exportKeys(state.ExportKeyingMaterial)
	dialer := websocket.Dialer{
		NetDialTLSContext: func(context.Context, string, string) (net.Conn, error) { return secure, nil },
		ReadBufferSize:    readBuffer,
		WriteBufferSize:   maxBundle,
		WriteBufferPool:   &writeBuffers,
	}
	r, known := inspect(c.socket.raw)
	c.socket.expectsLoss = clock() < time.Duration(expectLossTo.Load()) || known && time.Since(began) > handshakeRounds*r.minRTT+handshakeWork
	if direct && c.socket.expectsLoss {
		dialer.Subprotocols = []string{keys.name(), lossyProtocol}
	} else if direct {
		dialer.Subprotocols = []string{keys.name()}
	}
	header, _ := login.Header(t)
	c.varies = !o.Lean
	if !o.Lean {
		login.AsWebSocket(header, t)
		login.AddSiteCookies(header, t)
	}
	asked := time.Now()
	tcp := c.socket.Conn.(*net.TCPConn)
	watched := c.socket.numbering.Watch(tcp)
	ws, response, err := dialer.Dial("wss://"+login.Host(t)+"/", header)
	watched()
	c.socket.numbering = c.socket.numbering.Learn(tcp)
	if err == nil && response.Header.Get(login.PolicyHeader) != "" {
		offers.readsSignatures()
	}
	switch {
	case err == nil && direct && ws.Subprotocol() == keys.name():
		c.goDirect(keys, up, down)
		if c.varies && t.Padding > 0 {
			c.toDress = dressedRecords
		}
		c.worked, c.route.proxied = o.Worked, o.Proxied
		c.route.took(time.Since(asked))
		return nil
	case err == nil:
		c.framing, exact.greedy = newWebSocket(ws), true
		c.socket.endHandshake()
		return nil
	case errors.Is(err, websocket.ErrBadHandshake):
		return refusal(response)
	}
	return err
}

// refusal explains an answer that opens no carrier.
func refusal(response *http.Response) error {
	if response.StatusCode >= http.StatusInternalServerError || response.StatusCode == http.StatusTooManyRequests || response.StatusCode == http.StatusRequestTimeout {
		// Most likely a reverse proxy that cannot reach the relay, or has not asked it.
		return fmt.Errorf("the server answered with status %d", response.StatusCode)
	}
	return carrier.ErrRefused
}

// explain turns the reader's error into the handler's.
func (c *conn) explain(err error) error {
	var closeFrame *websocket.CloseError // also stands for the end of the TCP stream
	switch {
	case c.closed.Load():
		return net.ErrClosed
	case errors.As(err, &closeFrame), errors.Is(err, io.EOF):
		return carrier.ErrClosedByRelay
	case errors.Is(err, net.ErrClosed):
		return errors.New("the connection to the relay broke while sending")
	}
	return err
}

func (c *conn) Send(msgs []carrier.Message) { c.send(msgs) }
func (c *conn) Traffic() carrier.Traffic    { return c.socket.meter.Traffic() }
func (c *conn) LocalAddr() netip.AddrPort   { return addrPort(c.socket.LocalAddr()) }

func (c *conn) Close() error {
	c.closed.Store(true)
	c.socket.Close()
	return nil
}

func addrPort(a net.Addr) netip.AddrPort { return udpio.Unmap(a.(*net.TCPAddr).AddrPort()) }
