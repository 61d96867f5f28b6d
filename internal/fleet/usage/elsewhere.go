package usage

import (
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// A quota is for the whole fleet, and must hold though the exit that counted is down.
// So on each visit an exit learns from its peer:
//
//   - the peer's own counts for the accounts that it watches itself;
//   - those for the accounts of which it is a keeper, and now and then for the idle ones too (kept.go);
//   - every count for an account that the peer has found spent, so that no exit lets that in afresh;
//   - what the peer has had from exits that are now silent, for the accounts that it watches.
//
// An exit passes on only what it had at first hand, so a seized one's word can always be dropped.
// What it is given back of its own counts is kept apart for the same reason (regained.go).

const (
	// keepers is how many exits keep each account's counts, whether or not they serve it.
	keepers = 3
	// An account is watched this long after its last session, which is several rounds of visits.
	linger = time.Minute
	// maxUnasked bounds the counts that one exit can make another keep.
	maxUnasked = 1 << 18
	maxCount   = 1 << 52 // so that no sum wraps
)

// A watch is an account that has a quota and has lately had a session here.
type watch struct {
	quota uint64
	until time.Time
	spent bool
}

// A count is one other exit's bytes for one account.
type count struct {
	exit, teller fleet.NodeID
	// current says that own was heard since this exit last learned of a retirement.
	current bool
	// own is the exit's last word, and hearsay a higher one that teller had from it.
	own, hearsay uint64
}

// elsewhere is what other exits have counted in one month.
type elsewhere struct {
	month    int
	counts   map[fleet.AccountID][]count
	added    map[fleet.NodeID]int  // how many of those each exit has caused
	doubted  map[fleet.NodeID]bool // has each exit of which some count may not be current
	unsaved  bool
	regained bool // some of the counts are this exit's
}

func (w *elsewhere) at(now time.Time) *elsewhere {
	if month := monthOf(now); w.month != month {
		*w = elsewhere{month, map[fleet.AccountID][]count{}, map[fleet.NodeID]int{}, map[fleet.NodeID]bool{}, len(w.counts) > 0, false}
	}
	return w
}

// set takes teller's word for an exit's count.
func (w *elsewhere) set(teller, exit fleet.NodeID, id fleet.AccountID, bytes uint64, current bool) {
	c := w.find(exit, id)
	if exit == here {
		c, w.regained = w.givenBack(teller, id), true
	}
	if c == nil && bytes == 0 {
		return
	} else if c == nil {
		w.counts[id] = append(w.counts[id], count{exit: exit})
		w.added[teller]++
		c = &w.counts[id][len(w.counts[id])-1]
	}
	was, bytes := *c, min(bytes, maxCount)
	if teller == exit {
		*c = count{exit: exit, current: current, own: bytes}
	} else if bytes > max(c.own, c.hearsay) {
		c.teller, c.hearsay = teller, bytes
	}
	if !c.current && c.own > 0 {
		w.doubted[exit] = true
	}
	w.unsaved = w.unsaved || *c != was
}

func (w *elsewhere) find(exit fleet.NodeID, id fleet.AccountID) *count {
	if i := slices.IndexFunc(w.counts[id], func(c count) bool { return c.exit == exit }); i >= 0 {
		return &w.counts[id][i]
	}
	return nil
}

// A Report is entries by the exit that counted them. Of another exit's, only Month is known.
type Report map[fleet.NodeID]Packed

func (r Report) add(now time.Time, exit fleet.NodeID, id fleet.AccountID, bytes uint64) {
	if bytes > 0 {
		r[exit] = r[exit].with(Entry{Account: id, Month: bytes, hour: hourOf(now)})
	}
}

// A Keeper is an exit that comes at Place among so many Exits, which says whose counts it keeps.
type Keeper struct {
	Place uint64 `json:"place"`
	Exits uint64 `json:"exits"`
}

// A Query is what one exit asks of another on a visit.
type Query struct {
	Keeper
	// The caller cannot ask the Silent exits themselves about these Accounts.
	Silent   []fleet.NodeID    `json:"silent,omitempty"`
	Accounts []fleet.AccountID `json:"accounts,omitempty"`
}

func (k Keeper) keeps(id fleet.AccountID) bool {
	return (uint64(id)%max(k.Exits, 1)+k.Place)%max(k.Exits, 1) < keepers
}

// Watch has other exits asked and told about an account, if it has a quota.
func (m *Meter) Watch(now time.Time, a fleet.Account) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.watchLocked(now, a)
}

