package pilot

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

// A carrier on any uplink but the main and the preferred one is a backup. Both ends of a session
// use its path only while no other answers in time. Unless one is to stand by, it is soon closed.

// backupLinger lets an uplink that has just come back fail again at no cost in dials.
const backupLinger = 5 * time.Second

// For demotionSign after the system has turned to another uplink, a silence on the old one is taken for its end.
const demotionSign = 3 * time.Second

// uplinks are the networks that the machine is on.
type uplinks struct {
	standby bool
	both    bool
	routes  []dial.Route    // the preferred first, or none if there is only one
	ids     []dial.UplinkID // of those
	main    dial.UplinkID   // as the dialer was last told
	several bool            // it has had more than one at some time, or is expected to
}

// HasSeveralUplinks reports whether the machine has, or has had, more than one uplink at once.
func (p *Pilot) HasSeveralUplinks() bool { return p.uplinks.several }

// numberUplinks gives each of the machine's uplinks an ID, which it keeps when the order of preference changes.
func (p *Pilot) numberUplinks(now Time, routes map[netip.Addr][]dial.Route) {
	u := &p.uplinks
	var all []dial.Route
	for _, r := range p.dir.Relays() {
		if ways := routes[r.Addr.Addr()]; len(ways) > len(all) && r.Addr.Addr().Is4() {
			all = ways
		}
	}
	u.several = u.several || u.standby || len(all) > 1
	if !u.several || len(all) == 0 {
		return
	}
	known := map[dial.Route]dial.UplinkID{}
	for i, old := range u.routes {
		if r, ok := u.successor(old, all); ok {
			known[r] = u.ids[i]
		}
	}
	for _, l := range p.links {
		if r, ok := u.successor(l.Route, all); ok {
			if l.Route.Device == "" && r.Device != "" && p.pool.InUse && l.Alive() {
				l.demotedTo = now + demotionSign
			}
			known[r], l.Route.Device = l.Uplink, r.Device
		}
	}
	p.leaveWithdrawn(now, routes)
	var ids []dial.UplinkID
	for _, r := range all {
		id, ok := known[r]
		taken := func(o dial.Route) bool { other, ok := known[o]; return ok && other == id }
		for slices.Contains(ids, id) || !ok && slices.ContainsFunc(all, taken) {
			id, ok = id+1, false
		}
		ids = append(ids, id)
	}
	u.routes, u.ids, p.pool.Preferred = all, ids, ids[0]
}

// successor returns which of the present routes leaves by the same uplink as an older one. The preferred route names
// no device, so that goes by the address. Where two routers have leased the same one, only an unchanged route will do.
func (u *uplinks) successor(old dial.Route, present []dial.Route) (dial.Route, bool) {
	shared := sharesSource(old, present) || sharesSource(old, u.routes)
	for _, r := range present {
		if r.Source == old.Source && (!shared || r.Device == old.Device) {
			return r, true
		}
	}
	return dial.Route{}, false
}

// sharesSource reports whether several routes have r's address.
func sharesSource(r dial.Route, routes []dial.Route) bool {
	same := func(o dial.Route) bool { return o.Source == r.Source }
	return slices.ContainsFunc(routes[slices.IndexFunc(routes, same)+1:], same)
}

// leaveWithdrawn ends the carriers on uplinks that the system no longer offers. Their bound sockets would go round
// a VPN that has started since, and flows that went on asking would leave no dial for the route's return.
func (p *Pilot) leaveWithdrawn(now Time, routes map[netip.Addr][]dial.Route) {
	for _, l := range slices.Clone(p.links) {
		own := func(r dial.Route) bool { return r.Source == l.Route.Source }
		if ways := routes[l.Relay.Addr.Addr()]; len(ways) > 0 && !slices.ContainsFunc(ways, own) && slices.ContainsFunc(p.uplinks.routes, own) {
			p.pool.Ended(now, l.Carrier, pool.ErrRouteGone)
		}
	}
}

// uplinkOf returns the uplink that a route leaves by.
func (p *Pilot) uplinkOf(route dial.Route) dial.UplinkID {
	if i := slices.Index(p.uplinks.routes, route); i >= 0 {
		return p.uplinks.ids[i]
	}
	return p.pool.Preferred
}

// planUplinks keeps traffic on the main uplink.
func (p *Pilot) planUplinks(now Time) {
	u, main := &p.uplinks, p.pool.Main()
	if !u.several {
		return
	}
	if i := slices.Index(u.ids, main); i >= 0 && main != u.main {
		u.main = main
		p.history.SetDevice(u.routes[i].Device)
		for _, l := range p.links {
			l.backupSince = now
		}
	}
	served := slices.ContainsFunc(p.links, func(l *link) bool { return l.Uplink == main && !l.backup && l.Dependable() })
	vacant := u.standby
	for _, l := range slices.Clone(p.links) {
		switch backup := l.Uplink != main && l.Uplink != p.pool.Preferred; {
		case backup && !l.backup:
			l.backup, l.backupSince = true, now
			p.retire(now, l, l.Unfit)
		case !l.backup || !l.Alive() || !served:
		case !backup:
			l.backup, p.dirty = false, true
			p.dropJoins(now, l) // a path stays retired, and a new join costs no dial
		case vacant && l.Unfit == "" && p.dir.Listed(l.Relay.Addr):
			vacant = false
		case p.due(now, l.backupSince+backupLinger):
			p.pool.Close(now, l.Carrier, "its uplink is not needed")
		}
	}
}
