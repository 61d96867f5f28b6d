package load

import (
	"encoding/json"
	"fmt"
	"io"
	"maps"
	"math"
	"slices"
	"text/tabwriter"
	"time"

	"larchway.example/larchway/internal/lab/dist"
)

// A Wait is how long a user waited. In JSON it is milliseconds, or null if Failed.
type Wait time.Duration

// Failed is the wait for something that never finished. It sorts last.
const Failed = Wait(math.MaxInt64)

// Milliseconds returns the wait in milliseconds, which is +Inf if it Failed.
func (w Wait) Milliseconds() float64 {
	if w == Failed {
		return math.Inf(1)
	}
	return float64(time.Duration(w).Microseconds()) / 1000
}

func (w Wait) String() string {
	switch ms := w.Milliseconds(); {
	case w == Failed:
		return "failed"
	case ms < 10:
		return fmt.Sprintf("%.1f ms", ms)
	default:
		return fmt.Sprintf("%.0f ms", ms)
	}
}

// MarshalJSON implements json.Marshaler.
func (w Wait) MarshalJSON() ([]byte, error) {
	if w == Failed {
		return []byte("null"), nil
	}
	return json.Marshal(w.Milliseconds())
}

// UnmarshalJSON implements json.Unmarshaler.
func (w *Wait) UnmarshalJSON(b []byte) error {
	var ms *float64
	err := json.Unmarshal(b, &ms)
	*w = Failed
	if ms != nil {
		*w = Wait(math.Round(*ms * float64(time.Millisecond)))
	}
	return err
}

// Waits sums up samples. The percentiles are by nearest rank, failures included.
type Waits struct {
	Count  int  `json:"count"`
	Failed int  `json:"failed"`
	P50    Wait `json:"p50_ms"`
	P95    Wait `json:"p95_ms"`
	P99    Wait `json:"p99_ms"`
	P999   Wait `json:"p99.9_ms"`
	Max    Wait `json:"max_ms"`
}

// EnoughForP99 is the number of samples that a 99th percentile needs.
const EnoughForP99 = 1000

// Summarize sums up samples, of which there may be none.
func Summarize(samples []Sample) Waits {
	waits, failed := make([]Wait, len(samples)), 0
	for i, s := range samples {
		waits[i] = s.Wait
		if s.Wait == Failed {
			failed++
		}
	}
	at := dist.Of(waits).Percentile
	return Waits{Count: len(waits), Failed: failed, P50: at(50), P95: at(95), P99: at(99), P999: at(99.9), Max: at(100)}
}

// Bulk sums up the downloads or the uploads.
type Bulk struct {
	Transfers int64   `json:"transfers"`
	Bytes     int64   `json:"bytes"`
	Mbit      float64 `json:"mbit_per_s"`
	// LongestStall is the longest time in which one transfer did not move.
	LongestStall Wait `json:"longest_stall_ms"`
}

// Call sums up the calls.
type Call struct {
	Packets    int64 `json:"packets"` // due in each direction
	UpOnTime   int64 `json:"up_on_time"`
	DownOnTime int64 `json:"down_on_time"`
	Duplicates int64 `json:"duplicates"`
	Wrong      int64 `json:"wrong"`
	Foreign    int64 `json:"foreign"` // intact, but another call's
}

// OnTime returns the percentage of packets that were on time in each direction.
func (c Call) OnTime() (up, down float64) {
	due := float64(max(c.Packets, c.DownOnTime, 1))
	return 100 * float64(c.UpOnTime) / due, 100 * float64(c.DownOnTime) / due
}

// Streams counts streams by how they ended. One that the user gave up on, at a
// time-out or at the end of the run, is in the total only.
type Streams struct {
	Total     int64 `json:"total"`
	Broken    int64 `json:"broken"`    // refused or reset
	Truncated int64 `json:"truncated"` // cut short with a clean EOF
	Wrong     int64 `json:"wrong"`     // delivered a byte that was not written
}

