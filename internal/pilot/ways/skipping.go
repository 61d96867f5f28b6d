package ways

import "net/netip"

// Range returns the present network's public addresses, or zero if no relay has reported them.
func (r *Record) Range() netip.Prefix { return r.here().Range }
