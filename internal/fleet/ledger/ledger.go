// Package ledger is a node's copy of the signed log: the state of every account and
// node in memory, and on disk the live entries, from which it can be rebuilt and passed on.
// Package entry has the rules. A relay's ledger has only the exits and the relay itself.
//
// Beside the log it holds the records that nodes bring of themselves, until the log has them
// too. Entries and claims are both items, which carry their own signatures, so they can arrive
// in any order, any number of times, from anyone.
package ledger

import (
	"cmp"
	"iter"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// A Ledger is safe for concurrent use. Look-ups never wait for the disk, or for more than one entry to be applied.
type Ledger struct {
	authority fleet.PublicKey
	shelf     *Shelf

	mu      sync.RWMutex
	tables  [256]*table
	entries map[entry.Ref]*held
	lastRef entry.Ref
	head    entry.Header
	sum     entry.ID // of the entries
	revoked int
	names   fleet.NameList
	claims  map[slot]*claimed
	ofExits map[slot]*claimed // the few of those that are read for every relay's call
	seized  map[fleet.NodeID]bool
	arrived map[fleet.NodeID]time.Time // when Add last took in each relay's record

	items   entry.Set[item] // the entries that are not lost, and the claims that the log lacks
	lost    map[entry.ID]*held
	changes uint64 // counts those to what relays should carry
	dropped [2]map[entry.ID]bool

	// carried is chosen from the items without holding up look-ups.
	carried struct {
		sync.Mutex
		set    *entry.Set[item]
		asOf   uint64 // of changes
		newest uint64 // the latest stamp among its entries
	}
}

// held is a live entry.
type held struct {
	entry.Header
	size  int
	class entry.Class
	rows  int // that no other entry covers
}

// claimed is the claim that holds a slot.
type claimed struct {
	Claim
	inLog bool     // this very record is
	id    entry.ID // as an item
}

// An item is one of the two.
type item struct {
	entry *held
	claim *claimed
}

// New returns a ledger in memory that holds records, which the caller vouches for.
func New(authority fleet.PublicKey, records []*fleet.Record) *Ledger {
	l := newLedger(authority, NewShelf("", nil))
	for _, r := range records {
		l.claim(ClaimOf(r, [32]byte{}), false, new(News))
	}
	return l
}

func newLedger(authority fleet.PublicKey, shelf *Shelf) *Ledger {
	return &Ledger{
		authority: authority, shelf: shelf, entries: map[entry.Ref]*held{}, lost: map[entry.ID]*held{},
		claims: map[slot]*claimed{}, ofExits: map[slot]*claimed{},
		seized: map[fleet.NodeID]bool{}, arrived: map[fleet.NodeID]time.Time{}, dropped: [2]map[entry.ID]bool{{}, {}},
	}
}

// Claim returns that which holds an id. Its Record is nil if there is none.
func (l *Ledger) Claim(id fleet.NodeID) Claim { return l.get(slot{id: id}) }

// SettingsClaim is Claim for a node's settings.
func (l *Ledger) SettingsClaim(id fleet.NodeID) Claim { return l.get(slot{id, true}) }

func (l *Ledger) get(s slot) Claim {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if c := l.claims[s]; c != nil {
		return c.Claim
	}
	return Claim{}
}

// Node returns the record of an exit or relay, or nil.
func (l *Ledger) Node(id fleet.NodeID) *fleet.Record { return l.Claim(id).Record }

// Settings returns the record of a node's settings, or nil.
func (l *Ledger) Settings(id fleet.NodeID) *fleet.Record { return l.SettingsClaim(id).Record }

func (l *Ledger) claimsOf(among map[slot]*claimed, wanted func(*fleet.Record) bool) (claims []Claim) {
	l.mu.RLock()
	for _, c := range among {
		if wanted(c.Record) {
			claims = append(claims, c.Claim)
		}
	}
	l.mu.RUnlock()
	slices.SortFunc(claims, func(a, b Claim) int { return cmp.Compare(a.Key().ID, b.Key().ID) })
	return claims
}

func recordsOf(claims []Claim) (records []*fleet.Record) {
	for _, c := range claims {
		records = append(records, c.Record)
	}
	return records
}

// Nodes returns the records of all exits and relays, retired ones too, by id.
func (l *Ledger) Nodes() []*fleet.Record {
	return recordsOf(l.claimsOf(l.claims, func(r *fleet.Record) bool { return r.Settings == nil }))
}

// AllSettings returns the record of each node's settings, retired nodes' too, by id.
func (l *Ledger) AllSettings() []*fleet.Record {
	return recordsOf(l.claimsOf(l.claims, func(r *fleet.Record) bool { return r.Settings != nil }))
}

// ExitClaims returns the claims of all exits, retired ones too, by id.
func (l *Ledger) ExitClaims() []Claim {
	return l.claimsOf(l.ofExits, func(r *fleet.Record) bool { return r.Exit != nil })
}

// ExitSettings returns the claims of their settings.
func (l *Ledger) ExitSettings() []Claim {
	return l.claimsOf(l.ofExits, func(r *fleet.Record) bool { return r.Settings != nil })
}

// ExitRecords returns their records.
func (l *Ledger) ExitRecords() []*fleet.Record { return recordsOf(l.ExitClaims()) }

// Exits returns the exits that are not retired, by id.
func (l *Ledger) Exits() (exits []fleet.Exit) {
	for _, r := range l.ExitRecords() {
		if r.State != fleet.Retired {
			exits = append(exits, *r.Exit)
		}
	}
	return exits
}

// Retired reports whether a node is known to be retired.
func (l *Ledger) Retired(id fleet.NodeID) bool {
	r := l.Node(id)
	return r != nil && r.State == fleet.Retired
}

// Seized reports whether the operator has said that a retired node's keys are in the wrong hands.
func (l *Ledger) Seized(id fleet.NodeID) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.seized[id]
}

