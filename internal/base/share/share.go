// Package share divides a node's limited resources fairly among the parties
// that use them: strangers, accounts, relays or exits.
//
// A [Table] holds things that can be taken back, and evicts from its largest
// holder. A [Quota] counts things that cannot, and refuses a holder before it
// has them all. Each counts its drops, and a [Registry] gathers their reports
// for the operator. All are safe for concurrent use and read no clock.
package share

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"sync"
)

// A Report is the state of one shared resource.
type Report struct {
	Table string `json:"table"`
	Used  int64  `json:"used"`
	Limit int64  `json:"limit"`
	Drops uint64 `json:"drops"` // refusals and evictions since the start

	// Largest holds the most, which is Held. It may be a subscriber's address,
	// so it is named only if it holds an eighth of the limit.
	Largest string `json:"largest,omitempty"`
	Held    int64  `json:"held"`
	// Blamed was the largest holder at the last drop.
	Blamed string `json:"blamed,omitempty"`
}

// Notable reports whether the operator should hear of r unasked.
func (r Report) Notable() bool { return r.Drops > 0 || r.Used > r.Limit/2 }

func (r Report) String() string {
	s := fmt.Sprintf("%s: %d of %d", r.Table, r.Used, r.Limit)
	if r.Largest != "" {
		s += fmt.Sprintf(", %d held by %s", r.Held, r.Largest)
	}
	if r.Drops > 0 {
		s += fmt.Sprintf(", %d dropped", r.Drops)
	}
	if r.Blamed != "" {
		s += ", last because of " + r.Blamed
	}
	return s
}

// A Reporter is a shared resource.
type Reporter interface{ Report() Report }

// A Registry lists the shared resources of one node. The zero value is empty,
// and a nil one ignores what is added.
type Registry struct {
	mu        sync.Mutex
	reporters []Reporter
}

// Add registers resources.
func (r *Registry) Add(reporters ...Reporter) {
	if r == nil {
		return
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	r.reporters = append(r.reporters, reporters...)
}

// Reports returns the state of every resource, by name.
func (r *Registry) Reports() []Report {
	if r == nil {
		return nil
	}
	r.mu.Lock()
	reporters := slices.Clone(r.reporters)
	r.mu.Unlock()
	reports := make([]Report, len(reporters))
	for i, reporter := range reporters {
		reports[i] = reporter.Report()
	}
	slices.SortStableFunc(reports, func(a, b Report) int { return strings.Compare(a.Table, b.Table) })
	return reports
}

// Notable returns the reports of which the operator should hear unasked.
func (r *Registry) Notable() []Report {
	return slices.DeleteFunc(r.Reports(), func(r Report) bool { return !r.Notable() })
}

// Source returns the holder for a stranger at addr: the address itself, or for
// IPv6 the /56 that one subscriber commonly has to itself.
func Source(addr netip.Addr) netip.Prefix {
	addr = addr.Unmap()
	prefix, _ := addr.Prefix(min(addr.BitLen(), 56)) // the length is in range
	return prefix
}
