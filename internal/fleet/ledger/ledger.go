// Package ledger holds the latest signed record of each key, in memory and on
// disk, and summarises them so that two holders can find what differs.
//
// Records only ever replace older ones and carry their own signatures, so they
// can arrive in any order, any number of times, from anyone.
package ledger

import (
	"cmp"
	"crypto/sha256"
	"encoding/binary"
	"maps"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// Buckets is how many parts a ledger is compared in. One new record among
// 100,000 then costs two holders some 40 KB to find.
const Buckets = 256

// Digests holds, for each bucket, the XOR of its records' hashes.
type Digests [Buckets]uint64

// Sum summarises a whole ledger.
func (d *Digests) Sum() (sum uint64) {
	for _, bucket := range d {
		sum ^= bucket
	}
	return sum
}

// A Ledger is safe for concurrent use. Look-ups never wait for the disk.
type Ledger struct {
	authority fleet.PublicKey
	disk      *disk // nil for a ledger in memory only

	mu      sync.RWMutex
	buckets [Buckets]map[fleet.RecordKey]*fleet.Record
	digests Digests                           // of buckets
	nodes   map[fleet.NodeID]*fleet.Record    // the exits and relays in buckets
	arrived map[fleet.NodeID]time.Time        // when Add last took in each relay's record
	revoked map[fleet.AccountID]struct{}      // every account that a record in buckets revokes
	amended map[fleet.AccountID]*fleet.Record // each account's latest amendment
}

// New returns a ledger in memory that holds records, which the caller vouches for.
func New(authority fleet.PublicKey, records []*fleet.Record) *Ledger {
	l := &Ledger{authority: authority, nodes: map[fleet.NodeID]*fleet.Record{}, revoked: map[fleet.AccountID]struct{}{}}
	l.arrived, l.amended = map[fleet.NodeID]time.Time{}, map[fleet.AccountID]*fleet.Record{}
	for i := range l.buckets {
		l.buckets[i] = map[fleet.RecordKey]*fleet.Record{}
	}
	l.insert(records)
	return l
}

// Add takes in those of the signed records that are news, and returns them. It
// stops at the first that the authority did not sign, keeping those before it.
func (l *Ledger) Add(signed ...[]byte) (added []*fleet.Record, err error) {
	for _, s := range signed {
		var r *fleet.Record
		if r, err = fleet.ParseRecord(s); err != nil {
			break
		}
		// Most are known already, and a signature costs 100 times the look-up.
		if !r.Supersedes(l.get(r.Key())) {
			continue
		}
		if r, err = l.authority.VerifyRecord(s); err != nil {
			break
		}
		added = append(added, r)
	}
	l.noteArrival(added) // first, as they are in effect while the disk is waited for
	return l.commit(added), err
}

func (l *Ledger) noteArrival(records []*fleet.Record) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, r := range records {
		if r.Relay != nil {
			l.arrived[r.Relay.ID] = time.Now()
		}
	}
}

// Displace puts a verified record in the place of a later one, of another node that was given the same id.
// The disk may keep that one too, so it does not last beyond the process. Nothing undoes a retirement.
func (l *Ledger) Displace(r *fleet.Record) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	id := fleet.NodeID(r.Key().ID)
	held := l.nodes[id]
	if held == nil || held.State == fleet.Retired || held.MayBeOfOneNode(r) {
		return false
	}
	b := bucketOf(held.Key())
	l.digests[b] ^= Digest(held)
	delete(l.buckets[b], held.Key())
	l.nodes[id] = l.buckets[b][r.Key()] // if the two have different roles
	l.insertLocked(r)
	return true
}

// Arrived returns when Add last took in a record of a relay, or zero.
func (l *Ledger) Arrived(relay fleet.NodeID) time.Time {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.arrived[relay]
}

