package fleet

import (
	"encoding/binary"
	"fmt"
	"slices"
)

// A retired exit's card stays valid, and whoever seized the server has its key.
// So a client lists the retired exits that it knows, and its exit answers with
// the signed records of some others, until there are none.

const (
	// MaxRetired ids fit in one note. Only the highest are listed and told of.
	MaxRetired = 500
	// retiredAtOnce records fit in one note.
	retiredAtOnce = 4
)

// MarshalRetired encodes a client's list, which must be in rising order.
func MarshalRetired(ids []NodeID) (list []byte) {
	for _, id := range ids[max(0, len(ids)-MaxRetired):] {
		list = binary.BigEndian.AppendUint16(list, id)
	}
	return list
}

// RetiredExits answers a client's list with some records that it lacks, or nil.
func (ro *Roster) RetiredExits(have []byte) []byte {
	var news []*Record
	for _, r := range slices.Backward(ro.retiredExits) {
		last := func() NodeID { return binary.BigEndian.Uint16(have[len(have)-2:]) }
		for len(have) >= 2 && last() > r.Exit.ID {
			have = have[:len(have)-2]
		}
		if len(have) < 2 || last() != r.Exit.ID {
			if news = append(news, r); len(news) == retiredAtOnce {
				break
			}
		}
	}
	return AppendRecords(nil, news)
}

// UpdateRetired returns a client's list after an exit's RetiredExits, leaving have as it is.
func (k PublicKey) UpdateRetired(have []NodeID, answer []byte) ([]NodeID, error) {
	signed, err := SplitRecords(answer)
	if err != nil {
		return nil, err
	}
	next := slices.Clone(have)
	for _, s := range signed {
		r, err := k.VerifyRecord(s)
		if err != nil {
			return nil, err
		}
		if r.Exit == nil || r.State != Retired {
			return nil, fmt.Errorf("retired exits: %w", errMalformed)
		}
		next = append(next, r.Exit.ID)
	}
	slices.Sort(next)
	return slices.Compact(next), nil
}
