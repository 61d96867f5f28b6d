package swarm

import (
	"encoding/binary"
	"errors"
	"math/rand/v2"
	"net/netip"
	"os"
	"path/filepath"
	"runtime"
	"slices"
	"strings"
	"testing"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/testbed/bedtest"
)

func TestMain(m *testing.M) { bedtest.Main(m) }

func needLinux(t *testing.T) {
	t.Helper()
	if runtime.GOOS != "linux" {
		t.Skip("a swarm needs Linux")
	}
}

func hosts(lastBytes ...byte) (list []netip.Addr) {
	for _, b := range lastBytes {
		list = append(list, netip.AddrFrom4([4]byte{192, 0, 2, b}))
	}
	return list
}

// With two workers, this also shows that each
// subscriber's packets reach the middlebox that counts them.
func TestStorm(t *testing.T) {
	testkit.Slow(t)
	needLinux(t)
	o := Defaults()
	o.Sessions, o.Relays, o.Exits, o.Scenarios = 40, 6, 3, []string{"storm"}
	o.Ramp, o.Settle, o.Quiet, o.Watch, o.Workers = time.Second, 5*time.Second, 2*time.Second, 8*time.Second, 2
	o.Traffic = Traffic{Scale: 0.2, FetchGap: time.Second, ChatGap: 2 * time.Second}
	planDir := t.TempDir()
	p, err := Prepare(planDir, o)
	if err != nil {
		t.Fatal(err)
	}
	m := Machine{PlanDir: planDir, Dir: t.ArtifactDir(), Binary: bedtest.Binary(t)}
	r, err := m.Run(t.Context())
	if err != nil {
		t.Fatal(err)
	}
	s := Summarize(p, r)
	figure := filepath.Join(m.Dir, "storm.svg")
	if err := s.Table(t.Output()); err != nil {
		t.Error(err)
	}
	if err := s.Plot(figure); err != nil {
		t.Error(err)
	}

	if err := (load.Result{Streams: s.Streams, Call: s.Call}).Corruption(); err != nil || s.Failures != nil {
		t.Errorf("corruption: %v; failures: %q", err, s.Failures)
	}
	if err := s.Checked.Err("P1.prefix", "P3.standby", "P4.abandon", "P5.apart"); err != nil {
		t.Error(err)
	}
	if s.Baseline.Sessions != o.Sessions || s.Checked.Clients != o.Sessions || s.Checked.Notes != nil {
		t.Errorf("%d sessions measured and %d checked, with notes %q; want all %d", s.Baseline.Sessions, s.Checked.Clients, s.Checked.Notes, o.Sessions)
	}
	if g := s.group(0, LostSome); g.Sessions == 0 || g.Events["carrier_abandoned"] == 0 {
		t.Errorf("the burn left no mark on those it hit: %+v", g)
	}
	if g := s.group(2, LostExit); g.Sessions < o.Sessions/o.Exits || g.Events["failover"] == 0 {
		t.Errorf("the busiest exit had %d sessions, with events %v", g.Sessions, g.Events)
	}
	for _, trace := range s.traces(roleExit) {
		if trace.peak(p.baseline(), Resident) == 0 {
			t.Errorf("%s was never sampled", trace.Name)
		}
	}
	if _, err := m.Run(t.Context()); err == nil {
		t.Error("a second run was allowed to mix its files with the first's")
	}
}

func TestTheFieldLeavesBurningToTheScenarios(t *testing.T) {
	testkit.Slow(t)
	needLinux(t)
	o := Defaults()
	o.Profile, o.Scenarios = "field,loss=0-1%", []string{"storm"}
	p, err := Prepare(t.TempDir(), o)
	if err != nil || p.Profile != "field,burn-every=0,loss=0-1%" {
		t.Errorf("got %+v, %v", p, err)
	}
}

func TestPrepareRefusesBadOptions(t *testing.T) {
	needLinux(t)
	for want, spoil := range map[string]func(*Options){
		"sessions":        func(o *Options) { o.Sessions = 0 },
		"exits":           func(o *Options) { o.Exits = 1 },
		"no scenario":     func(o *Options) { o.Scenarios = []string{"drizzle"} },
		"unknown profile": func(o *Options) { o.Profile = "fine" },
		"burn-every":      func(o *Options) { o.Profile = "hostile" },
		"or for none":     func(o *Options) { o.ExitHosts = hosts(1) },
		"needs a profile": func(o *Options) { o.Profile, o.Scenarios = "open", []string{"squeeze"} },
		"need the other":  func(o *Options) { o.Scenarios = []string{"change"} },
		"unknown key":     func(o *Options) { o.Scenarios, o.Change = []string{"change"}, "names=a.example" },
		"cannot change":   func(o *Options) { o.Scenarios, o.Change = []string{"change"}, "providers=2" },
		"real packets":    func(o *Options) { o.Profile = "tcp-only,tcp-reassemble=true" },
		"negative":        func(o *Options) { o.Ramp = -1 },
	} {
		o, dir := Defaults(), t.TempDir()
		spoil(&o)
		if _, err := Prepare(dir, o); err == nil || !strings.Contains(err.Error(), want) {
			t.Errorf("got %v, want an error about %q", err, want)
		}
		if left, _ := os.ReadDir(dir); len(left) > 0 {
			t.Errorf("%q: a refused plan left %v behind", want, left)
		}
	}
}

