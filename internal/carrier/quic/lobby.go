package quic

import (
	"bytes"
	"maps"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/udpio"
)

const (
	// lobbyTime outlasts the client's handshake, and so its QUIC stack.
	lobbyTime = carrier.DialTimeout + 2*time.Second
	// recentPackets is how many unclaimed packets are kept, from all sources together.
	recentPackets = 512
)

// The lobby holds, by address, the carriers that the relay has just taken over.
// It lets the relay find a carrier before it knows the connection ID, and keeps
// the QUIC stack from hearing or answering that address.
type lobby struct {
	mu     sync.Mutex
	guests map[netip.AddrPort]guest
	// recent is a ring of the latest packets that were left to the stack. A
	// client's first messages travel with its request, so they are here by the
	// time that the request has been read.
	recent [recentPackets]udpio.Packet
	oldest int
}

type guest struct {
	peer  *peer
	since time.Time
}

// enter mutes addr, and returns what it sent lately.
func (l *lobby) enter(addr netip.AddrPort, p *peer, now time.Time) []udpio.Packet {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.guests[addr] = guest{p, now}
	var early []udpio.Packet
	for i := range l.recent {
		if packet := l.recent[(l.oldest+i)%len(l.recent)]; packet.From == addr {
			early = append(early, udpio.Packet{From: addr, Data: bytes.Clone(packet.Data)})
		}
	}
	return early
}

// claim returns the carrier that may own a packet with no known connection ID,
// or nil if the packet is for the QUIC stack.
func (l *lobby) claim(packet udpio.Packet) *peer {
	l.mu.Lock()
	defer l.mu.Unlock()
	if g, ok := l.guests[packet.From]; ok {
		if !opensConnection(packet.Data) {
			return g.peer
		}
		// Another socket has been given the same port.
		delete(l.guests, packet.From)
	}
	if isShortHeader(packet.Data) && len(packet.Data) <= carrier.MaxDatagram {
		slot := &l.recent[l.oldest]
		slot.From, slot.Data = packet.From, append(slot.Data[:0], packet.Data...)
		l.oldest = (l.oldest + 1) % len(l.recent)
	}
	return nil
}

func (l *lobby) muted(addr netip.AddrPort) bool {
	l.mu.Lock()
	defer l.mu.Unlock()
	_, ok := l.guests[addr]
	return ok
}

func (l *lobby) expire(now time.Time) {
	l.mu.Lock()
	defer l.mu.Unlock()
	maps.DeleteFunc(l.guests, func(_ netip.AddrPort, g guest) bool { return now.Sub(g.since) > lobbyTime })
}
