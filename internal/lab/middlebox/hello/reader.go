package hello

import (
	"slices"

	"golang.org/x/crypto/cryptobyte"
)

const (
	handshakeRecord = 22
	clientHello     = 1

	// A Reader gives up on a hello that is longer, or that takes more packets.
	maxLength  = 16 << 10
	maxPackets = 64
)

// A Reader puts one flow's hello together from what its client sends, in any
// order and with any repeats. The zero value is ready to use.
type Reader struct {
	Hello // as far as it is known

	done    bool
	packets int
	stream  []byte // TCP's bytes, or those of QUIC's CRYPTO frames
	have    []bool // which of them have come
	keys    *initialKeys
}

// TCP takes a segment's payload, and its offset from the stream's first byte.
func (r *Reader) TCP(offset uint32, payload []byte) {
	if r.done || len(payload) == 0 {
		return
	}
	r.put(uint64(offset), payload)
	var handshake []byte
	// The last record may be incomplete, and then so is the hello.
	for records := cryptobyte.String(r.whole()); !records.Empty(); {
		if records[0] != handshakeRecord {
			if handshake == nil {
				r.finish()
				return
			}
			break
		}
		var fragment cryptobyte.String
		if !records.Skip(3) || !records.ReadUint16LengthPrefixed(&fragment) {
			break
		}
		handshake = append(handshake, fragment...)
	}
	r.read(handshake, 't')
}

// UDP takes a datagram. Only version 1 of QUIC is understood.
func (r *Reader) UDP(datagram []byte) {
	if r.done || len(datagram) == 0 {
		return
	}
	for frames, rest := r.openInitial(datagram); frames != nil; frames, rest = r.openInitial(rest) {
		eachCryptoFrame(frames, r.put)
	}
	r.read(r.whole(), 'q')
}

func (r *Reader) put(offset uint64, data []byte) {
	end := offset + uint64(len(data))
	if end > maxLength {
		return
	}
	if more := int(end) - len(r.stream); more > 0 {
		r.stream, r.have = append(r.stream, make([]byte, more)...), append(r.have, make([]bool, more)...)
	}
	copy(r.stream[offset:], data)
	for i := offset; i < end; i++ {
		r.have[i] = true
	}
}

// whole returns the stream up to its first gap.
func (r *Reader) whole() []byte {
	if gap := slices.Index(r.have, false); gap >= 0 {
		return r.stream[:gap]
	}
	return r.stream
}

// read looks for the hello at the start of the handshake's bytes, after each packet.
func (r *Reader) read(handshake cryptobyte.String, transport byte) {
	var body cryptobyte.String
	switch r.packets++; {
	case len(handshake) > 0 && handshake[0] != clientHello:
		r.finish()
	case handshake.Skip(1) && handshake.ReadUint24LengthPrefixed(&body):
		if m, ok := parse(body); ok {
			r.Name, r.Browser, r.JA4 = m.name, m.browser(), m.ja4(transport)
		}
		r.finish()
	default:
		r.Split = len(r.stream) > 0
		if r.packets >= maxPackets {
			r.finish()
		}
	}
}

func (r *Reader) finish() { *r = Reader{Hello: r.Hello, done: true} }
