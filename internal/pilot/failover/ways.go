package failover

import (
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/joiner"
)

// A primary that some relays cannot reach says, through other exits, which can. The client
// then dials one of those and keeps its streams, or fails over with no dial if it knows none.

// way is the best way to the primary that the client has.
type way uint8

const (
	unknownWay way = iota
	ownWay         // a carrier that it has already
	detour         // a relay that it could dial
	noWay
)

// ways is the standby's last word on that, or while it is silent, any exit's.
type ways struct {
	known   bool
	relays  []fleet.NodeID
	detours []fleet.NodeID // those of them that the client could dial, if that is its best way
}

// weighWays believes that word only if the client's own relays bear it out, since it may be old.
func (s *Session) weighWays(now Time) {
	s.way, s.ways.detours = unknownWay, nil
	named := func(relay fleet.NodeID) bool { return slices.Contains(s.ways.relays, relay) }
	carriers := s.m.host.Carriers(now)
	belies := func(c joiner.Carrier) bool { return named(c.Relay) && slices.Contains(s.unreachedOn, c.ID) }
	switch {
	case !s.ways.known || !s.unreached || slices.ContainsFunc(carriers, belies):
	case slices.ContainsFunc(carriers, func(c joiner.Carrier) bool { return named(c.Relay) && c.Alive }):
		s.way = ownWay
	default:
		s.way = noWay
		for _, r := range s.m.dir.Relays() {
			if named(r.ID) && !slices.ContainsFunc(carriers, func(c joiner.Carrier) bool { return c.Relay == r.ID }) {
				s.way, s.ways.detours = detour, append(s.ways.detours, r.ID)
			}
		}
	}
	s.deadEnd = (s.way == noWay || s.way == detour && !s.detourMayHelp(now)) && s.cuts.lasting(now, carriers)
}

// detourMayHelp reports whether one that is not known to freeze can be dialled before the primary's time is up.
func (s *Session) detourMayHelp(now Time) bool {
	lasts := func(r fleet.Relay) bool { return slices.Contains(s.ways.detours, r.ID) && !s.m.host.Froze(now, r) }
	return slices.ContainsFunc(s.m.dir.Relays(), lasts) && s.m.host.MayDial(now+waitIfUnreachable)
}

// Detours returns the relays that are known to reach an exit which the present ones do not.
func (m *Manager) Detours() (relays []fleet.NodeID) {
	for _, s := range m.sessions {
		if s.Troubled && s.search == nil && s.cutOff {
			relays = append(relays, s.ways.detours...)
		}
	}
	return relays
}
