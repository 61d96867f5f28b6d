package tls

import (
	"bufio"
	"context"
	"encoding/binary"
	"errors"
	"fmt"
	"io"
	"math/rand/v2"
	"net"
	"net/http"
	"net/http/httptrace"
	"net/netip"
	"strconv"
	"strings"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
)

// Some CDNs refuse WebSockets, hold a request's body until it is whole, and end a response that
// takes long. Through those, a carrier is ordinary requests on one HTTP/2 connection, which all have
// the same cookie. Messages come in the body of a GET, and go in POSTs if they can. This file and uploads.go are
// the client's end, and responses.go is the relay's.

const (
	// eventStream is the type of response that CDNs pass on as it comes.
	eventStream = "text/event-stream"
	// resumes marks each GET after the first, as a browser does when it resumes such a stream.
	resumes = "Last-Event-Id"

	// A busy download is replaced at half the age at which the CDN last ended one, within these bounds.
	// The relay ends the old one as the new one arrives, so no message waits or is lost.
	soonestRenewal, latestRenewal = 500 * time.Millisecond, 12 * time.Second
	// A relay that is being upgraded does not know its carriers for a moment.
	resumeTries, resumePause = 4, 100 * time.Millisecond
)

// numberNames are common names for a number that keeps a URL out of caches.
var numberNames = []string{"_", "t", "ts", "v", "n", "r", "cb", "id", "seq", "rid"}

// requests is the client's framing through such a CDN.
type requests struct {
	web    *http.ClientConn
	url    string // lacks only a request's number
	header http.Header
	made   atomic.Int64
	ctx    context.Context
	end    context.CancelCauseFunc
	// optional is the proxy's address, if the relay's record lets a client open WebSockets there instead.
	optional netip.AddrPort

	first download
	uploads
}

// A download is the answer to one GET.
type download struct {
	body  io.ReadCloser
	asked time.Time
	err   error
}

// openRequests makes the first request on secure. If the relay's record does not
// ask for ordinary requests, any trouble with them has later dials open a WebSocket.
func (c *conn) openRequests(secure net.Conn, t carrier.Target, o carrier.Options) error {
	c.socket.endHandshake()
	// To the library, which did not make the handshake, the connection is in the clear.
	transport := http.Transport{Protocols: new(http.Protocols), MaxResponseHeaderBytes: maxHead,
		DialContext: func(context.Context, string, string) (net.Conn, error) {
			return &joinedFrames{Conn: secure, socket: c.socket}, nil
		},
	}
	transport.Protocols.SetUnencryptedHTTP2(true)
	r := &requests{url: "https://" + login.Host(t) + "/?" + numberNames[rand.N(len(numberNames))] + "="}
	web, err := transport.NewClientConn(context.Background(), "http", t.Addr.String())
	if err != nil {
		return err
	}
	r.web = web
	if t.CDNHost == "" {
		r.optional = t.Addr
	}
	r.header, _ = login.Header(t)
	login.AsStream(r.header, t)
	dressed := t.CDNHost == "" && t.Padding > 0 // a CDN may count every request
	if dressed {
		login.AddSiteCookies(r.header, t)
		r.header.Set(login.PriorityHeader, "u=1, i")
		c.toDress = dressedRecords
	}
	r.ctx, r.end = context.WithCancelCause(context.Background())
	context.AfterFunc(r.ctx, func() { c.socket.Close() })

	number := randomNumber()
	r.limits, r.number, r.batches = newUploadLimits(t.Addr), number+1, make(chan []byte)
	r.method = newUploadMethod(t.Addr)
	ctx := r.ctx
	if dressed {
		ctx = httptrace.WithClientTrace(ctx, &httptrace.ClientTrace{WroteRequest: func(httptrace.WroteRequestInfo) { r.askForParts() }})
	}
	r.first = r.get(ctx, number, false)
	if r.first.err != nil {
		r.troubled(errors.Is(r.first.err, carrier.ErrRefused))
		r.end(r.first.err)
		return r.first.err
	}
	go r.upload()
	c.framing = r
	return nil
}

// troubled is called when the proxy proves a poor way for requests.
func (r *requests) troubled(refused bool) {
	if r.optional.IsValid() {
		offers.fail(r.optional, refused)
	}
}

// randomNumber differs for every GET, so that no CDN takes two for the same.
func randomNumber() uint64 { return 1 + rand.Uint64N(1<<53) }

func (r *requests) newRequest(ctx context.Context, method string, number uint64, body io.Reader) (*http.Request, error) {
	request, err := http.NewRequestWithContext(ctx, method, r.url+strconv.FormatUint(number, 10), body)
	if err == nil {
		request.Header = r.header.Clone()
	}
	return request, err
}

