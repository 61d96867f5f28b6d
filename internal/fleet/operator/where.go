package operator

import (
	"fmt"
	"slices"
	"strings"

	"larchway.example/larchway/internal/advice"
	"larchway.example/larchway/internal/carrier"
)

// Where is what a relay has found of itself on subscribers' networks.
type Where struct {
	// These count networks. One is blocked only if no kind of carrier is known to come up.
	WorksOn   int `json:"works_on"`
	FreezesOn int `json:"freezes_on"`
	BlockedOn int `json:"blocked_on"`
	// Troubles are the first few networks on which some kind fails.
	Troubles []Trouble `json:"troubles,omitempty"`
	// Doubted says that some exit's clients contradict the relay.
	Doubted bool `json:"doubted,omitempty"`
}

// A Trouble is how each kind of carrier fares on one network.
type Trouble struct {
	Network advice.Network `json:"network"`
	QUIC    string         `json:"quic"`
	TLS     string         `json:"tls"`
}

// add keeps the fullest of the exits' copies, since one that has just started has few pages.
func (w *Where) add(c advice.Condition) {
	other := Where{WorksOn: c.Networks[advice.Works], FreezesOn: c.Networks[advice.Freezes], BlockedOn: c.Networks[advice.Blocked]}
	for _, f := range c.Troubles {
		other.Troubles = append(other.Troubles, Trouble{f.Network, f.Kinds[carrier.QUIC].String(), f.Kinds[carrier.TLS].String()})
	}
	doubted := w.Doubted || c.Doubted
	if other.networks() > w.networks() {
		*w = other
	}
	w.Doubted = doubted
}

// blamesOnlyQUIC reports whether the relay knows of troubles, and holds none of them against tls.
func (w Where) blamesOnlyQUIC() bool {
	tlsFails := func(t Trouble) bool { return t.TLS == advice.Blocked.String() || t.TLS == advice.Freezes.String() }
	return len(w.Troubles) > 0 && !slices.ContainsFunc(w.Troubles, tlsFails)
}

func (w Where) networks() int { return w.WorksOn + w.FreezesOn + w.BlockedOn }

func (w Where) notes(relay string) (notes []string) {
	var places []string
	for _, t := range w.Troubles {
		places = append(places, fmt.Sprintf("%v (quic %s, tls %s)", t.Network, t.QUIC, t.TLS))
	}
	if more := w.FreezesOn + w.BlockedOn - len(places); more > 0 {
		places = append(places, fmt.Sprintf("and at least %d more", more))
	}
	if len(places) > 0 {
		notes = append(notes, fmt.Sprintf("%s works on %d networks, freezes on %d and is blocked on %d: %s",
			relay, w.WorksOn, w.FreezesOn, w.BlockedOn, strings.Join(places, ", ")))
	}
	if w.Doubted {
		notes = append(notes, relay+" claims to work where its clients say that it does not, so exits no longer vouch for it")
	}
	return notes
}
