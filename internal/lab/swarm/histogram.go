package swarm

import (
	"maps"
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/dist"
	"larchway.example/larchway/internal/lab/load"
)

// A Histogram counts waits in buckets that are 1% wide, so that those of many
// processes can be merged. The zero value is empty.
type Histogram struct {
	Buckets map[int]int `json:"buckets,omitempty"`
	Failed  int         `json:"failed,omitempty"`
}

const bucketRatio = 1.01

func (h *Histogram) count(bucket, n int) {
	if h.Buckets == nil {
		h.Buckets = map[int]int{}
	}
	h.Buckets[bucket] += n
}

func (h *Histogram) record(w load.Wait) {
	if w == load.Failed {
		h.Failed++
	} else {
		h.count(int(math.Ceil(math.Log(max(w.Milliseconds(), 1))/math.Log(bucketRatio))), 1)
	}
}

func (h *Histogram) add(o Histogram) {
	h.Failed += o.Failed
	for bucket, n := range o.Buckets {
		h.count(bucket, n)
	}
}

// Count returns the number of waits, failures included.
func (h Histogram) Count() int {
	total := h.Failed
	for _, n := range h.Buckets {
		total += n
	}
	return total
}

// Percentile goes by nearest rank and rounds up. A failure is the longest wait
// of all. With no waits it returns zero.
func (h Histogram) Percentile(p float64) load.Wait {
	rank := dist.Rank(h.Count(), p)
	if rank == 0 {
		return 0
	}
	for _, bucket := range slices.Sorted(maps.Keys(h.Buckets)) {
		if rank -= h.Buckets[bucket]; rank <= 0 {
			return load.Wait(math.Pow(bucketRatio, float64(bucket)) * float64(time.Millisecond))
		}
	}
	return load.Failed
}
