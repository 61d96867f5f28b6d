package pilot

import (
	"net/netip"
	"slices"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// The tests run on the simulator, which imports this package, so they stand
// outside it. This is what they may see and do besides.

type Link = link

func (l *link) ID() CarrierID              { return l.id }
func (l *link) Addr() netip.AddrPort       { return l.relay.Addr }
func (l *link) Kind() carrier.Kind         { return l.kind }
func (l *link) State() report.CarrierState { return l.state }
func (l *link) Delivering() bool           { return l.delivering() }
func (l *link) Held() bool                 { return l.held }

func (p *Pilot) Links() []*Link                   { return slices.Clone(p.links) }
func (p *Pilot) Leader() *Link                    { return p.lull.leader }
func (p *Pilot) Lulled() bool                     { return p.lull.on && p.lull.began <= 0 }
func (p *Pilot) Sessions() int                    { return len(p.sessions.All()) }
func (p *Pilot) Exits() (primary, standby uint16) { return p.sessions.Lead().Exits() }
func (p *Pilot) Record() *dial.Record             { return &p.record }
func (p *Pilot) Knows(addr netip.AddrPort) bool   { return p.dir.Listed(addr) }

func (p *Pilot) CloseLink(now Time, l *Link) { p.close(now, l, "silent") }
func (p *Pilot) DropJoint(now Time, l *Link) { p.joins.Drop(now, l.joints()[0]) }
func (p *Pilot) Ping(now Time, l *Link)      { p.ping(now, l) }
func (p *Pilot) TakeOver(now Time)           { p.sessions.Lead().TakeOver(now) }
func (p *Pilot) Hear(now Time, l *Link)      { p.hear(now, l) }
