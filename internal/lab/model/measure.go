package model

import (
	"errors"
	"fmt"
	"math"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/traffic"
)

// Jobs names what Measure can run.
var Jobs = []string{
	"main", "main-after-idle", "slow-after-idle", "main-upload", "big-pages", "browse", "download", "upload", "two-sessions", "six-sessions", "household", "beside-tcp", "after-tcp",
	"call", "video", "pages", "newcomer", "occasional", "visit-after-idle", "lost-path", "chain", "busy-chain",
}

// dialGap is about the time between a real client's first dials.
const dialGap = 1100 * time.Millisecond

// Result is what a job experienced. Rates are in Mbit/s.
type Result struct {
	Fetches, Pages Waits // a video's segments count as pages
	OnTime         float64
	Transfer       float64
	Stall          time.Duration
	Neighbour      float64
	// Wire is the bytes sent for each byte of payload, and Offered the bytes
	// sent downstream for each that the bottleneck passed.
	Wire, Offered float64
	// Up and Down are packets a second. Run is how many of those sent down
	// leave together on one path, on average.
	Up, Down, Run float64
}

// Measure runs a job for d on that many paths, after a warm-up of 3 s. A
// newcomer has none, and the jobs that end in after-idle have 10 s of silence instead.
func Measure(spec, job string, paths int, d time.Duration, seed uint64) (Result, error) {
	w, err := NewWithProxy(spec, seed)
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
	atOnce := paths
	if strings.HasSuffix(job, "-after-idle") {
		atOnce = 1
	}
	p := w.Connect(atOnce)
	p.Replace = true
	p.Client.Pool.Stretch(256 << 20) // as the client command does
	switch job {
	case "newcomer":
	case "main-after-idle", "slow-after-idle", "visit-after-idle":
		// It starts as a real client does in the bench's links. Its later paths never see the link
		// without a neighbour's queue, and 100 bytes teach it nothing of the rate.
		for i := range paths - 1 {
			w.After(time.Duration(i+1)*dialGap, func() { p.Dial() })
		}
		p.Open().Ask(100, 100, func() {})
		w.Run(10 * time.Second)
		if job != "visit-after-idle" {
			transfer = p.Transfer(false)
		}
	case "browse", "call", "video", "pages", "occasional", "lost-path", "chain":
		w.Run(3 * time.Second)
	default:
		transfer = p.Transfer(job == "upload")
		w.Run(3 * time.Second)
	}

	fetch, page := func() { p.Fetch(&r.Fetches) }, func() { p.Page(&r.Pages, traffic.SmallPage) }
	switch job {
	case "main", "main-after-idle", "main-upload", "browse":
		if job == "main-upload" {
			neighbour = &p.Transfer(true).Read
		}
		call = p.Call(d)
		w.Every(200*time.Millisecond, d, fetch)
		w.Every(time.Second, d, page)
	case "slow-after-idle":
		call = p.callOf(traffic.ThinSize, d)
		w.Every(2*time.Second/3, d, fetch)
	case "big-pages":
		call = p.Call(d)
		w.Every(200*time.Millisecond, d, fetch)
		for at := time.Duration(0); at < d; at += 5 * time.Second {
			w.After(at, func() { p.Page(&r.Pages, traffic.BigPage) })
		}
	case "call":
		p.Exit.CallPhase = time.Duration(w.Random.Int64N(int64(traffic.PacketInterval)))
		call = p.Call(d)
	case "video":
		p.Video(&r.Pages, d)
	case "pages":
		w.Every(5*time.Second, d, page)
	case "chain", "busy-chain":
		p.Chain(&r.Fetches, d)
	case "newcomer":
		w.Every(time.Second, d, fetch)
	case "occasional":
		w.Every(10*time.Second, d, fetch)
		w.Every(20*time.Second, d, page)
	case "visit-after-idle":
		// It browses as a swarm's visitor does, and the busiest do so eight times as much as the mean.
		weight := min(0.5/math.Sqrt(1-w.Random.Float64()), 8)
		for _, each := range []struct {
			gap float64 // seconds
			do  func()
		}{{5, fetch}, {17, page}} {
			gap := each.gap * float64(time.Second) / weight
			first := time.Duration(w.Random.ExpFloat64() * gap)
			w.After(first, func() { w.Every(time.Duration(gap), d-first, each.do) })
		}
	case "lost-path":
		// A page, a pause of any length, and a fetch just after a path has died.
		page()
		w.After(time.Second+time.Duration(w.Random.Int64N(int64(d))), func() {
			if err := w.Fault(fmt.Sprintf("freeze relay=%d", 1+w.Random.IntN(paths))); err != nil {
				w.Broke("%w", err)
			}
			fetch()
		})
	case "two-sessions":
		neighbour = &w.Connect(paths).Transfer(false).Read
	case "six-sessions":
		neighbour = &w.Connect(paths).Transfer(false).Read
		for i := range 4 {
			w.After(time.Duration(i)*time.Second, func() { w.Connect(paths).Transfer(false) })
		}
		w.Every(200*time.Millisecond, d, fetch)
	case "household":
		for range 3 {
			w.After(time.Duration(w.Random.Int64N(int64(3*time.Second))), func() {
				other := w.Connect(paths)
				other.Transfer(false)
				w.Every(time.Second, d-3*time.Second, func() { other.Fetch(&r.Fetches) })
			})
		}
		w.Every(time.Second, d, fetch)
	case "beside-tcp":
		neighbour = &w.Neighbour().Read
	case "download", "upload", "after-tcp":
	default:
		return r, fmt.Errorf("unknown job %q: choose from %v", job, Jobs)
	}

	transferred, beside, before := transfer.Read, *neighbour, w.Stats()
	transfer.Stall = 0
	w.Run(d)
	megabits := func(n uint64) float64 { return float64(n) * 8 / 1e6 / d.Seconds() }
	r.Transfer, r.Neighbour, r.Stall = megabits(transfer.Read-transferred), megabits(*neighbour-beside), transfer.Stall
	stats := w.Stats()
	r.Neighbour += stats.NeighboursSince(before) / 1e6 / d.Seconds()
	r.Wire = float64(stats.WireBytes()) / float64(p.Client.Stats().PayloadReceived+p.Exit.Stats().PayloadReceived+*neighbour)
	down := stats.Traffic[middlebox.Down]
	r.Offered = float64(down.Offered.Bytes) / float64(down.Passed().Bytes)
	packets := func(dir middlebox.Dir) float64 {
		return float64(stats.Traffic[dir].Offered.Packets-before.Traffic[dir].Offered.Packets) / d.Seconds()
	}
	r.Up, r.Down, r.Run = packets(middlebox.Up), packets(middlebox.Down), float64(p.Exit.packets)/float64(p.Exit.runs)

	w.Run(min(max(d/4, 3*time.Second), 10*time.Second)) // for the last arrivals to finish
	r.OnTime = call.OnTime(p.link.RTT/2 + traffic.Slack)
	return r, errors.Join(w.Faults...)
}

// Pool returns the waits of all the runs, and the means of their other figures.
func Pool(runs []Result) (all Result) {
	n := float64(len(runs))
	for _, r := range runs {
		all.Fetches, all.Pages = append(all.Fetches, r.Fetches...), append(all.Pages, r.Pages...)
		all.Stall += r.Stall / time.Duration(n)
		all.OnTime += r.OnTime / n
		all.Transfer += r.Transfer / n
		all.Neighbour += r.Neighbour / n
		all.Wire += r.Wire / n
		all.Offered += r.Offered / n
		all.Up += r.Up / n
		all.Down += r.Down / n
		all.Run += r.Run / n
	}
	return all
}
