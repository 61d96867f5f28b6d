package cells

import "slices"

// Revoke takes an account out of service that may have been an informer. An address
// that it knew goes on serving its cell, but begins a new one only if no other can be had.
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
