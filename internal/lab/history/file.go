package history

import (
	"bufio"
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"io"
	"os"
	"sync"
	"time"
)

// maxLine bounds the memory that one line of a damaged file can take.
const maxLine = 1 << 20

type header struct {
	Version int `json:"larchway_history"`
}

// A Writer appends records to a history. It is safe for concurrent use. A nil
// *Writer discards everything, so that recording can be optional.
type Writer struct {
	mu   sync.Mutex
	buf  *bufio.Writer
	file io.Closer // nil unless the Writer opened it
	err  error     // the first failure; nothing is written after it
}

// NewWriter starts a history on w.
func NewWriter(w io.Writer) *Writer {
	h := &Writer{buf: bufio.NewWriterSize(w, 64<<10)}
	h.write(header{Version})
	return h
}

// Create starts a history in a new file, replacing any old one. Given an empty
// path it returns a nil Writer.
func Create(path string) (*Writer, error) {
	if path == "" {
		return nil, nil
	}
	f, err := os.Create(path)
	if err != nil {
		return nil, err
	}
	w := NewWriter(f)
	w.file = f
	return w, nil
}

// Add appends r, dated now if it has no time. Close reports any failure.
func (w *Writer) Add(r Record) {
	if w == nil {
		return
	}
	if r.Time.IsZero() {
		r.Time = time.Now()
	}
	w.write(r)
}

func (w *Writer) write(v any) {
	line, err := json.Marshal(v)
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = err
	}
	if w.err == nil {
		_, w.err = w.buf.Write(append(line, '\n'))
	}
}

// Close flushes the history and returns the first error in writing it.
func (w *Writer) Close() error {
	if w == nil {
		return nil
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	if w.err == nil {
		w.err = w.buf.Flush()
	}
	if w.file != nil {
		w.err = errors.Join(w.err, w.file.Close())
		w.file = nil
	}
	return w.err
}

// Read calls add for each record of a history.
func Read(r io.Reader, add func(Record)) error {
	started := false
	err := EachLine(r, func(line []byte) error {
		var v struct {
			header
			Record
		}
		switch err := json.Unmarshal(line, &v); {
		case err != nil && started:
			return err
		case v.Version == Version:
			started = true
		case v.Version != 0:
			return fmt.Errorf("the history has version %d, and this build reads version %d", v.Version, Version)
		case !started:
			return errNoHeader
		default:
			if err := v.validate(); err != nil {
				return err
			}
			add(v.Record)
		}
		return nil
	})
	if err == nil && !started {
		return errNoHeader
	}
	return err
}

var errNoHeader = errors.New(`not a history: it does not start with a "larchway_history" line`)

func (r Record) validate() error {
	n := 0
	for _, set := range []bool{r.Stream != nil, r.Datagrams != nil, r.Event != nil, r.Flow != nil, r.Fault != nil} {
		if set {
			n++
		}
	}
	switch {
	case n != 1:
		return errors.New("a record needs exactly one of stream, datagrams, event, flow and fault")
	case r.Time.IsZero():
		return errors.New("the record has no time")
	case r.Stream != nil && r.Stream.Side != App && r.Stream.Side != Dest:
		return fmt.Errorf("the stream's side is %q, not %q or %q", r.Stream.Side, App, Dest)
	}
	return nil
}

// ParseEvent turns one line of the named client's event log into a record.
func ParseEvent(client string, line []byte) (Record, error) {
	var v struct {
		Time time.Time `json:"time"`
		Event
	}
	if err := json.Unmarshal(line, &v); err != nil {
		return Record{}, err
	}
	if v.Name == "" || v.Time.IsZero() {
		return Record{}, errors.New(`not a client's event: it needs "time" and "event"`)
	}
	return Record{Time: v.Time, Client: client, Event: &v.Event}, nil
}

// EventOf is ParseEvent for an event of a client in this process. It goes by
// way of the log's line, so that a history holds only what a log would show.
func EventOf(client string, event any) (Record, error) {
	line, err := json.Marshal(event)
	if err != nil {
		return Record{}, err
	}
	return ParseEvent(client, line)
}

// ReadEvents calls add for each line of the named client's event log, as
// written by `larchway client --events`.
func ReadEvents(client string, r io.Reader, add func(Record)) error {
	return EachLine(r, func(line []byte) error {
		rec, err := ParseEvent(client, line)
		if err == nil {
			add(rec)
		}
		return err
	})
}

// EachLine calls f with each line that is not blank, and adds the line's number
// to an error. f must not keep the slice.
func EachLine(r io.Reader, f func([]byte) error) error {
	s := bufio.NewScanner(r)
	s.Buffer(nil, maxLine)
	n := 1
	for ; s.Scan(); n++ {
		if line := bytes.TrimSpace(s.Bytes()); len(line) > 0 {
			if err := f(line); err != nil {
				return fmt.Errorf("line %d: %w", n, err)
			}
		}
	}
	if err := s.Err(); err != nil {
		return fmt.Errorf("line %d: %w", n, err)
	}
	return nil
}
