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

	// The request is sent while the response is read, since a server may answer
	// early or ask for the body with 100 Continue.
	sent chan bool // receives once: whether the whole request went out
}

// run reports whether the application's connection can carry another request.
func (x *exchange) run(ctx context.Context) bool {
	defer context.AfterFunc(ctx, x.abort)()
	x.sent = make(chan bool, 1)
	go func() { x.sent <- x.send() }()

	resp, err := x.awaitResponse()
	if err != nil {
		x.stopSending()
		x.abort()
		return refuse(x.app, http.StatusBadGateway, "No response from the destination: "+err.Error())
	}
	if resp.StatusCode == http.StatusSwitchingProtocols {
		x.upgrade(ctx, resp)
		return false
	}

	keepAlive, connection := true, ""
	if x.req.Close || !x.req.ProtoAtLeast(1, 1) {
		keepAlive, connection = false, "close"
	}
	m := resp.message(connection)
	// Chunks show where a body of unknown length ends, and so whether it did.
	m.chunked = resp.ContentLength < 0 && resp.Body != http.NoBody && x.req.ProtoAtLeast(1, 1)
	err = m.write(x.app, x.farIn)
	whole := x.stopSending()
	if err != nil {
		x.abort()
		x.app.Drain(ctx)
		return false // with a reset
	}
	if whole {
		x.far.Close()
	} else {
		x.abort()
	}
	if !whole || !keepAlive {
		x.app.Dismiss()
		return false
	}
	return true
}

func (x *exchange) abort() { _ = x.far.Abort() }

// send writes the request, and then watches for the application to go away.
func (x *exchange) send() (whole bool) {
	err := x.req.message().write(x.far, x.appIn)
	if errors.Is(err, front.ErrWrite) {
		return false // an early response may still be there to read
	}
	whole = err == nil
	if whole {
		_, err = x.appIn.Peek(1)
	}
	if whole && errors.Is(err, io.EOF) {
		// Only the server can say whether a half-close cancels a request.
		_ = x.far.CloseWrite()
		if x.app.WaitClosed() == nil {
			x.abort()
		}
		return true
	}
	if err != nil && !errors.Is(err, os.ErrDeadlineExceeded) { // a deadline is stopSending's doing
		x.abort()
	}
	return whole
}

// stopSending interrupts send and returns its result.
func (x *exchange) stopSending() (whole bool) {
	setDeadlines := func(t time.Time) {
		_ = x.app.SetReadDeadline(t)
		_ = x.far.SetWriteDeadline(t)
	}
	setDeadlines(time.Unix(1, 0))
	defer setDeadlines(time.Time{})
	return <-x.sent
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
		if err := resp.message("").write(x.app, x.farIn); err != nil {
			return resp, err
		}
	}
}

func (x *exchange) upgrade(ctx context.Context, resp response) {
	if !x.stopSending() || resp.message("Upgrade").write(x.app, x.farIn) != nil {
		x.abort()
		return
	}
	_, _ = x.app.Write(x.farIn.takeBuffered()) // Splice sees a failure too
	x.app.Unread(x.appIn.takeBuffered())
	front.Splice(ctx, x.app, x.far)
}
