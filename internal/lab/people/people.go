// Package people draws the users of the network "people", and describes their
// links in the middlebox's settings. It does no I/O.
//
// The classes and shares are a model's judgement from thin public evidence.
// They are fixed, so that builds can be compared.
package people

import (
	"math"
	"math/rand/v2"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/neighbour"
)

// A Range is the numbers from its first to its second.
type Range [2]float64

// A Class is a kind of link, and the ranges from which its users draw theirs.
type Class struct {
	Name  string
	Share float64 // of all users
	NoUDP float64 // the share of its users whose UDP is blocked from the start

	Down, Up Range // Mbit/s
	RTT      Range // ms
	Loss     Range // percent
	Queue    Range // s

	LosesOnlyDown bool
	Mobile        bool // its rate varies, it has jitter, and it may have a proxy
}

// Classes are all the kinds of link. Their shares add up to 1.
var Classes = []Class{
	{Name: "mobile, far", Share: 0.30, NoUDP: 0.70, Down: Range{3, 35}, Up: Range{1, 10}, RTT: Range{90, 200}, Loss: Range{1, 10}, Queue: Range{0.3, 2}, Mobile: true},
	{Name: "home, far", Share: 0.15, NoUDP: 0.55, Down: Range{4, 20}, Up: Range{0.7, 3}, RTT: Range{90, 180}, Loss: Range{0, 5}, Queue: Range{0.1, 1}},
	{Name: "mobile, near", Share: 0.20, NoUDP: 0.60, Down: Range{5, 35}, Up: Range{2, 10}, RTT: Range{50, 120}, Loss: Range{0, 2}, Queue: Range{0.3, 2}, Mobile: true},
	{Name: "home, near", Share: 0.15, NoUDP: 0.20, Down: Range{30, 90}, Up: Range{20, 50}, RTT: Range{30, 80}, Loss: Range{0, 1}, Queue: Range{0.03, 0.2}},
	{Name: "evening", Share: 0.17, NoUDP: 0.25, Down: Range{20, 100}, Up: Range{5, 30}, RTT: Range{60, 250}, Loss: Range{5, 40}, Queue: Range{0.1, 0.5}, LosesOnlyDown: true},
	{Name: "lossy", Share: 0.03, NoUDP: 0.50, Down: Range{20, 20}, Up: Range{5, 5}, RTT: Range{100, 100}, Loss: Range{30, 30}, Queue: Range{0.1, 0.1}},
}

// Shares of users.
const (
	proxiedShare   = 0.20 // of those on mobile links
	neighbourShare = 0.25
	checkedShare   = 0.30
	policedShare   = 0.10
	// Half of all users have UDP at first, so 5% of all lose it.
	losingUDPShare = 0.10
)

var (
	variation = Range{0.2, 0.7} // as in recordings of mobile links
	jitter    = Range{10, 40}   // ms
	policed   = Range{0.4, 0.8} // of the link's mean rate
	udpEnds   = Range{0.2, 0.8} // of the visit
)

// A Person is one user's link. Its arrays are indexed by [middlebox.Dir].
type Person struct {
	Class string `json:"class"`

	Rate   [2]float64    `json:"rate"` // bit/s
	Loss   [2]float64    `json:"loss"`
	RTT    time.Duration `json:"rtt_ns"`
	Queue  time.Duration `json:"queue_ns"`
	Vary   float64       `json:"vary,omitempty"`
	Jitter time.Duration `json:"jitter_ns,omitempty"`

	NoUDP bool `json:"no_udp,omitempty"`
	// UDPEnds, unless zero, is the share of the visit after which UDP is blocked.
	UDPEnds float64 `json:"udp_ends,omitempty"`

	Neighbour neighbour.Algorithm `json:"neighbour,omitempty"` // of a download that shares the link
	Proxy     neighbour.Algorithm `json:"proxy,omitempty"`     // of a proxy that terminates TCP
	Checked   bool                `json:"checked,omitempty"`   // conntrack checks TCP's numbers
	// Policed, unless zero, is the share of Rate that a policer passes: for each flow, or else for the link.
	Policed      float64 `json:"policed,omitempty"`
	PolicedFlows bool    `json:"policed_flows,omitempty"`
}

// Draw returns the nth person of a seed, counting from 0. That does not depend on how many others are drawn.
func Draw(seed uint64, n int) Person {
	place := placesOf(seed, n)
	rng := rand.New(rand.NewPCG(seed, uint64(n)+1))
	class := classAt(place.class)
	p := class.link(rng)

	p.NoUDP = place.udp < class.NoUDP
	if place.udp >= 1-(1-class.NoUDP)*losingUDPShare {
		p.UDPEnds = udpEnds.evenly(rng.Float64())
	}
	if class.Mobile && place.proxy < proxiedShare {
		p.Proxy = algorithmAt(place.proxy / proxiedShare)
	}
	if place.neighbour < neighbourShare {
		p.Neighbour = algorithmAt(place.neighbour / neighbourShare)
	}
	p.Checked = place.check < checkedShare
	if place.policer < policedShare {
		p.Policed = policed.evenly(rng.Float64())
		p.PolicedFlows = place.policer < policedShare/2
	}
	return p
}

// places are a person's numbers in [0, 1), which decide the shares that the person is among.
type places struct{ class, udp, proxy, neighbour, check, policer float64 }

// placesOf steps through each number's range by an irrational stride, from a seeded start. Any 200 people
// in a row then have each share to within a few, where independent draws would be off by a dozen.
func placesOf(seed uint64, n int) places {
	starts := rand.New(rand.NewPCG(seed, 0))
	step := func(prime float64) float64 {
		return math.Mod(starts.Float64()+float64(n)*math.Sqrt(prime), 1)
	}
	return places{class: step(2), udp: step(3), proxy: step(5), neighbour: step(7), check: step(11), policer: step(13)}
}

func classAt(place float64) Class {
	last := len(Classes) - 1
	for _, c := range Classes[:last] {
		if place < c.Share {
			return c
		}
		place -= c.Share
	}
	return Classes[last]
}

func algorithmAt(place float64) neighbour.Algorithm {
	if place < 0.5 {
		return neighbour.CUBIC
	}
	return neighbour.BBR
}

// link draws as the middlebox does from ranges: both directions get the same place in theirs.
func (c Class) link(rng *rand.Rand) Person {
	p := Person{Class: c.Name}
	speed := rng.Float64()
	p.Rate[middlebox.Up] = 1e6 * c.Up.byDoublings(speed)
	p.Rate[middlebox.Down] = 1e6 * c.Down.byDoublings(speed)
	p.Loss[middlebox.Down] = c.Loss.evenly(rng.Float64()) / 100
	if !c.LosesOnlyDown {
		p.Loss[middlebox.Up] = p.Loss[middlebox.Down]
	}
	p.RTT = milliseconds(c.RTT.evenly(rng.Float64()))
	p.Queue = milliseconds(1000 * c.Queue.evenly(rng.Float64()))
	if c.Mobile {
		p.Vary = variation.evenly(rng.Float64())
		p.Jitter = milliseconds(jitter.evenly(rng.Float64()))
	}
	return p
}

func (r Range) evenly(place float64) float64 { return r[0] + (r[1]-r[0])*place }

// byDoublings makes each doubling as likely as the next.
func (r Range) byDoublings(place float64) float64 { return r[0] * math.Pow(r[1]/r[0], place) }

func milliseconds(n float64) time.Duration { return time.Duration(math.Round(n)) * time.Millisecond }
