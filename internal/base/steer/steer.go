// Package steer is what an exit and a relay that runs TCP itself tell each other, so that
// the exit's rate controller can pace a tls carrier as it does a quic one.
//
// The exit gives each packet a [Care]. The relay sends the packet at once, and tells in a
// [Report] what became of its segments. Any report may be lost: counts run from the start,
// and the rest is only a sample. See journal/one-controller-for-tcp.md.
package steer

import (
	"encoding/binary"
	"time"
)

// Care is how a relay is to send a packet on a TCP of its own.
type Care uint8

// With any care but Governed, the exit has paced the packet.
const (
	// Governed leaves the pace and the repeats to the relay.
	Governed Care = iota
	// Plain is resent when it is lost.
	Plain
	// Hurried has those resends repeated, and those of all that precedes it.
	Hurried
	// Doubled, Tripled and Quadrupled are Hurried, and are sent so many times before there can be news of a loss.
	Doubled
	Tripled
	Quadrupled

	MaxCare = Quadrupled
)

// Repeated returns the care that repeats a packet n times, or as often as any does.
func Repeated(n int) Care { return Hurried + Care(min(n, int(MaxCare-Hurried))) }

// Repeats returns how many times a new segment is repeated, and a resend.
func (c Care) Repeats() (first, later int) {
	if c < Hurried {
		return 0, 0
	}
	first = int(c - Hurried)
	return first, max(first, 1)
}

// Flags say which parts of a report are set.
type Flags uint32

// The flags.
const (
	HasThrough Flags = 1 << iota
	HasSample
	// Blind says that a box holds segments behind a hole, so that loss cannot be told from delay.
	Blind
)

// Micros is a time in microseconds. An instant wraps round.
type Micros uint32

// MicrosOf returns d, which must not be negative.
func MicrosOf(d time.Duration) Micros { return Micros(d.Microseconds()) }

// Duration undoes MicrosOf.
func (m Micros) Duration() time.Duration { return time.Duration(m) * time.Microsecond }

// A Report is about the packets of one join. They are named by the low 32 bits of their numbers.
type Report struct {
	Serial uint32 // grows with each report of a carrier
	Flags  Flags
	Clock  Micros // the relay's, as it made the report
	Least  Micros // round trip between the relay and its TCP's peer

	// Taken is the last packet that the relay has had, which came at TakenAt.
	// The peer's window has Room for so many bytes after it.
	Taken, Room uint32
	TakenAt     Micros
	// Through is the last packet of which some copy has arrived.
	Through uint32

	Sample Sample
	Counts Counts
	Firsts []First
}

// A Sample is one packet's delay.
type Sample struct {
	Number uint32
	Trip   Micros // from the relay and back
	// Arrival is when it arrived, plus a constant. It leaves out any wait in the relay, and any queue on the way back.
	Arrival Micros
}

// Counts are of bytes on the wire. They wrap round.
type Counts struct {
	Extra     uint32 // sent beyond the packets themselves: resends, repeats and the relay's own messages
	Delivered uint32 // known to have arrived
	Copies    uint32 // all the copies of repeated segments, of which at least one each has
	// So many bytes that left together were spread over so long when they arrived.
	Train     uint32
	TrainTook Micros
}

// A First is the fate of the first copy of the segment in which a packet ends.
type First struct {
	Number uint32
	Lost   bool
}

const (
	// MaxFirsts keeps a report within one packet.
	MaxFirsts = 500
	firstSize = 2
	// maxBack is how far before Taken the packet of a First may be.
	maxBack = 1<<15 - 1
)

func (r *Report) words() [16]*uint32 {
	s, c := &r.Sample, &r.Counts
	return [...]*uint32{
		&r.Serial, (*uint32)(&r.Flags), (*uint32)(&r.Clock), (*uint32)(&r.Least),
		&r.Taken, &r.Room, (*uint32)(&r.TakenAt), &r.Through,
		&s.Number, (*uint32)(&s.Trip), (*uint32)(&s.Arrival),
		&c.Extra, &c.Delivered, &c.Copies, &c.Train, (*uint32)(&c.TrainTook),
	}
}

// Append encodes r, as docs/reference/wire-trunk.md describes.
func (r *Report) Append(dst []byte) []byte {
	for _, word := range r.words() {
		dst = binary.BigEndian.AppendUint32(dst, *word)
	}
	for _, f := range r.Firsts {
		back := r.Taken - f.Number
		if back > maxBack {
			continue
		}
		code := uint16(back) << 1
		if f.Lost {
			code |= 1
		}
		dst = binary.BigEndian.AppendUint16(dst, code)
	}
	return dst
}

// Parse undoes Append, and reports whether b is a report. It reuses the room of r.Firsts.
func (r *Report) Parse(b []byte) bool {
	words := r.words()
	if len(b) < 4*len(words) {
		return false
	}
	for _, word := range words {
		*word, b = binary.BigEndian.Uint32(b), b[4:]
	}
	r.Firsts = r.Firsts[:0]
	for ; len(b) >= firstSize; b = b[firstSize:] {
		code := binary.BigEndian.Uint16(b)
		r.Firsts = append(r.Firsts, First{Number: r.Taken - uint32(code>>1), Lost: code&1 != 0})
	}
	return len(b) == 0
}
