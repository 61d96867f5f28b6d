package middlebox

import (
	"fmt"
	"net/netip"
	"slices"
	"time"
)

// ReviveAfter is how long a burned relay stays away in a long run, before its
// operator gives it a new address. On the hostile network the first comes back
// at 160 s, so a standard run sees none.
const ReviveAfter = 2 * time.Minute

// Follow returns the fault by which a relay that moves freezes flows at its new
// address if it did at the old, so that the share that do is kept.
func (s Stats) Follow(from, to netip.AddrPort) string {
	freezes := slices.ContainsFunc(s.Relays, func(r RelayStats) bool { return r.Addr == from && r.Freezes })
	return fmt.Sprintf("set relay.%v.freeze=%t", to, freezes)
}
