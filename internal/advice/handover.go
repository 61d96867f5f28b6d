package advice

import (
	"encoding/json"
	"math"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// What a Board or a Tally knows goes to the node's next process as JSON. Each of these
// types is an array of its fields, to which a later release may only append.

func (s *voters) fields() []any { return []any{&s.present, &s.past} }
func (p *panel) fields() []any  { return []any{&p.all, &p.jurors} }

func (p *posting) fields() []any {
	return []any{&p.at, &p.load, &p.standing, &p.silent, &p.reports, &p.agree, &p.disagree, &p.doubted, &p.settled, &p.back, &p.excused}
}

func (c *cell) fields() []any {
	return []any{&c.trials, &c.trialsAged, &c.streak, &c.complaints, &c.complaintsAged, &c.blockedAt, &c.blockedUntil, &c.lostOne, &c.contrasts, &c.singledOut, &c.excused, &c.heardAt}
}

func (w *witness) fields() []any {
	return []any{
		&w.network, &w.exit, &w.voter, &w.juror, &w.joinedAt, &w.bytes, &w.exchanged, &w.spentAt, &w.heardAt,
		&w.outlived, &w.claimed, &w.counted, &w.blamed,
	}
}

func (s *start) fields() []any {
	return []any{&s.restarted, &s.unsure, &s.freshUntil, &s.triedBy, &s.port.joined, &s.port.onTrial, &s.port.trialEnds, &s.port.heardAt, &s.port.closed}
}

func (e *evidence) fields() []any { return []any{&e.cells, &e.voted, &e.exit} }

func unmarshalFields(p []byte, fields []any) error { return json.Unmarshal(p, &fields) }

func (s *voters) MarshalJSON() ([]byte, error)   { return json.Marshal(s.fields()) }
func (p *panel) MarshalJSON() ([]byte, error)    { return json.Marshal(p.fields()) }
func (p *posting) MarshalJSON() ([]byte, error)  { return json.Marshal(p.fields()) }
func (s *start) MarshalJSON() ([]byte, error)    { return json.Marshal(s.fields()) }
func (c *cell) MarshalJSON() ([]byte, error)     { return json.Marshal(c.fields()) }
func (w *witness) MarshalJSON() ([]byte, error)  { return json.Marshal(w.fields()) }
func (e *evidence) MarshalJSON() ([]byte, error) { return json.Marshal(e.fields()) }

func (s *voters) UnmarshalJSON(b []byte) error   { return unmarshalFields(b, s.fields()) }
func (p *panel) UnmarshalJSON(b []byte) error    { return unmarshalFields(b, p.fields()) }
func (p *posting) UnmarshalJSON(b []byte) error  { return unmarshalFields(b, p.fields()) }
func (s *start) UnmarshalJSON(b []byte) error    { return unmarshalFields(b, s.fields()) }
func (c *cell) UnmarshalJSON(b []byte) error     { return unmarshalFields(b, c.fields()) }
func (w *witness) UnmarshalJSON(b []byte) error  { return unmarshalFields(b, w.fields()) }
func (e *evidence) UnmarshalJSON(b []byte) error { return unmarshalFields(b, e.fields()) }

// copies returns a map that shares no value with m.
func copies[K comparable, V any](m map[K]*V) map[K]*V {
	c := make(map[K]*V, len(m))
	for k, v := range m {
		c[k] = new(*v)
	}
	return c
}

// Postings is a copy of a Board. Its JSON lacks the findings, which relays repeat without end.
type Postings struct {
	Ticks  int                 `json:"ticks"`
	Relays map[uint16]*posting `json:"relays"`
}

// Snapshot returns what the exit's next process is to Inherit.
func (b *Board) Snapshot() *Postings {
	b.mu.RLock()
	defer b.mu.RUnlock()
	return &Postings{b.ticks, copies(b.relays)}
}

// Inherit replaces all that the Board has, unless p is nil.
func (b *Board) Inherit(p *Postings) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if p != nil {
		b.ticks, b.relays = p.Ticks, p.Relays
	}
}

// TallySnapshot is a copy of a Tally.
type TallySnapshot struct {
	At       Tag                     `json:"at"`
	Now      time.Duration           `json:"now_ns"`
	Burned   bool                    `json:"burned"`
	Carriers map[carrier.ID]*witness `json:"carriers"`
	Networks map[Network]*evidence   `json:"networks"`
	Start    *start                  `json:"start"`
}

// Snapshot returns what the relay's next process is to Inherit.
func (t *Tally) Snapshot(now time.Duration) *TallySnapshot {
	return &TallySnapshot{t.at, now, t.burned, copies(t.carriers), copies(t.networks), new(t.start)}
}

// Inherit follows the Accepted of each carrier that the last process had. It reports
// whether old is about this address, and if so the time is old.Now from then on.
func (t *Tally) Inherit(old *TallySnapshot) bool {
	if old.At != t.at {
		return false
	}
	for id, w := range t.carriers {
		if known := old.Carriers[id]; known != nil && known.exit != 0 {
			known.stirred, t.carriers[id] = w.stirred, known
		} else {
			w.joinedAt, w.heardAt = old.Now, old.Now
		}
	}
	for n, e := range old.Networks {
		t.cell(e.voted, e.exit, n, carrier.QUIC)
		t.networks[n].cells = e.cells
	}
	t.burned, t.start.unsure = old.Burned, false
	if old.Start != nil {
		t.start = *old.Start
	}
	return true
}

// unnamed stands for the exit of a carrier that joined before the Tally knew of it.
const unnamed = math.MaxUint16

// Adopt counts an inherited carrier as one user's that has worked, unless more is known
// of it. Exits name a carrier only as it joins, and a TallySnapshot may never come.
func (t *Tally) Adopt(id carrier.ID) {
	if w := t.carriers[id]; w != nil && w.exit == 0 {
		w.exit, w.voter, w.outlived, w.counted = unnamed, Voter(id>>1), true, true
		t.start.unsure = false
	}
}
