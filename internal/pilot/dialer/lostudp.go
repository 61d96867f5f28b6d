package dialer

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/pilot/pool"
	"larchway.example/larchway/internal/pilot/ways"
)

// When a network begins to block UDP, all the carriers over it fall silent together. Where nothing freezes, the
// first carrier over TCP lasts, and the spares beside it show that UDP is blocked. Where flows freeze it may not,
// so the client goes by the silence itself, and takes TCP to the relays that it knows not to freeze.
// See journal/bugs/dials-after-udp-is-lost.md.

// together is how far apart two carriers can last have been heard, if one fault silenced both.
const together = 2 * time.Second

// A udpState is what has become of UDP since a carrier over it last came up.
type udpState uint8

const (
	udpWorks  udpState = iota // as far as is known
	udpSilent                 // its trusted carriers have fallen silent together
	udpLost                   // and TCP has been answered where UDP was not
)

// A udpLoss is the evidence that UDP has just been blocked. It is no strike, since the link may have been down instead.
type udpLoss struct {
	state udpState
	// relays are those of the silent carriers, until each has had a dial over TCP.
	relays []ways.Place
}

func overUDP(kind carrier.Kind) bool { return kind.Transport() == carrier.UDP }

// failed takes the failure of a carrier over UDP.
func (l *udpLoss) failed(p *pool.Pool) {
	if p.Any(func(c *pool.Carrier) bool { return overUDP(c.Kind) && c.Alive() }) {
		return
	}
	lost := slices.DeleteFunc(slices.Clone(p.Carriers), func(c *pool.Carrier) bool { return !overUDP(c.Kind) || !lostTrusted(c) })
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
		*l = udpLoss{state: udpSilent, relays: relays}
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
	if state := s.History.udp.state; state != udpWorks && s.Freezes() {
		return state
	}
	return udpWorks
}

// flees reports whether w is a dial over TCP that takes UDP for blocked. Until one is answered,
// that holds only while loss can explain their silence, since it may be the relays that are blocked.
func (s *Situation) flees(w *want) bool {
	if overUDP(w.Dial.Kind) || w.lastCall {
		return false
	}
	return s.udp() == udpLost || s.udp() == udpSilent && s.byChance(w.Dial.Kind) > mereChance
}

// refuge returns the relay of a silent carrier, if w flees and one is left.
func (s *Situation) refuge(w *want) *fleet.Relay {
	if !s.flees(w) {
		return nil
	}
	var best *fleet.Relay
	relays := s.Directory.Relays()
	for i := range relays {
		r := &relays[i]
		_, offered := r.Endpoint(w.Dial.Kind)
		if !offered || !slices.Contains(s.History.udp.relays, ways.PlaceOf(r)) || s.SingledOut(r.Addr) || len(s.routes(r.Addr)) <= w.uplink {
			continue
		}
		// The flow that probes for the link's return is the last to be given up.
		if old := s.carrierTo(r); best == nil || old == nil || !old.Probing() && s.carrierTo(best) != nil {
			best = r
		}
	}
	return best
}
