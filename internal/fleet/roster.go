package fleet

import (
	"cmp"
	"crypto/hmac"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	// RelaysPerAccount is how many active relays an account is told of.
	RelaysPerAccount = 12
	// If fewer than WorkingRelays of those work on its network, it is told of the
	// next in rank until that many do, and beyond usualRelays only until leastWorking
	// do. MaxRelays ends its ranking, and so is all that it can ever learn, whatever
	// it claims and wherever it goes.
	WorkingRelays, leastWorking = 6, 3
	usualRelays, MaxRelays      = 18, 24
	// ExitsPerInvite is how many exits an invite names.
	ExitsPerInvite = 3
)

// A Roster assigns nodes to accounts by keyed rendezvous hashing. The choice
// depends on nothing but the key, the account and the nodes' ids, so the
// authority and every exit agree on it, a relay keeps its accounts when its
// address changes, and adding or retiring a relay changes at most one entry of
// an account's list. A Roster never changes and is safe to share.
type Roster struct {
	key     [32]byte
	exits   []candidate
	relays  map[string][]candidate // active ones, by pool
	retired map[string][]candidate // by pool, the latest first
	inner   map[string]InnerRelays // by the pool of their hop

	retiredByTag map[relayTag]*Record
	retiredExits []*Record // by id; at most MaxRetired
}

type candidate struct {
	record *Record
	weight uint64 // a keyed hash of the node's id, or its score for one account
}

// NewRoster arranges the current records of a network's nodes.
func NewRoster(key [32]byte, records []*Record) *Roster {
	ro := &Roster{key: key, relays: map[string][]candidate{}, retired: map[string][]candidate{}, inner: map[string]InnerRelays{}, retiredByTag: map[relayTag]*Record{}}
	for _, r := range records {
		c := candidate{r, ro.hash('n', r.Key().ID)}
		switch {
		case r.Exit != nil && r.State == Active:
			ro.exits = append(ro.exits, c)
		case r.Exit != nil && r.State == Retired:
			ro.retiredExits = append(ro.retiredExits, r)
		case r.Relay != nil && r.State == Retired:
			ro.retired[r.Pool], ro.retiredByTag[r.Relay.tag()] = append(ro.retired[r.Pool], c), r
		case r.Relay != nil:
			ro.relays[r.Pool] = append(ro.relays[r.Pool], c)
			ro.noteInner(r.Relay)
		}
	}
	for _, pool := range ro.retired {
		slices.SortFunc(pool, func(a, b candidate) int { return cmp.Compare(b.record.Revision, a.record.Revision) })
	}
	slices.SortFunc(ro.retiredExits, func(a, b *Record) int { return cmp.Compare(a.Exit.ID, b.Exit.ID) })
	ro.retiredExits = ro.retiredExits[max(0, len(ro.retiredExits)-MaxRetired):]
	return ro
}

// Relays returns the account's active relays, best ranked first, and the
// retired ones that it would have had otherwise, so that it can forget them.
// Neither list is longer than RelaysPerAccount.
func (ro *Roster) Relays(a Account) (active, retired []*Record) {
	r := ro.Rank(a)
	return r.Ranked[:min(len(r.Ranked), RelaysPerAccount)], r.Retired
}

// Rank returns what Relays does, and the account's substitutes.
func (ro *Roster) Rank(a Account) Ranking {
	r := Ranking{Inner: ro.inner[a.Pool], seed: ro.hash('a', uint64(a.ID)), allRetired: ro.retiredByTag, retiredPool: ro.retired[a.Pool]}
	return r.among(ro.relays[a.Pool])
}

// among returns the ranking that the account has if its pool's active relays are these.
func (r Ranking) among(pool []candidate) Ranking {
	chosen := best(pool, r.seed, MaxRelays)
	var threshold uint64
	if len(chosen) >= RelaysPerAccount {
		threshold = chosen[RelaysPerAccount-1].weight
	}
	r.pool, r.Ranked, r.Retired = pool, recordsOf(chosen), nil
	for _, c := range r.retiredPool {
		if len(r.Retired) < RelaysPerAccount && score(r.seed, c.weight) >= threshold {
			r.Retired = append(r.Retired, c.record)
		}
	}
	return r
}

// Exits returns the exits for an account's invite, so that first sessions
// spread over the fleet.
func (ro *Roster) Exits(a Account) []*Record {
	return recordsOf(best(ro.exits, ro.hash('a', uint64(a.ID)), ExitsPerInvite))
}

func (ro *Roster) hash(domain byte, id uint64) uint64 {
	mac := hmac.New(sha256.New, ro.key[:])
	mac.Write(binary.BigEndian.AppendUint64([]byte{domain}, id))
	return binary.BigEndian.Uint64(mac.Sum(nil))
}

// score mixes two secret hashes with SplitMix64's finaliser. An HMAC for each
// pair would make 600 million of them for 1.5 million accounts and 400 relays.
func score(account, node uint64) uint64 {
	x := account ^ node
	x = (x ^ x>>30) * 0xbf58476d1ce4e5b9
	x = (x ^ x>>27) * 0x94d049bb133111eb
	return x ^ x>>31
}

// best returns the n candidates that score highest, with their scores as weights.
func best(all []candidate, seed uint64, n int) []candidate {
	top := make([]candidate, 0, n+1)
	for _, c := range all {
		c.weight = score(seed, c.weight)
		at := len(top)
		for at > 0 && top[at-1].weight < c.weight {
			at--
		}
		if at < n {
			top = slices.Insert(top, at, c)
			top = top[:min(len(top), n)]
		}
	}
	return top
}

func recordsOf(chosen []candidate) []*Record {
	records := make([]*Record, len(chosen))
	for i, c := range chosen {
		records[i] = c.record
	}
	return records
}
