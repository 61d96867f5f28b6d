// Package model runs the two ends of the session core against the middlebox's
// engine on a virtual clock, with nothing else in between.
//
// It leaves out carriers, joins and the dial gate, so a minute of traffic takes
// a fraction of a second. That makes it the place to test the core's promises
// and to tune rate control and repair. Every run is decided by its seed.
package model

import (
	"container/heap"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

const relayCount = 12

// World is a clock, a middlebox, and the pairs that send through it.
type World struct {
	Now    time.Duration
	Random *rand.Rand
	// Faults lists every broken promise seen so far.
	Faults []error

	box         *middlebox.Engine
	relays      []netip.AddrPort
	oneWay      time.Duration
	agenda      agenda
	scheduled   uint64
	subscribers byte
	noise       []byte // stream contents are windows on this
	scratch     [16 << 10]byte
}

// New returns a world on the network that spec describes to middlebox.Parse.
func New(spec string, seed uint64) (*World, error) {
	policy, err := middlebox.Parse(spec)
	if err != nil {
		return nil, err
	}
	w := &World{oneWay: policy.RTT / 2, Random: rand.New(rand.NewPCG(seed, 1)), noise: make([]byte, 65521)}
	for i := range w.noise {
		w.noise[i] = byte(w.Random.Uint32())
	}
	for i := range byte(relayCount) {
		w.relays = append(w.relays, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 1, i + 1}), 443))
	}
	w.box = middlebox.New(middlebox.Config{Policy: policy, Seed: seed, Relays: w.relays})
	return w, nil
}

// After schedules f.
func (w *World) After(d time.Duration, f func()) {
	w.scheduled++
	heap.Push(&w.agenda, appointment{w.Now + max(d, 0), w.scheduled, f})
}

// Run lets d pass.
func (w *World) Run(d time.Duration) {
	end := w.Now + d
	for len(w.agenda) > 0 && w.agenda[0].at <= end {
		next := heap.Pop(&w.agenda).(appointment)
		w.Now = next.at
		next.do()
	}
	w.Now = end
}

// Fault applies a middlebox fault, given in its text form.
func (w *World) Fault(text string) error {
	f, err := middlebox.ParseFault(text)
	if err == nil {
		_, err = w.box.Apply(w.wall(), f)
	}
	return err
}

// Stats returns the middlebox's counters.
func (w *World) Stats() middlebox.Stats { return w.box.Stats(w.wall()) }

func (w *World) wall() time.Time { return time.Unix(1e9, 0).Add(w.Now) }

func (w *World) fault(format string, args ...any) {
	w.Faults = append(w.Faults, fmt.Errorf("at %v: %w", w.Now, fmt.Errorf(format, args...)))
}

func (w *World) subscriber() netip.Addr {
	w.subscribers++
	return netip.AddrFrom4([4]byte{198, 18, 0, w.subscribers})
}

// send offers a UDP payload of that size to the middlebox, and calls arrive if
// and when it gets through.
func (w *World) send(flow middlebox.FlowKey, dir middlebox.Dir, size int, arrive func()) bool {
	v := w.box.Handle(w.wall(), middlebox.Packet{Flow: flow, Dir: dir, Size: size + middlebox.UDPOverhead, Payload: size})
	if v.Action == middlebox.Deliver {
		w.After(v.At.Sub(w.wall()), arrive)
	}
	return v.Action == middlebox.Deliver
}

type appointment struct {
	at    time.Duration
	order uint64
	do    func()
}

type agenda []appointment

func (a agenda) Len() int      { return len(a) }
func (a agenda) Swap(i, j int) { a[i], a[j] = a[j], a[i] }
func (a agenda) Less(i, j int) bool {
	return a[i].at < a[j].at || a[i].at == a[j].at && a[i].order < a[j].order
}
func (a *agenda) Push(x any) { *a = append(*a, x.(appointment)) }
func (a *agenda) Pop() any {
	last := (*a)[len(*a)-1]
	*a = (*a)[:len(*a)-1]
	return last
}
