package dial

import (
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// An Outcome is how a carrier through some relay fared.
type Outcome string

const (
	Proven      Outcome = "proven"      // it outlived a freeze allowance
	Unreachable Outcome = "unreachable" // no handshake, or a proven carrier went silent
	Froze       Outcome = "froze"       // it worked, and went silent before it was proven
	Unhelpful   Outcome = "unhelpful"   // the relay answers, but is slow, draining or cut off from the exit
)

const (
	// firstRest outlasts the 120 s penalty that a censor has been seen to put on
	// an address. Each further failure in a row doubles the rest.
	firstRest = 130 * time.Second
	// freezeRest is longer, since freezing follows lists that seldom change.
	freezeRest = 10 * time.Minute
	maxRest    = time.Hour
	// memory is how long anything is believed of a relay.
	memory = 24 * time.Hour

	maxNetworks = 4
	// udpMissLimit relays that ignore UDP in a row, while TCP works, mean that it is blocked.
	udpMissLimit = 2
)

// A Record holds what was learned about relays on the last few networks. The
// zero value knows nothing. Its exported fields are its saved form.
type Record struct {
	Networks []Network `json:"networks"` // the present one first
}

// A Network is one way onto the internet, known by its public address range.
type Network struct {
	Range  netip.Prefix `json:"range,omitzero"` // zero until a relay has reported it
	Relays []Entry      `json:"relays"`
	// UDPMisses counts the quic dials in a row that went unanswered while TCP
	// worked. UDPMissed is when the last one did.
	UDPMisses int  `json:"udp_misses,omitempty"`
	UDPMissed Time `json:"udp_missed,omitempty"`
}

// An Entry is the latest outcome at one relay.
type Entry struct {
	Addr    netip.AddrPort `json:"addr"`
	Kind    carrier.Kind   `json:"kind"`
	Outcome Outcome        `json:"outcome"`
	At      Time           `json:"at"`
	Strikes int            `json:"strikes,omitempty"` // failures in a row
}

// Rested returns when a relay that failed is worth a dial that could wait.
func (e *Entry) Rested() Time {
	switch e.Outcome {
	case Proven:
		return e.At
	case Froze:
		return e.At + doubled(freezeRest, e.Strikes-1)
	}
	return e.At + doubled(firstRest, e.Strikes-1)
}

func doubled(rest time.Duration, times int) time.Duration {
	return min(rest<<min(max(times, 0), 8), maxRest)
}

func (r *Record) here() *Network {
	if len(r.Networks) == 0 {
		r.Networks = make([]Network, 1)
	}
	return &r.Networks[0]
}

// Locate switches to the network on which the client has this public address.
func (r *Record) Locate(public netip.Addr) {
	bits := 32
	if public.Is4() {
		bits = 16
	}
	prefix, err := public.Prefix(bits)
	if n := r.here(); err != nil || !n.Range.IsValid() || n.Range == prefix {
		n.Range = prefix
		return
	}
	found := Network{Range: prefix}
	if i := slices.IndexFunc(r.Networks, func(n Network) bool { return n.Range == prefix }); i >= 0 {
		found = r.Networks[i]
		r.Networks = slices.Delete(r.Networks, i, i+1)
	}
	r.Networks = slices.Insert(r.Networks, 0, found)
	r.Networks = r.Networks[:min(len(r.Networks), maxNetworks)]
}

// Note records an outcome on the present network.
func (r *Record) Note(now Time, addr netip.AddrPort, kind carrier.Kind, outcome Outcome) {
	e := Entry{Addr: addr, Kind: kind, Outcome: outcome, At: now}
	old := r.Lookup(now, addr)
	if outcome != Proven {
		if e.Strikes = 1; old != nil {
			e.Strikes += old.Strikes
		}
	}
	// If a relay that froze now works, the censor's rule has changed, or an
	// outage was mistaken for freezing. The others deserve another try.
	thaw := outcome == Proven && old != nil && old.Outcome == Froze
	n := r.here()
	n.Relays = slices.DeleteFunc(n.Relays, func(o Entry) bool {
		return o.Addr == addr || now-o.At >= memory || thaw && o.Outcome == Froze
	})
	n.Relays = append(n.Relays, e)
}

// Lookup returns the latest outcome at a relay on the present network, or nil.
func (r *Record) Lookup(now Time, addr netip.AddrPort) *Entry {
	entries := r.here().Relays
	for i := range entries {
		if entries[i].Addr == addr && now-entries[i].At < memory {
			return &entries[i]
		}
	}
	return nil
}

// Entries returns the outcomes on the present network, oldest first. The
// caller must not change them.
func (r *Record) Entries() []Entry { return r.here().Relays }

// Has reports whether that is the latest outcome at some relay on the present network.
func (r *Record) Has(outcome Outcome) bool {
	return slices.ContainsFunc(r.here().Relays, func(e Entry) bool { return e.Outcome == outcome })
}

// NoteUDP records whether a quic dial was answered at a time when TCP worked.
func (r *Record) NoteUDP(now Time, answered bool) {
	n := r.here()
	if answered {
		n.UDPMisses, n.UDPMissed = 0, 0
	} else {
		n.UDPMisses, n.UDPMissed = n.UDPMisses+1, now
	}
}

// ShunUDP records that UDP passes too slowly to be of use, which counts as a block.
func (r *Record) ShunUDP(now Time) {
	n := r.here()
	n.UDPMisses, n.UDPMissed = max(n.UDPMisses+1, udpMissLimit+1), now
}

// UDPMisses counts the quic dials in a row that went unanswered while TCP worked.
func (r *Record) UDPMisses() int { return r.here().UDPMisses }

// UDPBlocked reports whether this network seems to block UDP, and if so when
// it is worth a dial to look again.
func (r *Record) UDPBlocked() (retry Time, blocked bool) {
	n := r.here()
	return n.UDPMissed + doubled(firstRest, n.UDPMisses-udpMissLimit), n.UDPMisses >= udpMissLimit
}

// Shifted returns a copy of r with d added to every time, to move it from one
// process's clock to another's.
func (r *Record) Shifted(d time.Duration) Record {
	networks := slices.Clone(r.Networks)
	for i := range networks {
		n := &networks[i]
		n.Relays = slices.Clone(n.Relays)
		for j := range n.Relays {
			n.Relays[j].At += d
		}
		if n.UDPMisses > 0 {
			n.UDPMissed += d
		}
	}
	return Record{networks}
}
