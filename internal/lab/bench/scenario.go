package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
)

// A Scenario is a load on a network, and what to report about it.
type Scenario struct {
	Name    string `json:"name"`
	Group   string `json:"group"`
	About   string `json:"about"`
	Network string `json:"network"` // as middlebox.Parse takes it

	mix      load.Mix
	duration time.Duration
	relays   int           // 12 if zero
	direct   bool          // no middlebox, and nothing else running: the machine is the limit
	settle   time.Duration // of light browsing before the mix, which is not counted
	cold     bool          // time new clients' first fetches instead of playing mix
	rival    rival
	peers    []string // the other tunnels that are run unless the user chooses
	figures  []figure
}

// A rival is a second subscriber, who downloads over the same bottleneck.
type rival int

const (
	noRival rival = iota
	sameTunnel
	plainTCP
)

// Custom returns the main job on any network. On one that delivers less than the
// lossy network's 14 Mbit/s, fetches and pages are thinned in proportion, or
// they alone would overload it.
func Custom(network string) (Scenario, error) {
	p, err := middlebox.Parse(network)
	if err != nil {
		return Scenario{}, err
	}
	mix, about := load.MainJob, mainJob
	if part := ceiling(p, middlebox.Down) / 14e6; 0 < part && part < 0.99 {
		mix.Fetches, mix.Pages = mix.Fetches*part, mix.Pages*part
		about = fmt.Sprintf("%.2g fetches and %.2g pages a second, a call and a download", mix.Fetches, mix.Pages)
	}
	return Scenario{Name: "custom", About: about, Network: network, mix: mix, duration: 2 * time.Minute, peers: udpPeers, figures: mainFigures}, nil
}

// ceiling is the bit/s that survive the link at the start, or 0 for no limit.
func ceiling(p middlebox.Policy, d middlebox.Dir) float64 { return p.Rate[d] * (1 - p.Loss[d]) }

// Select returns the scenarios that the words name: each is a scenario, a
// group, "all", or a network to run the main job on. A scenario or a group may
// be followed by settings that change its network, as in "tcp-download,rtt=300ms".
func Select(words ...string) (chosen []Scenario, err error) {
	for i, word := range words {
		found := named(word)
		if len(found) == 0 {
			if found, err = unnamed(word, i+1); err != nil {
				return nil, fmt.Errorf("%q is no scenario or group (see --list), nor a network: %w", word, err)
			}
		}
		for _, s := range found {
			if !slices.ContainsFunc(chosen, func(c Scenario) bool { return c.Name == s.Name }) {
				chosen = append(chosen, s)
			}
		}
	}
	return chosen, nil
}

func named(word string) []Scenario {
	return slices.DeleteFunc(Scenarios(), func(s Scenario) bool { return word != s.Name && word != s.Group && word != "all" })
}

// unnamed makes scenarios of the nth word, which has a network or settings in it.
func unnamed(word string, n int) ([]Scenario, error) {
	custom, err := Custom(word)
	if err == nil {
		custom.Name = fmt.Sprint("custom-", n)
		return []Scenario{custom}, nil
	}
	name, settings, _ := strings.Cut(word, ",")
	list := named(name)
	if len(list) == 0 {
		return nil, err
	}
	for i := range list {
		s := &list[i]
		// Before the network's script, if it has one.
		at := strings.IndexByte(s.Network+";", ';')
		s.Name, s.Network = fmt.Sprint(s.Name, "-", n), s.Network[:at]+","+settings+s.Network[at:]
		if _, err := middlebox.Parse(s.Network); err != nil {
			return nil, err
		}
	}
	return list, nil
}
