package model

import (
	"errors"
	"fmt"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/traffic"
)

// Jobs names what Measure can run.
var Jobs = []string{"main", "main-upload", "big-pages", "browse", "download", "upload", "two-sessions", "beside-tcp", "after-tcp"}

// Result is what a job experienced. Rates are in Mbit/s.
type Result struct {
	Fetches, Pages Waits
	OnTime         float64
	Transfer       float64
	Stall          time.Duration
	Neighbour      float64
	// Wire is the bytes sent for each byte of payload, and Offered the bytes
	// sent downstream for each that the bottleneck passed.
	Wire, Offered float64
}

// Measure runs a job for d on that many paths, after a warm-up of 3 s.
func Measure(spec, job string, paths int, d time.Duration, seed uint64) (Result, error) {
	w, err := New(spec, seed)
	if err != nil {
		return Result{}, err
	}
	var (
		r         Result
		transfer  = &Transfer{Socket: &Socket{}}
		call      = &Call{}
		neighbour = new(uint64)
	)
	if job == "after-tcp" {
		neighbour = &w.Neighbour().Read
		w.Run(5 * time.Second)
	}
	p := w.Connect(paths)
	p.Replace = true
	if job != "browse" {
		transfer = p.Transfer(job == "upload")
	}
	w.Run(3 * time.Second)

	switch job {
	case "main", "main-upload", "big-pages", "browse":
		if job == "main-upload" {
			neighbour = &p.Transfer(true).Read
		}
		call = p.Call(d)
		w.Every(200*time.Millisecond, d, func() { p.Fetch(&r.Fetches) })
		if job != "big-pages" {
			w.Every(time.Second, d, func() { p.Page(&r.Pages, traffic.SmallPage) })
			break
		}
		for at := time.Duration(0); at < d; at += 5 * time.Second {
			w.After(at, func() { p.Page(&r.Pages, traffic.BigPage) })
		}
	case "two-sessions":
		neighbour = &w.Connect(paths).Transfer(false).Read
	case "beside-tcp":
		neighbour = &w.Neighbour().Read
	case "download", "upload", "after-tcp":
	default:
		return r, fmt.Errorf("unknown job %q: choose from %v", job, Jobs)
	}

	transferred, beside := transfer.Read, *neighbour
	transfer.Stall = 0
	w.Run(d)
	megabits := func(n uint64) float64 { return float64(n) * 8 / 1e6 / d.Seconds() }
	r.Transfer, r.Neighbour, r.Stall = megabits(transfer.Read-transferred), megabits(*neighbour-beside), transfer.Stall
	stats := w.Stats()
	r.Wire = float64(stats.WireBytes()) / float64(p.Client.Stats().PayloadReceived+p.Exit.Stats().PayloadReceived+*neighbour)
	down := stats.Traffic[middlebox.Down]
	r.Offered = float64(down.Offered.Bytes) / float64(down.Passed().Bytes)

	w.Run(min(d/4, 10*time.Second)) // for the last arrivals to finish
	r.OnTime = call.OnTime(w.oneWay + traffic.Slack)
	return r, errors.Join(w.Faults...)
}
