package swarm

import (
	"fmt"
	"io"
	"net/netip"
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/lab/middlebox"
)

// Dials counts those after each client's first, which nothing can inform, by what
// the subscriber's provider does to the relay. A burn is not counted as a block.
type Dials struct {
	Later   int `json:"later"`
	Freeze  int `json:"freeze"`
	Blocked int `json:"blocked"`
}

func (d *Dials) add(o Dials) {
	d.Later += o.Later
	d.Freeze += o.Freeze
	d.Blocked += o.Blocked
}

// countDials also notes which relays work for this subscriber.
func (v *visit) countDials(r *Result) {
	first := true
	for _, e := range v.events {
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
		r.Dials.Later++
		if t.Blocked {
			r.Dials.Blocked++
		} else if t.Freezes {
			r.Dials.Freeze++
		}
	}
}

// writeChoices tells how well the clients chose their relays.
func (s Summary) writeChoices(w io.Writer) {
	d := s.Dials
	percent := func(n int) float64 { return 100 * float64(n) / float64(max(d.Later, 1)) }
	fmt.Fprintf(w, "Of %d dials after a client's first, %.1f%% went to a relay that freezes on its network, and %.1f%% to one that is blocked there.\n",
		d.Later, percent(d.Freeze), percent(d.Blocked))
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
