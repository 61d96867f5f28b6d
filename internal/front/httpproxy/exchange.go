package httpproxy

import (
	"context"
	"errors"
	"io"
	"net/http"
	"os"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

// errLeftOut is a request where a body should be, which was not asked for. Its
// application has left that out, as curl does, and the server must not get this instead.
var errLeftOut = errors.New("the body was left out")

// An exchange carries one plain request and its response.
type exchange struct {
	app          *front.Conn
	far          front.Stream
	appIn, farIn *reader
	req          request
	to           dest.Addr

	closes  *closes
	kept    kept
	resumed bool // far has carried an exchange before
	vouched bool // far has an accepted upload, so app must be reset if that is cut

	// The request is sent while the response is read, since a server may answer
	// early or ask for the body with 100 Continue.
	pair     *front.Pair
	sent     chan error    // receives once: nil if the whole request went out
	stopped  chan struct{} // closed when send has returned
	withheld atomic.Bool   // the application asks first, and has sent none of its body
	answered atomic.Bool
	asked    bool // the server has sent 100 Continue
}

// run reports whether the application's connection can carry another request.
func (x *exchange) run(ctx context.Context) bool {
	x.farIn, x.sent, x.stopped = newReader(x.far), make(chan error, 1), make(chan struct{})
	x.pair.Rewrite()
	x.withheld.Store(x.req.asksFirst() && x.req.ContentLength != 0)
	request := x.req.message(x.appIn)
	go x.send(request)

	resp, err := x.awaitResponse()
	x.answered.Store(true)
	if err != nil {
		return x.fail(err)
	}
	if resp.StatusCode == http.StatusSwitchingProtocols {
		x.upgrade(resp)
		return false
	}

	// An early answer ends the connection if it declines the body, which the application may
	// then leave out. Any other never says close, since curl would stop sending and report success.
	early, accepted := !request.body.exhausted.Load(), resp.StatusCode < http.StatusMultipleChoices
	declined := early && (!accepted || resp.Close && !x.asked && x.withheld.Load() && x.req.keepsAlive())
	keepAlive, connection := x.req.keepsAlive() && !declined, ""
	if declined || !keepAlive && !early {
		connection = "close"
	}
	if x.pass(resp, connection) != nil {
		x.pair.Reject()
		return x.cut()
	}
	// An application that has lost its upload must learn so, from the answer or a reset.
	// It gets the connection's end only once the upload has arrived.
	x.vouched = accepted && x.req.ContentLength != 0
	if x.vouched && !keepAlive {
		go x.passEnd(request.body)
	} else if !keepAlive {
		_ = x.app.CloseWrite()
	}
	if err = <-x.sent; declined && isEnd(err) {
		err, x.vouched = nil, false // the application did as it was told
	}
	whole := err == nil && (!x.vouched || keepAlive || x.pair.DeliverUpload())
	if !whole && accepted {
		return x.cut()
	}
	if (x.app.Backlogged() || !whole || ctx.Err() != nil) && !x.pair.Drain() {
		if whole {
			x.pair.DeliverUpload() // the application may have closed behind it
		}
		return x.cut()
	}
	x.stopSending()
	switch {
	case !whole:
		x.pair.Leave()
	case !keepAlive:
		x.pair.Finish()
	case early || resp.Close:
		x.finish()
	case x.req.ContentLength == 0 && !x.closes.afterFetches.Allow():
		x.pair.Release(x.app, x.finish)
	case x.req.ContentLength != 0 && x.farIn.buffered() == 0 && !x.closes.afterUploads.Allow():
		x.kept.keep(x)
	default:
		x.finish()
	}
	if keepAlive = keepAlive && whole; !keepAlive {
		x.kept.end()
		x.app.Dismiss()
	}
	return keepAlive
}

func (x *exchange) finish() {
	if x.vouched {
		x.pair.FinishBehind(x.app)
	} else {
		x.pair.Finish()
	}
}

// fail tells the application that there is no response.
func (x *exchange) fail(err error) bool {
	x.pair.Reject()
	if x.resumed && x.farIn.source.read == 0 {
		return x.cut() // as a kept connection that is stale ends, so that the application knows what it may repeat
	}
	x.pair.Leave()
	x.stopSending()
	return refuse(x.app, http.StatusBadGateway, "No response from the destination: "+explain(err))
}

// passEnd passes on the server's FIN, if the application may be waiting for that
// and not sending the rest of its request.
func (x *exchange) passEnd(request *body) {
	if _, err := x.far.Read(make([]byte, 1)); errors.Is(err, io.EOF) && !request.exhausted.Load() {
		_ = x.app.CloseWrite()
	}
}

func (x *exchange) pass(resp response, connection string) error {
	return resp.message(x.farIn, x.req, connection).write(x.pair.Down())
}

func (x *exchange) cut() bool {
	x.pair.Cut()
	return false
}

// send writes the request, and then watches for the application to go away.
func (x *exchange) send(request message) {
	defer close(x.stopped)
	err := x.write(request)
	x.sent <- err
	if err == nil {
		_, err = x.appIn.Peek(1)
	}
	if err == nil && x.app.WaitClosed() == nil { // it went away behind further requests
		err = io.EOF
	}
	switch {
	case errors.Is(err, front.ErrWrite):
		x.pair.Refuse() // an early response may still be there to read
	case err == nil, errors.Is(err, os.ErrDeadlineExceeded): // a deadline is stopSending's doing
	case isEnd(err):
		// Only the server can say whether a half-close cancels a request.
		x.pair.EndUpload()
	case errors.Is(err, errChunk), errors.Is(err, errField), errors.Is(err, errTooLong), errors.Is(err, errLeftOut):
		_ = x.far.Abort()
	default:
		x.pair.FailUpload()
	}
}

func isEnd(err error) bool { return errors.Is(err, io.EOF) || errors.Is(err, io.ErrUnexpectedEOF) }

func (x *exchange) write(request message) error {
	up := x.pair.Up()
	if err := writeHead(up, request.head); err != nil {
		return err
	}
	if x.withheld.Load() {
		if _, err := x.appIn.Peek(1); err != nil {
			return err
		}
		if x.withheld.Swap(false) && x.answered.Load() && x.appIn.atRequest() {
			return errLeftOut
		}
	}
	return front.Copy(up, request.body, request.body.wait)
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
		x.asked = x.asked || resp.StatusCode == http.StatusContinue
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
	<-x.sent                                           //nolint:errcheck // likewise
	x.stopSending()
	x.app.Unread(x.appIn.takeBuffered())
	x.pair.Splice()
}
