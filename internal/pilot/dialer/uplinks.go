package dialer

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/pilot/pool"
)

// Spares go by the main uplink. Another uplink is dialled for one of two reasons: it is the
// preferred one and may be back, or a carrier is to stand by on it.

const (
	// returnEvery is between the dials on a preferred uplink that is down. It leaves time to
	// validate a carrier within 20 s of the uplink's return, and two of a minute's six dials.
	returnEvery = 16 * time.Second
	// standbyEvery is between those that bring no carrier to stand by.
	standbyEvery = 30 * time.Second
	// watchedEvery replaces both after the first, while an old flow pings there. Its relay may be blocked.
	watchedEvery = time.Minute
	// sizeAway leaves room for that flow and that dial while the preferred uplink is down.
	sizeAway = pool.Size - 2
	// A second uplink that has never worked, and has had doubtedAfter dials, gets only one in doubtedTurn of an outage's.
	doubtedAfter, doubtedTurn = 4, 3
)

// An uplinkHistory is what the dials on one uplink have shown.
type uplinkHistory struct {
	dialled   Time
	lost      Time // when a trusted carrier last failed there
	everUp    bool
	fruitless int          // dials since a carrier came up there
	kind      carrier.Kind // of that carrier
}

func (u *uplinkHistory) mayLeadNowhere() bool { return !u.everUp && u.fruitless >= doubtedAfter }

func (h *History) on(id dial.UplinkID) *uplinkHistory {
	for int(id) >= len(h.uplinks) {
		h.uplinks = append(h.uplinks, new(uplinkHistory))
	}
	return h.uplinks[id]
}

// upOn takes a dial that has succeeded. A tls carrier beside a quic one does not show that UDP is blocked.
func (h *History) upOn(p *pool.Pool, c *pool.Carrier) {
	u := h.on(c.Uplink)
	u.fruitless, u.everUp = 0, true
	if !p.AnyOn(c.Uplink, func(o *pool.Carrier) bool { return o.Alive() && o.Kind < c.Kind }) {
		u.kind = c.Kind
	}
}

// away reports whether traffic has left the preferred uplink for another that the machine still has.
func (s *Situation) away() bool { return slices.Index(s.Uplinks, s.Pool.Main()) > 0 }

// size returns how many carriers the main uplink is to have. No two carriers share a relay, so it leaves one of those too.
func (s *Situation) size() int {
	others := max(len(s.Directory.Relays())-1, 1)
	switch {
	case s.away():
		return min(sizeAway, others)
	case s.Standby && len(s.Uplinks) > 1:
		return min(pool.Size-1, others)
	}
	return pool.Size
}

// spareOrOther plans a dial for when some relay answers, on whichever uplink needs it more.
func (s *Situation) spareOrOther() (want, bool) {
	main := *s
	main.Pool = s.Pool.OnMain()
	w, wanted := main.spare()
	w.Victim = cmp.Or(w.Victim, s.leastValuable(s.leftOver))
	if len(s.Uplinks) < 2 || s.Wait || s.OtherRelays || s.Compare || s.History.allFreeze {
		return w, wanted
	}
	s.followRelay(&w)
	if s.away() && s.Pool.AnyOn(s.Uplinks[0], func(c *pool.Carrier) bool { return c.Alive() && c.Trusted() && s.Now < c.Changed+shortDial }) {
		w.notBefore = s.Now + shortDial // traffic is about to go back
		return w, false
	}
	if wanted && !s.away() && w.Mode == Degraded {
		return w, true // a blocked relay is likelier than a lost uplink
	}
	other, needed := s.otherUplink()
	other.Victim = cmp.Or(s.leastValuable(s.leftOver), main.leastValuable(main.spent), other.Victim)
	if other.Victim == nil && len(main.Pool.Carriers) > s.size() {
		other.Victim = main.leastValuable(anyCarrier)
	}
	if needed && (!wanted || other.notBefore <= s.Now) {
		return other, true
	}
	return w, wanted
}

// leftOver reports whether c has failed with its uplink, and is not the one that watches for its return.
func (s *Situation) leftOver(c *pool.Carrier) bool {
	return s.Pool.Stranded(c) && c != s.Pool.Watcher(c.Uplink)
}

