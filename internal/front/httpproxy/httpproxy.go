// Package httpproxy is an HTTP/1 proxy: CONNECT, and plain requests with
// keep-alive and upgrades.
//
// It checks heads with net/http but does not use its Server or Transport. The first
// ends a cut response with a FIN, and the second sends a request again when a
// reused connection fails, which a destination must never see.
package httpproxy

import (
	"bufio"
	"bytes"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"net/http"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

const idleTimeout = 2 * time.Minute // between the requests of one connection

// Server serves HTTP proxy requests. With a Password, any user name will do.
type Server struct {
	Network  front.Network
	Password front.Password
	// Local, if set, answers requests that are meant for the proxy itself. It
	// must check the password on its own. Its responses are buffered whole, but
	// for an interim 102.
	Local http.Handler

	once   sync.Once
	closes closes
}

// Serve is a front.Handler.
func (s *Server) Serve(ctx context.Context, c *front.Conn) {
	s.once.Do(func() { s.closes = newCloses() })
	in, kept := newReader(c), kept{}
	defer kept.end()
	for by := c.HandshakeBy; ; by = time.Now().Add(idleTimeout) {
		_ = c.SetReadDeadline(by)
		if !in.awaitRequest() {
			kept.end()
			c.Close()
			return
		}
		req, err := in.readRequest()
		if err != nil {
			refuse(c, http.StatusBadRequest, "This port speaks SOCKS5 and HTTP/1, and the request is malformed or its head is over 64 KB.")
			return
		}
		_ = c.SetReadDeadline(time.Time{})
		// A stop lets only those requests follow that the application wrote before it closed.
		if !s.serveRequest(ctx, &exchange{app: c, appIn: in, req: req, closes: &s.closes, kept: kept}) || ctx.Err() != nil && !c.PeerEnded() {
			return
		}
	}
}

// serveRequest reports whether the connection can carry another request.
func (s *Server) serveRequest(ctx context.Context, x *exchange) bool {
	c, req := x.app, x.req
	if req.Method != http.MethodConnect && !req.URL.IsAbs() {
		return s.serveLocal(ctx, c, req.Request)
	}
	if !s.Password.Admits(proxyPassword(req.Request)) {
		return refuse(c, http.StatusProxyAuthRequired, "This proxy needs its password.")
	}
	to, err := destination(req.Request)
	if err != nil {
		return refuse(c, http.StatusBadRequest, err.Error())
	}
	if n, limited := req.hopsLeft(); limited && n == 0 {
		return refuse(c, http.StatusNotImplemented, "Max-Forwards ends the request at this proxy.")
	}
	x.to = to
	if req.Method != http.MethodConnect && x.kept.resume(x) {
		return x.run(ctx)
	}
	far, err := c.Dial(ctx, s.Network, to)
	if errors.Is(err, front.ErrBlocked) {
		return refuse(c, http.StatusForbidden, "A rule blocks this destination.")
	}
	if err != nil {
		return refuse(c, http.StatusBadGateway, explain(err))
	}
	if req.Method != http.MethodConnect {
		x.far, x.pair = far, front.Join(ctx, c, far)
		return x.run(ctx)
	}
	// As in SOCKS5, success is reported without waiting for the destination.
	_, _ = io.WriteString(c, "HTTP/1.1 200 Connection established\r\n\r\n") // Splice sees a failure too
	c.Unread(x.appIn.takeBuffered())
	front.Splice(ctx, c, far)
	return false
}

func destination(req *http.Request) (dest.Addr, error) {
	port := req.URL.Port()
	switch scheme := req.URL.Scheme; {
	case port != "" && strings.Trim(port, "0") == "":
		return dest.Addr{}, errors.New("port 0 cannot be reached")
	case req.Method == http.MethodConnect:
		return dest.Parse(req.URL.Host)
	case scheme != "http" && scheme != "ws":
		return dest.Addr{}, fmt.Errorf("only http URLs are fetched; use CONNECT for %q", scheme)
	case port == "":
		port = "80"
	}
	return dest.Parse(net.JoinHostPort(req.URL.Hostname(), port))
}

func proxyPassword(req *http.Request) string {
	basic := http.Request{Header: http.Header{"Authorization": req.Header["Proxy-Authorization"]}}
	_, password, _ := basic.BasicAuth()
	return password
}

func (s *Server) serveLocal(ctx context.Context, c *front.Conn, req *http.Request) bool {
	if s.Local == nil {
		return refuse(c, http.StatusBadRequest, "This is a proxy: ask for an absolute URL.")
	}
	// A stop ends a request, unless that has been told to wait, as for the end of a stream which the stop
	// lets finish. Whoever is told so may go away meanwhile, and says nothing else.
	waiting, cancel := context.WithCancel(context.WithoutCancel(ctx))
	defer cancel()
	outlastStop := context.AfterFunc(ctx, cancel)
	defer outlastStop()
	keepAlive := !req.Close && req.Body == http.NoBody
	r := &answer{status: http.StatusOK, header: http.Header{}, interim: sync.OnceFunc(func() {
		keepAlive = false
		outlastStop()
		_, _ = io.WriteString(c, "HTTP/1.1 102 Processing\r\n\r\n") // a failure shows in the read too
		go func() { _, _ = c.Conn.Read(make([]byte, 1)); cancel() }()
	})}
	s.Local.ServeHTTP(r, req.WithContext(waiting))
	return r.send(c, req, keepAlive)
}

// explain words an error for a page that the site's own scripts can read, so it does not name the tunnel.
func explain(err error) string { return strings.ReplaceAll(err.Error(), "larchway: ", "") }

// refuse answers with an error and closes the connection, so it returns false.
func refuse(c *front.Conn, status int, text string) bool {
	r := &answer{header: http.Header{}}
	if status == http.StatusProxyAuthRequired {
		r.header.Set("Proxy-Authenticate", `Basic realm="proxy"`)
	}
	http.Error(r, text, status)
	return r.send(c, nil, false)
}

// answer is a response of the proxy's own, as an http.ResponseWriter.
type answer struct {
	bytes.Buffer
	status int
	header http.Header
	// interim sends status 102.
	interim func()
}

func (r *answer) Header() http.Header { return r.header }

func (r *answer) WriteHeader(status int) {
	if status == http.StatusProcessing {
		r.interim()
	} else {
		r.status = status
	}
}

// send reports whether the connection is still open.
func (r *answer) send(c *front.Conn, req *http.Request, keepAlive bool) bool {
	resp := http.Response{
		StatusCode: r.status, ProtoMajor: 1, ProtoMinor: 1, Header: r.header, Request: req,
		ContentLength: int64(r.Len()), Body: io.NopCloser(r), Close: !keepAlive,
	}
	w := bufio.NewWriter(c)
	if resp.Write(w) != nil || w.Flush() != nil {
		return false
	}
	if !keepAlive {
		c.Dismiss()
	}
	return keepAlive
}
