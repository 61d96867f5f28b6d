package middlebox

import (
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/neighbour"
)

// TCPBoxes are what a provider has on a link to meddle with TCP. They stand at the
// link's far end, and need real packets, so the engine only says which a packet meets.
type TCPBoxes struct {
	// Proxy, unless empty, ends each connection and opens another to the relay. It sends by this algorithm.
	Proxy neighbour.Algorithm
	// Reassemble holds a segment until all the bytes before it have come.
	Reassemble bool
	Check      Check
}

// A Check drops segments whose sequence or acknowledgement numbers it finds wrong.
type Check string

// The checks.
const (
	NoCheck Check = ""
	// Conntrack is the kernel's. It drops what is outside the window, and acknowledgements beyond the highest byte seen.
	Conntrack Check = "conntrack"
	// Strict is Conntrack, and also drops acknowledgements of any byte that has not passed.
	Strict Check = "strict"
	// Watch drops nothing. It logs how often a relay acknowledges bytes that have not passed.
	Watch Check = "watch"
)

func (b *TCPBoxes) set(key, value string) error {
	switch key {
	case "tcp-proxy":
		return parseChoice(&b.Proxy, value, "want cubic, bbr or none", neighbour.CUBIC, neighbour.BBR)
	case "tcp-reassemble":
		return parseBool(&b.Reassemble, value)
	case "tcp-check":
		return parseChoice(&b.Check, value, "want watch, conntrack, strict or none", Watch, Conntrack, Strict)
	}
	return errUnknownKey
}

// parseChoice takes one of the choices, or "none" for the empty one.
func parseChoice[T ~string](dst *T, s, hint string, choices ...T) error {
	switch {
	case s == "none":
		*dst = ""
	case slices.Contains(choices, T(s)):
		*dst = T(s)
	default:
		return errors.New(hint)
	}
	return nil
}

// ErrNeedsPackets is the error for a policy that has TCP boxes, where there are no real packets.
var ErrNeedsPackets = errors.New("tcp-proxy, tcp-reassemble and tcp-check need real packets, which only the tun attachment has")

// HasTCPBoxes reports whether any subscriber meets one.
func (p *Policy) HasTCPBoxes() bool {
	for _, addr := range p.Named() {
		if p.For(addr).TCP != (TCPBoxes{}) {
			return true
		}
	}
	return p.TCP != TCPBoxes{}
}

// EventFlowWatched has what [Watch] has counted of late, in Detail.
const EventFlowWatched = "flow_watched"

// Watched logs such a count.
func (b *Box) Watched(key FlowKey, report string) {
	b.mu.Lock()
	defer b.mu.Unlock()
	if f := b.engine.flows[key]; f != nil {
		ev := f.event(EventFlowWatched)
		ev.Detail = report
		b.engine.emit(time.Now(), ev)
	}
}
