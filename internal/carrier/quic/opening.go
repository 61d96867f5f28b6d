package quic

import (
	"math/rand/v2"
	"slices"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/carrier"
)

// Censors write rules on the sizes of a flow's first packets. So each end draws how a page load might
// have begun, and fits its first messages to that, by their order, their padding and blank packets
// between them. Nothing waits for this. See journal/the-first-packets.md.

// A part is what one packet of a page load holds.
type part uint8

const (
	acknowledgement part = iota
	wholeBody            // a request or a response that fits a packet
	fullPacket           // of a longer one
	remainder            // what is left of that
)

const (
	// dressedPackets is how many of an end's first packets follow the page load, its stack's included.
	dressedPackets = 6
	// Where some of those will be lost, the next ones take their places.
	sparePackets = 4
	// The copies of a message differ in length among the first variedPackets, by at least leastDifference.
	variedPackets, leastDifference = 14, 32

	// These are the sizes of Chrome's datagrams and Caddy's, without the other parts of a body.
	chromeAck, chromeLateAck, chromeRequest, chromeFull = 30, 34, 380, 1244
	caddyAck, caddyResponse                             = 24, 150
	// A body is longer than the least by up to so much, for its address and its cookies.
	bodySpread = 600
	// relayStackPackets are the settings and the session ticket.
	relayStackPackets = 2
)

// An opening is one end's plan for its first packets. The zero value plans nothing.
type opening struct {
	parts           []part
	spare           []part // see expectLoss
	overhead        int    // of a packet, beyond its message's payload and padding
	acks            []int  // the sizes of the parts
	leastBody, full int
	varied          int // how many more packets
	last            [2]int
	// stuffs says that the other end reads stuffed packets. Any message can then play a full packet, so
	// no full blanks go before it and use up what a censor lets pass. See journal/what-arriving-costs.md.
	stuffs bool
}

func chance(percent int) bool { return rand.IntN(100) < percent }

// drawRequests returns a client's opening. A browser sends a few requests, and acknowledges their answers before it sends more.
func drawRequests() opening {
	var parts []part
	for len(parts) < dressedPackets+sparePackets {
		for more := true; more; more = chance(55) {
			if chance(20) {
				parts = append(parts, fullPacket, remainder)
			} else {
				parts = append(parts, wholeBody)
			}
		}
		for more := true; more; more = chance(85) {
			parts = append(parts, acknowledgement)
		}
	}
	return opening{
		parts: parts[:dressedPackets:dressedPackets], spare: parts[dressedPackets:][:sparePackets],
		overhead: 1 + connIDSize + numberSize + carrier.HeaderSize + seal.Overhead,
		acks:     []int{chromeAck, chromeAck + 1}, leastBody: chromeRequest, full: chromeFull, varied: variedPackets,
	}
}

// drawResponses returns a relay's opening. A server acknowledges the requests that it cannot answer
// at once. A long response often follows its headers in packets of its own.
func drawResponses() opening {
	const own = dressedPackets - relayStackPackets
	var parts []part
	for ack := chance(60); len(parts) < own+sparePackets; ack = chance(30) {
		long := chance(65)
		if ack {
			parts = append(parts, acknowledgement)
			continue
		}
		if !long || len(parts) < 2 && chance(60) {
			parts = append(parts, wholeBody)
		}
		for more := long; more; {
			parts = append(parts, fullPacket)
			if more = chance(75); !more {
				parts = append(parts, remainder)
			}
		}
	}
	return opening{
		parts: parts[:own:own], spare: parts[own:][:sparePackets],
		overhead: 1 + numberSize + carrier.HeaderSize + seal.Overhead,
		acks:     []int{caddyAck}, leastBody: caddyResponse, full: carrier.MaxDatagram, varied: variedPackets,
	}
}

// expectLoss lengthens the plan. It is not as long elsewhere, since some censors freeze a flow after about 25 packets.
func (o *opening) expectLoss() { o.parts, o.spare = append(o.parts, o.spare...), nil }

// blankSize returns the size of a datagram that plays the next part with no message.
func (o *opening) blankSize() int {
	switch o.parts[0] {
	case acknowledgement:
		return o.acks[rand.IntN(len(o.acks))]
	case fullPacket:
		return o.full
	}
	return o.leastBody + rand.IntN(bodySpread)
}

// takeRequest returns the size to which the stack's own request should be padded.
func (o *opening) takeRequest() int {
	if len(o.parts) < dressedPackets {
		return 0
	}
	size := o.blankSize()
	o.advance(size)
	return size
}

func (o *opening) advance(size int) {
	o.parts = o.parts[min(1, len(o.parts)):]
	o.varied, o.last = max(o.varied-1, 0), [2]int{size, o.last[0]}
}

// suits reports whether padding can give m the size of the next part.
func (o *opening) suits(m carrier.Message) bool {
	switch size := o.overhead + len(m.Payload); o.parts[0] {
	case acknowledgement:
		return size <= chromeLateAck
	case wholeBody:
		return size+carrier.MaxPad >= o.leastBody
	case fullPacket:
		return o.stuffs || padsToFull(m)
	}
	return true
}

// sizeFor returns the size of the datagram in which m plays the next part.
func (o *opening) sizeFor(m carrier.Message) int {
	size := o.overhead + len(m.Payload)
	most := size + min(carrier.MaxPad, carrier.MaxPayload-len(m.Payload))
	switch o.parts[0] {
	case acknowledgement:
		return size
	case fullPacket:
		return carrier.MaxDatagram
	case wholeBody:
		size = max(size, o.leastBody)
	}
	return o.unlike(size, most)
}

// unlike draws a size from that range, and prefers one which is not close to those of the last packets.
func (o *opening) unlike(least, most int) (size int) {
	const tries = 16
	for range tries {
		if size = least + rand.IntN(most-least+1); !o.isLikeTheLast(size) {
			break
		}
	}
	return size
}

// varyCopy returns the size of m's datagram, which is lengthened only if it would be like the last ones.
func (o *opening) varyCopy(m carrier.Message) int {
	if !isLong(m) || len(m.Payload) >= carrier.ShortPayload {
		return 0
	}
	size := o.overhead + len(m.Payload)
	if o.isLikeTheLast(size) {
		return o.unlike(size, size+4*leastDifference)
	}
	return size
}

func (o *opening) isLikeTheLast(size int) bool {
	return slices.ContainsFunc(o.last[:], func(last int) bool { return max(size-last, last-size) < leastDifference })
}

// arrange passes on all of msgs, and any blanks, each with the size of its datagram, or 0 if that is free.
func (o *opening) arrange(msgs []carrier.Message, send func(m carrier.Message, size int)) {
	if len(o.parts) > 0 {
		msgs = slices.Clone(msgs)
	}
	for len(o.parts) > 0 && len(msgs) > 0 {
		size := o.blankSize()
		m := blank(size - o.overhead)
		if i := slices.IndexFunc(msgs, o.suits); i >= 0 {
			m, size = msgs[i], o.sizeFor(msgs[i])
			msgs = slices.Delete(msgs, i, i+1)
		}
		send(m, size)
		o.advance(size)
	}
	for _, m := range msgs {
		size := 0
		if o.varied > 0 {
			size = o.varyCopy(m)
			o.advance(size)
		}
		send(m, size)
	}
}
