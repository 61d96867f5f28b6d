// Package model runs the two ends of the session core against the middlebox's
// engine on a virtual clock, with nothing else in between.
//
// It leaves out carriers, joins and the dial gate, so a minute of traffic takes
// a fraction of a second. That makes it the place to test the core's promises
// and to tune rate control and repair. Every run is decided by its seed.
package model

import (
	"fmt"
	"math/rand/v2"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/lab/agenda"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/neighbour"
	"larchway.example/larchway/internal/session"
)

const relayCount = 12

// Origin is the wall time at which every world begins.
var Origin = time.Date(2030, 1, 1, 0, 0, 0, 0, time.UTC)

// World is a clock, a middlebox, and the pairs that send through it.
type World struct {
	Now    time.Duration
	Random *rand.Rand
	// Faults lists every broken promise seen so far.
	Faults []error
	// OnEvent, if set, is given the middlebox's log.
	OnEvent func(middlebox.Event)
	// AccountRate, if set, limits the sessions that start from then on, in bytes a second.
	AccountRate int64
	// TrunkTrip is the round trip between a phone's relays and its exit. TrunkLoss is the share of the exit's packets, and of the reports on them, that is lost there.
	TrunkTrip time.Duration
	TrunkLoss float64
	// EarlierRelays has a phone's relays act as those of release 0.4, which send no report and drop a packet that has a care.
	EarlierRelays bool
	// Tamper, if set, may change each report of a phone's relays before the exit reads it.
	Tamper func(session.PathID, *steer.Report)

	policy      middlebox.Policy
	proxy       neighbour.Algorithm
	box         *middlebox.Engine
	relays      []netip.AddrPort
	agenda      agenda.Agenda[func()]
	subscribers int
	noise       []byte // stream contents are windows on this
	scratch     [16 << 10]byte
}

// New returns a world on the network that spec describes to middlebox.Parse.
func New(spec string, seed uint64) (*World, error) {
	policy, err := middlebox.Parse(spec)
	if err != nil {
		return nil, err
	}
	return newWorld(policy, seed)
}

// NewWithProxy is New for a network that may have a TCP proxy. Only the carriers of [World.Connect] meet that.
func NewWithProxy(spec string, seed uint64) (*World, error) {
	policy, err := middlebox.Parse(spec)
	if err != nil {
		return nil, err
	}
	proxy := policy.TCP.Proxy
	policy.TCP.Proxy = ""
	w, err := newWorld(policy, seed)
	if err == nil {
		w.proxy = proxy
	}
	return w, err
}

func newWorld(policy middlebox.Policy, seed uint64) (*World, error) {
	if policy.HasTCPBoxes() {
		return nil, middlebox.ErrNeedsPackets
	}
	w := &World{policy: policy, Random: rand.New(rand.NewPCG(seed, 1)), noise: make([]byte, 65521)}
	for i := range w.noise {
		w.noise[i] = byte(w.Random.Uint32())
	}
	for i := range byte(relayCount) {
		w.relays = append(w.relays, netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, 1, i + 1}), 443))
	}
	w.box = middlebox.New(middlebox.Config{Policy: policy, Seed: seed, Relays: w.relays, OwnClocks: true, Log: func(e middlebox.Event) {
		if w.OnEvent != nil {
			w.OnEvent(e)
		}
	}})
	return w, nil
}

// After schedules f.
func (w *World) After(d time.Duration, f func()) {
	w.agenda.Add(w.Now+max(d, 0), f)
}

// Run lets d pass.
func (w *World) Run(d time.Duration) { w.RunUntil(d, func() bool { return false }) }

// RunUntil stops at the first moment when done holds, and reports whether that came within limit.
func (w *World) RunUntil(limit time.Duration, done func() bool) bool {
	for end := w.Now + limit; !done(); w.agenda.Take()() {
		at, ok := w.agenda.Next()
		if !ok || at > end {
			w.Now = end
			return done()
		}
		w.Now = at
	}
	return true
}

// Fault applies a middlebox fault, given in its text form.
func (w *World) Fault(text string) error {
	f, err := middlebox.ParseFault(text)
	if err == nil {
		_, err = w.box.Apply(w.Wall(), f)
	}
	return err
}

// Flows returns the middlebox's open flows.
func (w *World) Flows() []middlebox.FlowStats { return w.box.Flows(w.Wall()) }

// Stats returns the middlebox's counters.
func (w *World) Stats() middlebox.Stats { return w.box.Stats(w.Wall()) }

// Link returns a subscriber's link.
func (w *World) Link(subscriber netip.Addr) middlebox.Link { return w.box.Link(subscriber) }

// AddUplink gives a subscriber another uplink.
func (w *World) AddUplink(of, addr netip.Addr, settings string) error {
	return w.box.AddUplink(w.Wall(), of, addr, settings)
}

// Relays returns the addresses that the middlebox knows as relays.
func (w *World) Relays() []netip.AddrPort { return w.relays }

// Offer puts a packet through the middlebox now.
func (w *World) Offer(p middlebox.Packet) middlebox.Verdict { return w.box.Handle(w.Wall(), p) }

// Wall returns the time as the middlebox has it.
func (w *World) Wall() time.Time { return Origin.Add(w.Now) }

// Broke records a broken promise.
func (w *World) Broke(format string, args ...any) {
	w.Faults = append(w.Faults, fmt.Errorf("at %v: %w", w.Now, fmt.Errorf(format, args...)))
}

// Subscriber returns a new client's address, with each provider in turn.
func (w *World) Subscriber() netip.Addr {
	w.subscribers++
	addr := netip.AddrFrom4([4]byte{198, 18, 2 * byte(w.subscribers>>8), byte(w.subscribers)}) // relays have 198.18.1
	return w.policy.Spread(addr, w.subscribers)
}

// send offers a UDP payload of that size to the middlebox, and calls arrive if
// and when it gets through.
func (w *World) send(flow middlebox.FlowKey, dir middlebox.Dir, size int, arrive func()) bool {
	v := w.Offer(middlebox.Packet{Flow: flow, Dir: dir, Size: size + middlebox.UDPOverhead, Payload: size})
	if v.Action == middlebox.Deliver {
		w.After(v.At.Sub(w.Wall()), arrive)
	}
	return v.Action == middlebox.Deliver
}