// otherUplink plans a dial on an uplink that has no carrier and should have one.
func (s *Situation) otherUplink() (w want, needed bool) {
	h := s.History
	hopeful := func(c *pool.Carrier) bool {
		return c.Uplink != s.Pool.Main() && c.State != pool.Failed && c.Unfit == ""
	}
	if !s.away() && !s.Standby || s.Pool.Any(hopeful) {
		return w, false
	}
	id := s.Uplinks[0]
	if !s.away() {
		id = slices.MinFunc(s.Uplinks[1:], func(a, b dial.UplinkID) int { return h.on(a).fruitless - h.on(b).fruitless })
	}
	past := h.on(id)
	kind := past.kind
	if !past.everUp {
		kind = h.on(s.Pool.Main()).kind
	}
	if s.Pool.Watcher(id) != nil {
		kind = s.kindOver(carrier.TCP) // its pings are trying UDP all the time
	}
	if past.fruitless%4 == 3 {
		kind = s.kindAfter(kind)
	}
	w = s.in(Degraded, kind)
	w.uplink, w.Leisurely, w.Dial.Patience = slices.Index(s.Uplinks, id), !s.Pool.InUse, longDial
	w.Victim = s.leastValuable(func(c *pool.Carrier) bool { return c.Uplink != s.Pool.Main() })

	wait := time.Duration(0)
	switch {
	case s.away() && past.dialled == 0 && past.lost == 0:
		w.reserve = 0 // the system has just turned to it, and the carriers in use remain if this fails
	case past.fruitless > 0 && s.Pool.Watcher(id) != nil:
		wait = watchedEvery
	case s.away():
		wait = returnEvery
	case past.fruitless > 1 || past.lost > past.dialled:
		wait, w.reserve = standbyEvery, modes[Steady].reserve
	}
	if last := max(past.dialled, past.lost); wait > 0 && last > 0 {
		// It will probably go unanswered, and its repeats would then take two more places.
		w.notBefore, w.Dial.Patient, w.Dial.Patience = last+wait, true, singleShot
		if listens(w.Dial.Kind) {
			w.Dial.Longer, w.Dial.Patience = shortDial-singleShot, shortDial
		}
	}
	return w, true
}

// rescueUplink returns the route that an outage's next dial should take, and its device. An uplink on which a
// relay has just answered is alive, though that dial came to nothing, so it keeps the turn.
func (s *Situation) rescueUplink() (uplink int, device string) {
	routes, live := s.mostRoutes(), s.History.liveRoute
	if live != nil && len(routes) > 1 {
		if i := slices.IndexFunc(routes, func(r dial.Route) bool { return r.Device == live.Device }); i >= 0 {
			return i, live.Device
		}
	}
	return s.uplink(s.rescueTurn())
}

// rescueTurn returns how many uplinks past the last good one an outage's next dial should go. When several
// trusted carriers fall silent together, the link is the likeliest cause, so the first two swap turns.
func (s *Situation) rescueTurn() int {
	one := s.leastValuable(lostTrusted)
	several := s.Pool.Any(func(c *pool.Carrier) bool { return c != one && lostTrusted(c) })
	switch h := s.History; {
	case s.away() && h.device != "" && h.attempts == 1:
		return 0 // the preferred uplink is known to be down
	case len(s.Uplinks) < 2 || s.away():
	case h.attempts == 0 && several && h.on(s.Uplinks[1]).fruitless < 2:
		return 1
	case h.attempts == 1 && len(h.tries) > 0 && h.tries[0].device != h.device:
		return 0
	case len(s.Uplinks) == 2 && h.on(s.Uplinks[1]).mayLeadNowhere():
		if h.attempts%doubtedTurn == 0 {
			return 1
		}
		return 0
	}
	return s.History.attempts
}

// mirrorRoute returns a route by the uplink that a mirror is to be asked on. They take turns while it does not answer.
func (s *Situation) mirrorRoute() dial.Route {
	if s.Pool.Any((*pool.Carrier).Alive) {
		return s.mostRoutes()[s.uplinkAfter(0)]
	}
	return s.mostRoutes()[s.uplinkAfter(s.History.unmirrored)]
}

// mayWorkElsewhere reports whether that is a second uplink whose last dial, if any, succeeded. Only then
// is a dial there worth the place in which an old flow would find the first uplink's return.
func (s *Situation) mayWorkElsewhere(uplink int) bool {
	return uplink != 0 && (uplink >= len(s.Uplinks) || s.History.on(s.Uplinks[uplink]).fruitless == 0)
}

// SetDevice names the interface of the main uplink, or none if that is the preferred one.
func (h *History) SetDevice(device string) { h.device = device }

func lostTrusted(c *pool.Carrier) bool { return c.State == pool.Failed && c.Trusted() && !c.Judged }

// followRelay sends a dial to a relay whose carrier was lost on another uplink, if
// flows freeze here. Those relays are the few that are known not to.
func (s *Situation) followRelay(w *want) {
	if w.uplink >= len(s.Uplinks) || w.relay != nil || !s.Freezes() {
		return
	}
	lost := s.leastValuable(func(c *pool.Carrier) bool {
		return lostTrusted(c) && c.Uplink != s.Uplinks[w.uplink] && c != s.Pool.Watcher(c.Uplink) && len(s.routes(c.Relay.Addr)) > w.uplink
	})
	if lost != nil {
		w.relay = &lost.Relay
	}
}
