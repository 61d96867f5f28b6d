package httpproxy

import (
	"bufio"
	"io"
	"maps"
	"net/http"
	"net/http/httputil"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/front"
)

// A message is a request or response on its way out. It gets no Via field,
// although RFC 9110 asks for one: that would tell every site of the tunnel.
type message struct {
	head
	hidden  []string // the names of fields that were not passed on
	body    io.Reader
	chunked bool
	trailer *http.Header // filled in once body is exhausted
}

// newMessage takes the end-to-end fields of h. connection is the new value of
// that field, if it is to have one.
func newMessage(line string, h head, connection string) message {
	m := message{head: head{line, slices.Clone(h.fields)}, hidden: h.hopByHop()}
	m.hidden = slices.DeleteFunc(m.hidden, func(name string) bool {
		return name == "connection" && connection != "" || name == "upgrade" && connection == "Upgrade"
	})
	m.remove(m.hidden...)
	if lengths := h.values("Content-Length"); h.has("Transfer-Encoding") {
		m.remove("Content-Length")
	} else if len(lengths) > 1 { // net/http has checked that they agree
		m.set("Content-Length", lengths[0])
	}
	if connection != "" {
		m.set("Connection", connection)
	}
	return m
}

// upgrades reports whether the request asks for another protocol, as HTTP/1.0 cannot.
func (r request) upgrades() bool { return r.ProtoAtLeast(1, 1) && r.head.upgrades() }

// hopsLeft returns the limit that a request puts on its own forwarding, if any.
func (r request) hopsLeft() (n uint64, limited bool) {
	n, err := strconv.ParseUint(r.Header.Get("Max-Forwards"), 10, 64)
	return n, err == nil && (r.Method == http.MethodOptions || r.Method == http.MethodTrace)
}

func (r request) message() message {
	target, connection := r.path, "close"
	if target == "" && r.Method == http.MethodOptions {
		target = "*" // RFC 9112, section 3.2.4
	} else if !strings.HasPrefix(target, "/") {
		target = "/" + target
	}
	if r.upgrades() {
		connection = "Upgrade"
	}
	m := newMessage(r.Method+" "+target+" HTTP/1.1", r.head, connection)
	m.body, m.chunked, m.trailer = r.Body, r.ContentLength < 0, &r.Trailer
	m.set("Host", r.Host)
	if n, limited := r.hopsLeft(); limited {
		m.set("Max-Forwards", strconv.FormatUint(n-1, 10))
	}
	return m
}

func (r response) message(connection string) message {
	code, reason, _ := strings.Cut(r.Status, " ")
	m := newMessage("HTTP/1.1 "+code+" "+reason, r.head, connection)
	m.body, m.trailer = r.Body, &r.Trailer
	return m
}

// write passes on each piece of the body as it arrives at from. If the body is
// cut, the last chunk is never written.
func (m message) write(w io.Writer, from *reader) error {
	if m.chunked {
		m.add("Transfer-Encoding", "chunked")
	}
	if err := writeHead(w, m.head); err != nil || m.body == http.NoBody {
		return err
	}
	if !m.chunked {
		return front.Copy(w, m.body, from.wait)
	}
	buffered := bufio.NewWriterSize(w, 2<<10)
	if err := front.Copy(chunkWriter{httputil.NewChunkedWriter(buffered), buffered}, m.body, from.wait); err != nil {
		return err
	}
	last := head{line: "0"}
	for _, name := range slices.Sorted(maps.Keys(*m.trailer)) {
		for _, value := range (*m.trailer)[name] {
			last.add(strings.TrimSpace(name), value)
		}
	}
	last.remove(m.hidden...)
	return writeHead(w, last)
}

func writeHead(w io.Writer, h head) error {
	if _, err := w.Write(h.bytes()); err != nil {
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
