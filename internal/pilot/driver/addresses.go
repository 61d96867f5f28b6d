package driver

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// watchEvery is how often the machine's addresses are read while nothing delivers.
const watchEvery = time.Second

// An addressWatch notices a change of network during an outage. Without it, the
// pilot would go on waiting for carriers whose address no longer exists.
type addressWatch struct {
	next  pilot.Time   // session.Never outside an outage
	known []netip.Addr // at the last look in this outage
}

func (d *Driver) planWatch(now pilot.Time) {
	if d.watch.next == session.Never && d.pilot.Troubled() {
		d.watch.next = now + watchEvery
	}
}

func (d *Driver) checkAddresses(now pilot.Time) {
	known := d.watch.known
	if d.watch.known = nil; !d.pilot.Troubled() {
		return
	}
	addrs := d.host.Addresses()
	d.watch.known = addrs
	moved := known != nil && slices.ContainsFunc(addrs, func(a netip.Addr) bool { return !slices.Contains(known, a) })
	for id, local := range d.host.Sockets() {
		// Until another takes its place, an address that has gone may come back.
		successor := func(a netip.Addr) bool { return a.IsGlobalUnicast() && a.Is4() == local.Is4() }
		if local.IsGlobalUnicast() && !slices.Contains(addrs, local) && slices.ContainsFunc(addrs, successor) {
			d.pilot.HandleEnded(now, id, pilot.ErrAddressGone)
			moved = true
		}
	}
	if moved {
		d.pilot.Wake(now)
	}
}
