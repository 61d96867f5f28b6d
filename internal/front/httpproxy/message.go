package httpproxy

import (
	"io"
	"net/http"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/front"
)

// A message is a request or response on its way out. It gets no Via field,
// although RFC 9110 asks for one: that would tell every site of the tunnel.
type message struct {
	head
	body *body
	// addChunks is for a body of unknown length. Chunks show where it ends, and so whether it did.
	addChunks bool
}

// newMessage takes the end-to-end fields of h. connection is the new value of
// that field, if it is to have one.
func newMessage(line string, h head, b *body, connection string) message {
	m := message{head: head{line, slices.Clone(h.fields)}, body: b}
	b.hidden = slices.DeleteFunc(h.hopByHop(), func(name string) bool {
		return name == "connection" && connection != "" || name == "upgrade" && connection == "Upgrade"
	})
	m.remove(b.hidden...)
	if h.has("Transfer-Encoding") {
		m.remove("Content-Length")
	}
	if connection != "" {
		m.set("Connection", connection)
	}
	return m
}

// upgrades reports whether the request asks for another protocol, as HTTP/1.0 cannot.
func (r request) upgrades() bool { return r.ProtoAtLeast(1, 1) && r.head.upgrades() }

// keepsAlive reports whether the application means to use its connection again.
func (r request) keepsAlive() bool { return !r.Close && r.ProtoAtLeast(1, 1) }

// asksFirst reports whether the application waits to be asked for its body.
func (r request) asksFirst() bool { return slices.Contains(r.head.list("Expect"), "100-continue") }

// hopsLeft returns the limit that a request puts on its own forwarding, if any.
func (r request) hopsLeft() (n uint64, limited bool) {
	n, err := strconv.ParseUint(r.Header.Get("Max-Forwards"), 10, 64)
	return n, err == nil && (r.Method == http.MethodOptions || r.Method == http.MethodTrace)
}

func (r request) message(from *reader) message {
	target, connection := r.path, "close"
	if target == "" && r.Method == http.MethodOptions {
		target = "*" // RFC 9112, section 3.2.4
	} else if !strings.HasPrefix(target, "/") {
		target = "/" + target
	}
	if r.upgrades() {
		connection = "Upgrade"
	} else if r.keepsAlive() {
		// A server that is to close may leave the body unread, and need not mark its answer's end.
		connection = ""
	}
	m := newMessage(r.Method+" "+target+" HTTP/1.1", r.head, newBody(from, r.ContentLength), connection)
	m.set("Host", r.Host)
	if n, limited := r.hopsLeft(); limited {
		m.set("Max-Forwards", strconv.FormatUint(n-1, 10))
	}
	if m.body.chunked {
		m.addCodings(r.head)
	}
	return m
}

func (r response) message(from *reader, req request, connection string) message {
	length := r.ContentLength
	switch {
	case r.Body == http.NoBody || req.Method == http.MethodHead:
		length = 0
	case r.head.chunked():
		length = inChunks
	case length < 0:
		length = untilEnd
	}
	code, reason, _ := strings.Cut(strings.ReplaceAll(r.Status, "\r", " "), " ") // a program may take a bare CR for a line's end
	m := newMessage("HTTP/1.1 "+code+" "+reason, r.head, newBody(from, length), connection)
	m.body.bare = !req.ProtoAtLeast(1, 1)
	if length < 0 && !m.body.bare {
		m.addChunks = length == untilEnd
		m.addCodings(r.head)
	}
	return m
}

// addCodings says that the body is in chunks, on top of whatever else h applied.
func (m *message) addCodings(h head) {
	m.add("Transfer-Encoding", strings.Join(append(h.otherCodings(), "chunked"), ", "))
}

// write passes on each piece of the body as it arrives.
func (m message) write(w io.Writer) error {
	if err := writeHead(w, m.head); err != nil {
		return err
	}
	if m.addChunks {
		return m.body.copyInChunks(w)
	}
	return front.Copy(w, m.body, m.body.wait)
}

func writeHead(w io.Writer, h head) error {
	if _, err := w.Write(h.bytes()); err != nil {
		return front.ErrWrite
	}
	return nil
}
