package sheet

import (
	"cmp"
	"encoding/binary"
	"slices"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// maxBytes bounds one account's bytes in one sheet, so that no sum wraps. It is over a petabyte.
const maxBytes = 1 << 50

// An Hour is counted from 1970. Nothing finer is stored, so that a disk does not help to match a user to a moment.
type Hour uint32

// Undated is the hour of bytes that count only towards an account's total.
const Undated Hour = 0

// HourOf returns the hour that t is in. It is never Undated.
func HourOf(t time.Time) Hour { return Hour(max(t.Unix()/3600, 1)) }

// Time returns the hour's start.
func (h Hour) Time() time.Time { return time.Unix(int64(h)*3600, 0).UTC() }

// A Period is the hours from From to before To.
type Period struct{ From, To Hour }

// Has reports whether h is in the period.
func (p Period) Has(h Hour) bool { return p.From <= h && h < p.To }

// Month returns the calendar month, in UTC, that h is in.
func (h Hour) Month() Period {
	year, month, _ := h.Time().Date()
	first := time.Date(year, month, 1, 0, 0, 0, 0, time.UTC)
	return Period{HourOf(first), HourOf(first.AddDate(0, 1, 0))}
}

// An Entry is bytes that an account moved in one month, and the last hour in which it did so.
type Entry struct {
	Account fleet.AccountID
	Bytes   uint64
	Hour    Hour
	// Reset is the label of the account's last reset, as the exit knew it when it counted them. It is zero if there was none.
	Reset uint32
}

func byAccountResetAndHour(a, b Entry) int {
	if a.Account != b.Account {
		return cmp.Compare(a.Account, b.Account)
	}
	return cmp.Or(cmp.Compare(a.Reset, b.Reset), cmp.Compare(a.Hour, b.Hour))
}

// Merge sorts entries in place, and leaves one for each account, reset and month.
func Merge(entries []Entry) []Entry {
	slices.SortFunc(entries, byAccountResetAndHour)
	out := entries[:0]
	var month Period // of the last entry that needed one
	var total uint64 // of the present account
	for _, e := range entries {
		last := len(out) - 1
		if last < 0 || out[last].Account != e.Account {
			last, total = -1, 0
		}
		if last >= 0 && out[last].Reset != e.Reset {
			last = -1
		}
		e.Bytes = min(e.Bytes, maxBytes-total)
		total += e.Bytes
		if last >= 0 && out[last].Hour != Undated && !month.Has(e.Hour) {
			month = e.Hour.Month()
		}
		if last >= 0 && (e.Hour == Undated || month.Has(out[last].Hour)) {
			out[last].Bytes, out[last].Hour = out[last].Bytes+e.Bytes, e.Hour
		} else {
			out = append(out, e)
		}
	}
	return out
}

// Age takes the date off the bytes from before an hour, and keeps each account's last hour. It merges the result.
func Age(entries []Entry, before Hour) []Entry {
	entries = Merge(entries)
	for i, n := 0, len(entries); i < n; i++ {
		e := entries[i]
		if e.Hour >= before || e.Hour == Undated {
			continue
		}
		entries[i].Hour = Undated
		if i == n-1 || entries[i+1].Account != e.Account || entries[i+1].Reset != e.Reset {
			entries = append(entries, Entry{Account: e.Account, Hour: e.Hour, Reset: e.Reset})
		}
	}
	return Merge(entries)
}

// A reset's label is written before the first entry that has it, as two entries with no bytes. Their hours are the label's
// high and low 16 bits plus one, and so fall in the 1970s. Releases that know of no labels therefore read and keep such a sheet.
const lastLabelHour Hour = 1 << 16

func labelEntries(e Entry) []Entry {
	return []Entry{{Account: e.Account, Hour: Hour(e.Reset>>16) + 1}, {Account: e.Account, Hour: Hour(e.Reset&0xffff) + 1}}
}

func (e Entry) isLabel() bool { return e.Bytes == 0 && e.Hour != Undated && e.Hour <= lastLabelHour }

// withLabels returns merged entries as they are written.
func withLabels(entries []Entry) []Entry {
	out := make([]Entry, 0, len(entries))
	var last Entry
	for _, e := range entries {
		if e.isLabel() { // it was counted by a clock that had not been set, and says nothing
			continue
		}
		if e.Reset != 0 && (e.Account != last.Account || e.Reset != last.Reset) {
			out = append(out, labelEntries(e)...)
		}
		out = append(out, e)
		last = e
	}
	return out
}

// encode writes three varints for each entry: how far the account's id, without its shard, is past the last one's;
// zero if it is Undated, and else one more than the hours before latest; and its bytes.
func encode(entries []Entry, latest Hour) []byte {
	body := make([]byte, 0, 12*len(entries))
	var last uint64
	for _, e := range entries {
		id, age := uint64(e.Account)>>shardBits, uint64(0)
		if e.Hour != Undated {
			age = uint64(latest-e.Hour) + 1
		}
		body = binary.AppendUvarint(binary.AppendUvarint(binary.AppendUvarint(body, id-last), age), e.Bytes)
		last = id
	}
	return body
}

// Entries yields the entries of a Whole sheet, by account, reset and hour.
func (s *Sheet) Entries(yield func(Entry) bool) {
	var account fleet.AccountID
	var reset uint32
	s.decode(func(e Entry) bool {
		if e.Account != account {
			account, reset = e.Account, 0
		}
		if e.isLabel() {
			reset = reset<<16 | uint32(e.Hour-1)
			return true
		}
		e.Reset = reset
		return yield(e)
	})
}

// decode reports whether it has reached the body's end.
func (s *Sheet) decode(yield func(Entry) bool) bool {
	var id uint64
	for body := s.Body; len(body) > 0; {
		var fields [3]uint64
		for i := range fields {
			n := 0
			fields[i], n = binary.Uvarint(body)
			if n <= 0 {
				return false
			}
			body = body[n:]
		}
		step, age := fields[0], fields[1]
		if id += step; (id|step)>>(64-shardBits) != 0 || age > uint64(s.Latest) {
			return false
		}
		e := Entry{Account: fleet.AccountID(id<<shardBits | uint64(s.Shard)), Bytes: fields[2]}
		if age > 0 {
			e.Hour = s.Latest - Hour(age-1)
		}
		if !yield(e) {
			return false
		}
	}
	return true
}

func (s *Sheet) wellFormed() bool {
	var account fleet.AccountID
	var total uint64
	return s.decode(func(e Entry) bool {
		if e.Account != account {
			account, total = e.Account, 0
		}
		total += min(e.Bytes, maxBytes+1)
		return total <= maxBytes
	})
}