// Failed counts the streams that did not end as they should have.
func (s Streams) Failed() int64 { return s.Broken + s.Truncated + s.Wrong }

// A Result sums up a run.
type Result struct {
	Version  int            `json:"version"`
	Seconds  float64        `json:"seconds"`
	Waits    map[Kind]Waits `json:"waits"`
	Download Bulk           `json:"download,omitzero"`
	Upload   Bulk           `json:"upload,omitzero"`
	Call     Call           `json:"call,omitzero"`
	Streams  Streams        `json:"streams"`
	// UpBytes and DownBytes are all the payload that is known to have arrived.
	UpBytes   int64 `json:"up_bytes"`
	DownBytes int64 `json:"down_bytes"`
	// Errors counts the first few different reasons for which streams broke.
	Errors map[string]int `json:"errors,omitempty"`
}

// Corruption returns an error if the tunnel delivered what was not sent: a
// wrong byte, a false end of stream, another's datagram, or one twice.
func (r Result) Corruption() error {
	if r.Streams.Wrong+r.Streams.Truncated+r.Call.Wrong+r.Call.Foreign+r.Call.Duplicates == 0 {
		return nil
	}
	return fmt.Errorf("%d streams had a wrong byte, %d were cut short with a clean EOF, %d datagrams were damaged, %d were another call's and %d came twice",
		r.Streams.Wrong, r.Streams.Truncated, r.Call.Wrong, r.Call.Foreign, r.Call.Duplicates)
}

// Err returns an error if there was corruption, a stream broke, a wait failed,
// or nothing arrived at all.
func (r Result) Err() error {
	if err := r.Corruption(); err != nil {
		return err
	}
	failed := 0
	for _, w := range r.Waits {
		failed += w.Failed
	}
	switch {
	case failed > 0 || r.Streams.Broken > 0:
		return fmt.Errorf("%d streams broke and %d requests failed", r.Streams.Broken, failed)
	case r.DownBytes == 0:
		return fmt.Errorf("nothing arrived in %.0f s", r.Seconds)
	}
	return nil
}

// Table writes the result for people.
func (r Result) Table(out io.Writer) error {
	w := tabwriter.NewWriter(out, 0, 0, 2, ' ', 0)
	if len(r.Waits) > 0 {
		fmt.Fprintln(w, "\tcount\tfailed\tp50\tp95\tp99\tp99.9\tmax")
		note := ""
		for _, kind := range slices.Sorted(maps.Keys(r.Waits)) {
			k, mark := r.Waits[kind], ""
			if k.Count < EnoughForP99 {
				mark, note = "*", fmt.Sprintf("* from fewer than %d samples\n", EnoughForP99)
			}
			fmt.Fprintf(w, "%s\t%d\t%d\t%v\t%v\t%v%s\t%v\t%v\n", kind, k.Count, k.Failed, k.P50, k.P95, k.P99, mark, k.P999, k.Max)
		}
		fmt.Fprintln(w, note)
	}
	bulk := func(kind Kind, b Bulk) {
		if b.Transfers > 0 {
			fmt.Fprintf(w, "%s\t%.4g Mbit/s, longest stall %v\n", kind, b.Mbit, b.LongestStall)
		}
	}
	bulk(Download, r.Download)
	bulk(Upload, r.Upload)
	if r.Call.Packets > 0 {
		up, down := r.Call.OnTime()
		fmt.Fprintf(w, "call\t%.1f%% on time up, %.1f%% down; %d duplicated, %d damaged, %d of other calls\n",
			up, down, r.Call.Duplicates, r.Call.Wrong, r.Call.Foreign)
	}
	fmt.Fprintf(w, "streams\t%d in %.0f s: %d broken, %d truncated, %d with a wrong byte\n",
		r.Streams.Total, r.Seconds, r.Streams.Broken, r.Streams.Truncated, r.Streams.Wrong)
	for _, text := range slices.Sorted(maps.Keys(r.Errors)) {
		fmt.Fprintf(w, "error\t%q (%d times)\n", text, r.Errors[text])
	}
	return w.Flush()
}
