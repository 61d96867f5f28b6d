package load

import (
	"errors"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/lab/traffic"
)

// Stats gathers what users experience. The zero value is ready, and it is safe
// for concurrent use. It keeps 32 bytes for each wait.
type Stats struct {
	upBytes, downBytes atomic.Int64 // all payload known to have arrived
	download, upload   meter

	mu sync.Mutex
	// Rates are taken from start to end: the end of the last Run's arrivals.
	// While one is running, or if there has been none, they are taken to now.
	start, end time.Time
	running    int
	samples    map[Kind][]Sample
	streams    Streams
	call       Call
	errors     map[string]int
}

// A Sample is one wait, and when it began.
type Sample struct {
	Start time.Time
	Wait  Wait
}

// maxErrors bounds the number of different messages kept.
const maxErrors = 20

func (s *Stats) beginRun(start time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.startBy(start)
	s.running++
}

func (s *Stats) startBy(t time.Time) {
	if s.start.IsZero() || t.Before(s.start) {
		s.start = t
	}
}

func (s *Stats) endRun(end time.Time) {
	s.mu.Lock()
	defer s.mu.Unlock()
	s.running--
	s.end = end
}

func (s *Stats) addWait(kind Kind, start time.Time, w Wait) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.samples == nil {
		s.samples = map[Kind][]Sample{}
	}
	s.startBy(start)
	s.samples[kind] = append(s.samples[kind], Sample{start, w})
}

func (s *Stats) addStream(err error) {
	s.addError(err)
	s.mu.Lock()
	defer s.mu.Unlock()
	s.streams.Total++
	switch {
	case errors.Is(err, traffic.ErrWrongByte):
		s.streams.Wrong++
	case errors.Is(err, io.ErrUnexpectedEOF):
		s.streams.Truncated++
	case err != nil:
		s.streams.Broken++
	}
}

func (s *Stats) addError(err error) {
	if err == nil {
		return
	}
	// Without their port numbers, like errors have like messages.
	if op, ok := errors.AsType[*net.OpError](err); ok {
		err = op.Err
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.errors == nil {
		s.errors = map[string]int{}
	}
	if text := err.Error(); s.errors[text] > 0 || len(s.errors) < maxErrors {
		s.errors[text]++
	}
}

func (s *Stats) addCall(packets int64, size int, up, down traffic.Heard) {
	s.upBytes.Add(int64(up.Received) * int64(size))
	s.downBytes.Add(int64(down.Received) * int64(size))
	s.mu.Lock()
	defer s.mu.Unlock()
	s.call.Packets += packets
	s.call.UpOnTime += int64(up.OnTime)
	s.call.DownOnTime += int64(down.OnTime)
	s.call.Duplicates += int64(up.Duplicates) + int64(down.Duplicates)
	s.call.Wrong += int64(up.Wrong) + int64(down.Wrong)
	s.call.Foreign += int64(down.Foreign)
}

// Samples returns every wait of one kind so far, in the order that they ended.
func (s *Stats) Samples(kind Kind) []Sample {
	s.mu.Lock()
	defer s.mu.Unlock()
	return slices.Clone(s.samples[kind])
}

// Result sums up everything so far. It may be called during a run.
func (s *Stats) Result() Result {
	s.mu.Lock()
	end := time.Now()
	if s.running == 0 && !s.end.IsZero() {
		end = s.end
	}
	r := Result{
		Version: 1, Waits: map[Kind]Waits{},
		Streams: s.streams, Call: s.call, Errors: maps.Clone(s.errors),
		UpBytes: s.upBytes.Load(), DownBytes: s.downBytes.Load(),
	}
	if !s.start.IsZero() {
		r.Seconds = end.Sub(s.start).Seconds()
	}
	samples := maps.Clone(s.samples) // appends never change what these slices hold
	s.mu.Unlock()

	for kind, list := range samples {
		r.Waits[kind] = Summarize(list)
	}
	r.Download, r.Upload = s.download.result(r.Seconds), s.upload.result(r.Seconds)
	return r
}

func (m *meter) result(seconds float64) Bulk {
	b := Bulk{Transfers: m.transfers.Load(), Bytes: m.bytes.Load(), LongestStall: Wait(m.stall.Load())}
	if seconds > 0 {
		b.Mbit = float64(b.Bytes) * 8 / 1e6 / seconds
	}
	return b
}
