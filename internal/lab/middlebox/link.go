package middlebox

import (
	"cmp"
	"errors"
	"fmt"
	"math"
	"math/rand/v2"
	"net/netip"
	"strconv"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/neighbour"
	"larchway.example/larchway/internal/lab/middlebox/trace"
)

// A Link describes the bottleneck of one subscriber, or of several. Its arrays are indexed by [Dir].
type Link struct {
	Rate  [2]float64    // bit/s, on average; 0 is no limit
	Queue time.Duration // the longest wait at that rate, then tail drop
	Loss  [2]float64    // the share of packets lost
	// Bucket, if set, makes the limit a token bucket of so many bytes, behind a queue that counts bytes.
	Bucket int

	// The rate follows a recording, from TraceFrom on. Without one it varies by about
	// the share in Vary, as trace.Generate has it.
	Recording [2]Recording
	TraceFrom time.Duration
	Vary      [2]float64

	RTT time.Duration
	// Wander is added to it and changes smoothly. Reroute is too, and changes at once.
	Wander, Reroute Swing
	// Drift is how much faster the subscriber's clock runs than the exits', as a share.
	Drift float64

	// Neighbours are endless TCP downloads through the same queues.
	Neighbours []neighbour.Algorithm

	seed uint64 // of what it draws as time passes
}

// A Recording is a trace, and the file that it came from.
type Recording struct {
	Path  string
	trace *trace.Trace
}

// A Swing is a delay that takes a new value, from zero to Most, in each period.
type Swing struct{ Most, Every time.Duration }

// The streams of random numbers that a link's seed gives. Those of Dir come first.
const (
	neighbourStream = 2 + iota
	wanderStream
	rerouteStream
)

const (
	maxDrift      = 0.01
	maxNeighbours = 64
	// eitherAlgorithm has each link draw one.
	eitherAlgorithm neighbour.Algorithm = "either"
)

// set handles the keys that take a single value.
func (l *Link) set(key, value string) error {
	switch key {
	case "trace-up":
		return l.setRecording(Up, value)
	case "trace-down":
		return l.setRecording(Down, value)
	case "bucket":
		return parseCount(&l.Bucket, value, 0)
	case "wander":
		return parseDuration(&l.Wander.Most, value)
	case "wander-every":
		return parsePeriod(&l.Wander.Every, value)
	case "reroute":
		return parseDuration(&l.Reroute.Most, value)
	case "reroute-every":
		return parsePeriod(&l.Reroute.Every, value)
	case "drift":
		ppm, ok := strings.CutSuffix(value, "ppm")
		n, err := strconv.ParseFloat(ppm, 64)
		l.Drift = n / 1e6
		if !ok || err != nil || !(math.Abs(l.Drift) <= maxDrift) {
			return errors.New("want parts in a million, such as 100ppm or -100ppm, up to 10000ppm")
		}
		return nil
	case "neighbours":
		if err := parseList(&l.Neighbours, value, "none", parseAlgorithm); err != nil || len(l.Neighbours) <= maxNeighbours {
			return err
		}
		return fmt.Errorf("want at most %d", maxNeighbours)
	}
	return l.setDrawn(key, value)
}

// setDrawn handles the keys that may also take a range.
func (l *Link) setDrawn(key, value string) error {
	switch key {
	case "rate", "rate-up", "rate-down":
		return setByDir(&l.Rate, key, value, parseRate)
	case "loss", "loss-up", "loss-down":
		return setByDir(&l.Loss, key, value, parseShare)
	case "vary", "vary-up", "vary-down":
		return setByDir(&l.Vary, key, value, parseShare)
	case "queue":
		return parseDuration(&l.Queue, value)
	case "rtt":
		return parseDuration(&l.RTT, value)
	case "trace-from":
		return parseDuration(&l.TraceFrom, value)
	}
	return errUnknownKey
}

func (l *Link) check() error {
	if l.Rate[Down] == 0 && (len(l.Neighbours) > 0 || l.Vary[Down] > 0) {
		return errors.New("a link with no limit has nothing to share or to vary: set rate-down")
	}
	return nil
}

// setRecording also sets the mean rate, which a later setting may scale.
func (l *Link) setRecording(d Dir, path string) (err error) {
	l.Recording[d] = (Recording{})
	if path != "none" {
		l.Recording[d].Path = path
		l.Recording[d].trace, l.Rate[d], err = trace.Read(path)
	}
	return err
}

func parseAlgorithm(dst *neighbour.Algorithm, s string) error {
	*dst = neighbour.Algorithm(s)
	if *dst != neighbour.CUBIC && *dst != neighbour.BBR && *dst != eitherAlgorithm {
		return errors.New("want cubic, bbr or either, joined by + for several")
	}
	return nil
}

func parsePeriod(dst *time.Duration, s string) error {
	if err := parseDuration(dst, s); err != nil || *dst >= time.Millisecond {
		return err
	}
	return errors.New("want a millisecond or more")
}