// Arrived returns when Add last took in a record of a relay, or zero.
func (l *Ledger) Arrived(relay fleet.NodeID) time.Time {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.arrived[relay]
}

// Revoked reports whether an account is revoked.
func (l *Ledger) Revoked(id fleet.AccountID) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.tables[entry.Accounts].get(uint64(id)).Has(entry.Revoked)
}

// Terms returns an account as last amended, given its token's terms.
func (l *Ledger) Terms(a fleet.Account) fleet.Account {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.tables[entry.Accounts].get(uint64(a.ID)).TermsFor(a)
}

// KeyRevoked reports whether a delegated key is revoked.
func (l *Ledger) KeyRevoked(number uint16) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.tables[entry.Keys].get(uint64(number)).Has(entry.Revoked)
}

// NumRevoked returns how many accounts are revoked.
func (l *Ledger) NumRevoked() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.revoked
}

// Size returns about how much memory the rows and the entries' headers take.
func (l *Ledger) Size() int64 {
	const entryCost = 256
	l.mu.RLock()
	defer l.mu.RUnlock()
	size := int64(len(l.entries)) * entryCost
	for _, t := range l.tables {
		if t != nil {
			size += t.size
		}
	}
	return size
}

// Accounts yields every account that has been issued, on its present terms, and whether it is revoked. The order
// differs each time. The ledger may change meanwhile.
func (l *Ledger) Accounts() iter.Seq2[fleet.Account, bool] {
	type state struct {
		fleet.Account
		revoked bool
	}
	return func(yield func(fleet.Account, bool) bool) {
		l.mu.RLock()
		t := l.tables[entry.Accounts]
		l.mu.RUnlock()
		if t == nil {
			return
		}
		var some []state
		for _, shard := range rand.Perm(len(t.shards)) {
			l.mu.RLock()
			t.each(shard, func(key uint64, cells entry.Cells) {
				if cells.Has(entry.Name) {
					some = append(some, state{cells.Apply(fleet.Account{ID: fleet.AccountID(key)}, 0), cells.Has(entry.Revoked)})
				}
			})
			l.mu.RUnlock()
			for _, s := range some {
				if !yield(s.Account, s.revoked) {
					return
				}
			}
			some = some[:0]
		}
	}
}

// Head returns the id of the newest entry.
func (l *Ledger) Head() entry.ID {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.head.ID
}

// A Summary is how a copy of the log stands.
type Summary struct {
	Sum  entry.ID `json:"sum"`  // of the live entries
	Head uint64   `json:"head"` // the stamp of the newest
	// Whole says that the entries are just those that the newest was signed beside. If not,
	// some are missing, or two copies of the folder have signed unaware of each other.
	Whole bool `json:"whole"`
	// Unlogged counts the nodes' records that the authority has signed and the log lacks.
	Unlogged int `json:"unlogged"`
}

// Summary returns the ledger's.
func (l *Ledger) Summary() Summary {
	l.mu.RLock()
	defer l.mu.RUnlock()
	s := Summary{Sum: l.sum, Head: l.head.Stamp, Whole: l.head.Heads(l.sum)}
	for _, c := range l.claims {
		if !c.inLog && c.Moves == 0 && c.Settings == nil {
			s.Unlogged++
		}
	}
	return s
}
