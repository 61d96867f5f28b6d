package bench

import (
	"fmt"
	"slices"
	"strings"
	"time"

	"larchway.example/larchway/internal/lab/cdn"
	"larchway.example/larchway/internal/lab/load"
	"larchway.example/larchway/internal/lab/middlebox"
)

// A Scenario is a load on a network, and what to report about it.
type Scenario struct {
	Name    string `json:"name"`
	Group   string `json:"group"`
	About   string `json:"about"`
	Network string `json:"network"` // as middlebox.Parse takes it

	mix        load.Mix
	thin       bool // see mixOn
	duration   time.Duration
	relays     int           // 12 if zero
	direct     bool          // no middlebox, and nothing else running: the machine is the limit
	settle     time.Duration // of light browsing before the mix, which is not counted
	idle       time.Duration // of silence before the mix, with only 100 bytes sent before that
	serverName string        // of every relay; each makes one up if it is empty
	cdn        *cdn.Habits   // of a proxy before every relay
	searched   bool          // see names.go
	mixedUDP   bool          // it is blocked for some subscribers
	newcomer   bool          // the mix starts with the client, which does nothing first
	cold       bool          // time new clients' first fetches instead of playing mix
	rival      rival
	peers      []string // the other tunnels that are run unless the user chooses
	figures    []figure
}

// A rival is a second subscriber, who downloads over the same bottleneck.
type rival int

const (
	noRival rival = iota
	sameTunnel
	plainTCP
)

// Custom returns the main job on any network.
func Custom(network string) (Scenario, error) {
	_, err := middlebox.Parse(network)
	return Scenario{Name: "custom", About: fittedJob, Network: network, mix: load.MainJob, thin: true, duration: 2 * time.Minute, peers: udpPeers, figures: linkFigures}, err
}

// mixOn returns the load for a link. If that delivers less than the lossy network's
// 14 Mbit/s, fetches and pages may be thinned in proportion, or they alone would overload it.
func (s Scenario) mixOn(link middlebox.Link) load.Mix {
	mix := s.mix
	if part := ceiling(link, middlebox.Down) / 14e6; s.thin && 0 < part && part < 0.99 {
		mix.Fetches, mix.Pages = mix.Fetches*part, mix.Pages*part
	}
	return mix
}

// ceiling is the bit/s that survive the link on average, or 0 for no limit.
func ceiling(l middlebox.Link, d middlebox.Dir) float64 { return l.Rate[d] * (1 - l.Loss[d]) }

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
