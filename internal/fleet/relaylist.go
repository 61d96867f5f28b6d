package fleet

import (
	"crypto/sha256"
	"encoding/binary"
	"fmt"
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

// RelayList returns what an exit tells an account of its relays: their signed
// records, each after a length of two bytes, and the DigestRelays that a client
// has once it holds them.
func (ro *Roster) RelayList(a Account) (list []byte, digest uint64) {
	active, retired := ro.Relays(a)
	for _, r := range active {
		digest ^= r.Relay.digest()
	}
	return AppendRecords(nil, append(active, retired...)), digest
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
// as it is. An exit may be behind, or may not have met every relay yet. So an
// entry gives way only to a later revision, and one that is merely missing from
// the list stays while there is room. The result is never empty if have is not.
func (k PublicKey) UpdateRelays(have []Relay, list []byte) ([]Relay, error) {
	signed, err := SplitRecords(list)
	if err != nil || len(signed) > 2*RelaysPerAccount {
		return nil, fmt.Errorf("relay list: %w", errMalformed)
	}
	var next []Relay
	listed := map[NodeID]bool{}
	for _, s := range signed {
		r, err := k.VerifyRecord(s)
		if err != nil {
			return nil, err
		}
		if r.Relay == nil || listed[r.Relay.ID] {
			return nil, fmt.Errorf("relay list: %w", errMalformed)
		}
		listed[r.Relay.ID] = true
		i := slices.IndexFunc(have, func(old Relay) bool { return old.ID == r.Relay.ID })
		if i >= 0 && have[i].Revision > r.Revision && r.State != Retired {
			next = append(next, have[i])
		} else if r.State != Retired {
			next = append(next, *r.Relay)
		}
	}
	for _, old := range have {
		if !listed[old.ID] {
			next = append(next, old)
		}
	}
	if len(next) == 0 {
		return slices.Clone(have), nil
	}
	return next[:min(len(next), RelaysPerAccount)], nil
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
