package sim

import (
	"fmt"
	"io"
	"math"
	"math/rand/v2"
	"strings"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/lab/load"
)

// A Search is a crowd that has to find a server name or a hello with which its connections do not freeze.
// The crowd arrives within 10 s. Newcomers follow after two minutes, and a minute and a half later the censor may change its rules.
type Search struct {
	// Network is a profile, and Change the settings that change it, if any. In both, each
	// of {a}, {b} and {c} stands for three names of the operator's list, drawn by the seed.
	Network, Change           string
	Names                     int // on that list
	Clients, Newcomers, Exits int
	Trace                     io.Writer
}

// SearchResult has times in seconds, which are infinite for what never came.
type SearchResult struct {
	// Served is when each of the crowd had an answer larger than any allowance, from the first one's start.
	Served []float64
	// FirstFetch is each newcomer's wait.
	FirstFetch []float64
	// Again is how long after the change everyone had such an answer, on a stream that was open before it.
	Again  []float64
	Broken []error
}

// beyondAllowances is more than the carriers of a minute or two can bring if they all freeze.
const beyondAllowances = 100_000

// Run plays one seed.
func (s Search) Run(seed uint64) (SearchResult, error) {
	names, lists := drawNames(seed, s.Names)
	p := plan{network: lists.Replace(s.Network), exits: s.Exits, zones: 2, meshLag: 5 * time.Millisecond, drainTime: minute}
	w, err := newWorld(p, seed, Options{Trace: s.Trace})
	if err != nil {
		return SearchResult{}, err
	}
	w.destRTT, w.OnEvent = time.Millisecond, w.operate
	w.listNames(names)
	var r SearchResult
	w.guard(func() {
		w.addRelays(w.Relays())
		w.addExits(p)
		w.Run(warmUp)
		var held []*stream
		arrive := func(within time.Duration, then func(*client)) {
			c := w.addClient(w.Random.Perm(p.exits))
			w.After(w.between(0, within), func() {
				c.start(false)
				then(c)
			})
		}
		for range s.Clients {
			done := w.stopwatch(&r.Served)
			arrive(10*second, func(c *client) {
				st := must(c.run.connect(load.Message))
				st.Ask(messageSize, beyondAllowances, func() {
					held = append(held, st)
					done()
				})
			})
		}
		w.Run(2 * minute)
		for range s.Newcomers {
			arrive(20*second, func(c *client) { must(c.run.connect(load.Fetch)).Fetch(w.stopwatch(&r.FirstFetch)) })
		}
		w.Run(90 * second)
		if s.Change != "" {
			if err := w.Fault("set " + lists.Replace(s.Change)); err != nil {
				panic(err)
			}
			for _, st := range held {
				st.Ask(messageSize, beyondAllowances, w.stopwatch(&r.Again))
			}
			w.Run(patience)
		}
		for _, c := range w.clients {
			w.cutShort(c.run)
		}
	})
	w.judge()
	r.Broken = w.result.Broken
	return r, nil
}

// drawNames returns an operator's list, and what fills in a censor's.
func drawNames(seed uint64, n int) (names []string, lists *strings.Replacer) {
	for _, i := range rand.New(rand.NewPCG(seed, 4)).Perm(max(n, 9)) {
		names = append(names, fmt.Sprintf("www.site%d.example", i))
	}
	three := func(from int) string { return strings.Join(names[from:from+3], "+") }
	return names[:n], strings.NewReplacer("{a}", three(0), "{b}", three(3), "{c}", three(6))
}

func (w *world) listNames(names []string) {
	var signed []fleet.ServerName
	for _, name := range names {
		signed = append(signed, w.signer.SignServerName(name))
	}
	w.names = fleet.NewNameList(signed)
}

// ListNames replaces the operator's candidate server names.
func (s *Stage) ListNames(names ...string) { s.w.listNames(names) }

// PinOnly takes the pin from every relay but the nth.
func (s *Stage) PinOnly(n int) {
	for i, r := range s.w.relays {
		if i != n {
			clear(r.Pin[:])
			s.Invite.Relays[i] = r.Relay
		}
	}
	s.w.signRelays()
}

// stopwatch adds a sample that is infinite until stop is called.
func (w *world) stopwatch(samples *[]float64) (stop func()) {
	start, i := w.Now, len(*samples)
	*samples = append(*samples, math.Inf(1))
	return func() { (*samples)[i] = seconds(w.Now - start) }
}
