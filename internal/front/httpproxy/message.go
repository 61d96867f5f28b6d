package httpproxy

import (
	"bufio"
	"bytes"
	"io"
	"math"
	"net/http"
	"net/http/httputil"
	"strings"

	"golang.org/x/net/http/httpguts"

	"larchway.example/larchway/internal/front"
)

const maxHead = 64 << 10

// reader reads messages from a stream, and bounds the size of their heads.
type reader struct {
	*bufio.Reader
	limit  io.LimitedReader
	stream front.Stream
}

func newReader(stream front.Stream) *reader {
	r := &reader{limit: io.LimitedReader{R: stream, N: math.MaxInt64}, stream: stream}
	r.Reader = bufio.NewReaderSize(&r.limit, 2<<10)
	return r
}

func (r *reader) limitHead() (lift func()) {
	r.limit.N = maxHead
	return func() { r.limit.N = math.MaxInt64 }
}

func (r *reader) readRequest() (*http.Request, error) {
	defer r.limitHead()()
	return http.ReadRequest(r.Reader)
}

func (r *reader) readResponse(req *http.Request) (*http.Response, error) {
	defer r.limitHead()()
	return http.ReadResponse(r.Reader, req)
}

// wait blocks until there is something to read.
func (r *reader) wait() error {
	if r.Buffered() > 0 {
		return nil
	}
	return r.stream.WaitReadable()
}

// takeBuffered returns what was read past the last message. r is of no use afterwards.
func (r *reader) takeBuffered() []byte {
	b, _ := r.Peek(r.Buffered())
	r.Reader = nil
	return bytes.Clone(b)
}

// A message is a request or response on its way out.
type message struct {
	startLine string
	header    http.Header
	body      io.Reader
	chunked   bool
	trailer   *http.Header // filled in once body is exhausted
}

// write passes on each piece of the body as it arrives at from. If the body is
// cut, the last chunk is never written.
func (m message) write(w io.Writer, from *reader) error {
	if m.chunked {
		m.header.Set("Transfer-Encoding", "chunked")
		for name := range *m.trailer {
			m.header.Add("Trailer", name)
		}
	}
	if err := writeFields(w, m.startLine, m.header); err != nil || m.body == http.NoBody {
		return err
	}
	if !m.chunked {
		return front.Copy(w, m.body, from.wait)
	}
	buffered := bufio.NewWriterSize(w, 2<<10)
	if err := front.Copy(chunkWriter{httputil.NewChunkedWriter(buffered), buffered}, m.body, from.wait); err != nil {
		return err
	}
	return writeFields(w, "0", *m.trailer)
}

// writeFields writes a line, the fields and an empty line, in one piece.
func writeFields(w io.Writer, line string, fields http.Header) error {
	b := bytes.NewBufferString(line + "\r\n")
	_ = fields.Write(b)
	b.WriteString("\r\n")
	if _, err := w.Write(b.Bytes()); err != nil {
		return front.ErrWrite
	}
	return nil
}

type chunkWriter struct {
	chunks   io.Writer
	buffered *bufio.Writer
}

func (w chunkWriter) Write(p []byte) (int, error) {
	n, _ := w.chunks.Write(p) // Flush repeats the error
	return n, w.buffered.Flush()
}

// endToEnd returns the fields of h that a proxy passes on (RFC 9110, section
// 7.6.1), and among them a request to upgrade.
func endToEnd(h http.Header) http.Header {
	out := h.Clone()
	for _, list := range h["Connection"] {
		for name := range strings.SplitSeq(list, ",") {
			out.Del(strings.TrimSpace(name))
		}
	}
	for _, name := range []string{"Connection", "Keep-Alive", "Proxy-Authenticate", "Proxy-Authorization", "Proxy-Connection", "Te", "Upgrade"} {
		out.Del(name)
	}
	// Whatever Connection says, the body must keep its framing.
	if length, ok := h["Content-Length"]; ok {
		out["Content-Length"] = length
	}
	if upgrade, ok := h["Upgrade"]; ok && httpguts.HeaderValuesContainsToken(h["Connection"], "upgrade") {
		out["Upgrade"] = upgrade
		out.Set("Connection", "Upgrade")
	}
	return out
}
