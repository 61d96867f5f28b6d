// Package watch surveys the whole fleet for the accounts service, and keeps a history of its load.
// The panel and Prometheus read the last survey, so no number of readers adds to the exits' work.
package watch

import (
	"context"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/operator"
)

// Every is how often the fleet is surveyed, unless its nodes change sooner.
const Every = 10 * time.Second

// A Watcher is safe for concurrent use.
type Watcher struct {
	mandate    *authority.Mandate
	nodes      *ledger.Ledger
	surveyed   chan struct{} // closed after the first survey
	keyExpires time.Time     // zero for the root key

	mu      sync.Mutex
	survey  operator.Survey
	history history
}

// New returns a Watcher of the nodes that a ledger has at each time. It does nothing until Run.
func New(m *authority.Mandate, nodes *ledger.Ledger) *Watcher {
	w := &Watcher{mandate: m, nodes: nodes, surveyed: make(chan struct{})}
	if grant := m.Registrar.DB().Grant; grant != nil {
		w.keyExpires = grant.Expires
	}
	return w
}

// Run works until ctx ends.
func (w *Watcher) Run(ctx context.Context) {
	var records []*fleet.Record
	var names map[fleet.NodeID]string
	var due time.Time
	announce := sync.OnceFunc(func() { close(w.surveyed) })
	for ctxtime.Sleep(ctx, time.Second) {
		latest := w.nodes.Nodes()
		if slices.Equal(latest, records) && time.Now().Before(due) {
			continue
		}
		records, due = latest, time.Now().Add(Every)
		if read, err := w.mandate.NodeNames(); err == nil || names == nil { // without its database, it keeps the last
			names = read
		}
		survey := operator.Over(w.mandate.Identity, records, names).Survey(ctx)
		w.mu.Lock()
		w.survey = survey
		w.history.add(survey)
		w.mu.Unlock()
		announce()
	}
}

// A View is the last survey, and the load before it.
type View struct {
	operator.Survey
	Notes []string `json:"notes"`
	Load  []Point  `json:"load"`
	// Present is the load at the last survey, or nil if no exit answered that.
	Present *Point `json:"present"`
	// Recent has each node's bits a second at the last few surveys.
	Recent map[fleet.NodeID][]int64 `json:"recent"`
}

// View returns one whose Load goes back for span. After a start, it waits for the first survey.
func (w *Watcher) View(ctx context.Context, span time.Duration) (View, error) {
	select {
	case <-w.surveyed:
	case <-ctx.Done():
		return View{}, ctx.Err()
	}
	w.mu.Lock()
	defer w.mu.Unlock()
	notes := append([]string{}, w.survey.Notes()...)
	return View{w.survey, notes, w.history.within(w.survey.Time, span), w.history.present, w.history.recent}, nil
}
