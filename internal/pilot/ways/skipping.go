package ways

import "net/netip"

// Range returns the present network's public addresses, or zero if no relay has reported them.
func (r *Record) Range() netip.Prefix { return r.here().Range }

// NoteSkippingRefused remembers, until a time, that the present network drops acknowledgements of what has not passed.
func (r *Record) NoteSkippingRefused(until Time) { r.here().NoSkipping = &until }

// RefusesSkipping reports whether that is remembered.
func (r *Record) RefusesSkipping(now Time) bool {
	until := r.here().NoSkipping
	return until != nil && now < *until
}
