package egress

import (
	"math/rand/v2"
	"net/netip"
	"slices"
)

// ShareAddress says that this exit, self, has its address in common with another.
func (e *Egress) ShareAddress(self, other uint16) {
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.self = self
	if !slices.Contains(ps.neighbours, other) {
		ps.neighbours = append(ps.neighbours, other)
	}
}

// ShareMachine says that another exit runs on the machine of this one, self, at the address addr.
func (e *Egress) ShareMachine(self, other uint16, addr netip.Addr) {
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.self, ps.housemates[other] = self, addr.Unmap()
}

// sharersLocked returns the exits at other addresses of this machine whose datagrams can leave from
// the address from. In the family that is not its own, an exit leaves the address to the system.
func (ps *ports) sharersLocked(from netip.Addr) (exits []uint16) {
	for exit, addr := range ps.housemates {
		if (from.IsUnspecified() || from.Is4() != addr.Is4()) && !slices.Contains(ps.neighbours, exit) {
			exits = append(exits, exit)
		}
	}
	return exits
}

// ownsLocked reports whether a port of this exit's own address is for its flows.
func (ps *ports) ownsLocked(port uint16) bool {
	return !ps.withheld.has(port) && ps.winsLocked(port, ps.neighbours)
}

// winsLocked gives each port to the exit that draws the highest lot for it, so
// that a new exit takes ports from the others but moves none between them.
func (ps *ports) winsLocked(port uint16, others []uint16) bool {
	lot := func(exit uint16) uint64 { return rand.NewPCG(uint64(exit), uint64(port)).Uint64() }
	return !slices.ContainsFunc(others, func(other uint16) bool { return lot(other) > lot(ps.self) })
}
