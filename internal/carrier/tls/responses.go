package tls

import (
	"bytes"
	"context"
	"encoding/base64"
	"fmt"
	"io"
	"net"
	"net/http"
	"net/netip"
	"strconv"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/login"
)

// overtakeWait is how long an upload waits for an earlier one, which a CDN may have sent another way, or lost.
const overtakeWait = 500 * time.Millisecond

// A Resumable is a carrier of ordinary requests. It has no connection of
// its own at the relay, so another process can go on with it.
type Resumable struct {
	ID    carrier.ID     `json:"id"`
	Nonce login.Nonce    `json:"nonce"` // of its cookie
	Addr  netip.AddrPort `json:"addr"`
}

// takeRequest answers r if it belongs to a carrier of ordinary requests, or opens one.
func (s *Server) takeRequest(w http.ResponseWriter, r *http.Request) bool {
	query, encoded, hasUpload := strings.Cut(r.URL.RawQuery, inAddress)
	_, digits, _ := strings.Cut(query, "=")
	number, err := strconv.ParseUint(digits, 10, 64)
	var upload io.Reader
	switch {
	case err != nil:
		return false
	case r.Method == http.MethodPost:
		upload = http.MaxBytesReader(w, r.Body, maxUpload)
	case r.Method == http.MethodGet && hasUpload:
		upload = base64.NewDecoder(base64.RawURLEncoding, strings.NewReader(encoded))
	case r.Method != http.MethodGet || r.Header.Get("Accept") != eventStream:
		return false
	}
	wantsDownload := upload == nil
	nonce, ok := s.door.Verify(r, carrier.TLS)
	if !ok {
		return false
	}
	first := wantsDownload && r.Header.Get(resumes) == ""
	if first {
		id, _, ok := s.door.Admit(r, carrier.TLS)
		if !ok {
			return false
		}
		from, _ := netip.ParseAddrPort(r.RemoteAddr) // the web server has written it
		s.addResumable(Resumable{id, nonce, from}, number+1)
	}
	w.Header().Set("Cache-Control", "no-store, no-transform")
	switch found, known := s.resumable.Load(nonce); {
	case number == pagePart && !wantsDownload:
		servePart(w, r)
	case !known:
		w.WriteHeader(http.StatusNotFound)
	case wantsDownload:
		found.(*responses).serveDownload(w, r.ProtoAtLeast(1, 1), first && r.Header.Get(login.PriorityHeader) != "")
	default:
		w.WriteHeader(found.(*responses).takeUpload(number, upload))
	}
	return true
}

// Yield gives up to take the carriers of ordinary requests, if there are any. To the handler they then end.
func (s *Server) Yield(take func([]Resumable)) {
	var carriers []Resumable
	for _, found := range s.resumable.Range {
		carriers = append(carriers, found.(*responses).Resumable)
		defer found.(*responses).Close()
	}
	if len(carriers) > 0 {
		take(carriers)
	}
}

// Inherit goes on with a carrier that another Server yielded. The caller has told the door of it.
func (s *Server) Inherit(c Resumable) { s.addResumable(c, 0) }

func (s *Server) addResumable(c Resumable, firstUpload uint64) {
	r := &responses{Resumable: c, nextUpload: firstUpload, changed: make(chan struct{}), bodies: make(chan []byte)}
	r.ctx, r.end = context.WithCancel(context.Background())
	r.forget = func() { s.resumable.CompareAndDelete(c.Nonce, r) }
	s.resumable.Store(c.Nonce, r)
	stream := newStream(newSocket(r, relayWindow), s.padding, s.pools)
	stream.framing = r
	s.add(c.ID, stream)
}

// responses is the relay's framing for such a carrier. It also stands in for
// the carrier's connection, of which only Close and RemoteAddr are used.
type responses struct {
	net.Conn
	Resumable
	ctx     context.Context
	end     context.CancelFunc
	forget  func()
	bodies  chan []byte
	writing sync.Mutex // held while a download is written to

	mu         sync.Mutex
	download   *response     // nil between two
	nextUpload uint64        // 0 if any may be the next
	changed    chan struct{} // closed and replaced as those two change
}

func (r *responses) RemoteAddr() net.Addr { return net.TCPAddrFromAddrPort(r.Addr) }

func (r *responses) Close() error {
	r.forget()
	r.end()
	return nil
}

