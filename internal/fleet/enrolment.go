package fleet

import (
	"encoding/binary"
	"iter"
	"slices"
	"time"
)

// An Enrolment tells the writers of mirrors of some accounts in one pool, which
// they would otherwise meet only online. Each is an id (8) and an expiry (4).
type Enrolment []byte

const enrolledSize = 12

// Enrol packs the ids and expiries of valid accounts.
func Enrol(accounts []Account) (e Enrolment) {
	for _, a := range accounts {
		e = binary.BigEndian.AppendUint64(e, uint64(a.ID))
		e = binary.BigEndian.AppendUint32(e, uint32(max(a.Expires.Unix(), 0)))
	}
	return e
}

// Accounts yields those that r enrols, with their ids, pool and expiries.
func (r *Record) Accounts() iter.Seq[Account] {
	return func(yield func(Account) bool) {
		for entry := range slices.Chunk(r.Enrolled, enrolledSize) {
			a := Account{ID: AccountID(binary.BigEndian.Uint64(entry)), Pool: r.Pool}
			if expires := binary.BigEndian.Uint32(entry[8:]); expires != 0 {
				a.Expires = time.Unix(int64(expires), 0).UTC()
			}
			if !yield(a) {
				return
			}
		}
	}
}
