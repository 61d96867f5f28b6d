package sim

import (
	"fmt"
	"io"
	"math/rand/v2"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/people"
)

// A group is as in `lab bench people`: ten newcomers, who share a fleet that knows nothing of their censor.
const (
	GroupSize     = 10
	arrivalGap    = 500 * time.Millisecond
	stayLength    = 150 * second
	groupExits    = 2
	lookEvery     = 100 * time.Millisecond
	personFetches = 1.0 // a second
	// firstDownload uses up the allowance of any carrier that freezes, as the main job's download would.
	firstDownload = 200 << 10
)

// A Cause says why a client had no carrier that passed packets.
type Cause string

// The causes.
const (
	Starting Cause = "no carrier has lasted yet"
	LostUDP  Cause = "UDP has been blocked"
	Burned   Cause = "its relays have been burned"
	// Connected is for a fetch that was slow although some carrier worked.
	Connected Cause = "a carrier works"
)

// A Stay is how one person fared.
type Stay struct {
	people.Person
	Group   uint64 // its seed
	Name    string
	Fetches []StayFetch
}

// A StayFetch is a wait, and how much of it each Cause explains.
type StayFetch struct {
	Start time.Duration // after the client's
	Wait  load.Wait
	Cut   map[Cause]time.Duration
}

// A Group is the outcome of one seed.
type Group struct {
	Stays  []Stay
	Broken []error
}

// A person is a Stay that is under way.
type person struct {
	*client
	stay    *Stay
	began   time.Duration
	proven  bool  // some carrier has outlived the allowance
	waiting []int // its fetches that are under way
}

// PlayGroup plays the people that a seed draws, under a censor such as people.Censor. It leaves out
// what only changes a link's speed: the call, the long download, neighbours, and boxes that meddle with TCP.
func PlayGroup(censor string, seed uint64, trace io.Writer) (Group, error) {
	group := Group{Stays: make([]Stay, GroupSize)}
	var visits []people.Visit
	for i := range group.Stays {
		drawn := people.Draw(seed, i)
		drawn.Proxy, drawn.Neighbour, drawn.Checked = "", "", false
		addr := netip.AddrFrom4([4]byte{198, 18, 0, byte(i + 1)}) // as the world will give them out
		group.Stays[i] = Stay{Person: drawn, Group: seed, Name: addr.String()}
		visits = append(visits, people.Visit{Person: drawn, Addr: addr, From: time.Duration(i) * arrivalGap, Length: stayLength})
	}
	p := plan{network: people.Network(censor, visits), exits: groupExits, zones: 2, meshLag: time.Millisecond, drainTime: minute}
	w, err := newWorld(p, seed, Options{Trace: trace})
	if err != nil {
		return Group{}, err
	}
	w.destRTT, w.OnEvent = time.Millisecond, w.observe
	w.addRelays(w.Relays())
	w.addExits(p)
	w.shareAdvice()
	w.guard(func() { w.playStays(group.Stays, rand.New(rand.NewPCG(seed, 7))) })
	w.judge()
	group.Broken = w.result.Broken
	return group, nil
}

// playStays takes draws that are apart from the world's, so that every build meets the same requests.
func (w *world) playStays(stays []Stay, draws *rand.Rand) {
	w.shuffled = draws.Uint64()
	w.Run(warmUp)
	var everyone []*person
	for i := range stays {
		from := time.Duration(i) * arrivalGap
		p := &person{client: w.addClient(draws.Perm(groupExits)), stay: &stays[i], began: w.Now + from}
		everyone = append(everyone, p)
		w.trace("%s is %+v", p.name, p.stay.Person)
		w.After(from, p.arrive)
		for _, at := range arrivals(draws, personFetches, stayLength) {
			w.After(from+at, p.fetch)
		}
	}
	waits := func(p *person) bool { return len(p.waiting) > 0 }
	over := w.Now + GroupSize*arrivalGap + stayLength
	for w.Now < over || w.Now < over+load.DefaultTimeout && slices.ContainsFunc(everyone, waits) {
		w.Run(lookEvery)
		flows := w.Flows()
		for _, p := range everyone {
			p.look(flows)
		}
	}
	for _, p := range everyone {
		w.cutShort(p.run)
	}
}

func (p *person) arrive() {
	p.onEvent = func(e report.Event) { p.proven = p.proven || e.Name == report.CarrierProven }
	p.start(false)
	download := must(p.run.connect(load.Message))
	download.Ask(messageSize, firstDownload, func() {})
}

func (p *person) fetch() {
	i, start := len(p.stay.Fetches), p.w.Now
	p.stay.Fetches = append(p.stay.Fetches, StayFetch{Start: start - p.began, Wait: load.Failed, Cut: map[Cause]time.Duration{}})
	s, err := p.run.connect(load.Fetch)
	if err != nil {
		return
	}
	p.waiting = append(p.waiting, i)
	end := func() (wasWaiting bool) {
		before := len(p.waiting)
		p.waiting = slices.DeleteFunc(p.waiting, func(o int) bool { return o == i })
		return len(p.waiting) < before
	}
	s.await()
	s.Fetch(func() {
		if end() {
			p.stay.Fetches[i].Wait = load.Wait(p.w.Now - start)
		}
	})
	p.w.After(load.DefaultTimeout, func() {
		if end() {
			s.abort()
		}
	})
}

// look charges the last moment to the fetches that are waiting, if no carrier passes packets.
func (p *person) look(flows []middlebox.FlowStats) {
	if len(p.waiting) == 0 {
		return
	}
	passes := func(c *wire) bool {
		return c.up && slices.ContainsFunc(flows, func(f middlebox.FlowStats) bool { return f.Client == c.key.Client && f.Frozen == "" })
	}
	cause := Burned
	switch {
	case slices.ContainsFunc(p.run.wires, passes):
		return
	case !p.proven:
		cause = Starting
	case p.stay.UDPEnds > 0 && p.w.Now-p.began >= time.Duration(p.stay.UDPEnds*float64(stayLength)):
		cause = LostUDP
	}
	for _, i := range p.waiting {
		p.stay.Fetches[i].Cut[cause] += lookEvery
	}
}

// Cause returns what kept the client without a carrier for the longest, if that was over a third of the wait.
func (f StayFetch) Cause() Cause {
	cause, longest := Connected, min(time.Duration(f.Wait), load.DefaultTimeout)/3
	for c, d := range f.Cut {
		if d > longest || d == longest && c < cause {
			cause, longest = c, d
		}
	}
	return cause
}

func (s Stay) String() string { return fmt.Sprintf("seed %d, %s", s.Group, s.Name) }
