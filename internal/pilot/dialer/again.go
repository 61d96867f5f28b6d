package dialer

import (
	"cmp"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// A crash looks like a block, to a relay's users and so to the relay, which takes itself for
// burned if nobody reaches it within a minute. So those who blamed it dial it once more when it is back.

// againSpread leaves an idle client, which is late to miss a carrier, time within that minute.
const againSpread = 5 * time.Second

// back returns a relay that has restarted and has failed this client just once, unless such a one is being tried.
func (s *Situation) back() *fleet.Relay {
	return s.blamed(func(e ways.Entry) bool { return e.Strikes == 1 && s.Directory.Advice(e.Addr, e.Kind).Back })
}

// untriedOverTCP returns a relay that has failed this client and others over UDP, and does not know whether
// its address is blocked or only that port closed. One dial over TCP saves it a move.
func (s *Situation) untriedOverTCP() *fleet.Relay {
	return s.blamed(func(e ways.Entry) bool {
		if e.Outcome != dial.Unreachable || e.Kind.Transport() != carrier.UDP {
			return false
		}
		return s.Directory.Advice(e.Addr, e.Kind).Verdict == advice.Blocked && s.Directory.Advice(e.Addr, carrier.TLS).Verdict == advice.Unknown
	})
}

// blamed returns a relay whose failure is worth one more dial, unless such a one is being tried.
func (s *Situation) blamed(worthADial func(ways.Entry) bool) (found *fleet.Relay) {
	relays := s.Directory.Relays()
	for _, e := range s.History.Record.Entries() {
		if e.Outcome == dial.Unhelpful || !worthADial(e) {
			continue
		}
		for i := range relays {
			switch r := &relays[i]; {
			case !e.Concerns(r):
			case s.Pool.Any(func(c *pool.Carrier) bool { return c.Through(r) && !c.Judged }):
				return nil
			case s.History.again[ways.PlaceOf(r)] < e.At && len(s.routes(r.Addr)) > 0:
				found = r
			}
		}
	}
	return found
}

// noOther reports whether only a relay that is back could give the spare that w wants.
func (s *Situation) noOther(w *want) bool {
	free, _ := s.best(w)
	return free == nil || len(s.Directory.Relays()) <= 2
}

// tryAgain has w dial r, in place of the least valuable carrier if there is no room.
func (s *Situation) tryAgain(w *want, r *fleet.Relay) {
	w.Dial.Again = true
	w.relay, w.spread, w.Victim = r, againSpread, cmp.Or(w.Victim, s.leastValuable((*pool.Carrier).Up))
}

func (s *Situation) carrierTo(r *fleet.Relay) *pool.Carrier {
	return s.leastValuable(func(c *pool.Carrier) bool { return c.Through(r) })
}
