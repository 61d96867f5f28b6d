package swarm

import (
	"fmt"
	"io"
	"net/netip"
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/middlebox"
)

// Dials counts those after each client's first, by what the subscriber's provider
// does to the relay. A burn is not counted as a block.
type Dials struct {
	// Blind ones were made before any exit had answered, so nothing could inform them.
	Blind   DialCount `json:"blind"`
	Advised DialCount `json:"advised"`
}

// A DialCount is some dials, and those of them that were wasted.
type DialCount struct {
	All     int `json:"all"`
	Freeze  int `json:"freeze"`
	Blocked int `json:"blocked"`
}

func (d *Dials) add(o Dials) { d.Blind, d.Advised = d.Blind.plus(o.Blind), d.Advised.plus(o.Advised) }

func (d DialCount) plus(o DialCount) DialCount {
	return DialCount{d.All + o.All, d.Freeze + o.Freeze, d.Blocked + o.Blocked}
}

func (d DialCount) String() string {
	percent := func(n int) float64 { return 100 * float64(n) / float64(max(d.All, 1)) }
	return fmt.Sprintf("%.1f%% and %.1f%% of %d", percent(d.Freeze), percent(d.Blocked), d.All)
}

// countDials also notes which relays work for this subscriber.
func (v *visit) countDials(r *Result) {
	first, count := true, &r.Dials.Blind
	for _, e := range v.events {
		if e.name == report.SessionStarted {
			count = &r.Dials.Advised
		}
		relay, err := netip.ParseAddrPort(e.relay)
		if e.name != report.Dial || err != nil {
			continue
		}
		t := v.worker.box.Treatment(v.addr, relay)
		if i := slices.IndexFunc(v.worker.plan.Nodes, func(n Node) bool { return n.Public == relay }); i >= 0 && t == (middlebox.Treatment{}) {
			r.Working[v.worker.plan.Nodes[i].Name] = true
		}
		if first {
			first = false
			continue
		}
		count.All++
		if t.Blocked {
			count.Blocked++
		} else if t.Freezes {
			count.Freeze++
		}
	}
}

// writeChoices tells how well the clients chose their relays.
func (s Summary) writeChoices(w io.Writer) {
	fmt.Fprintf(w, "Dials to relays that freeze, and that are blocked: %v after a client's first; %v after its session began.\n",
		s.Dials.Blind.plus(s.Dials.Advised), s.Dials.Advised)
	if s.Plan.Liars > 0 {
		fmt.Fprintf(w, "%.0f%% of the accounts lied about their relays, %d times.\n", 100*s.Plan.Liars, s.Lies)
	}

	working := slices.DeleteFunc(s.traces(roleRelay), func(t *Trace) bool { return !s.Working[t.Name] })
	busiest := func(figure func(*Trace) float64) float64 {
		sum, most := over(working, figure)
		return most * float64(len(working)) / max(sum, 1)
	}
	during := s.Plan.baseline()
	fmt.Fprintf(w, "In the baseline, the busiest of the %d relays that work had %.2f times their mean traffic, and %.2f times their mean carriers.\n", len(working),
		busiest(func(t *Trace) float64 { return t.rise(Payload, during) }), busiest(func(t *Trace) float64 { return t.peak(during, Carriers) }))
}
