package ways

import (
	"net/netip"
	"slices"
)

// Only a relay can tell a client its public address, and by then the first dials have been made.
// The machine's own address is a hint of which network it is on: a phone has one range at
// home and another on mobile data. A wrong guess lasts only until [Record.Locate].

// SetLocal takes the machine's own address. The next network to be located is remembered by its subnet.
func (r *Record) SetLocal(local netip.Addr) {
	bits := 48
	if local.Is4() {
		bits = 24
	}
	r.local = netip.PrefixFrom(local, bits).Masked()
}

// Recall switches to the network on which the machine had the subnet that is most like its present one, if any is alike.
func (r *Record) Recall() {
	least := 32
	if r.local.Addr().Is4() {
		least = 8
	}
	for bits := r.local.Bits(); bits >= least; bits-- {
		alike := func(n Network) bool { return netip.PrefixFrom(r.local.Addr(), bits).Contains(n.Local.Addr()) }
		if i := slices.IndexFunc(r.Networks, alike); i >= 0 {
			found := r.Networks[i]
			r.Networks = slices.Insert(slices.Delete(r.Networks, i, i+1), 0, found)
			return
		}
	}
}
