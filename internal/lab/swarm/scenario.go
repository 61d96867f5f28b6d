package swarm

import (
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

// A Step is one fault, and the time for which its effects are followed.
type Step struct {
	Kind StepKind
	At   time.Duration // from the start of the run
	// For is how long the fault lasts, and Until is when the watching ends.
	For, Until time.Duration
	Share      float64 // of the subscribers, in a blackout
	Exits      int     // how many are starved, from the first
	// Stagger is the time over which those are cut off, each for the whole of For.
	Stagger time.Duration
}

// A StepKind is a kind of fault.
type StepKind string

// The kinds of fault.
const (
	BurnRandom  StepKind = "burn random relays"
	BurnBusiest StepKind = "burn the busiest relays"
	KillExit    StepKind = "kill the busiest exit"
	PauseExit   StepKind = "pause the busiest exit"
	CrashExits  StepKind = "kill every exit"
	Recover     StepKind = "start the dead exits again"
	Abuse       StepKind = "let two accounts, a relay and a stranger take all they can"
	Blackout    StepKind = "black out"
	// Vanish is a blackout of sessions that are all downloading.
	Vanish        StepKind = "black out downloads"
	Hog           StepKind = "open every stream and read nothing"
	Delay         StepKind = "hold up every session's busiest carrier, again and again"
	Squeeze       StepKind = "cut every link's rate to a twentieth"
	Relieve       StepKind = "restore the rate"
	Starve        StepKind = "starve exits of CPU"
	Feed          StepKind = "give the CPU back"
	RestartExits  StepKind = "restart every exit"
	RestartRelays StepKind = "restart every relay"
	Change        StepKind = "change the network's settings"
)

const (
	burnShare = 0.1
	// killDelay puts an exit's death where the storm's redials are thickest.
	killDelay = 10 * time.Second
	// vanishShare is 5,000 sessions of each 5,500.
	vanishShare  = 5000.0 / 5500
	hogsPerExit  = 50
	squeezeShare = 0.05
	// restartGap is the time that a drained node has to come back and settle.
	restartGap = 8 * time.Second
	// crashTime is how long the exits stay down when all have been killed.
	crashTime = 5 * time.Second
)

// A scenario returns its steps, given when it starts.
type scenario struct {
	about string
	steps func(p *Plan, at time.Duration) []Step
}

var scenarios = map[string]scenario{
	"storm": {"burn a tenth of the relays at random; then the busiest tenth, and kill the busiest exit",
		func(p *Plan, at time.Duration) []Step {
			second := at + p.Watch + p.Watch/6
			return []Step{
				p.watched(BurnRandom, at), p.watched(BurnBusiest, second),
				p.watched(KillExit, second+min(killDelay, p.Watch/2)),
			}
		}},
	"kill": {"kill the busiest exit, and nothing else",
		func(p *Plan, at time.Duration) []Step { return []Step{p.watched(KillExit, at)} }},
	"overflow": {"kill the busiest exit, and follow its return too; best with so little --exit-memory that the others fill",
		func(p *Plan, at time.Duration) []Step {
			return []Step{p.watched(KillExit, at), p.watched(Recover, at+p.Watch)}
		}},
	"crash": {"kill every exit at once, and start them again 5 s later",
		func(p *Plan, at time.Duration) []Step {
			return []Step{{Kind: CrashExits, At: at, For: crashTime, Until: at + crashTime}, p.watched(Recover, at+crashTime)}
		}},
	"pause": {"pause the busiest exit, which to others is like a loss of power",
		func(p *Plan, at time.Duration) []Step { return []Step{p.watched(PauseExit, at)} }},
	"power":     {"wait for the last exit's machine to lose power, which is yours to bring about", outside(PowerLoss)},
	"partition": {"the same, for its being cut off from the relays' and clients' machines, one way or both", outside(Partition)},
	"abuse": {"accounts replay Hellos and hoard streams, a relay invents carriers, and a stranger holds every port",
		func(p *Plan, at time.Duration) []Step { return []Step{p.watched(Abuse, at)} }},
	"change": {"apply the settings in --change, such as a new list of names, and report each provider apart",
		func(p *Plan, at time.Duration) []Step { return []Step{p.watched(Change, at)} }},
	"siege":    {"burn the busiest 2% of the relays for good, round after round, with nobody operating the fleet", (*Plan).siege},
	"blackout": {"cut off 60% of the subscribers for 280 s", outage(Blackout, 0.6, 280*time.Second)},
	"vanish":   {"ten of every eleven sessions download, and are cut off for 290 s", outage(Vanish, vanishShare, 290*time.Second)},
	"expire":   {"the same for 320 s, so that they expire", outage(Vanish, vanishShare, 320*time.Second)},
	"late": {"every 10 s, hold or throttle each session's busiest carrier, so that its frames come after their resends",
		func(p *Plan, at time.Duration) []Step { return []Step{p.watched(Delay, at)} }},
	"hogs": {"fifty sessions an exit open every stream that they may, and read nothing",
		func(p *Plan, at time.Duration) []Step { return []Step{p.watched(Hog, at)} }},
	"squeeze": {"cut the rate of every link to a twentieth, then restore it; best with shared= in the profile",
		func(p *Plan, at time.Duration) []Step {
			return []Step{p.watched(Squeeze, at), p.watched(Relieve, at+p.Watch)}
		}},
	"starve": {"let every exit run for only --cpu-share of the time, then for all of it",
		func(p *Plan, at time.Duration) []Step { return p.starvation(at, p.Exits) }},
	"straggle": {"the same for one exit",
		func(p *Plan, at time.Duration) []Step { return p.starvation(at, 1) }},
	"upgrade": {"upgrade every node in place, in turn and twice over", (*Plan).upgrade},
	"rolling": {"drain and restart every exit in turn, then every relay",
		func(p *Plan, at time.Duration) []Step {
			exits := p.rolling(RestartExits, at, p.Exits)
			return []Step{exits, p.rolling(RestartRelays, exits.Until, p.Relays)}
		}},
}

// Scenarios returns a line about each scenario.
func Scenarios() string {
	var b strings.Builder
	for _, name := range slices.Sorted(maps.Keys(scenarios)) {
		fmt.Fprintf(&b, "  %-9s %s\n", name, scenarios[name].about)
	}
	return b.String()
}

func (p *Plan) watched(kind StepKind, at time.Duration) Step {
	return Step{Kind: kind, At: at, For: p.Watch, Until: at + p.Watch}
}

func (p *Plan) starvation(at time.Duration, exits int) []Step {
	starve, feed := p.watched(Starve, at), p.watched(Feed, at+p.Watch)
	starve.Exits, feed.Exits = exits, exits
	return []Step{starve, feed}
}

// starved returns the exits that s takes the CPU from.
func (p *Plan) starved(s Step) []Node {
	if s.Kind != Starve {
		return nil
	}
	return p.exits()[:s.Exits]
}

// crashed returns the exits that s kills all at once.
func (p *Plan) crashed(s Step) []Node {
	if s.Kind != CrashExits {
		return nil
	}
	return p.exits()
}

func outage(kind StepKind, share float64, d time.Duration) func(*Plan, time.Duration) []Step {
	return func(p *Plan, at time.Duration) []Step {
		return []Step{{Kind: kind, At: at, For: d, Until: at + p.Stagger + d + p.Watch, Share: share, Stagger: p.Stagger}}
	}
}

func (p *Plan) rolling(kind StepKind, at time.Duration, nodes int) Step {
	d := time.Duration(ceilDiv(nodes, shareOf(nodes, p.Together))) * (p.DrainTime + restartGap)
	return Step{Kind: kind, At: at, For: d, Until: at + d}
}

// A turn is when one node is restarted.
type turn struct {
	Node
	at time.Duration
}

// turns returns the restarts that make up s, if it is a rolling one.
func (p *Plan) turns(s Step) (turns []turn) {
	nodes := map[StepKind][]Node{RestartExits: p.exits(), RestartRelays: p.relays()}[s.Kind]
	for i, n := range nodes {
		wave := i / shareOf(len(nodes), p.Together)
		turns = append(turns, turn{n, s.At + time.Duration(wave)*(p.DrainTime+restartGap)})
	}
	return turns
}

// schedule lays the scenarios end to end after the baseline.
func (p *Plan) schedule() error {
	p.Length = p.baseline().to
	for _, name := range p.Scenarios {
		s, ok := scenarios[name]
		if !ok {
			return fmt.Errorf("there is no scenario %q; these are:\n%s", name, Scenarios())
		}
		for _, step := range s.steps(p, p.Length) {
			p.Steps = append(p.Steps, step)
			p.Length = max(p.Length, step.Until)
		}
	}
	if _, ok := p.find(Vanish); ok {
		p.Traffic.Visit = 0 // the downloads are to last, and their accounts are chosen beforehand
	}
	return p.checkOutsideVictims()
}

// find returns the first step of a kind.
func (p *Plan) find(kind StepKind) (Step, bool) {
	if i := slices.IndexFunc(p.Steps, func(s Step) bool { return s.Kind == kind }); i >= 0 {
		return p.Steps[i], true
	}
	return Step{}, false
}

// cutsOff reports whether a step blacks a subscriber out.
func (p *Plan) cutsOff(s Step, subscriber netip.Addr) bool {
	return s.dark() && middlebox.Draw(p.Seed, subscriber) < s.Share
}

func (s Step) window() window { return window{s.At, s.Until} }

// stopsExit reports whether s kills or pauses one.
func (s Step) stopsExit() bool { return s.Kind == KillExit || s.Kind == PauseExit }

// dark reports whether s is a blackout of either kind.
func (s Step) dark() bool { return s.Kind == Blackout || s.Kind == Vanish }

func (s Step) String() string {
	if s.dark() {
		return fmt.Sprintf("%s: %.0f%% for %.0f s", s.Kind, 100*s.Share, s.For.Seconds())
	}
	return string(s.Kind)
}
