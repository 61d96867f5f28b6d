package driver

import (
	"time"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// The machine's routes are read only while the pilot is unsettled: at once, often
// for a few seconds, and then every second. A silence is all that wakes the driver
// for it, so an idle client pays nothing.
const (
	watchOften, watchSeldom = 200 * time.Millisecond, time.Second
	oftenFor                = 4 * time.Second
)

type routeWatch struct {
	next  pilot.Time // the earliest time for another look
	since pilot.Time // when the pilot became unsettled, or session.Never
}

// watchRoutes reports whether it gave the pilot the routes.
func (d *Driver) watchRoutes(now pilot.Time) bool {
	w := &d.watch
	if !d.pilot.Unsettled() {
		w.since = session.Never
		return false
	}
	if w.since = min(w.since, now); now < w.next {
		return false
	}
	if w.next = now + watchSeldom; now < w.since+oftenFor {
		w.next = now + watchOften
	}
	routes, guessed := d.host.Routes(d.pilot.Relays())
	d.pilot.SetRoutes(now, routes, guessed)
	return true
}

func (w *routeWatch) timeout() pilot.Time {
	if w.since == session.Never {
		return session.Never
	}
	return w.next
}
