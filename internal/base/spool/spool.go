// Package spool keeps a log whose reader or disk has stalled from stalling its writers.
package spool

import (
	"bytes"
	"fmt"
	"io"
	"sync/atomic"
	"time"
)

const (
	keptLines = 4096
	flushWait = time.Second
)

// A Writer passes lines on in order, and drops those for which it has no room.
// It is safe for concurrent use.
type Writer struct {
	lines   chan []byte // nil ends them
	dropped atomic.Int64
	done    chan struct{}
}

// New returns a Writer to w, which must be closed.
func New(w io.Writer) *Writer {
	s := &Writer{lines: make(chan []byte, keptLines), done: make(chan struct{})}
	go s.pass(w)
	return s
}

// Write takes one line. It never blocks or fails.
func (s *Writer) Write(p []byte) (int, error) {
	if len(p) == 0 {
		return 0, nil
	}
	select {
	case s.lines <- bytes.Clone(p):
	default:
		s.dropped.Add(1)
	}
	return len(p), nil
}

func (s *Writer) pass(w io.Writer) {
	defer close(s.done)
	for line := <-s.lines; line != nil; line = <-s.lines {
		_, _ = w.Write(line) // there is nowhere to report a failure
		if len(s.lines) == 0 {
			s.confess(w)
		}
	}
	s.confess(w)
}

func (s *Writer) confess(w io.Writer) {
	if n := s.dropped.Swap(0); n > 0 {
		fmt.Fprintf(w, "%d lines were dropped, since the log was not being read\n", n)
	}
}

// Close waits a moment for the lines so far to be written. Later ones never are.
func (s *Writer) Close() {
	limit := time.After(flushWait)
	select {
	case s.lines <- nil:
	case <-limit:
		return
	}
	select {
	case <-s.done:
	case <-limit:
	}
}
