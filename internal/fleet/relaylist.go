package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// A Ranking is the relays that one account may be told of.
type Ranking struct {
	Ranked  []*Record // active, best first; those after RelaysPerAccount are substitutes
	Retired []*Record
	Short   bool // see Sparing
	// Inner is where a hop's account may go. It is never told those addresses.
	Inner InnerRelays

	seed              uint64 // the account's
	allRetired        map[relayTag]*Record
	pool, retiredPool []candidate
}

// A relayTag names a relay to whoever knows its address. A retired relay of another
// pool is told of only by that, since its successor may have the address now.
type relayTag [8]byte

func (r *Relay) tag() relayTag {
	sum := sha256.Sum256(fmt.Append(nil, r.ID, " ", r.Addr))
	return relayTag(sum[:])
}

// secretTag names a relay to whoever knows its secret, which outlives an address.
func (r *Relay) secretTag() relayTag {
	sum := sha256.Sum256(append(fmt.Append(nil, "secret of ", r.ID, " "), r.Secret[:]...))
	return relayTag(sum[:])
}

// MarshalOthers names a client's relays that a list has left out: all by their addresses, and then by their secrets.
func MarshalOthers(relays []Relay) (p []byte) {
	for _, tag := range []func(*Relay) relayTag{(*Relay).tag, (*Relay).secretTag} {
		for i := range relays {
			p = append(p, new(tag(&relays[i]))[:]...)
		}
	}
	return p
}

func othersIn(p []byte) (tags []relayTag) {
	const size = len(relayTag{})
	for tag := range slices.Chunk(p[:min(len(p)/size, 2*MaxRelays)*size], size) {
		tags = append(tags, relayTag(tag))
	}
	return tags
}

// AmongOthers reports whether MarshalOthers has named r.
func (r *Relay) AmongOthers(p []byte) bool {
	tags := othersIn(p)
	return len(tags) > 0 && (slices.Contains(tags, r.tag()) || slices.Contains(tags, r.secretTag()))
}

// WithOthers puts first among the Retired those that MarshalOthers has named. It also returns
// a digest of the Retired that the client may keep beside the list, which is zero if there is none.
func (r Ranking) WithOthers(p []byte) (_ Ranking, digest uint64) {
	for _, record := range r.Retired {
		if r.Short {
			digest += record.Relay.digest()
		}
	}
	for _, tag := range othersIn(p) {
		if record := r.allRetired[tag]; record != nil {
			r.Retired = append([]*Record{record}, slices.DeleteFunc(slices.Clone(r.Retired), func(o *Record) bool { return o == record })...)
			digest += record.Relay.digest()
		}
	}
	return r, digest
}

// Sparing returns r, unless hardly any of its first n run and the pool has others, as when many have been
// added and not yet started. A full list would then take the places of relays that may work. So the result is
// Short: it ranks only those that run, and beyond the first n of r names none but those that the client has.
func (r Ranking) Sparing(n int, runs func(NodeID) bool, has func(*Relay) bool) Ranking {
	listed := slices.DeleteFunc(slices.Clone(r.Ranked[:min(n, len(r.Ranked))]), func(record *Record) bool { return !runs(record.Relay.ID) })
	if len(listed) >= leastWorking || len(r.pool) <= n {
		return r
	}
	running := slices.DeleteFunc(slices.Clone(r.pool), func(c candidate) bool { return !runs(c.record.Relay.ID) })
	if len(running) == 0 {
		return r
	}
	r = r.among(running)
	known := slices.DeleteFunc(r.Ranked, func(record *Record) bool { return !slices.Contains(listed, record) && !has(record.Relay) })
	r.Ranked, r.Short = known[:min(len(known), RelaysPerAccount)], true
	return r
}

// Listed returns how many of so many ranked relays an account needs, given which
// of them work on its network. A list is never lengthened by one that does not.
func Listed(ranked int, works func(rank int) bool) int {
	n := min(ranked, RelaysPerAccount)
	for rank, working := 0, 0; rank < ranked && working < WorkingRelays; rank++ {
		if rank >= usualRelays && working >= leastWorking {
			break
		}
		if works(rank) {
			n, working = max(n, rank+1), working+1
		}
	}
	return n
}

