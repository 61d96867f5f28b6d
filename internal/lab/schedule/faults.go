// Package schedule draws, from one seed, the faults of a chaos run and what its
// users do. Package chaos plays a schedule with real processes, and package sim on
// a virtual clock, where it repeats exactly.
package schedule

import (
	"cmp"
	"errors"
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

// Config is all that decides a schedule.
type Config struct {
	Seed                   uint64
	Clients, Exits, Relays int
	For                    time.Duration
	Faults                 []string // some of Classes
	Pace                   float64  // multiplies the rate of every fault
}

// DrainTime is what an exit that is stopped gives its streams.
const DrainTime = 15 * time.Second

// Validate returns an error if a run cannot be made of c.
func (c Config) Validate() error {
	for _, class := range c.Faults {
		if !slices.Contains(Classes, class) {
			return fmt.Errorf("there are no faults of %q; choose from %s", class, strings.Join(Classes, ", "))
		}
	}
	switch {
	case c.Clients < 1 || c.Clients > 5000 || c.Exits < 2 || c.Relays < 1:
		return errors.New("a run needs 1 to 5,000 clients, two exits or more, and a relay")
	case c.For <= 0 || c.For > 24*time.Hour:
		return errors.New("a run must last for some time, and a day at most")
	case !(c.Pace >= 0.01 && c.Pace <= 100):
		return errors.New("the pace must be from 0.01 to 100")
	}
	return nil
}

// Classes names the families of fault, in the order in which they are drawn.
var Classes = []string{"flows", "weather", "relays", "exits", "partitions", "clients", "clocks", "nat", "upgrades"}

// The actions of a Step.
const (
	Kill    = "kill"    // Arg is the state folder that it restarts with: same, empty or old
	Stop    = "stop"    // SIGTERM, and a restart once it has drained
	Pause   = "pause"   // SIGSTOP, then SIGCONT
	Upgrade = "upgrade" // in place, which the simulator leaves out
	Flows   = "fault"   // Arg is a middlebox fault, aimed at the node if there is one
	Weather = "weather" // Arg is settings of the middlebox
	Rebind  = "rebind"  // with For, at the end of a blackout of that length
	Move    = "move"
	Cut     = "cut"   // Arg is the direction in which Node loses Peers: to, from or both
	Clock   = "clock" // Arg is how wrong the client's clock is from now on
)

// A Step is one fault. Nodes go by the testbed's names: e1, r1, u1.
type Step struct {
	At, For time.Duration
	Action  string
	Node    string
	Peers   []string
	Arg     string
}

func (s Step) String() string {
	words := slices.Concat([]string{s.At.String(), s.Action, s.Node, s.Arg}, s.Peers)
	if s.For > 0 {
		words = append(words, "for", s.For.String())
	}
	return strings.Join(strings.Fields(strings.Join(words, " ")), " ")
}

// Plan returns the run's faults in order. It depends on nothing but c, and each
// class draws from its own stream, so leaving one out changes no other.
func (c Config) Plan() []Step {
	var steps []Step
	for i, class := range Classes {
		if slices.Contains(c.Faults, class) {
			p := planner{Config: c, Rand: rand.New(rand.NewPCG(c.Seed, uint64(i))), freeAt: map[string]time.Duration{}}
			steps = append(steps, p.draw(class)...)
		}
	}
	slices.SortStableFunc(steps, func(a, b Step) int { return cmp.Compare(a.At, b.At) })
	return steps
}

type planner struct {
	Config
	*rand.Rand
	freeAt map[string]time.Duration // when the last fault on each resource ends
}

func (p *planner) draw(class string) (steps []Step) {
	each := time.Duration(p.Clients)
	family := map[string]struct {
		gap  time.Duration
		next func() (s Step, resource string)
	}{
		"flows":      {150 * time.Second / each, p.flows},
		"weather":    {40 * time.Second, p.weather},
		"relays":     {15 * time.Second, p.relay},
		"exits":      {40 * time.Second, p.exit},
		"partitions": {60 * time.Second, p.partition},
		"clients":    {15 * time.Minute / each, p.client},
		"nat":        {30 * time.Minute / each, p.nat},
		"upgrades":   {10 * time.Second, p.upgrade},
		"clocks":     {15 * time.Minute / each, p.clock},
	}[class]
	for at := time.Duration(0); ; {
		if at += time.Duration(p.ExpFloat64() * float64(family.gap) / p.Pace); at >= p.For {
			return steps
		}
		s, resource := family.next()
		s.At = at.Round(time.Millisecond)
		if s.At+s.For <= p.For && (resource == "" || s.At >= p.freeAt[resource]) {
			p.freeAt[resource] = s.At + s.For + time.Second
			steps = append(steps, s)
		}
	}
}

func pick[T any](p *planner, choices ...T) T { return choices[p.IntN(len(choices))] }

// seconds draws a time, of which short ones are the likelier.
func (p *planner) seconds(least, most float64) time.Duration {
	u := p.Float64()
	return time.Duration((least + (most-least)*u*u) * float64(time.Second)).Round(time.Millisecond)
}

// node draws one of n. The first are hit most, so that some sessions meet fault
// upon fault while others sit out a whole outage on a healthy exit.
func (p *planner) node(prefix string, n int) string {
	u := p.Float64()
	return fmt.Sprint(prefix, 1+int(u*u*float64(n)))
}

func (p *planner) flows() (Step, string) {
	s := Step{Action: Flows, Node: p.node("u", p.Clients)}
	which, dir := pick(p, " flow=busiest", " flow=busiest", " proto=udp", ""), pick(p, " dir=up", " dir=down", "")
	switch n := p.IntN(40); {
	case n < 8:
		s.Arg = "freeze" + which + dir
	case n < 11:
		s.Arg, s.For = "freeze"+which+dir, p.seconds(1, 20)
	case n < 17:
		s.Arg, s.For = "hold"+which+dir, p.seconds(1, 40)
	case n < 21:
		s.Arg, s.For = "throttle flow=busiest rate="+pick(p, "64k", "256k")+dir, p.seconds(5, 60)
	case n < 24:
		s.Arg = "reset" + which
	case n < 31:
		s.Arg, s.For = "blackout"+dir, p.seconds(1, 90)
	case n < 32:
		s.Arg, s.For = "blackout", 299*time.Second-p.seconds(0, 40)
	case n < 33:
		s.Arg, s.For = "blackout", p.seconds(306, 345)
	case n < 34:
		s.Arg = "clear"
	case n < 36:
		s.Action, s.For = Rebind, p.seconds(8, 120)
	default:
		s.Action = Move
	}
	if strings.HasPrefix(s.Arg, "blackout") || s.Action == Rebind || s.Arg == "clear" {
		return s, s.Node // so that an outage lasts as long as was drawn
	}
	return s, ""
}

// nat changes the address of working flows, which no client can see coming.
func (p *planner) nat() (Step, string) {
	return Step{Action: Rebind, Node: p.node("u", p.Clients)}, ""
}

func (p *planner) weather() (Step, string) {
	return Step{Action: Weather, For: p.seconds(5, 45), Arg: pick(p, middlebox.Weathers...)}, "weather"
}

func (p *planner) process(prefix string, n int, longest float64) Step {
	s := Step{Action: pick(p, Kill, Kill, Kill, Pause, Pause, Stop), Node: p.node(prefix, n), For: p.seconds(0.2, longest)}
	if s.Action == Kill {
		s.Arg = pick(p, "same", "same", "empty", "old")
	}
	return s
}

func (p *planner) relay() (Step, string) {
	s := p.process("r", p.Relays, 40)
	if p.IntN(3) == 0 {
		s.Action, s.Arg = Flows, "burn"
	}
	return s, s.Node
}

func (p *planner) exit() (Step, string) {
	s := p.process("e", p.Exits, 40)
	return s, s.Node
}

func (p *planner) upgrade() (Step, string) {
	return Step{Action: Upgrade, Node: pick(p, p.node("e", p.Exits), p.node("r", p.Relays))}, ""
}

func (p *planner) client() (Step, string) {
	s := p.process("u", p.Clients, 60)
	switch {
	case s.Action == Pause && p.IntN(6) == 0:
		s.For = p.seconds(280, 350)
	case s.Arg == "empty" || s.Arg == "old":
		// Its count of dials goes with the folder, so the limit can hold only
		// if the dials that it has forgotten are a minute old.
		s.For += time.Minute
	}
	return s, s.Node
}

func (p *planner) partition() (Step, string) {
	s := Step{Action: Cut, Node: p.node("e", p.Exits), For: p.seconds(2, 40), Arg: pick(p, "to", "from", "both")}
	prefix, n := "e", p.Exits
	if p.IntN(2) == 0 {
		prefix, n = "r", p.Relays
	}
	share := pick(p, 0.4, 0.7, 1)
	for i := range n {
		if peer := fmt.Sprint(prefix, i+1); peer != s.Node && p.Float64() < share {
			s.Peers = append(s.Peers, peer)
		}
	}
	return s, "routes"
}

func (p *planner) clock() (Step, string) {
	s := Step{Action: Clock, Node: p.node("u", p.Clients), For: 2 * time.Second}
	s.Arg = pick(p, "", "-") + pick(p, "0s", "45s", "70s", "6m", "25h", "175200h")
	return s, s.Node
}
