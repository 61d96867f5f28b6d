package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"time"

	"larchway.example/larchway/internal/lab/check"
	"larchway.example/larchway/internal/lab/floor"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/model"
	"larchway.example/larchway/internal/lab/traffic"
)

// FieldNetwork is the usual network of a [Visit]. No relay freezes, because a client in a real
// fleet is told which ones do, and one that is alone in the simulator is not.
const FieldNetwork = "field,freeze=0,burn-every=0,penalty=2m"

// A user of mean busyness browses as in a swarm at the design's traffic.
const (
	visitLength    = 96 * second
	fetchesASecond = 1.0 / 3
	pagesASecond   = 1.15 / 20
	maxBusyness    = 8
)

// stormBurns are the times into a visit at which a tenth of the relays are burned, as in a swarm's storm.
var stormBurns = []time.Duration{56 * second, 76 * second}

// A Visit is how one user fared, who started a new client and browsed through a storm.
type Visit struct {
	Seed    uint64
	Link    middlebox.Link
	Fetches []TimedFetch
	Pages   []load.Sample
	Counts  check.Counts
	Broken  []error
}

// A TimedFetch is the wait for a fetch, beside the least that the same link allowed at the same moment.
type TimedFetch struct {
	Start       time.Duration // after the client's
	Wait, Floor load.Wait
}

// Browse plays the visit of the user that a seed draws, alone on a network. Trace is as in [Options].
// An error means that it could not start.
func Browse(network string, seed uint64, trace io.Writer) (Visit, error) {
	p := plan{network: network, exits: 3, zones: 2, meshLag: time.Millisecond, drainTime: minute}
	w, err := newWorld(p, seed, Options{Trace: trace})
	if err != nil {
		return Visit{}, err
	}
	w.destRTT, w.OnEvent = time.Millisecond, w.operate
	w.addRelays(w.Relays())
	w.addExits(p)
	b := &browser{w: w, client: w.addClient(w.Random.Perm(p.exits)), draws: rand.New(rand.NewPCG(seed, 5))}
	link := floor.Link{Policy: must(middlebox.Parse(network)), Seed: seed, Subscriber: b.client.working}
	b.visit = Visit{Seed: seed, Link: w.Link(link.Subscriber)}
	w.trace("the link has %v", b.visit.Link)
	w.guard(b.play)
	w.judge()
	b.visit.Counts, b.visit.Broken = w.result.Report.Counts, w.result.Broken
	b.visit.findFloors(link)
	return b.visit, nil
}

// A browser is a visit that is under way.
type browser struct {
	w      *world
	client *client
	// draws are apart from the world's, and all are made before the client starts.
	// So every build meets the same requests and the same burns.
	draws   *rand.Rand
	began   time.Duration
	waiting int // fetches and pages
	visit   Visit
}

func (b *browser) play() {
	w := b.w
	w.Run(warmUp)
	b.began = w.Now
	// A user of rank r is busy in proportion to 1/√r, which is Zipf's law with a mean of 1.
	busyness := min(0.5/math.Sqrt(1-b.draws.Float64()), maxBusyness)
	for _, at := range arrivals(b.draws, busyness*fetchesASecond, visitLength) {
		w.After(at, b.fetch)
	}
	for _, at := range arrivals(b.draws, busyness*pagesASecond, visitLength) {
		sizes := rand.New(rand.NewPCG(b.draws.Uint64(), 0))
		w.After(at, func() { b.page(sizes) })
	}
	b.planStorm()

	b.client.start(false)
	// Every session of a swarm holds a stream open.
	must(b.client.run.connect(load.Message)).Ask(traffic.HelloSize, traffic.CertificateSize, func() {})
	w.Run(visitLength)
	w.await(load.DefaultTimeout, func() bool { return b.waiting == 0 })
	w.cutShort(b.client.run)
}

// arrivals returns random times through a visit of that length.
func arrivals(draws *rand.Rand, perSecond float64, length time.Duration) (times []time.Duration) {
	gap := func() time.Duration { return time.Duration(draws.ExpFloat64() / perSecond * float64(second)) }
	for at := gap(); at < length; at += gap() {
		times = append(times, at)
	}
	return times
}

func (b *browser) planStorm() {
	for _, at := range stormBurns {
		for _, r := range b.w.relays {
			if b.draws.IntN(10) == 0 {
				b.w.After(at, func() { b.w.censor("burn", fmt.Sprint("relay=", r.Addr), time.Hour) })
			}
		}
	}
}

// open returns a stream whose application waits for bytes until it closes.
func (b *browser) open(kind load.Kind) *model.Conn {
	s := must(b.client.run.connect(kind))
	s.await()
	return s.Conn
}

// time starts a wait. If done is called within the time-out, record is given its length.
func (b *browser) time(record func(load.Wait)) (done func()) {
	start := b.w.Now
	b.waiting++
	return func() {
		b.waiting--
		if wait := b.w.Now - start; wait <= load.DefaultTimeout {
			record(load.Wait(wait))
		}
	}
}

func (b *browser) fetch() {
	i, start := len(b.visit.Fetches), b.w.Now
	b.visit.Fetches = append(b.visit.Fetches, TimedFetch{Start: start - b.began, Wait: load.Failed})
	b.open(load.Fetch).Fetch(b.time(func(wait load.Wait) {
		b.w.trace("the fetch from %.3f took %v", start.Seconds(), wait)
		b.visit.Fetches[i].Wait = wait
	}))
}

func (b *browser) page(sizes *rand.Rand) {
	i := len(b.visit.Pages)
	b.visit.Pages = append(b.visit.Pages, load.Sample{Wait: load.Failed})
	open := func() *model.Conn { return b.open(load.Page) }
	model.Page(open, traffic.SmallPage, sizes, b.time(func(wait load.Wait) { b.visit.Pages[i].Wait = wait }))
}

func (v *Visit) findFloors(link floor.Link) {
	var starts []time.Duration
	for _, f := range v.Fetches {
		starts = append(starts, f.Start)
	}
	for i, wait := range link.Fetches(starts, load.DefaultTimeout) {
		v.Fetches[i].Floor = load.Wait(wait) // floor.Never is load.Failed
	}
}

// OverFloor returns how much longer the fetch took than its floor. The floor meets other losses
// and another history of the neighbour's, so a fetch can be faster. That counts as zero.
func (f TimedFetch) OverFloor() load.Wait {
	if f.Wait == load.Failed {
		return load.Failed
	}
	return max(f.Wait-f.Floor, 0)
}
