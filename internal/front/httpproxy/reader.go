package httpproxy

import (
	"bufio"
	"bytes"
	"errors"
	"io"
	"math"
	"net/http"
	"net/textproto"
	"regexp"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"

	"larchway.example/larchway/internal/front"
)

const maxHead = 64 << 10

var (
	errFraming = errors.New("the body's length is ambiguous")
	errTooLong = errors.New("a head, trailer or chunk line is over 64 KB")
)

// reader reads messages from a stream. It reads each head itself, to pass it on
// as it was written, and then puts it back for net/http, which checks it and
// says how the body is framed. So the two always see the same fields.
type reader struct {
	*bufio.Reader
	source source
}

type source struct {
	stream  front.Socket
	limited io.LimitedReader // of stream
	putBack bytes.Reader     // read first
	read    uint64           // from stream
}

func (s *source) Read(p []byte) (int, error) {
	if s.putBack.Len() > 0 {
		return s.putBack.Read(p)
	}
	n, err := s.limited.Read(p)
	s.read += uint64(n)
	return n, err
}

func newReader(stream front.Socket) *reader {
	r := &reader{source: source{stream: stream, limited: io.LimitedReader{R: stream, N: math.MaxInt64}}}
	r.Reader = bufio.NewReaderSize(&r.source, 2<<10)
	return r
}

// awaitRequest reports whether another request begins. It skips the empty line
// that some programs send after a body.
func (r *reader) awaitRequest() bool {
	for {
		b, err := r.ReadByte()
		if err != nil || b != '\r' && b != '\n' {
			return err == nil && r.UnreadByte() == nil
		}
	}
}

var requestStart = regexp.MustCompile(`^[\r\n]*(CONNECT \S+:\d|[A-Z_-]+ (?i:[a-z]+)://)`)

// atRequest reports whether what has been read ahead begins as a request to a proxy does.
func (r *reader) atRequest() bool {
	ahead, _ := r.Peek(r.Buffered())
	return requestStart.Match(ahead)
}

// limit lets read take at most maxHead from the stream.
func (r *reader) limit(read func(*textproto.Reader) error) error {
	r.source.limited.N = maxHead
	defer func() { r.source.limited.N = math.MaxInt64 }()
	err := read(textproto.NewReader(r.Reader))
	if err != nil && r.source.limited.N == 0 {
		return errTooLong
	}
	return err
}

func (r *reader) readHead() (h head, err error) {
	err = r.limit(func(lines *textproto.Reader) (err error) {
		h.line, err = lines.ReadLine()
		if err != nil {
			return err
		}
		return h.readFields(lines)
	})
	return h, err
}

func (r *reader) putBack(h head) error {
	plain, err := h.withoutCodings()
	r.source.putBack.Reset(append(plain.bytes(), r.takeBuffered()...))
	return err
}

func (r *reader) buffered() int { return r.Buffered() + r.source.putBack.Len() }

// takeBuffered removes and returns what was read ahead.
func (r *reader) takeBuffered() []byte {
	b := make([]byte, r.buffered())
	_, _ = io.ReadFull(r, b) // it is all in memory
	return b
}

// wait blocks until there is something to read.
func (r *reader) wait() error {
	if r.buffered() > 0 {
		return nil
	}
	return r.source.stream.WaitReadable()
}

// A request is one as net/http understands it, and as it was written.
type request struct {
	*http.Request
	head head
	// path is an absolute URL's path and query, which are not in Request.URL.
	// Package url would refuse some that browsers send, and respell others.
	path string
}

func (r *reader) readRequest() (req request, err error) {
	req.head, err = r.readHead()
	if err != nil {
		return req, err
	}
	words := strings.Split(req.head.line, " ")
	if len(words) != 3 || strings.ContainsFunc(words[1], func(c rune) bool { return c < ' ' || c == 0x7f }) {
		return req, errors.New("malformed request line")
	}
	if scheme, rest, ok := strings.Cut(words[1], "://"); ok && !strings.HasPrefix(scheme, "/") {
		if end := strings.IndexAny(rest, "/?"); end >= 0 {
			words[1], req.path = scheme+"://"+rest[:end], rest[end:]
		}
	}
	if slices.ContainsFunc(req.head.fields, func(f field) bool { return !httpguts.ValidHeaderFieldName(f.name) }) {
		return req, errField
	}
	req.head.mergeLengths()
	if err := r.putBack(head{strings.Join(words, " "), req.head.fields}); err != nil {
		return req, err
	}
	req.Request, err = http.ReadRequest(r.Reader)
	if err != nil {
		return req, err
	}
	// RFC 9112, section 6.1. Given HTTP/1.0, net/http would just ignore the coding.
	if req.head.has("Transfer-Encoding") {
		if !req.ProtoAtLeast(1, 1) || !req.head.chunked() {
			return req, errFraming
		}
		req.Close = req.Close || req.head.has("Content-Length")
	}
	return req, nil
}

// A response is one as net/http understands it, and as it was written.
type response struct {
	*http.Response
	head head
}

func (r *reader) readResponse(req request) (resp response, err error) {
	resp.head, err = r.readHead()
	if err != nil {
		return resp, err
	}
	for i, f := range resp.head.fields { // RFC 9112, section 5.1
		resp.head.fields[i].name = textproto.TrimString(f.name)
	}
	resp.head.mergeLengths()
	// An earlier HTTP named no coding so. Beside a length, it leaves the body's end in doubt.
	if slices.Equal(resp.head.list("Transfer-Encoding"), []string{"identity"}) && !resp.head.has("Content-Length") {
		resp.head.remove("Transfer-Encoding")
	}
	if err := r.putBack(resp.head); err != nil {
		return resp, err
	}
	resp.Response, err = http.ReadResponse(r.Reader, req.Request)
	if err != nil {
		return resp, err
	}
	switch {
	case resp.StatusCode < http.StatusContinue:
		err = errors.New("malformed status code")
	case resp.head.has("Transfer-Encoding") && !resp.ProtoAtLeast(1, 1):
		err = errFraming
	case len(resp.head.otherCodings()) > 0 && !req.ProtoAtLeast(1, 1):
		err = errors.New("it uses a transfer coding, which HTTP/1.0 cannot")
	}
	return resp, err
}