func (m *Meter) watchLocked(now time.Time, a fleet.Account) {
	if m.limited.note(a.ID, a.QuotaMB > 0); a.QuotaMB == 0 {
		delete(m.watched, a.ID)
		return
	}
	if m.watched == nil {
		m.watched = map[fleet.AccountID]watch{}
	}
	w := watch{a.Quota(), now.Add(linger), m.usedLocked(now, a.ID) >= a.Quota()}
	m.urgent = m.urgent || w.spent && !m.watched[a.ID].spent
	m.watched[a.ID] = w
}

// Watched returns the accounts about which other exits should be asked.
func (m *Meter) Watched(now time.Time) []fleet.AccountID {
	m.mu.Lock()
	defer m.mu.Unlock()
	maps.DeleteFunc(m.watched, func(_ fleet.AccountID, w watch) bool { return now.After(w.until) })
	return slices.Collect(maps.Keys(m.watched))
}

// HasQuotas reports whether Answer could have anything to tell.
func (m *Meter) HasQuotas() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return len(m.watched)+len(m.elsewhere.counts) > 0
}

// Answer answers a Query as the exit self.
func (m *Meter) Answer(now time.Time, self fleet.NodeID, q *Query) Report {
	m.mu.Lock()
	defer m.mu.Unlock()
	r, counts := Report{}, m.elsewhere.at(now).counts
	for id, w := range m.watched {
		spent := m.usedLocked(now, id) >= w.quota
		if spent || q.keeps(id) {
			r.add(now, self, id, m.ownLocked(now, id).Month)
		}
		for _, c := range counts[id] {
			if spent {
				r.add(now, c.exit, id, c.own)
			}
		}
	}
	for _, id := range q.Accounts {
		for _, c := range counts[id] {
			if slices.Contains(q.Silent, c.exit) {
				r.add(now, c.exit, id, c.own)
			}
		}
	}
	return r
}

// Hear takes in what an exit Selected for the accounts that it was asked about.
func (m *Meter) Hear(now time.Time, exit fleet.NodeID, asked []fleet.AccountID, answer Packed) {
	bytes := map[fleet.AccountID]uint64{}
	for e := range answer.Entries {
		bytes[e.Account] = e.at(now).Month
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.elsewhere.at(now)
	for _, id := range asked {
		w.set(exit, exit, id, bytes[id], true)
	}
}

// HearReport takes in teller's Answer, which must be of other exits that are in service.
func (m *Meter) HearReport(now time.Time, teller fleet.NodeID, r Report) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w := m.elsewhere.at(now)
	for exit, p := range r {
		for e := range p.Entries {
			if _, asked := m.watched[e.Account]; e.at(now).Month > 0 && (asked || w.added[teller] < maxUnasked) {
				w.set(teller, exit, e.Account, e.Month, true)
			}
		}
	}
}

// Disregard drops what an exit has said. A seized one may have made it up.
func (m *Meter) Disregard(exit fleet.NodeID) {
	m.mu.Lock()
	defer m.mu.Unlock()
	w, news := &m.elsewhere, !slices.Contains(m.retired, exit)
	if news {
		m.retired, w.unsaved = append(m.retired, exit), true
	}
	for id, counts := range w.counts {
		for i, c := range counts {
			if news {
				counts[i].current, w.doubted[c.exit] = false, true
			}
			if c.teller == exit {
				counts[i].teller, counts[i].hearsay, w.unsaved = 0, 0, true
			}
		}
		kept := slices.DeleteFunc(counts, func(c count) bool { return c.exit == exit || c.own+c.hearsay == 0 })
		if w.counts[id], w.unsaved = kept, w.unsaved || len(kept) < len(counts); len(kept) == 0 {
			delete(w.counts, id)
		}
	}
}
