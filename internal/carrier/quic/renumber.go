package quic

import (
	"bytes"
	"encoding/hex"
	"slices"
	"strings"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/seal"
)

// ackDelayUnit is the unit of an ACK frame's delay, unless a peer announces another.
const ackDelayUnit = 8 * time.Microsecond

// A renumberer lets a dial repeat its stack's packets as QUIC does, under new numbers
// and so in new bytes. The stack would take the acknowledgement of such a number for an
// attack, so the relay's are translated back. The keys come from the stack's key log.
// The zero value works, and is safe for concurrent use.
type renumberer struct {
	mu                         sync.Mutex
	initial, handshake, oneRTT numberSpace
	helloSize                  int // of the first datagram, to which any with an Initial packet is padded
}

type numberSpace struct {
	// The keys that may be in use: for either cipher, or from before and after a Retry.
	out, in   []packetKey
	next      uint64
	originals map[uint64]uint64 // the stack's number for each that was sent
	acked     []uint64          // those of the stack that the latest acknowledgement covers
	heard     time.Time         // when the latest packet came
}

func (r *renumberer) spaceOf(packet []byte) *numberSpace {
	switch {
	case isInitial(packet):
		return &r.initial
	case packet[0]&longHeaderBit != 0:
		return &r.handshake
	}
	return &r.oneRTT
}

// Write takes a line of the key log.
func (r *renumberer) Write(line []byte) (int, error) {
	r.mu.Lock()
	defer r.mu.Unlock()
	fields := strings.Fields(string(line))
	secret, err := hex.DecodeString(fields[2])
	if keys := map[string]*[]packetKey{
		"CLIENT_HANDSHAKE_TRAFFIC_SECRET": &r.handshake.out, "SERVER_HANDSHAKE_TRAFFIC_SECRET": &r.handshake.in,
		"CLIENT_TRAFFIC_SECRET_0": &r.oneRTT.out, "SERVER_TRAFFIC_SECRET_0": &r.oneRTT.in,
	}[fields[0]]; keys != nil {
		*keys = []packetKey{aesKey(secret), chachaKey(secret)}
	}
	return len(line), err
}

func openWithAny(keys []packetKey, packet []byte) (plainPacket, packetKey, bool) {
	for _, key := range keys {
		if p, ok := key.open(packet); ok {
			return p, key, true
		}
	}
	return plainPacket{}, packetKey{}, false
}

// openOwn opens one of the client's packets.
func (r *renumberer) openOwn(packet []byte) (plainPacket, packetKey, bool) {
	s := r.spaceOf(packet)
	p, key, ok := openWithAny(s.out, packet)
	if ok || s != &r.initial {
		return p, key, ok
	}
	client, server := initialSecrets(packet[destIDLengthAt+1:][:packet[destIDLengthAt]])
	s.out, s.in = append(s.out, aesKey(client)), append(s.in, aesKey(server))
	return openWithAny(s.out, packet)
}

// take returns a number that has not been sent: the stack's own, if it can.
func (s *numberSpace) take(original uint64) uint64 {
	s.next = max(s.next, original) + 1
	return s.next - 1
}

// outgoing returns one of the stack's datagrams as it is to be sent this time.
func (r *renumberer) outgoing(datagram []byte) (renumbered []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.helloSize == 0 {
		r.helloSize = len(datagram)
	}
	// An Initial packet comes first, and its padding depends on the others.
	rest := withoutInitial(datagram)
	for packet := range packets(rest) {
		renumbered = append(renumbered, r.renumber(packet, 0)...)
	}
	if isInitial(datagram) {
		return append(r.renumber(datagram[:len(datagram)-len(rest)], r.helloSize-len(renumbered)), renumbered...)
	}
	return renumbered
}

// renumber gives a packet a new number. One that has a short header, or only acknowledges, is padded to size.
func (r *renumberer) renumber(packet []byte, size int) []byte {
	p, key, ok := r.openOwn(packet)
	if !ok {
		return slices.Clip(packet)
	}
	s, original := r.spaceOf(packet), p.number
	p.number = s.take(original)
	if s.originals == nil {
		s.originals = map[uint64]uint64{}
	}
	s.originals[p.number] = original
	// The stack claims no delay in a handshake, and Chrome states the real one.
	if a, ok := p.bareAck(); ok && p.long() {
		a.delay = uint64(time.Since(s.heard)/ackDelayUnit) + 1
		overhead := len(packet) - len(p.frames)
		p.frames = a.frame()
		p.frames = append(p.frames, make([]byte, max(size-overhead-len(p.frames), 0))...)
	} else if !p.long() {
		p.frames = append(make([]byte, max(size-len(packet), 0)), p.frames...)
	}
	return key.seal(p)
}

// padded is outgoing for a short-header packet that should have at least that size.
func (r *renumberer) padded(packet []byte, size int) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	return r.renumber(packet, size)
}

// bareAck returns p's ACK frame, if it has nothing else but padding.
func (p *plainPacket) bareAck() (ack, bool) {
	a, rest, ok := cutAck(p.frames)
	return a, ok && len(bytes.TrimLeft(rest, "\x00")) == 0
}

// isBareAck reports whether one of the stack's datagrams is a single packet that only acknowledges.
func (r *renumberer) isBareAck(datagram []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, _, _ := openWithAny(r.spaceOf(datagram).out, datagram)
	_, ok := p.bareAck()
	return ok
}

// acknowledged reports whether the relay has said that it holds one of the hello's datagrams.
func (r *renumberer) acknowledged(datagram []byte) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, _, ok := openWithAny(r.initial.out, datagram[:len(datagram)-len(withoutInitial(datagram))])
	return ok && slices.Contains(r.initial.acked, p.number)
}

// blank returns a packet of that size with only padding, to be sent before the stack's short-header packet next.
func (r *renumberer) blank(next []byte, size int) []byte {
	r.mu.Lock()
	defer r.mu.Unlock()
	p, key, ok := r.openOwn(next)
	if !ok {
		return nil
	}
	p.number, p.frames = r.oneRTT.take(p.number), make([]byte, size-len(p.header)-p.numberSize()-seal.Overhead)
	return key.seal(p)
}

// incoming returns one of the relay's datagrams as the stack must see it.
func (r *renumberer) incoming(datagram []byte) (translated []byte) {
	r.mu.Lock()
	defer r.mu.Unlock()
	for packet := range packets(datagram) {
		s := r.spaceOf(packet)
		s.heard = time.Now()
		p, key, _ := openWithAny(s.in, packet)
		if a, rest, ok := cutAck(p.frames); ok {
			var originals []uint64
			for sent, original := range s.originals {
				if a.covers(sent) {
					originals = append(originals, original)
				}
			}
			s.acked, a.ranges = slices.Clone(originals), rangesOf(originals)
			p.frames = append(a.frame(), rest...)
			packet = key.seal(p)
		}
		translated = append(translated, packet...)
	}
	return translated
}
