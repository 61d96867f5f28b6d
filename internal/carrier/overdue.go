package carrier

import (
	"math"
	"net/netip"
	"time"
)

// A client whose pings go unanswered cannot freely try its other carriers: if a NAT
// has changed its address, each would be a new flow to a censor. A packet from the
// relay can begin no flow. So each ping says how soon the relay should hear the
// carrier again, and a relay that does not sends Overdue messages for a while.

const (
	// OverdueGap is the mean time between a relay's Overdue messages on one carrier.
	OverdueGap = 250 * time.Millisecond
	// OverdueFor is how long they go on. Most NATs have forgotten the flow by then.
	OverdueFor = 25 * time.Second

	silenceUnit = 100 * time.Millisecond
)

// NewPing returns a probe which tells the relay that a silence of longer than that is a fault.
func NewPing(stamp uint32, filler int, silence time.Duration) Message {
	return Message{Type: Ping, Exit: uint16(min(silence/silenceUnit, math.MaxUint16)), Payload: AppendProbe(nil, stamp, filler)}
}

// A Watchdog is a relay's timer on one carrier's silence. Its times are readings of any
// one monotonic clock. The zero value expects nothing, and it is not safe for concurrent use.
type Watchdog struct {
	silence       time.Duration // that the last probe allowed
	stamp         uint32        // that probe's
	probed, heard time.Duration
}

// Heard takes a message from the client.
func (w *Watchdog) Heard(now time.Duration, m Message) {
	w.heard = now
	if m.Type == Ping && m.Exit != 0 {
		if stamp, ok := ParseProbe(m.Payload); ok {
			w.silence, w.stamp, w.probed = time.Duration(m.Exit)*silenceUnit, stamp, now
		}
	}
}

// Due returns when the carrier is overdue, and whether any Overdue is still to come.
func (w *Watchdog) Due(now time.Duration) (at time.Duration, pending bool) {
	at = w.heard + w.silence
	return at, w.silence > 0 && now < at+OverdueFor
}

// Overdue returns the message to send to source, if the carrier is overdue.
func (w *Watchdog) Overdue(now time.Duration, source netip.AddrPort) (Message, bool) {
	if at, pending := w.Due(now); !pending || now < at {
		return Message{}, false
	}
	stamp := w.stamp + uint32((now-w.probed)/time.Millisecond)
	return Message{Type: Overdue, Payload: AppendPong(nil, AppendProbe(nil, stamp, 0), source)}, true
}
