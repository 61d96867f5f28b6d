package driver

import (
	"time"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// The machine's routes are read while the pilot is unsettled: at once, often
// for a few seconds, and then every second. A silence is all that wakes the driver
// for it, so an idle client sets no timer.
const (
	watchOften, watchSeldom = 200 * time.Millisecond, time.Second
	oftenFor                = 4 * time.Second
)

// An uplink can come or go without disturbing any carrier. So the routes are also read now and
// then when the driver runs anyway: seldom, unless the machine is known to have several.
const uplinksOften, uplinksSeldom = 3 * time.Second, 15 * time.Second

type routeWatch struct {
	last  pilot.Time // the latest look
	next  pilot.Time // the earliest time for another look
	since pilot.Time // when the pilot became unsettled, or session.Never
}

// watchRoutes reports whether it gave the pilot the routes.
func (d *Driver) watchRoutes(now pilot.Time) bool {
	w := &d.watch
	if !d.pilot.Unsettled() {
		w.since = session.Never
		return d.watchUplinks(now)
	}
	w.since = min(w.since, now)
	if now < w.next {
		return false
	}
	w.next = now + watchSeldom
	if now < w.since+oftenFor {
		w.next = now + watchOften
	}
	w.last = now
	routes, guessed := d.host.Routes(d.pilot.Relays())
	d.pilot.SetRoutes(now, routes, guessed)
	return true
}

// watchUplinks is watchRoutes for a pilot that is settled.
func (d *Driver) watchUplinks(now pilot.Time) bool {
	w, several := &d.watch, d.pilot.HasSeveralUplinks()
	if now < w.last+uplinksOften || !several && now < w.last+uplinksSeldom {
		return false
	}
	w.last = now
	routes, guessed := d.host.Routes(d.pilot.Relays())
	for _, ways := range routes {
		several = several || len(ways) > 1
	}
	if several {
		d.pilot.SetRoutes(now, routes, guessed)
	}
	return several
}

func (w *routeWatch) timeout() pilot.Time {
	if w.since == session.Never {
		return session.Never
	}
	return w.next
}
