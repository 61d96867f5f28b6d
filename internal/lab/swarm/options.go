package swarm

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"runtime"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
	"larchway.example/larchway/internal/lab/age"
	"larchway.example/larchway/internal/lab/bundle"
	"larchway.example/larchway/internal/lab/middlebox"
)

// Options are what a person chooses about a run.
type Options struct {
	Sessions, Relays, Exits int
	// Spares is how many of the exits only stand by, so that the others can be
	// loaded on their own.
	Spares int
	// Each kind of process is spread evenly over its hosts. A host may be in
	// several lists, and one that is named twice gets twice the share. With none at all, everything runs on this machine.
	ExitHosts, RelayHosts, ClientHosts []netip.Addr
	// OriginHost, if set, serves all the destinations but those of calls. They then
	// outlive an exit's machine, and one history has all that reached them.
	OriginHost netip.Addr `json:",omitzero"`
	// Workers is the number for each entry of ClientHosts. Zero is as few as will do,
	// or on a lone machine as many as it has cores for.
	Workers int

	Scenarios []string // in the order that they are played
	Profile   string   // each subscriber's network, as middlebox.Parse takes it
	Change    string   // the settings that the scenario of that name applies
	Traffic   Traffic
	// The sessions of the first HotExits exits have HotScale in place of the traffic's Scale.
	HotExits int
	HotScale float64
	// Control adds a session to each worker that meets no loss and no censor; see control.go.
	Control bool
	// Strict fails a run that is not valid, and stops it if that shows before the baseline; see validity.go. It is
	// off for one machine, so that a busy laptop still gives a report. Turn it on for figures that are to be
	// published: see journal/bugs/a-valid-run.md.
	Strict bool
	Seed   uint64
	// Liars is the share of all accounts that are added to lie about their relays.
	// SparedLiars has the censor spare their connections, so that they can show
	// successes on relays that freeze.
	Liars       float64
	SparedLiars bool
	// Names is how many candidate server names the operator lists; see names.go.
	Names int

	// Sessions arrive evenly during Ramp, then have Settle to find their
	// carriers. Nothing happens during Quiet, which gives the baseline.
	Ramp, Settle, Quiet time.Duration
	// Watch is how long the effects of each fault are followed.
	Watch time.Duration
	// Stagger spreads the start of a blackout, and so its end, over this long.
	Stagger time.Duration
	// Together is the share of the relays, or of the exits, that a rolling
	// restart takes down at once.
	Together float64
	// CPUShare is the share of the time for which a starved exit runs.
	CPUShare float64

	Siege SiegeOptions
	// Age, if it has any Accounts, is how old the fleet is at the start.
	Age age.Options

	// DownloadKbit limits the accounts whose downloads vanish; 0 is no limit.
	DownloadKbit uint32

	ExitMemory int64 // bytes
	DrainTime  time.Duration
	// These are the GOMAXPROCS of each process; 0 leaves it alone. With many
	// processes to a machine, idle threads that look for work take half of it.
	ExitCores, RelayCores, WorkerCores int
}

// Defaults returns a small fleet that a laptop can run.
func Defaults() Options {
	return Options{
		Sessions: 1000, Relays: 20, Exits: 3,
		Profile: "clean,penalty=2m", Seed: 1, HotScale: 1,
		Traffic: Traffic{Scale: 0.02, FetchGap: time.Minute, ChatGap: 5 * time.Minute, Visit: 30 * time.Minute},
		Ramp:    20 * time.Second, Settle: 40 * time.Second, Quiet: 30 * time.Second, Watch: time.Minute,
		Together: 0.05, CPUShare: 0.01, DownloadKbit: 400, ExitMemory: nodefile.Defaults(fleet.RoleExit).Memory, DrainTime: 10 * time.Second,
		RelayCores: 1, WorkerCores: 4,
		Age:   age.Defaults(),
		Siege: SiegeOptions{For: 30 * time.Minute, Every: 40 * time.Second, Addresses: 8, CellSpares: 16, PerDay: 2400, Probation: 90 * time.Second},
	}
}

