package exit

import (
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/egress"
)

// A TCP window cannot be taken back. When an idle stream gives up the memory of its receive
// buffer, the window that it has offered stays on the books as a promise. Promised bytes are always
// accepted. So an exit that has promised much refuses to offer more, and in the end refuses sessions.
//
// Few idle windows are ever filled at once, so the first promises are an overdraft on top of the budget,
// and only the rest take floors. The overdraft fits in what fitBudget leaves of the machine.
// journal/bugs/windows-that-never-close.md has the arithmetic.
const overdraftShare = 0.25

// chargePromised accounts for n more promised bytes, or fewer.
func (m *memory) chargePromised(n int64) {
	now := m.promised.Add(n)
	m.floors.Add(max(now-m.overdraft, 0) - max(now-n-m.overdraft, 0))
}

// mayPromise reports whether an account that is promised so many bytes, and has so many
// sockets, may be offered n more. An account leaves as much as it takes, and one that
// has much on many sockets leaves the next account room for many.
func (m *memory) mayPromise(offer egress.Offer, n, has, sockets int64) bool {
	const much = 1.0 / 32
	var limit admission.Pressure
	switch {
	case offer == egress.FirstWindow && m.widens(admission.Many, 0):
		return true
	case offer == egress.FirstWindow:
		limit = 0 // most streams of a crowded exit never use theirs, so these take no floors
	case offer == egress.LargeWindow:
		limit = admission.LargeWindows
	case sockets >= admission.Many && m.partOfFloors(has) >= much:
		limit = admission.ManySockets
	default:
		limit = admission.SomeSockets
	}
	inOverdraft := max(m.overdraft-m.promised.Load(), 0)
	inFloors := max(int64(float64(limit-m.pressure())*float64(m.floorLimit)), 0)
	return inOverdraft+inFloors > 2*n+has
}

// MayOffer implements egress.Guarantor.
func (k *socket) MayOffer(offer egress.Offer, n int) bool {
	s := k.session
	sockets := s.exit.accounts.Sockets.Held(s.holder())
	return s.exit.memory.mayPromise(offer, int64(n), s.use.Promised.Load(), sockets)
}

// Promise implements egress.Guarantor.
func (k *socket) Promise(n int) {
	more := int64(n - k.promised)
	k.promised = n
	k.session.use.Promised.Add(more)
	k.session.exit.memory.chargePromised(more)
}
