package dialer

import (
	"math"
	"slices"
	"time"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// When a network begins to block UDP, all the carriers over it fall silent together. Where nothing freezes, the
// first carrier over TCP lasts, and the spares beside it show that UDP is blocked. Where flows freeze it may not,
// so the client goes by the silence itself, and takes TCP to relays that are known not to freeze. The relays of the
// silent carriers are such, but it may be they that are blocked, so an unused one that the fleet vouches for comes first.
// See journal/bugs/dials-after-udp-is-lost.md, journal/bugs/dials-spent-on-burned-relays.md and journal/what-arriving-costs.md.

// together is how far apart two carriers can last have been heard, if one fault silenced both.
const together = 2 * time.Second

// refugeDoubt is how unlikely loss must be to explain why the silent carriers' relays have ignored TCP too,
// before they are taken for blocked. Until then they have every second dial over TCP.
const refugeDoubt = 0.3

// heavyLoss is the share of unanswered SYNs from which a single one is a poor first try.
const heavyLoss = 0.4

// A udpState is what has become of UDP since a carrier over it last came up.
type udpState uint8

const (
	udpWorks   udpState = iota // as far as is known
	udpSilent                  // its trusted carriers have fallen silent together
	udpDoubted                 // but one of their relays has ignored TCP too, which passes elsewhere
	udpLost                    // TCP has been answered where UDP was not
)

// A udpLoss is the evidence that UDP has just been blocked. It is no strike, since the link may have been down instead.
type udpLoss struct {
	state udpState
	// relays are those of the silent carriers, until each has had a dial over TCP.
	relays []ways.Place
	// passed is when a carrier over UDP last came up or back. Those that had failed by then had some other trouble.
	passed Time
}

func overUDP(kind carrier.Kind) bool { return kind.Transport() == carrier.UDP }

// failed takes the failure of a carrier over UDP.
func (l *udpLoss) failed(p *pool.Pool) {
	if p.Any(func(c *pool.Carrier) bool { return overUDP(c.Kind) && c.Alive() }) {
		return
	}
	lost := slices.DeleteFunc(slices.Clone(p.Carriers), func(c *pool.Carrier) bool {
		return !overUDP(c.Kind) || !lostTrusted(c) || c.Changed <= l.passed
	})
	var lastHeard Time
	for _, c := range lost {
		lastHeard = max(lastHeard, c.Heard)
	}
	var relays []ways.Place
	for _, c := range lost {
		if c.Heard > lastHeard-together {
			relays = append(relays, ways.PlaceOf(&c.Relay))
		}
	}
	if len(relays) > 1 {
		l.state, l.relays = udpSilent, relays
	}
}

// ignored takes a dial over UDP that went unanswered. If the relays had been blamed, their
// silence over TCP was more likely a lost packet or a single blocked address.
func (l *udpLoss) ignored() {
	if l.state == udpDoubted {
		l.state = udpLost
	}
}

// dialled takes a dial over TCP, and reports whether it goes to the relay of a silent carrier.
func (l *udpLoss) dialled(r *fleet.Relay) bool {
	i := slices.Index(l.relays, ways.PlaceOf(r))
	if i >= 0 {
		l.relays = slices.Delete(l.relays, i, i+1)
	}
	return i >= 0
}

// udp returns the state that the dials go by.
func (s *Situation) udp() udpState {
	state := s.History.udp.state
	if state == udpWorks || state == udpDoubted {
		return udpWorks
	}
	// A carrier over TCP that has fallen silent young has most likely frozen, though an outage leaves nothing to prove that by.
	frozeSince := state == udpLost && s.History.shortLived > 0
	// A mere sign of freezes is not worth a young client's one quick dial if loss may take its SYN.
	suspected := s.vouchedInPart() && (state == udpLost || !s.Pool.Lossy())
	if frozeSince || s.Freezes() || suspected {
		return state
	}
	return udpWorks
}

// vouchedInPart reports whether the fleet has seen carriers last at some of the account's relays, and not at others.
// That is the first sign of a network that freezes flows, since the fleet finds a freeze only from several users' word.
func (s *Situation) vouchedInPart() bool {
	relays, vouched := s.Directory.Relays(), 0
	for _, r := range relays {
		if s.worksSomehow(r.Addr) {
			vouched++
		}
	}
	return vouched > 0 && vouched < len(relays)
}

// tcpLeads reports whether TCP is the likelier kind after a joint silence, since it gets past a block of UDP as well
// as one of the relays. But it may be the relays, so UDP has one of the first two dials. At heavy loss that is the first, whose copies make its silence telling.
func (s *Situation) tcpLeads() bool {
	ignored := func(t try) bool { return overUDP(t.Kind) && t.stage == ways.Answer }
	first := len(s.History.tries) == 0 && s.Pool.Loss() < heavyLoss
	return s.udp() == udpSilent && (first || slices.ContainsFunc(s.History.tries, ignored))
}

// flees reports whether w is a dial over TCP that takes UDP for blocked. Until one is answered,
// that holds only while loss can explain their silence, since it may be the relays that are blocked.
func (s *Situation) flees(w *want) bool {
	if overUDP(w.Dial.Kind) || w.lastCall {
		return false
	}
	return s.udp() == udpLost || s.udp() == udpSilent && s.byChance(w.Dial.Kind) > mereChance
}

// refuge returns the relay of a silent carrier, if w flees and should go there.
func (s *Situation) refuge(w *want) *fleet.Relay {
	if !s.flees(w) {
		return nil
	}
	r := s.bestRefuge(w)
	if r == nil {
		return nil
	}
	refuges, others, byChance := 0, 0, 1.0
	for _, t := range s.History.tries {
		if t.refuge {
			refuges, byChance = refuges+1, byChance*(1-s.telling(t))
		} else if !overUDP(t.Kind) {
			others++
		}
	}
	free, _ := s.best(w)
	vouched := free != nil && s.worksSomehow(free.Addr) && !s.SingledOut(free.Addr)
	switch {
	case vouched && s.SingledOut(r.Addr):
	case s.udp() == udpLost:
		return r
	case byChance < refugeDoubt:
	case others > refuges:
		return r
	case others == refuges && !vouched && s.Freezes():
		return r // with no freeze known, an unused relay gets past a block of these too
	}
	return nil
}

// bestRefuge returns the likeliest of the silent carriers' relays that are left. When UDP is blocked
// for all of a network, the fleet finds them blocked first, so its word only puts them last.
func (s *Situation) bestRefuge(w *want) (best *fleet.Relay) {
	const probing, singledOut = 2, 4
	lowest, relays := math.MaxInt, s.Directory.Relays()
	for i := range relays {
		r := &relays[i]
		_, offered := r.Endpoint(w.Dial.Kind)
		if !offered || !slices.Contains(s.History.udp.relays, ways.PlaceOf(r)) || len(s.routes(r.Addr)) <= w.uplink {
			continue
		}
		cost := 0
		if old := s.carrierTo(r); old != nil && old.Probing() {
			cost = probing // the flow that probes for the link's return is the last to be given up
		} else if old != nil {
			cost = 1
		}
		if s.SingledOut(r.Addr) {
			cost += singledOut
		}
		if cost <= lowest && s.Directory.Advice(r.Addr, w.Dial.Kind).Verdict != advice.Blocked {
			best, lowest = r, cost
		}
	}
	return best
}