func (o *Options) validate() error {
	t := o.Traffic
	switch hosts := []int{len(o.ExitHosts), len(o.RelayHosts), len(o.ClientHosts)}; {
	case runtime.GOOS != "linux":
		return errors.New("a swarm needs Linux, which lends each client a loopback address of its own")
	case o.Sessions < 1 || o.Sessions > maxSessions:
		return fmt.Errorf("a swarm has from 1 to %d sessions", maxSessions)
	case o.Exits < 2 || o.Exits > maxExits || o.Relays < 1 || o.Relays > maxRelays:
		return fmt.Errorf("a fleet has from 2 to %d exits and from 1 to %d relays", maxExits, maxRelays)
	case o.Spares < 0 || o.Spares >= o.Exits:
		return errors.New("at least one exit must not be a spare")
	case o.Siege.CellAddresses > 0 && slices.ContainsFunc(o.RelayHosts, func(a netip.Addr) bool { return !a.IsLoopback() }):
		return errors.New("a swarm with cells runs on one machine, whose loopback lends the relays their addresses")
	case o.HotExits < 0 || o.HotExits > o.Exits || o.HotExits > 0 && !(o.HotScale > t.Scale && o.HotScale <= 100):
		return errors.New("there are no more hot exits than exits, and their scale of traffic is above the others' and at most 100")
	case o.Workers < 0 || o.Workers > maxWorkers:
		return fmt.Errorf("a host has at most %d workers", maxWorkers)
	case slices.Min(hosts) == 0 && (slices.Max(hosts) > 0 || o.OriginHost.IsValid()):
		return errors.New("name hosts for all of exits, relays and clients, or for none")
	case slices.ContainsFunc(slices.Concat(o.ExitHosts, o.RelayHosts, o.ClientHosts), func(a netip.Addr) bool { return !a.Is4() }):
		return errors.New("hosts must have IPv4 addresses")
	case min(o.Ramp, o.Settle, o.Stagger, o.DrainTime, t.FetchGap, t.ChatGap, t.Visit) < 0 || min(o.Quiet, o.Watch) < time.Second:
		return errors.New("no duration may be negative, and quiet and watch need a second at least")
	case !(t.Scale >= 0 && t.Scale <= 100):
		return errors.New("the scale of traffic is from 0 to 100")
	case !(o.Together > 0 && o.Together <= 1):
		return errors.New("the share restarted together is above 0 and at most 1")
	case !(o.Liars >= 0 && o.Liars <= 0.5):
		return errors.New("the share of accounts that lie is from 0 to 0.5")
	case !(o.CPUShare >= 0 && o.CPUShare <= 1):
		return errors.New("the share of the CPU is from 0 to 1")
	}
	if err := o.Age.Validate(); err != nil && o.Age.Accounts != 0 {
		return err
	}
	if err := o.Siege.validate(); err != nil {
		return err
	}
	policy, err := middlebox.Parse(o.Profile)
	if err == nil && slices.Contains(o.Scenarios, "change") != (o.Change != "") {
		err = errors.New(`the scenario "change" and --change each need the other`)
	}
	if providers := policy.Providers; err == nil {
		// What follows must hold after the change too.
		if err = policy.Set(o.Change); err == nil && policy.Providers != providers {
			err = errors.New("the number of providers cannot change during a swarm")
		}
	}
	if policy.HasTCPBoxes() {
		return middlebox.ErrNeedsPackets
	}
	if err == nil && policy.BurnEvery > 0 {
		err = errors.New("no worker knows the busiest relay of all: set burn-every=0 in the profile, and play the storm")
	}
	if err == nil && slices.ContainsFunc(policy.Recording[:], func(r middlebox.Recording) bool { return r.Path != "" && !filepath.IsAbs(r.Path) }) {
		err = errors.New("each worker reads a recording for itself, so give its absolute path")
	}
	if err == nil && policy.Providers > 1 && slices.ContainsFunc(o.ClientHosts, hasOneNetwork) {
		err = errors.New(`several providers need one machine or "lab bundle", where relays can see which one a subscriber is on`)
	}
	if err == nil && slices.Contains(o.Scenarios, "squeeze") && slices.Contains(policy.Rate[:], 0) {
		err = errors.New("a squeeze needs a profile with a rate in each direction")
	}
	return err
}

func hasOneNetwork(host netip.Addr) bool {
	_, bundled := bundle.Alias(host, 0)
	return !bundled && !host.IsLoopback()
}
