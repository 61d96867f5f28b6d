package quic

import (
	"bytes"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/sys/udpio"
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
	// recent has the latest packets that were left to the stack, and early has the
	// same by sender, oldest first. A client's first messages travel with its
	// request, so they are here by the time that the request has been read.
	recent *share.Table[netip.Prefix, *udpio.Packet]
	early  map[netip.AddrPort][]*udpio.Packet
	// callers has the addresses that the stack has heard from.
	callers recent.Map[netip.AddrPort, caller]
}

type caller struct {
	heard   time.Time
	firstID string // the connection ID that its latest hello was addressed to
	browser bool   // that hello's datagrams were as long as a browser's
	lossy   bool   // it has sent what looks like a nack since
}

func newLobby() *lobby {
	return &lobby{
		guests: map[netip.AddrPort]guest{}, early: map[netip.AddrPort][]*udpio.Packet{},
		recent: share.NewTable[netip.Prefix, *udpio.Packet]("early packets", recentPackets),
	}
}

type guest struct {
	peer    *peer
	since   time.Time
	firstID string // as in caller
}

// enter mutes addr, and returns what it sent lately.
func (l *lobby) enter(addr netip.AddrPort, p *peer, now time.Time) []udpio.Packet {
	l.mu.Lock()
	defer l.mu.Unlock()
	from, _ := l.callers.Get(addr)
	l.guests[addr] = guest{p, now, from.firstID}
	var early []udpio.Packet
	for _, packet := range l.early[addr] {
		l.recent.Remove(packet)
		early = append(early, *packet)
	}
	delete(l.early, addr)
	return early
}

// claim returns the carrier that may own a packet with no known connection ID,
// or nil if the packet is for the QUIC stack.
func (l *lobby) claim(packet udpio.Packet) *peer {
	l.mu.Lock()
	defer l.mu.Unlock()
	firstID, opens := openingID(packet.Data)
	if g, ok := l.guests[packet.From]; ok {
		// A repeat of its own hello can arrive after the request.
		if !opens || string(firstID) == g.firstID {
			return g.peer
		}
		// Another socket has been given the same port.
		delete(l.guests, packet.From)
	}
	from, _ := l.callers.Get(packet.From)
	from.heard = time.Now()
	if opens {
		from.lossy = from.lossy && from.firstID == string(firstID)
		from.firstID, from.browser = string(firstID), len(packet.Data) >= browserDatagram
	}
	from.lossy = from.lossy || mayBeNack(packet.Data)
	l.callers.Put(packet.From, from, keptCallers)
	if isShortHeader(packet.Data) && len(packet.Data) <= carrier.MaxDatagram {
		kept := &udpio.Packet{From: packet.From, Data: bytes.Clone(packet.Data)}
		l.early[kept.From] = append(l.early[kept.From], kept)
		if old, evicted := l.recent.Add(share.Source(kept.From.Addr()), kept); evicted {
			l.early[old.From] = slices.Delete(l.early[old.From], 0, 1)
			if len(l.early[old.From]) == 0 {
				delete(l.early, old.From)
			}
		}
	}
	return nil
}

func (l *lobby) caller(addr netip.AddrPort) caller {
	l.mu.Lock()
	defer l.mu.Unlock()
	from, _ := l.callers.Get(addr)
	return from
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
