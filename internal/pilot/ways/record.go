package ways

import (
	"encoding/json"
	"net/netip"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/dial"
)

// Time is a reading of a monotonic clock that also runs during sleep.
type Time = dial.Time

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
)

// A Record holds what was learned about relays and traits on the last few networks. The
// zero value knows nothing. Its exported fields are its saved form.
type Record struct {
	Networks []Network `json:"networks"` // the present one first

	local netip.Prefix // the machine's subnet now
}

// A Network is one way onto the internet, known by its public address range.
type Network struct {
	Range  netip.Prefix `json:"range,omitzero"` // zero until a relay has reported it
	Local  netip.Prefix `json:"local,omitzero"` // the machine's own subnet there; see recall.go
	Relays []Entry      `json:"relays"`
	Traits []Strikes    `json:"traits,omitempty"` // the oldest first
	Trials []Trial      `json:"trials,omitempty"` // likewise
	// UDPCut is when UDP was last found blocked though it had worked, or nil.
	UDPCut *Time `json:"udp_cut,omitempty"`
	// NoSkipping is until when relays are not asked to skip holes, or nil.
	NoSkipping *Time `json:"no_skipping,omitempty"`
}

// UnmarshalJSON also reads the form of earlier releases, which counted strikes against UDP alone.
func (n *Network) UnmarshalJSON(text []byte) error {
	type plain Network
	stored := struct {
		*plain
		Misses int  `json:"udp_misses"`
		Missed Time `json:"udp_missed"`
	}{plain: (*plain)(n)}
	err := json.Unmarshal(text, &stored)
	if stored.Misses > 0 {
		udp := Trait{Attribute: transport, Transport: carrier.UDP}
		n.Traits = append(n.Traits, Strikes{Trait: udp, Stage: Answer, Count: stored.Misses, At: stored.Missed})
	}
	return err
}

// An Entry is the latest outcome at one place.
type Entry struct {
	Way
	Outcome dial.Outcome `json:"outcome"`
	At      Time         `json:"at"`
	Strikes int          `json:"strikes,omitempty"` // failures in a row
}

// Rested returns when a relay that failed is worth a dial that could wait.
func (e *Entry) Rested() Time {
	switch e.Outcome {
	case dial.Proven:
		return e.At
	case dial.Froze:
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
		n.Range, n.Local = prefix, r.local
		return
	}
	found := Network{Range: prefix}
	if i := slices.IndexFunc(r.Networks, func(n Network) bool { return n.Range == prefix }); i >= 0 {
		found = r.Networks[i]
		r.Networks = slices.Delete(r.Networks, i, i+1)
	}
	found.Local = r.local
	r.Networks = slices.Insert(r.Networks, 0, found)
	r.Networks = r.Networks[:min(len(r.Networks), maxNetworks)]
}

// Note records an outcome on the present network.
func (r *Record) Note(now Time, w Way, outcome dial.Outcome) {
	e := Entry{Way: w, Outcome: outcome, At: now}
	old := r.At(now, w.Place())
	if outcome != dial.Proven {
		e.Strikes = 1
		if old != nil {
			e.Strikes += old.Strikes
		}
	}
	// If a relay that froze now works, the censor's rule has changed, or an
	// outage was mistaken for freezing. The others deserve another try.
	thaw := outcome == dial.Proven && old != nil && old.Outcome == dial.Froze
	n := r.here()
	n.Relays = slices.DeleteFunc(n.Relays, func(o Entry) bool {
		return o.Place().overlaps(w.Place()) || now-o.At >= memory || thaw && o.Outcome == dial.Froze
	})
	n.Relays = append(n.Relays, e)
}

// Lookup returns the latest outcome at an address on the present network, or nil.
func (r *Record) Lookup(now Time, addr netip.AddrPort) *Entry { return r.At(now, Place{Addr: addr}) }

// At is Lookup for one of the relays at an address.
func (r *Record) At(now Time, p Place) *Entry {
	entries := r.here().Relays
	for i := len(entries) - 1; i >= 0; i-- {
		if entries[i].Place().overlaps(p) && now-entries[i].At < memory {
			return &entries[i]
		}
	}
	return nil
}

// Entries returns the outcomes on the present network, oldest first. The
// caller must not change them.
func (r *Record) Entries() []Entry { return r.here().Relays }

// Has reports whether that is the latest outcome at some relay on the present network.
func (r *Record) Has(outcome dial.Outcome) bool {
	return slices.ContainsFunc(r.here().Relays, func(e Entry) bool { return e.Outcome == outcome })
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
		n.Traits = slices.Clone(n.Traits)
		for j := range n.Traits {
			n.Traits[j].At += d
		}
		if n.UDPCut != nil {
			n.UDPCut = new(*n.UDPCut + d)
		}
		if n.NoSkipping != nil {
			n.NoSkipping = new(*n.NoSkipping + d)
		}
		n.Trials = slices.Clone(n.Trials)
		for j := range n.Trials {
			n.Trials[j].At += d
		}
	}
	return Record{Networks: networks}
}