func (l *Ledger) insert(records []*fleet.Record) (added []*fleet.Record) {
	for _, r := range records {
		if l.insertOne(r) {
			added = append(added, r)
		}
	}
	return added
}

func (l *Ledger) insertOne(r *fleet.Record) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.insertLocked(r)
}

func (l *Ledger) insertLocked(r *fleet.Record) bool {
	key := r.Key()
	b := bucketOf(key)
	old := l.buckets[b][key]
	if !r.Supersedes(old) {
		return false
	}
	if old != nil {
		l.digests[b] ^= Digest(old)
	}
	l.digests[b] ^= Digest(r)
	l.buckets[b][key] = r
	// An id has two keys if a restored folder gave it out again, in the other role.
	if id := fleet.NodeID(key.ID); (r.Exit != nil || r.Relay != nil) && r.Supersedes(l.nodes[id]) {
		l.nodes[id] = r
	}
	for _, id := range r.Revoked {
		l.revoked[id] = struct{}{}
	}
	if r.Amended != nil {
		for _, id := range r.Amended.Accounts {
			if r.Supersedes(l.amended[id]) {
				l.amended[id] = r
			}
		}
	}
	return true
}

// bucketOf is Fibonacci hashing, since ids count up and revisions are coarse.
func bucketOf(key fleet.RecordKey) int { return int(key.ID * 0x9e3779b97f4a7c15 >> 56) }

// Digest summarises records, in any order.
func Digest(records ...*fleet.Record) (digest uint64) {
	for _, r := range records {
		sum := sha256.Sum256(r.Signed)
		digest ^= binary.BigEndian.Uint64(sum[:])
	}
	return digest
}

func (l *Ledger) get(key fleet.RecordKey) *fleet.Record {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.buckets[bucketOf(key)][key]
}

// Node returns the record of an exit or relay, or nil.
func (l *Ledger) Node(id fleet.NodeID) *fleet.Record {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return l.nodes[id]
}

// Nodes returns the records of all exits and relays, retired ones too, by id.
func (l *Ledger) Nodes() []*fleet.Record {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.SortedFunc(maps.Values(l.nodes), func(a, b *fleet.Record) int {
		return cmp.Compare(a.Key().ID, b.Key().ID)
	})
}

// ExitRecords returns the records of all exits, retired ones too, by id.
func (l *Ledger) ExitRecords() []*fleet.Record {
	return slices.DeleteFunc(l.Nodes(), func(r *fleet.Record) bool { return r.Exit == nil })
}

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

// Revoked reports whether an account is revoked.
func (l *Ledger) Revoked(id fleet.AccountID) bool {
	l.mu.RLock()
	defer l.mu.RUnlock()
	_, revoked := l.revoked[id]
	return revoked
}

// Terms returns an account as last amended, given its token's terms.
func (l *Ledger) Terms(a fleet.Account) fleet.Account {
	l.mu.RLock()
	defer l.mu.RUnlock()
	if r := l.amended[a.ID]; r != nil {
		return r.Amended.For(a.ID)
	}
	return a
}

// NumRevoked returns how many accounts are revoked.
func (l *Ledger) NumRevoked() int {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return len(l.revoked)
}

// Enrolments returns the records of enrolled accounts, in no order.
func (l *Ledger) Enrolments() []*fleet.Record {
	return slices.DeleteFunc(l.all(), func(r *fleet.Record) bool { return r.Enrolled == nil })
}

// Digests returns the summary of each bucket.
func (l *Ledger) Digests() *Digests {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return new(l.digests)
}

// Bucket returns the records in bucket b, from 0 to Buckets-1.
func (l *Ledger) Bucket(b int) []*fleet.Record {
	l.mu.RLock()
	defer l.mu.RUnlock()
	return slices.Collect(maps.Values(l.buckets[b]))
}

func (l *Ledger) all() (records []*fleet.Record) {
	for b := range Buckets {
		records = append(records, l.Bucket(b)...)
	}
	return records
}
