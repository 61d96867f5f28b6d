package httpproxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"time"

	"larchway.example/larchway/internal/front"
)

// An exchange carries one plain request and its response on a stream of its
// own. A new stream costs no round trip through the tunnel, and unlike a kept
// one it cannot turn out to be stale.
type exchange struct {
	app          *front.Conn
	far          front.Stream
	appIn, farIn *reader
	req          request
	offsets      offsets

	// The request is sent while the response is read, since a server may answer
	// early or ask for the body with 100 Continue.
	pair    *front.Pair
	sent    chan bool     // receives once: whether the whole request went out
	stopped chan struct{} // closed when send has returned
}

// run reports whether the application's connection can carry another request.
func (x *exchange) run(ctx context.Context) bool {
	x.pair = front.Join(ctx, x.app, x.far)
	x.sent, x.stopped = make(chan bool, 1), make(chan struct{})
	x.offsets = offsets{app: x.app, from: x.farIn, start: x.app.Written()}
	request := x.req.message(x.appIn)
	go x.send(request)

	resp, err := x.awaitResponse()
	if err != nil {
		x.pair.Leave()
		x.stopSending()
		return refuse(x.app, http.StatusBadGateway, "No response from the destination: "+err.Error())
	}
	if resp.StatusCode == http.StatusSwitchingProtocols {
		x.upgrade(resp)
		return false
	}

	// An answer that accepts a request early never says that the connection will
	// close, since curl would stop sending and report success. One that refuses it
	// ends the connection, since the application may leave the rest out.
	early, accepted := !request.body.exhausted.Load(), resp.StatusCode < http.StatusMultipleChoices
	keepAlive, connection := x.req.keepsAlive() && (accepted || !early), ""
	if !keepAlive && (!accepted || !early) {
		connection = "close"
	}
	if x.pass(resp, connection) != nil {
		return x.cut()
	}
	// An application that has lost its upload must learn so, from the answer or a reset.
	// It gets the connection's end only once the upload has arrived.
	vouch, ended := accepted && x.req.ContentLength != 0, make(chan bool, 1)
	if vouch {
		go func() { ended <- x.passEnd(request.body) }()
	} else if ended <- !keepAlive; !keepAlive {
		_ = x.app.CloseWrite()
	}
	whole := <-x.sent
	if keepAlive {
		_ = x.far.SetReadDeadline(time.Unix(1, 0)) // for passEnd
		keepAlive = whole && !<-ended
	}
	whole = whole && (!vouch || keepAlive || x.pair.DeliverUpload())
	if !whole && accepted || (x.app.Backlogged() || !whole || ctx.Err() != nil) && !x.pair.Drain() {
		return x.cut()
	}
	x.stopSending()
	switch {
	case vouch && keepAlive:
		x.pair.FinishBehind(x.app)
	case whole:
		x.pair.Finish()
	default:
		x.pair.Leave()
	}
	if !keepAlive {
		x.app.Dismiss()
	}
	return keepAlive
}

// passEnd passes on the server's FIN, if the application may be waiting for that
// and not sending the rest of its request. It reports whether it did.
func (x *exchange) passEnd(request *body) bool {
	if _, err := x.far.Read(make([]byte, 1)); !errors.Is(err, io.EOF) || request.exhausted.Load() {
		return false
	}
	_ = x.app.CloseWrite()
	return true
}

func (x *exchange) pass(resp response, connection string) error {
	return resp.message(x.farIn, x.req, connection).write(x.pair.Down(), x)
}

// Write passes on a piece of the response's body.
func (x *exchange) Write(p []byte) (int, error) {
	x.offsets.add(len(p))
	return x.pair.Down().Write(p)
}

func (x *exchange) cut() bool {
	x.pair.Cut(x.offsets.lost)
	return false
}

// send writes the request, and then watches for the application to go away.
func (x *exchange) send(request message) {
	defer close(x.stopped)
	err := request.write(x.pair.Up(), x.pair.Up())
	x.sent <- err == nil
	if err == nil {
		_, err = x.appIn.Peek(1)
	}
	switch {
	case errors.Is(err, front.ErrWrite):
		x.pair.Refuse() // an early response may still be there to read
	case err == nil, errors.Is(err, os.ErrDeadlineExceeded): // a deadline is stopSending's doing
	case errors.Is(err, io.EOF), errors.Is(err, io.ErrUnexpectedEOF):
		// Only the server can say whether a half-close cancels a request.
		x.pair.EndUpload()
	case errors.Is(err, errChunk), errors.Is(err, errField), errors.Is(err, errTooLong):
		_ = x.far.Abort()
	default:
		x.pair.FailUpload()
	}
}

// stopSending interrupts send, which must have no more to write.
func (x *exchange) stopSending() {
	_ = x.app.SetReadDeadline(time.Unix(1, 0))
	<-x.stopped
	_ = x.app.SetReadDeadline(time.Time{})
}

// awaitResponse passes on interim responses and returns the one that follows them.
func (x *exchange) awaitResponse() (response, error) {
	for {
		resp, err := x.farIn.readResponse(x.req)
		if err == nil && resp.StatusCode == http.StatusSwitchingProtocols && !x.req.upgrades() {
			err = errors.New("it changed protocols unasked")
		}
		if err != nil || resp.StatusCode >= http.StatusOK || resp.StatusCode == http.StatusSwitchingProtocols {
			return resp, err
		}
		if !x.req.ProtoAtLeast(1, 1) {
			continue
		}
		if err := x.pass(resp, ""); err != nil {
			return resp, err
		}
	}
}

// upgrade passes the grant on at once, but the new protocol begins upwards only
// where the request's body ends.
func (x *exchange) upgrade(resp response) {
	if x.pass(resp, "Upgrade") != nil {
		x.cut()
		return
	}
	_, _ = x.pair.Down().Write(x.farIn.takeBuffered()) // Splice sees a failure too
	<-x.sent
	x.stopSending()
	x.app.Unread(x.appIn.takeBuffered())
	x.pair.Splice()
}