func TestSubscribersAreUniqueAndSteeredToTheirWorker(t *testing.T) {
	o := Defaults()
	o.Sessions, o.ExitHosts, o.RelayHosts, o.ClientHosts = 14_000, hosts(1), hosts(2), hosts(5, 3, 4, 3)
	p := newPlan(o)
	seen, seats := map[netip.Addr]bool{}, 0
	for number := range p.allWorkers() {
		mine := (&worker{plan: p, number: number}).seats()
		if seats += len(mine); len(mine) > clientsPerWorker {
			t.Errorf("worker %d has %d seats", number, len(mine))
		}
		for nth := range 2 * len(mine) {
			addr := p.address(number, nth)
			if here := p.workersOn(p.hostOf(number)); seen[addr] || here[binary.BigEndian.Uint32(addr.AsSlice())%uint32(len(here))] != number {
				t.Fatalf("worker %d got %v, which is taken or belongs to another shard", number, addr)
			}
			seen[addr] = true
		}
	}
	if seats != o.Sessions {
		t.Errorf("%d seats for %d sessions", seats, o.Sessions)
	}
}

func TestRelaysSeeOneNetworkForEachProviderOnAllMachines(t *testing.T) {
	needLinux(t)
	o := Defaults()
	o.Profile, o.ExitHosts, o.RelayHosts, o.ClientHosts = "clean,providers=3", hosts(1), hosts(1), hosts(1, 2)
	if o.validate() == nil {
		t.Error("several providers were allowed on machines with one address each")
	}
	o.ClientHosts = []netip.Addr{netip.MustParseAddr("198.19.0.1"), netip.MustParseAddr("198.19.0.2")}
	policy, err := middlebox.Parse(o.Profile)
	if err := errors.Join(err, o.validate()); err != nil {
		t.Fatal(err)
	}
	p, providers := newPlan(o), map[advice.Network]int{}
	for number := range p.allWorkers() {
		w := &worker{plan: p, number: number, policy: policy}
		for _, seat := range w.seats() {
			addr := w.firstAddress(seat)
			network, provider := advice.NetworkOf(w.pool(addr)), policy.ProviderOf(addr)
			if other, ok := providers[network]; ok && other != provider {
				t.Fatalf("providers %d and %d share %v", other, provider, network)
			}
			providers[network] = provider
		}
	}
	if len(providers) != 3 {
		t.Errorf("relays see the networks %v", providers)
	}
}

func TestRollingRestartTakesEveryNodeOnce(t *testing.T) {
	o := Defaults()
	o.Exits, o.Relays, o.Together, o.Scenarios = 6, 45, 0.1, []string{"rolling"}
	p := newPlan(o)
	if err := p.schedule(); err != nil {
		t.Fatal(err)
	}
	var nodes []Node
	together := map[time.Duration]int{}
	for _, s := range p.Steps {
		for _, turn := range p.turns(s) {
			nodes = append(nodes, turn.Node)
			if together[turn.at]++; together[turn.at] > 5 || !s.window().covers(turn.at+p.DrainTime) {
				t.Errorf("%s is restarted at %v, in too large a wave or outside its step", turn.Name, turn.at)
			}
		}
	}
	if !slices.Equal(nodes, p.Nodes) {
		t.Errorf("restarted %v", nodes)
	}
}

func TestMergedHistogramsAgreeWithExactPercentiles(t *testing.T) {
	rng := rand.New(rand.NewPCG(1, 0))
	var parts [3]Histogram
	var samples []load.Sample
	for i := range 5000 {
		w := load.Wait(float64(100*time.Millisecond) * (1 + rng.ExpFloat64()))
		if i%200 == 0 {
			w = load.Failed
		}
		parts[i%3].record(w)
		samples = append(samples, load.Sample{Wait: w})
	}
	var all Histogram
	for _, part := range parts {
		all.add(part)
	}
	exact := load.Summarize(samples)
	for p, want := range map[float64]load.Wait{50: exact.P50, 99: exact.P99} {
		if ratio := float64(all.Percentile(p)) / float64(want); ratio < 0.9999 || ratio > bucketRatio {
			t.Errorf("p%v is %v, want %v or up to 1%% more", p, all.Percentile(p), want)
		}
	}
	if all.Count() != len(samples) || all.Percentile(100) != load.Failed {
		t.Errorf("%d waits up to %v", all.Count(), all.Percentile(100))
	}
}

func TestCountersSurviveRestartsAndGaps(t *testing.T) {
	trace := Trace{Samples: []Sample{{Hellos: 10}, {Hellos: 15}, nil, {Hellos: 20}, nil, {Hellos: 3}, {Hellos: 4}}}
	if got := trace.rise(Hellos, window{0, time.Hour}); got != 14 {
		t.Errorf("rose by %v, want 14", got)
	}
}

func TestParseSample(t *testing.T) {
	s := parseSample(`# HELP larchway_exit_hellos_total Hellos answered 5
larchway_exit_hellos_total{verdict="accepted"} 7
larchway_exit_hellos_total{verdict="retry_after"} 2
larchway_exit_hellos_dropped_total 1
process_resident_memory_bytes 1.5e+06
`)
	if s[Hellos] != 9 || s[TurnedAway] != 3 || s[Resident] != 1.5e6 || len(s) != 3 {
		t.Errorf("got %v", s)
	}
}

func FuzzParseSample(f *testing.F) {
	f.Add("larchway_exit_sessions 3\nx{a=\"b c\"} 1e3\n")
	f.Fuzz(func(t *testing.T, page string) {
		if s := parseSample(page); len(s) > len(quantities) {
			t.Errorf("got %v", s)
		}
	})
}
