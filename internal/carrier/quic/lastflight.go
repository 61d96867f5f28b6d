package quic

import (
	"math/rand/v2"
	"slices"
	"time"

	"larchway.example/larchway/internal/carrier"
)

// In answer to the relay's flight, the stack sends each packet in a datagram of its own. Chrome
// sends three: its two acknowledgements, its Finished with its HTTP/3 settings, and its request.

// Chrome's settings have some of random length.
const leastSettings, settingsSpread = 66, 10

// gather keeps a datagram for flush. If a part of the relay's flight was lost,
// no request follows, and the acknowledgements must not wait for one. It needs h.mu.
func (h *handshake) gather(datagram []byte) {
	h.lastSent = time.Now()
	h.gathered = append(h.gathered, slices.Clone(datagram))
	if len(h.gathered) == 1 {
		time.AfterFunc(minRepeatGap, func() {
			h.mu.Lock()
			defer h.mu.Unlock()
			h.flush()
		})
	}
}

// flush sends what has been gathered. It needs h.mu.
func (h *handshake) flush() {
	if h.lossy {
		h.conn.expectLoss()
	}
	// A later acknowledgement says all that an earlier one does.
	var initialAck, open []byte // open has Handshake packets, which others can follow
	flight := slices.DeleteFunc(h.gathered, func(datagram []byte) bool {
		bare := !isShortHeader(datagram) && h.numbers.isBareAck(datagram)
		if bare && isInitial(datagram) {
			initialAck = datagram
		} else if bare {
			open = datagram
		}
		return bare
	})
	h.gathered = nil
	if initialAck != nil {
		h.write(slices.Concat(initialAck, open))
		open = nil
	}
	for _, datagram := range flight {
		switch {
		case isInitial(datagram) || !fitTogether(open, datagram):
			h.write(open)
			open = nil
		case isShortHeader(datagram) && !h.lossy && !h.options.Lean:
			// If our settings are in the request's packet, a blank one stands for them.
			size, finished := leastSettings+rand.IntN(settingsSpread), h.numbers.outgoing(open)
			if open = nil; len(datagram) < leastRequest {
				h.conn.write(append(finished, h.numbers.padded(datagram, size)...))
				continue
			}
			h.conn.write(append(finished, h.numbers.blank(datagram, size)...))
			h.conn.write(h.numbers.padded(datagram, h.conn.requestSize()))
			continue
		}
		open = append(open, datagram...)
		if _, short := cutShort(open); len(short) > 0 {
			h.write(open)
			open = nil
		}
	}
	h.write(open)
}

// fitTogether reports whether two of the stack's datagrams can be sent as one.
func fitTogether(a, b []byte) bool {
	const delays = 16 // which acknowledgements may gain
	first, ok := relayConnID(a)
	second, _ := relayConnID(b)
	return ok && first == second && len(a)+len(b) <= carrier.MaxDatagram-delays
}

// writeLastFlight sends the Finished and the request again.
func (h *handshake) writeLastFlight() {
	flight := [][]byte{h.finished, h.request}
	if fitTogether(h.finished, h.request) {
		flight = [][]byte{slices.Concat(flight...)}
	}
	for range h.copies() {
		for _, datagram := range flight {
			h.write(datagram)
		}
	}
}
