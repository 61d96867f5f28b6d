// Package ways describes each way to reach a relay as a row of data, and keeps
// what a client has learned of them.
//
// A censor's rules are about attributes: an address, a transport, a port, a server
// name or a hello. So a failure counts against each [Trait] of the [Way] that
// failed, at every relay, and a success clears them. The [Record] holds that
// evidence for each network. It does no I/O and reads no clock.
package ways

import (
	"iter"
	"net/netip"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
)

// A Way is how a carrier is opened. A censor can see all of it but the host.
type Way struct {
	Addr  netip.AddrPort `json:"addr"`
	Kind  carrier.Kind   `json:"kind"`
	Name  string         `json:"name,omitempty"` // the server name
	Hello carrier.Hello  `json:"hello,omitzero"`
	Host  string         `json:"host,omitempty"` // as in a Place
}

// To yields the ways to a relay, the preferred first.
func To(r *fleet.Relay) iter.Seq[Way] {
	return func(yield func(Way) bool) {
		for e := range r.Offered() {
			for hello := range e.Kind.Hellos(r.Fingerprint) {
				if !yield(Way{Addr: e.Addr, Kind: e.Kind, Name: r.ServerName, Hello: hello, Host: r.CDNHost}) {
					return
				}
			}
		}
	}
}

// In returns w in a disguise, unless that is of another kind. It borrows no name for a relay that must be dialled by its own.
func (w Way) In(d carrier.Disguise, r *fleet.Relay) Way {
	if d.Kind == w.Kind && d.Name != "" && r.TakesAnyName() {
		w.Name = d.Name
	}
	if d.Kind == w.Kind && d.Swapped {
		w.Hello.Fingerprint = d.Browser
	}
	return w
}

// Target returns how to open a carrier to r by w.
func (w Way) Target(r *fleet.Relay) carrier.Target {
	t := r.Target(w.Kind)
	t.Addr, t.ServerName, t.Fingerprint, t.SmallHello = w.Addr, w.Name, w.Hello.Fingerprint, w.Hello.Small
	return t
}
