package cells

import "slices"

// Revoke takes an account out of service that may have been an informer. An address
// that it knew goes on serving its cell, but is kept from newcomers, and begins a cell of older accounts only if no other can be had.
func (t *Table) Revoke(a Account) {
	held := t.state.Accounts[a].In
	t.SetOut(a, true)
	t.state.Revoked[a] = held
}

// knownToRevoked returns those addresses, and forgets the accounts that know no open one.
func (t *Table) knownToRevoked() map[Address]bool {
	known := map[Address]bool{}
	for a, held := range t.state.Revoked {
		if !slices.ContainsFunc(held[:], func(addr Address) bool { return t.state.Cells[addr].Open }) {
			delete(t.state.Revoked, a)
		}
		for _, addr := range held {
			known[addr] = true
		}
	}
	return known
}

// keptFrom reports whether an account must do without an address. A newcomer has no record that would
// clear it of a revoked informer's burn, so it waits for another, unless its session is running out of time.
func (r *round) keptFrom(a Account, addr Address) bool {
	return r.known[addr] && r.state.Accounts[a].Class == Newcomer && !r.stranded[a]
}

// release lists an address that has no members.
func (r *round) release(addr Address) {
	if r.known[addr] {
		r.exposed = append(r.exposed, addr)
	} else {
		r.free = append(r.free, addr)
	}
}

// acceptsExposed reports whether there is an exposed address, and some account in a queue may have it.
func (r *round) acceptsExposed(n need) bool {
	return len(r.exposed) > 0 && slices.ContainsFunc(r.queues[n], func(w waiting) bool { return !r.keptFrom(w.account, r.exposed[0]) })
}

// hasUnused reports whether an address has no members though a queue waits, so that a merge might only free another such.
func (r *round) hasUnused(n need) bool {
	return len(r.free) > 0 || n < redundant && len(r.exposed) > 0
}
