package pilot

import (
	"net/netip"
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/pilot/failover"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
	"larchway.example/larchway/internal/session"
)

// The tests run on the simulator, which imports this package, so they stand
// outside it. This is what they may see and do besides.

// A Link is an open carrier.
type Link struct{ l *link }

func (l *Link) ID() CarrierID              { return l.l.ID }
func (l *Link) Addr() netip.AddrPort       { return l.l.Relay.Addr }
func (l *Link) Kind() carrier.Kind         { return l.l.Kind }
func (l *Link) State() report.CarrierState { return l.l.shown() }
func (l *Link) Delivering() bool           { return l.l.State == pool.Active }
func (l *Link) LastHeard() Time            { return l.l.Heard }
func (l *Link) Held() bool                 { return l.l.Held }

func (p *Pilot) Links() (links []*Link) {
	for _, l := range p.links {
		links = append(links, &Link{l})
	}
	return links
}

// Leader returns the carrier that may send in an idle session.
func (p *Pilot) Leader() *Link {
	return &Link{p.links[slices.IndexFunc(p.links, func(l *link) bool { return !l.Held })]}
}

// Lulled reports whether the session is idle, and has sent nothing for a while.
func (p *Pilot) Lulled() bool {
	return !p.pool.InUse && !slices.ContainsFunc(p.links, func(l *link) bool { return p.now < l.Heard+pauseAfter*5/2 })
}

func (p *Pilot) Sessions() int                    { return len(p.sessions.All()) }
func (p *Pilot) Exits() (primary, standby uint16) { return p.sessions.Lead().Exits() }
func (p *Pilot) Proxied() bool                    { return p.sessions.Lead().Core.Proxied() }
func (p *Pilot) Record() *ways.Record             { return &p.history.Record }
func (p *Pilot) Knows(addr netip.AddrPort) bool   { return p.dir.Listed(addr) }

func (p *Pilot) HandleCellList(sealed []byte) { p.handleCellList(sealed) }
func (p *Pilot) CellReport() fleet.CellReport { return p.cellReport(p.now) }

func (p *Pilot) CloseLink(now Time, l *Link) { p.pool.Close(now, l.l.Carrier, "silent") }
func (p *Pilot) DropJoint(now Time, l *Link) { p.joins.Drop(now, p.joins.On(l.l.ID)[0]) }
func (p *Pilot) Ping(now Time, l *Link)      { p.pool.Ping(now, l.l.Carrier); p.dirty = true }
func (p *Pilot) TakeOver(now Time)           { p.sessions.Lead().TakeOver(now) }
func (p *Pilot) Hear(now Time, l *Link)      { p.hear(now, l.l, 0) }

// Upgraded gives the Pilot the note with which an exit's old process sends it on to the new one.
func (p *Pilot) Upgraded(now Time, card []byte) {
	p.sessions.Lead().HandleNote(now, join.NoteDrain, join.Drain{Within: session.Never, Card: card}.Marshal())
}

// StandsBy reports whether an exit is the standby of any session.
func (p *Pilot) StandsBy(exit uint16) bool {
	return slices.ContainsFunc(p.sessions.All(), func(s *failover.Session) bool {
		_, standby := s.Exits()
		return standby == exit
	})
}

// Advise gives the Pilot an exit's advice.
func (p *Pilot) Advise(now Time, body []byte) { p.learnAdvice(now, body) }

// Joined reports whether a session has a path through l.
func (p *Pilot) Joined(l *Link) bool { return l.l.Path == pool.Delivers }

func (l *Link) Route() dial.Route               { return l.l.Route }
func (p *Pilot) OnPreferredUplink(l *Link) bool { return l.l.Uplink == p.pool.Preferred }

// Reroute has l pass for a carrier that was dialled by that route.
func (p *Pilot) Reroute(l *Link, route dial.Route) { l.l.Route, l.l.Uplink = route, p.uplinkOf(route) }
