package carrier

import (
	"fmt"
	"iter"
	"strings"
	"time"
)

// A Kind is a way of carrying messages. Code that schedules, probes or counts
// carriers asks a kind for its traits, and never compares it with a constant.
type Kind uint8

// The kinds of carrier. Their numbers go on the wire and never change.
const (
	QUIC Kind = iota // HTTP/3 over UDP
	TLS              // WebSocket over TLS over TCP

	// NumKinds is the length of an array that a Kind indexes.
	NumKinds = iota
)

// A Transport is the protocol that a firewall sees beneath a kind.
type Transport string

// The transports, by their names in package net.
const (
	UDP Transport = "udp"
	TCP Transport = "tcp"
)

// kinds has one row for each Kind. The methods of the same names explain the columns.
var kinds = [NumKinds]struct {
	name                     string
	transport                Transport
	ordered, movable         bool
	handshake, leanHandshake int
	roundTrips               int
	firstRepeat              time.Duration
	anyBrowser, smallHello   bool // see Hellos
}{
	QUIC: {
		name: "quic", transport: UDP, movable: true,
		handshake: 7700, leanHandshake: 3100, roundTrips: 1, firstRepeat: 300 * time.Millisecond,
	},
	TLS: {
		name: "tls", transport: TCP, ordered: true, anyBrowser: true, smallHello: true,
		handshake: 6200, leanHandshake: 2100, roundTrips: 3, firstRepeat: time.Second,
	},
}

// Kinds yields every kind, in the order of their numbers.
func Kinds() iter.Seq[Kind] {
	return func(yield func(Kind) bool) {
		for k := Kind(0); k < NumKinds && yield(k); k++ {
		}
	}
}

// Known reports whether this release has the kind. The traits of any other must not be asked for.
func (k Kind) Known() bool { return k < NumKinds }

// Transport returns the protocol beneath the kind.
func (k Kind) Transport() Transport { return kinds[k].transport }

// Ordered reports whether the kind resends what is lost and delivers in order.
// One lost packet then holds up every message behind it, pings included.
func (k Kind) Ordered() bool { return kinds[k].ordered }

// Movable reports whether an open carrier survives when a NAT gives it a new
// address. A censor then counts it as a new flow.
func (k Kind) Movable() bool { return kinds[k].movable }

// Handshake returns about how many bytes a dial exchanges, both ways together,
// with or without [Options.Lean].
func (k Kind) Handshake(lean bool) int {
	if lean {
		return kinds[k].leanHandshake
	}
	return kinds[k].handshake
}

// RoundTrips returns how many a dial takes before it can send its first message.
func (k Kind) RoundTrips() int { return kinds[k].roundTrips }

// FirstRepeat returns how long an unanswered dial waits before it sends again,
// unless [Options.Patient] has it wait longer.
func (k Kind) FirstRepeat() time.Duration { return kinds[k].firstRepeat }

// Browsers returns those whose hellos are worth a try where that of a relay's record is frozen.
func (k Kind) Browsers() []Fingerprint {
	if kinds[k].anyBrowser {
		return fallbackBrowsers
	}
	return nil
}

var fallbackBrowsers = []Fingerprint{Chrome, Firefox}

// Hellos yields those that the kind can send to a relay whose operator chose that browser, the preferred first.
func (k Kind) Hellos(browser Fingerprint) iter.Seq[Hello] {
	if browser = browser.Current(); !kinds[k].anyBrowser {
		browser = Chrome
	}
	return func(yield func(Hello) bool) {
		if yield(Hello{Fingerprint: browser}) && kinds[k].smallHello {
			yield(Hello{Fingerprint: browser, Small: true})
		}
	}
}

func (k Kind) String() string {
	if k.Known() {
		return kinds[k].name
	}
	return fmt.Sprintf("kind(%d)", uint8(k))
}

// MarshalText writes the kind's name.
func (k Kind) MarshalText() ([]byte, error) { return []byte(k.String()), nil }

// UnmarshalText reads a kind's name.
func (k *Kind) UnmarshalText(text []byte) error {
	var names []string
	for known := range Kinds() {
		if known.String() == string(text) {
			*k = known
			return nil
		}
		names = append(names, known.String())
	}
	return fmt.Errorf("unknown carrier kind %q: want %s", text, strings.Join(names, " or "))
}
