package tls

import (
	"encoding/binary"
	"math/rand/v2"
	"sync/atomic"

	"larchway.example/larchway/internal/carrier"
)

// Anyone can read a record's length. Bulk comes in full messages, so records that ended with a
// message would have the same few lengths on every carrier. A record therefore ends at a random
// place inside one, which travels as two Control messages: its head and its tail. See journal/tls-record-lengths.md.

const (
	controlSize = lengthSize + carrier.HeaderSize
	// Shorter messages are padded by the carrier, and are not split.
	longMessage = 1000
	// A client pads its first bundle to at most this, which fits a segment on any path.
	firstRecord = safeSegment6 - sackRoom - recordOverhead
	// A head and its tail begin with one number, of so many bytes.
	numberSize = 2
	// splitCost is what a split adds to a write that has both parts.
	splitCost = 2*(controlSize+numberSize) - lengthSize + recordOverhead
	// The last write of a bundle is padded too, or the sum of its records would tell. That takes at most
	// mostPadding bytes, and once a carrier has sent youngBytes, at most one byte in paddingShare.
	mostPadding, youngBytes, paddingShare = 150, 128 << 10, 64
)

// A splitter is the writer's, but for peerJoins.
type splitter struct {
	peerJoins atomic.Bool
	varies    bool   // its lengths, unlike a lean carrier, on which every byte counts
	greeted   bool   // it has told the peer that it joins
	number    uint16 // of the last split
	opening
}

func appendControl(dst []byte, what uint16, parts ...[]byte) []byte {
	start := len(dst)
	dst = appendMessage(dst, carrier.Message{Type: carrier.Control, Exit: what}, 0)
	for _, part := range parts {
		dst = append(dst, part...)
	}
	binary.BigEndian.PutUint16(dst[start:], uint16(len(dst)-start-lengthSize))
	return dst
}

var padding [carrier.MaxPayload]byte

// appendPadding adds up to so many bytes, which also tell the peer that it may split its messages.
func appendPadding(dst []byte, most int) []byte {
	if most < controlSize {
		return dst
	}
	return appendControl(dst, joins, padding[:rand.N(most-controlSize+1)])
}

// writeFirst writes about the first n bytes of data, which are whole messages, in records of at most
// about size. It returns how many bytes it wrote, and the messages that are left.
func (s *stream) writeFirst(data []byte, n, size int) (wrote int, rest []byte, err error) {
	if s.toDress > 0 && n <= firstRecord {
		return s.writeOpening(data, n)
	}
	s.toDress = 0 // long records are a download's, whatever went before
	young, splits := s.socket.meter.Traffic().BytesSent < youngBytes, s.peerJoins.Load() && !s.peerOutOfOrder.Load()
	// On a lossy link, a message in two segments would be late twice as often, and a segment has little room to spare.
	if lossy := size < maxBundle; !s.varies || s.greeted && (!splits || len(data) < longMessage || lossy && !young) {
		return n, data[n:], s.framing.write(data[:n], size)
	}
	most, room := mostPadding, size-n
	if !s.greeted && s.pools == clientPools {
		most = max(most, firstRecord-n) // a session's first messages have much the same length too
	} else if !young {
		most = min(most, n/paddingShare)
	}
	buf := scratch.Get().(*[2 * maxBundle]byte)
	defer scratch.Put(buf)
	out := buf[:0]
	switch {
	case splits && s.greeted && startsLong(data[n:]) && room > controlSize+carrier.MaxPayload:
		out, rest = s.split(append(out, data[:n]...), data[n:])
	case splits && startsLong(data) && room >= splitCost+controlSize:
		out, rest = s.split(out, data)
		out = append(out, rest[:len(rest)-len(data[n:])]...)
		out, rest = appendPadding(out, min(most, room-splitCost)), data[n:]
	default:
		out, rest = appendPadding(append(out, data[:n]...), min(most, room)), data[n:]
	}
	s.greeted = s.greeted || room >= controlSize
	return len(out), rest, s.framing.write(out, size)
}

// writeOpening is writeFirst for a carrier's first records.
func (s *stream) writeOpening(data []byte, n int) (wrote int, rest []byte, err error) {
	out := s.dress(nil, data[:n], s.pools == clientPools)
	return len(out), data[n:], s.framing.write(out, maxBundle)
}

func startsLong(messages []byte) bool {
	return wholeMessages(messages, 0) >= longMessage && carrier.Type(messages[lengthSize]) != carrier.Control
}

// startsWithHead reports whether a record must end with the first of messages, which is a head or a blank.
func startsWithHead(messages []byte) bool {
	if len(messages) < controlSize || carrier.Type(messages[lengthSize]) != carrier.Control {
		return false
	}
	what := binary.BigEndian.Uint16(messages[lengthSize+1:])
	return what == messageHead || what == blankRecord
}

// split appends the head of the first of messages, and leaves its tail in its place.
func (s *splitter) split(dst, messages []byte) (out, rest []byte) {
	const wrapper = controlSize + numberSize
	s.number++
	var number [numberSize]byte
	binary.BigEndian.PutUint16(number[:], s.number)
	end := wholeMessages(messages, 0)
	at := wrapper + rand.N(end-2*wrapper)
	dst = appendControl(dst, messageHead, number[:], messages[lengthSize:at])
	rest = messages[at-wrapper:]
	appendControl(rest[:0], messageTail, number[:], messages[at:end])
	return dst, rest
}

// A joiner is the reader's. It holds one part of a message. Should parts of several
// overtake each other, as when the reader leaves the kernel, the session sends those again.
type joiner struct {
	held []byte // with its number
	kind uint16
}

// join takes a head or a tail, and returns the message that it completes.
func (j *joiner) join(part carrier.Message) (m carrier.Message, ok bool) {
	if len(part.Payload) < numberSize {
		return m, false
	}
	if j.held == nil || j.kind == part.Exit || [numberSize]byte(j.held) != [numberSize]byte(part.Payload) {
		j.held, j.kind = append(make([]byte, 0, numberSize+carrier.MaxMessage), part.Payload...), part.Exit
		return m, false
	}
	head, tail := j.held[numberSize:], part.Payload[numberSize:]
	j.held = nil
	if part.Exit == messageHead {
		head, tail = tail[:len(tail):len(tail)], head
	}
	m, ok = carrier.ParseMessage(append(head, tail...))
	return m, ok && m.Type != carrier.Control
}
