package httpproxy

import (
	"bytes"
	"errors"
	"fmt"
	"io"
	"net/textproto"
	"slices"
	"strconv"
	"strings"
	"sync/atomic"

	"larchway.example/larchway/internal/front"
)

var errChunk = errors.New("malformed chunk")

// Lengths that are not a count of bytes.
const (
	inChunks = -1
	untilEnd = -2
)

// A body reads what follows a head, and returns each piece as it arrives. Chunks
// are checked, and keep their sizes, extensions and trailer as they were written.
// net/http's reader holds back part of a chunk, and refuses some valid ones.
type body struct {
	from    *reader
	left    int64    // of the body, or of the present chunk; or untilEnd
	chunked bool     // there are chunks to come after that
	inChunk bool     // and a line end before the next
	bare    bool     // return only the chunks' data
	hidden  []string // the names of trailer fields to leave out
	framing []byte   // read and checked, but not yet returned

	// exhausted is set before the last bytes are returned. Any goroutine may look.
	exhausted atomic.Bool
}

func newBody(from *reader, length int64) *body {
	b := &body{from: from, left: length}
	if length == inChunks {
		b.left, b.chunked = 0, true
	}
	b.exhausted.Store(length == 0)
	return b
}

// wait blocks until Read has something to do.
func (b *body) wait() error {
	if len(b.framing) > 0 || b.exhausted.Load() {
		return nil
	}
	return b.from.wait()
}

func (b *body) Read(p []byte) (n int, err error) {
	for more := true; more; more = err == nil && n < len(p) && b.ready() {
		var piece int
		piece, err = b.readPiece(p[n:])
		n += piece
	}
	return n, err
}

// ready reports whether there is a next piece, which adjoins the last and is sure not to wait.
func (b *body) ready() bool {
	ahead, _ := b.from.Peek(b.from.Buffered())
	lineAhead := bytes.IndexByte(ahead, '\n') >= 0 && ahead[0] != '0' // after the last chunk's, a trailer follows
	return !b.bare && (len(b.framing) > 0 || b.left > 0 && len(ahead) > 0 || b.chunked && lineAhead)
}

func (b *body) readPiece(p []byte) (n int, err error) {
	switch {
	case len(b.framing) > 0:
		n = copy(p, b.framing)
		b.framing = b.framing[n:]
		return n, nil
	case b.left == untilEnd:
		return b.from.Read(p)
	case b.left > 0:
		n, err = b.from.Read(p[:min(int64(len(p)), b.left)])
		b.left -= int64(n)
	case b.chunked:
		if err = b.readFraming(); b.bare || err != nil {
			b.framing = nil
		}
	default:
		return 0, io.EOF
	}
	b.exhausted.Store(b.left == 0 && !b.chunked)
	if errors.Is(err, io.EOF) {
		err = io.ErrUnexpectedEOF
	}
	return n, err
}

// readFraming reads the end of a chunk, or the start of one, or the last with its trailer.
func (b *body) readFraming() error {
	line, err := b.from.readChunkLine()
	b.framing = line
	if err != nil {
		return err
	}
	line = line[:len(line)-2]
	if b.inChunk {
		b.inChunk = false
		if len(line) > 0 {
			return errChunk
		}
		return nil
	}
	digits, _, _ := bytes.Cut(line, []byte(";"))
	size, err := strconv.ParseUint(strings.TrimRight(string(digits), " \t"), 16, 63)
	if err != nil {
		return errChunk
	}
	b.left, b.inChunk = int64(size), size > 0
	if b.inChunk {
		return nil
	}
	trailer := head{line: string(line)}
	if err := b.from.limit(func(lines *textproto.Reader) error { return trailer.readFields(lines) }); err != nil {
		return err
	}
	if slices.ContainsFunc(trailer.fields, field.malformed) {
		return errField
	}
	trailer.remove(b.hidden...)
	b.framing, b.chunked = trailer.bytes(), false
	return nil
}

// readChunkLine returns a line with its CRLF. It allows no other line end, over
// which two readers could disagree.
func (r *reader) readChunkLine() (line []byte, err error) {
	err = r.limit(func(*textproto.Reader) error {
		line, err = r.ReadBytes('\n')
		return err
	})
	if err == nil && (len(line) < 2 || bytes.IndexByte(line, '\r') != len(line)-2) {
		err = errChunk
	}
	return line, err
}

// copyInChunks gives a body that ends with its connection a length. If it is
// cut, the last chunk is never written.
func (b *body) copyInChunks(w io.Writer) error {
	if err := front.Copy(chunkWriter{w}, b, b.wait); err != nil {
		return err
	}
	return writeHead(w, head{line: "0"})
}

type chunkWriter struct{ to io.Writer }

func (w chunkWriter) Write(p []byte) (n int, err error) {
	if _, err = fmt.Fprintf(w.to, "%x\r\n", len(p)); err == nil {
		n, err = w.to.Write(p)
	}
	if err == nil {
		_, err = io.WriteString(w.to, "\r\n")
	}
	return n, err
}