// setLink takes a value for every link, or a range from which each draws its own.
func (p *Policy) setLink(key, value string) error {
	low, high, isRange := strings.Cut(value, "-")
	if isRange && new(Link).setDrawn(key, low) == nil {
		if strings.HasPrefix(key, "rate") && (low == "0" || high == "0") {
			return errors.New("a range of rates cannot end at 0, which is no limit")
		}
		return cmp.Or(p.setDrawn(key, low), p.most.setDrawn(key, high), checkUnits(low, high))
	}
	if err := p.Link.set(key, value); err != nil {
		return err
	}
	return p.most.set(key, value)
}

// LinkOf returns the link that a subscriber draws under a seed. That goes by its provider and
// the last two bytes of its address, so the nth subscriber draws alike in the testbed and the simulator.
func (p *Policy) LinkOf(seed uint64, subscriber netip.Addr) Link {
	p = p.For(subscriber)
	ip := subscriber.As16()
	rng := named(seed, fmt.Sprint("link ", p.ProviderOf(subscriber), ip[14], ip[15]))
	l, most := p.Link, &p.most
	l.seed = rng.Uint64()
	// Both directions get the same place in their ranges.
	rate, loss, vary := rng.Float64(), rng.Float64(), rng.Float64()
	for d := range l.Rate {
		if l.Rate[d] != most.Rate[d] {
			l.Rate[d] *= math.Pow(most.Rate[d]/l.Rate[d], rate) // each doubling is as likely as the next
		}
		l.Loss[d], l.Vary[d] = between(l.Loss[d], most.Loss[d], loss), between(l.Vary[d], most.Vary[d], vary)
	}
	l.Queue, l.RTT = between(l.Queue, most.Queue, rng.Float64()), between(l.RTT, most.RTT, rng.Float64())
	l.TraceFrom = between(l.TraceFrom, most.TraceFrom, rng.Float64())
	l.Neighbours = nil
	if rng.Float64() < p.NeighbourShare {
		for _, a := range p.Neighbours {
			if drawn := [...]neighbour.Algorithm{neighbour.CUBIC, neighbour.BBR}[rng.IntN(2)]; a == eitherAlgorithm {
				a = drawn
			}
			l.Neighbours = append(l.Neighbours, a)
		}
	}
	return l
}

func between[N float64 | time.Duration](low, high N, place float64) N {
	return low + N(float64(high-low)*place)
}

// Trace returns how the link's rate varies. Its times count from TraceFrom before the link's first packet.
func (l *Link) Trace(d Dir) *trace.Trace {
	if l.Recording[d].trace != nil || l.Vary[d] == 0 {
		return l.Recording[d].trace
	}
	return trace.Generate(l.Vary[d], rand.New(rand.NewPCG(l.seed, uint64(d))))
}

// MeanRate returns the bit/s that the link can pass between two times after its first packet.
func (l *Link) MeanRate(d Dir, from, to time.Duration) float64 {
	t := l.Trace(d)
	return l.Rate[d] * (float64(t.Work(l.TraceFrom+to)-t.Work(l.TraceFrom+from)) / float64(to-from))
}

// roundTrip returns the link's own, that long after its first packet.
func (l *Link) roundTrip(age time.Duration) time.Duration {
	value := func(s Swing, stream uint64, periods time.Duration) time.Duration {
		var source rand.PCG
		source.Seed(l.seed+stream, uint64(age/s.Every+periods)*0x9e3779b97f4a7c15) // or neighbouring periods would be alike
		return between(0, s.Most, float64(source.Uint64()>>11)/(1<<53))
	}
	rtt := l.RTT
	if s := l.Wander; s.Most > 0 {
		rtt += between(value(s, wanderStream, 0), value(s, wanderStream, 1), float64(age%s.Every)/float64(s.Every))
	}
	if l.Reroute.Most > 0 {
		rtt += value(l.Reroute, rerouteStream, 0)
	}
	return rtt
}

func (l Link) String() string {
	text := fmt.Sprintf("%.3g Mbit/s down and %.3g up, a round trip of %v, %v of queue, %.3g%% loss down and %.3g%% up",
		l.Rate[Down]/1e6, l.Rate[Up]/1e6, l.RTT.Round(time.Millisecond), l.Queue.Round(time.Millisecond), 100*l.Loss[Down], 100*l.Loss[Up])
	if path := l.Recording[Down].Path; path != "" {
		text += ", following " + path
	} else if l.Vary[Down] > 0 {
		text += fmt.Sprintf(", varying by %.0f%%", 100*l.Vary[Down])
	}
	if len(l.Neighbours) > 0 {
		text += fmt.Sprint(", beside ", l.Neighbours)
	}
	return text
}

// A Clock is a subscriber's, which has a link's Drift. Its zero is that of true time.
type Clock float64

// Reads returns what the clock shows after that much true time.
func (c Clock) Reads(elapsed time.Duration) time.Duration {
	return elapsed + time.Duration(float64(elapsed)*float64(c))
}

// Takes returns a true time in which the clock advances by d or more.
func (c Clock) Takes(d time.Duration) time.Duration {
	if c == 0 {
		return d
	}
	return time.Duration(float64(d)/(1+float64(c))) + time.Microsecond
}