// List returns what an exit tells an account of its first n relays: their signed
// records, each after a length of two bytes, and the DigestRelays that a client
// has once it holds them.
func (r Ranking) List(n int) (list []byte, digest uint64) {
	active := r.Ranked[:min(n, len(r.Ranked))]
	for _, record := range active {
		digest ^= record.Relay.digest()
	}
	retired := r.Retired[:min(len(r.Retired), maxListed-len(active))]
	return AppendRecords(AppendRecords(nil, active), retired), digest
}

// Held returns how many of the ranked relays a client has whose list has this
// digest, or zero if it has some other list.
func (r Ranking) Held(digest uint64) int {
	for i, record := range r.Ranked {
		if digest ^= record.Relay.digest(); digest == 0 {
			return i + 1
		}
	}
	return 0
}

// maxListed bounds the records of a list, active and retired.
const maxListed = 2 * RelaysPerAccount

// RelayList returns an account's List with no substitutes.
func (ro *Roster) RelayList(a Account) (list []byte, digest uint64) {
	return ro.Rank(a).List(RelaysPerAccount)
}

// DigestRelays summarises a client's relays, in any order, so that an exit can
// tell whether it has news for it.
func DigestRelays(relays []Relay) (digest uint64) {
	for i := range relays {
		digest ^= relays[i].digest()
	}
	return digest
}

func (r *Relay) digest() uint64 {
	var b cryptobyte.Builder
	r.add(&b)
	sum := sha256.Sum256(b.BytesOrPanic())
	return binary.BigEndian.Uint64(sum[:])
}

// UpdateRelays returns a client's relays after an exit's RelayList, leaving have
// as it is. An exit may not have met every relay yet, so one that is merely missing
// from the list stays while there is room. The result is never empty if have is not.
func (k PublicKey) UpdateRelays(have []Relay, list []byte) ([]Relay, error) {
	named, missing, err := k.CompareRelays(have, list)
	if err != nil {
		return nil, err
	} else if len(named)+len(missing) == 0 {
		return slices.Clone(have), nil
	}
	return append(named, missing[:min(len(missing), max(RelaysPerAccount-len(named), 0))]...), nil
}

// CompareRelays returns the active relays that a list names, and those of have on which it
// is silent. Its writer may be behind, so an entry gives way only to a later revision.
func (k PublicKey) CompareRelays(have []Relay, list []byte) (named, missing []Relay, err error) {
	signed, err := SplitRecords(list)
	if err != nil || len(signed) > maxListed {
		return nil, nil, fmt.Errorf("relay list: %w", errMalformed)
	}
	listed := map[NodeID]bool{}
	for _, s := range signed {
		// Most of a list is what the client has, and checking a signature is most of the work.
		r, err := ParseRecord(s)
		if err != nil || r.Relay == nil || r.State == Retired || !slices.Contains(have, *r.Relay) {
			r, err = k.VerifyRecord(s)
		}
		if err != nil {
			return nil, nil, err
		}
		if r.Relay == nil || listed[r.Relay.ID] {
			return nil, nil, fmt.Errorf("relay list: %w", errMalformed)
		}
		listed[r.Relay.ID] = true
		i := slices.IndexFunc(have, func(old Relay) bool { return old.ID == r.Relay.ID })
		if i >= 0 && have[i].Revision > r.Revision && r.State != Retired {
			named = append(named, have[i])
		} else if r.State != Retired {
			named = append(named, *r.Relay)
		}
	}
	return named, slices.DeleteFunc(slices.Clone(have), func(old Relay) bool { return listed[old.ID] }), nil
}

// AppendRecords appends each signed record after a length of two bytes.
func AppendRecords(dst []byte, records []*Record) []byte {
	for _, r := range records {
		dst = append(binary.BigEndian.AppendUint16(dst, uint16(len(r.Signed))), r.Signed...)
	}
	return dst
}

// SplitRecords undoes AppendRecords, and checks nothing else. The records point into p.
func SplitRecords(p []byte) ([][]byte, error) {
	var signed [][]byte
	for s := cryptobyte.String(p); !s.Empty(); {
		var record cryptobyte.String
		if !s.ReadUint16LengthPrefixed(&record) || record.Empty() {
			return nil, forRecord.wrap(errMalformed)
		}
		signed = append(signed, record)
	}
	return signed, nil
}
