package sheet

import "larchway.example/larchway/internal/fleet"

// Use is one account's bytes, in the present month and in all.
type Use struct {
	Period uint64 `json:"period"`
	Total  uint64 `json:"total"`
	Last   Hour   `json:"last,omitempty"`
	Since  Since  `json:"since,omitzero"`
}

// Since is those of an account's bytes that were counted under one reset.
type Since struct {
	Reset uint32 `json:"reset"` // as an Entry's
	Bytes uint64 `json:"bytes"`
}

// Under returns s if it is of that reset, and else no bytes.
func (s Since) Under(reset uint32) Since {
	if s.Reset != reset {
		return Since{Reset: reset}
	}
	return s
}

// aligned returns the later of two resets, and what each side has under it.
func (s Since) aligned(other Since) (reset uint32, ours, theirs uint64) {
	reset = max(s.Reset, other.Reset)
	return reset, s.Under(reset).Bytes, other.Under(reset).Bytes
}

// Use returns an entry's bytes, as seen in a month.
func (e Entry) Use(period Period) Use {
	u := Use{Total: e.Bytes, Last: e.Hour}
	if period.Has(e.Hour) {
		u.Period = e.Bytes
	}
	if e.Reset != 0 {
		u.Since = Since{e.Reset, e.Bytes}
	}
	return u
}

// Add counts an entry.
func (u *Use) Add(e Entry, period Period) { *u = u.Plus(e.Use(period)) }

// Plus combines two uses that have no byte in common.
func (u Use) Plus(other Use) Use {
	reset, ours, theirs := u.Since.aligned(other.Since)
	return Use{u.Period + other.Period, u.Total + other.Total, max(u.Last, other.Last), Since{reset, ours + theirs}}
}

// Max combines two views of the same use, each of which may lack some.
func (u Use) Max(other Use) Use {
	reset, ours, theirs := u.Since.aligned(other.Since)
	return Use{max(u.Period, other.Period), max(u.Total, other.Total), max(u.Last, other.Last), Since{reset, max(ours, theirs)}}
}

// Charged returns the bytes that count against an account's quota, in the month that began at an hour.
func (u Use) Charged(a fleet.Account, month Hour) uint64 {
	sinceReset := u.Total - min(a.Reset.Bytes, u.Total)
	if reset := a.Reset.Label(); reset != 0 {
		sinceReset = u.Since.Under(reset).Bytes
	}
	switch {
	case a.QuotaIsTotal:
		return sinceReset
	case a.Reset.At != 0 && Hour(a.Reset.At/3600) >= month:
		return min(u.Period, sinceReset)
	}
	return u.Period
}

// entries returns some that add up to u, if its Period is the month of its Last. Its latest bytes are taken to be those since the reset.
func (u Use) entries(account fleet.AccountID) []Entry {
	lately := min(u.Since.Bytes, u.Period)
	earlier := u.Since.Bytes - lately
	var out []Entry
	for _, e := range []Entry{
		{account, u.Total - u.Period - earlier, Undated, 0},
		{account, u.Period - lately, u.Last, 0},
		{account, earlier, Undated, u.Since.Reset},
		{account, lately, u.Last, u.Since.Reset},
	} {
		if e.Bytes > 0 {
			out = append(out, e)
		}
	}
	return Merge(append(out, Entry{Account: account, Hour: u.Last}))
}
