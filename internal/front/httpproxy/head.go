package httpproxy

import (
	"errors"
	"net/textproto"
	"slices"
	"strings"

	"golang.org/x/net/http/httpguts"
)

// A head is a message's first line and its fields. Unlike an http.Header it
// keeps their order and spelling, by which servers tell a browser from a robot.
type head struct {
	line   string
	fields []field
}

type field struct{ name, value string }

func (f field) malformed() bool {
	return !httpguts.ValidHeaderFieldName(textproto.TrimString(f.name)) || !httpguts.ValidHeaderFieldValue(f.value)
}

var errField = errors.New("malformed header field")

// readFields reads up to an empty line, and unfolds what is folded. A name keeps
// any white space that stood before its colon.
func (h *head) readFields(r *textproto.Reader) error {
	for {
		// A first line of white space would be trimmed, and taken for the end.
		if next, _ := r.R.Peek(1); len(next) > 0 && (next[0] == ' ' || next[0] == '\t') {
			return errField
		}
		line, err := r.ReadContinuedLine()
		if err != nil || line == "" {
			return err
		}
		name, value, ok := strings.Cut(line, ":")
		if !ok {
			return errField
		}
		h.add(name, textproto.TrimString(value))
	}
}

func (h *head) bytes() []byte {
	b := []byte(h.line + "\r\n")
	for _, f := range h.fields {
		b = append(b, f.name+": "+f.value+"\r\n"...)
	}
	return append(b, "\r\n"...)
}

func (h *head) add(name, value string) { h.fields = append(h.fields, field{name, value}) }

func (h *head) values(name string) (values []string) {
	for _, f := range h.fields {
		if strings.EqualFold(f.name, name) {
			values = append(values, f.value)
		}
	}
	return values
}

func (h *head) has(name string) bool { return len(h.values(name)) > 0 }

// set leaves one field of that name, in the place of the first if there was one.
func (h *head) set(name, value string) {
	i := slices.IndexFunc(h.fields, func(f field) bool { return strings.EqualFold(f.name, name) })
	if i < 0 {
		h.add(name, value)
		return
	}
	first := field{h.fields[i].name, value}
	h.remove(name)
	h.fields = slices.Insert(h.fields, i, first)
}

func (h *head) remove(names ...string) {
	h.fields = slices.DeleteFunc(h.fields, func(f field) bool {
		return slices.ContainsFunc(names, func(name string) bool { return strings.EqualFold(f.name, name) })
	})
}

// list returns the elements of a field that is a list, in lower case.
func (h *head) list(name string) (elements []string) {
	for _, value := range h.values(name) {
		for e := range strings.SplitSeq(value, ",") {
			if e = textproto.TrimString(e); e != "" { // RFC 9110, section 5.6.1.2
				elements = append(elements, strings.ToLower(e))
			}
		}
	}
	return elements
}

// mergeLengths leaves one of several lengths that are the same (RFC 9112, section 6.3).
func (h *head) mergeLengths() {
	if lengths := h.list("Content-Length"); len(lengths) > 1 && len(slices.Compact(lengths)) == 1 {
		h.set("Content-Length", lengths[0])
	}
}

// options returns the names that the Connection field lists.
func (h *head) options() []string { return h.list("Connection") }

// chunked reports whether the last transfer coding is chunked.
func (h *head) chunked() bool {
	codings := h.list("Transfer-Encoding")
	return len(codings) > 0 && codings[len(codings)-1] == "chunked"
}

// otherCodings returns the transfer codings under the chunks.
func (h *head) otherCodings() []string {
	codings := h.list("Transfer-Encoding")
	if h.chunked() {
		return codings[:len(codings)-1]
	}
	return codings
}

// withoutCodings returns h with the same framing and no other transfer coding,
// since net/http refuses all but chunked.
func (h *head) withoutCodings() (head, error) {
	plain := head{h.line, slices.Clone(h.fields)}
	if h.has("Transfer-Encoding") && h.list("Transfer-Encoding") == nil {
		return plain, errFraming
	}
	for _, coding := range h.otherCodings() {
		if coding == "chunked" || coding == "identity" || !httpguts.ValidHeaderFieldName(coding) {
			return plain, errFraming
		}
	}
	if h.chunked() {
		plain.set("Transfer-Encoding", "chunked")
	} else if h.has("Transfer-Encoding") {
		plain.remove("Transfer-Encoding", "Content-Length")
	}
	return plain, nil
}

// upgrades reports whether the message asks for, or makes, a change of protocol.
func (h *head) upgrades() bool { return h.has("Upgrade") && slices.Contains(h.options(), "upgrade") }

// hopByHop returns the names of the fields that a proxy does not pass on (RFC
// 9110, section 7.6.1). Whatever Connection says, a body keeps its length.
func (h *head) hopByHop() []string {
	names := slices.DeleteFunc(h.options(), func(name string) bool { return name == "content-length" })
	return append(names, "connection", "keep-alive", "proxy-authenticate", "proxy-authorization", "proxy-connection", "te", "transfer-encoding", "upgrade")
}