func (r *responses) announceLocked() {
	close(r.changed)
	r.changed = make(chan struct{})
}

// awaitLocked waits at most so long for ready to hold.
func (r *responses) awaitLocked(patience time.Duration, ready func() bool) {
	if ready() {
		return
	}
	ctx, cancel := context.WithTimeout(r.ctx, patience)
	defer cancel()
	for !ready() && ctx.Err() == nil {
		changed := r.changed
		r.mu.Unlock()
		select {
		case <-changed:
		case <-ctx.Done():
		}
		r.mu.Lock()
	}
}

// serveDownload takes the connection from the web server, whose limits are for visitors.
func (r *responses) serveDownload(w http.ResponseWriter, chunked, padded bool) {
	w.Header().Set("Content-Type", eventStream)
	w.Header().Set("X-Accel-Buffering", "no")
	w.Header().Set("Connection", "close")
	if chunked {
		w.Header().Set("Transfer-Encoding", "chunked")
	}
	start := bytes.NewBufferString("HTTP/1.1 200 OK\r\n")
	_ = w.Header().Write(start) // to memory
	start.WriteString("\r\n")
	conn, _, err := http.NewResponseController(w).Hijack()
	if err != nil {
		return
	}
	_, _ = start.WriteTo(conn) // watch sees a failure too
	download := &response{conn, chunked}
	// Some proxies hold the headers back until the body begins.
	body := appendMessage(nil, carrier.Message{Type: carrier.Control}, 0)
	if padded {
		body = appendPadding(body, firstRecord)
	}
	download.send(body)
	r.mu.Lock()
	defer r.mu.Unlock()
	go r.watch(download, r.download)
	r.download = download
	r.announceLocked()
}

// A response is the body of one download. It is in chunks if the proxy knows them, since
// nginx passes each chunk on at once even when it buffers, and otherwise waits for 4 KB.
type response struct {
	conn    net.Conn
	chunked bool
}

// send adds to the body. No data ends a chunked one.
func (d *response) send(data []byte) {
	parts := net.Buffers{data}
	if d.chunked {
		parts = net.Buffers{fmt.Appendf(nil, "%x\r\n", len(data)), data, []byte("\r\n")}
	}
	_, _ = parts.WriteTo(d.conn)
}

// finish ends a download between two messages, unless that takes longer than patience.
func (r *responses) finish(d *response, patience time.Duration) {
	_ = d.conn.SetWriteDeadline(time.Now().Add(patience))
	r.writing.Lock()
	defer r.writing.Unlock()
	d.send(nil)
	d.conn.Close()
}

// watch ends the download before d, and then waits for d to end.
func (r *responses) watch(d, before *response) {
	defer d.conn.Close()
	defer context.AfterFunc(r.ctx, func() { r.finish(d, closeWait) })()
	if before != nil {
		r.finish(before, carrier.DialTimeout)
	}
	_, _ = d.conn.Read(make([]byte, 1)) // a proxy sends nothing more
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.download == d {
		r.download = nil
	}
}

// write loses the messages if no download takes them. The carrier goes on, since its client will ask for another.
func (r *responses) write(messages []byte, _ int) error {
	r.mu.Lock()
	r.awaitLocked(stalled, func() bool { return r.download != nil })
	download := r.download
	r.writing.Lock()
	defer r.writing.Unlock()
	r.mu.Unlock()
	if download != nil {
		download.send(messages)
	}
	return r.ctx.Err()
}

// takeUpload passes a body on in its turn, or drops one whose turn has gone. It returns an HTTP status.
func (r *responses) takeUpload(number uint64, from io.Reader) int {
	body, err := io.ReadAll(from)
	if err != nil {
		return http.StatusBadRequest
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.awaitLocked(overtakeWait, func() bool { return r.nextUpload == 0 || number <= r.nextUpload })
	if number >= r.nextUpload {
		select {
		case r.bodies <- body:
		case <-r.ctx.Done():
		}
		r.nextUpload = number + 1
		r.announceLocked()
	}
	return http.StatusNoContent
}

func (r *responses) read(take func([]byte) error) error {
	for {
		select {
		case body := <-r.bodies:
			if err := take(body); err != nil {
				return err
			}
		case <-r.ctx.Done():
			return net.ErrClosed
		}
	}
}
