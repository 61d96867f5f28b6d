package directory

import (
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/fleet"
)

// lateRelays is how long after the first relay's call the others may still show that the exit lacks revocations.
const lateRelays = time.Minute

// deliveries is what an exit that has started knows of the parcels that relays have yet to bring it.
//
// Any relay can claim to have parcels, so on its word alone the exit waits only while some keep coming.
// A tally is proof, and the exit then waits for as long as it takes.
type deliveries struct {
	mu       sync.Mutex
	sure     bool      // an exit that lacked nothing has given this one all that it had
	first    time.Time // when a relay first called
	progress time.Time // when a relay last brought news
	byRelay  map[fleet.NodeID]delivery
	most     int    // no delivery has more revocations
	brought  uint64 // the newest stamp among the deliveries that have ended
}

type delivery struct {
	began  time.Time // zero once it has ended
	extent           // by the relay's tally
}

// called notes a relay's announcement, and whether it has just the parcels that the exit would give it.
func (d *deliveries) called(now time.Time, relay fleet.NodeID, same bool, tallied extent) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.first.IsZero() {
		d.first, d.byRelay = now, map[fleet.NodeID]delivery{}
	}
	if one, known := d.byRelay[relay]; same {
		d.byRelay[relay], d.brought = delivery{}, max(d.brought, one.newest)
	} else if !known && !d.sure && now.Sub(d.first) < lateRelays {
		d.byRelay[relay], d.most = delivery{now, tallied}, max(d.most, tallied.revoked)
	}
}

func (d *deliveries) progressed(now time.Time) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.progress = now
}

func (d *deliveries) ended(relay fleet.NodeID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if one, known := d.byRelay[relay]; known {
		d.byRelay[relay], d.brought = delivery{extent: one.extent}, max(d.brought, one.newest)
	}
}

func (d *deliveries) underWay(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, one := range d.byRelay {
		if !one.began.IsZero() && min(now.Sub(one.began), now.Sub(d.progress)) < deliveryTime {
			return true
		}
	}
	return false
}

// above returns the relays that have more than so many revocations.
func (d *deliveries) above(revoked int) (relays []fleet.NodeID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if d.most <= revoked {
		return nil
	}
	for relay, one := range d.byRelay {
		if one.revoked > revoked {
			relays = append(relays, relay)
		}
	}
	return relays
}

// later returns the relays that have yet to bring an entry that is later than a stamp.
func (d *deliveries) later(stamp uint64) (relays []fleet.NodeID) {
	d.mu.Lock()
	defer d.mu.Unlock()
	for relay, one := range d.byRelay {
		if one.newest > max(stamp, d.brought) {
			relays = append(relays, relay)
		}
	}
	return relays
}

// closed reports whether no further relay will be waited for.
func (d *deliveries) closed(now time.Time) bool {
	d.mu.Lock()
	defer d.mu.Unlock()
	return d.sure || !d.first.IsZero() && now.Sub(d.first) >= lateRelays
}

// Owing returns the relays in service that have shown that they hold revocations which the exit lacks.
func (s *Server) Owing() []fleet.NodeID {
	return slices.DeleteFunc(s.deliveries.above(s.ledger.NumRevoked()), s.ledger.Retired)
}

// Awaited returns those that are Owing, and those that have shown while the exit was catching up that they hold later terms.
func (s *Server) Awaited() []fleet.NodeID {
	relays := s.deliveries.later(0)
	if len(relays) > 0 {
		if log := s.ledger.Summary(); log.Whole { // or else older entries may be missing
			relays = s.deliveries.later(log.Head)
		}
	}
	relays = append(slices.DeleteFunc(relays, s.ledger.Retired), s.Owing()...)
	slices.Sort(relays)
	return slices.Compact(relays)
}

// AwaitsParcels reports whether some relay is Awaited, or is still bringing what may bar somebody.
func (s *Server) AwaitsParcels() bool {
	return len(s.Awaited()) > 0 || s.deliveries.underWay(time.Now())
}

// Sure reports whether the relays have had their say.
func (s *Server) Sure() bool { return s.deliveries.closed(time.Now()) && !s.AwaitsParcels() }

// Assure notes that the exit has all that one had which was ready and Sure. No relay can hold it up afterwards.
func (s *Server) Assure() {
	s.deliveries.mu.Lock()
	defer s.deliveries.mu.Unlock()
	s.deliveries.sure, s.deliveries.most = true, 0
	clear(s.deliveries.byRelay)
}