// do ends the carrier if the connection can take no more requests.
func (r *requests) do(request *http.Request) (*http.Response, error) {
	made := r.made.Add(1)
	response, err := r.web.RoundTrip(request)
	if err == nil {
		r.limits.took(made)
	} else if r.web.Available() == 0 && r.ctx.Err() == nil {
		if r.web.Err() == nil {
			err = r.cutOff(request, made)
		}
		r.end(err)
	}
	return response, err
}

// cutOff learns from a request at which the CDN stopped taking any on a connection that is still open.
func (r *requests) cutOff(request *http.Request, made int64) error {
	r.troubled(false)
	if request.Method == http.MethodPost && r.method.dropped() {
		return errors.New("the CDN drops a connection at its first POST")
	}
	r.limits.usedUp(made)
	return fmt.Errorf("%w, after %d", carrier.ErrUsedUp, made)
}

func (r *requests) get(ctx context.Context, number uint64, again bool) download {
	d := download{asked: time.Now()}
	request, err := r.newRequest(ctx, http.MethodGet, number, nil)
	if err != nil {
		return download{err: err}
	}
	request.Header.Set("Accept", eventStream)
	if again {
		request.Header.Set(resumes, "0")
	}
	response, err := r.do(request)
	switch {
	case err != nil:
		return download{err: err}
	case response.StatusCode == http.StatusOK && strings.HasPrefix(response.Header.Get("Content-Type"), eventStream):
		d.body = response.Body
		return d
	case again && response.StatusCode == http.StatusNotFound:
		d.err = carrier.ErrClosedByRelay
	default:
		d.err = refusal(response)
	}
	response.Body.Close()
	return d
}

// resume asks in the background for the download after the present one.
func (r *requests) resume() <-chan download {
	next := make(chan download, 1)
	go func() {
		d := r.get(r.ctx, randomNumber(), true)
		for try := 1; d.err != nil && try < resumeTries && ctxtime.Sleep(r.ctx, resumePause); try++ {
			d = r.get(r.ctx, randomNumber(), true)
		}
		next <- d
	}()
	return next
}

func (r *requests) read(take func([]byte) error) error {
	d, renewal, heard := r.first, latestRenewal, 0
	for d.err == nil {
		var next <-chan download
		pieces := bufio.NewScanner(d.body)
		for pieces.Split(splitMessages); r.ctx.Err() == nil && pieces.Scan(); {
			heard++
			if err := take(pieces.Bytes()); err != nil {
				r.end(err)
			} else if next == nil && time.Since(d.asked) > renewal {
				next = r.resume()
			}
		}
		d.body.Close()
		if next == nil {
			age := time.Since(d.asked)
			renewal = min(max(age/2, soonestRenewal), latestRenewal)
			ctxtime.Sleep(r.ctx, resumePause-age)
			next = r.resume()
		}
		d = <-next
	}
	r.end(d.err)
	if heard < 2 {
		r.troubled(false) // it may hold back all that follows a response's start
	}
	return context.Cause(r.ctx)
}

// splitMessages cuts a download into bundles. A last message that is not whole is lost.
func splitMessages(data []byte, _ bool) (n int, bundle []byte, err error) {
	for n+lengthSize <= len(data) {
		end := n + lengthSize + int(binary.BigEndian.Uint16(data[n:]))
		if end > len(data) {
			break
		}
		n, bundle = end, data[:end]
	}
	return n, bundle, nil
}

// joinedFrames holds back the headers of an upload until its body follows, which the
// library writes apart. A short upload is then one packet, and half as likely to be lost.
type joinedFrames struct {
	net.Conn
	socket *socket
	held   []byte
}

func (j *joinedFrames) Write(frames []byte) (int, error) {
	const typeAt, flagsAt, frameHeader, headersFrame, endsHeaders = 3, 4, 9, 1, 4
	if j.held == nil && len(frames) > frameHeader && frames[typeAt] == headersFrame && frames[flagsAt] == endsHeaders &&
		len(frames) == frameHeader+int(binary.BigEndian.Uint32(frames)>>8) {
		j.held = append(j.held, frames...)
		return len(frames), nil
	}
	all := frames
	if j.held != nil {
		all, j.held = append(j.held, frames...), nil
	}
	_, err := j.Conn.Write(all)
	return len(frames), err
}

// Close leaves out the goodbye of TLS, which can wait on the network.
func (j *joinedFrames) Close() error { return j.socket.Close() }
