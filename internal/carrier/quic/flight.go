package quic

import (
	"bytes"
	"crypto/rand"
	"encoding/binary"
	"maps"
	"net/netip"
	"slices"
	"sync"
	"time"

	"github.com/apernet/quic-go/quicvarint"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/carrier/login"
	"larchway.example/larchway/internal/sys/udpio"
)

// QUIC resends a server's lost handshake on a timer that starts at three round
// trips and doubles. A client that holds only part of it sends a nack instead, and
// the relay repeats the rest at once. No real server repeats a datagram as it was,
// so a nack proves the relay's secret, and names a connection ID that only this
// handshake has. It is shaped like the Handshake packet with which a client probes:
//
//	long header | nonce (16) | sealed marks of the datagrams that arrived | tag (16)

const (
	// repeatCopies are sent of a nack, and of whatever else is repeated.
	repeatCopies = 2
	// maxNacks of one handshake are answered.
	maxNacks = 4 * repeatCopies
	// maxFlight is the most datagrams that QUIC lets a server send to a new address.
	maxFlight = 6
	// flightSpan is how long the stack may take to send a flight. What follows is its own resends.
	flightSpan = 50 * time.Millisecond
	// keptFlights is how many handshakes' flights a relay holds, strangers' included.
	keptFlights = 1024
)

// A mark tells a flight's datagrams apart. It is the end of an authentication tag.
type mark [2]byte

func markOf(datagram []byte) mark { return mark(datagram[len(datagram)-len(mark{}):]) }

// newNack returns a nack for the relay's handshake with that ID.
func newNack(id connID, nonce login.Nonce, key seal.Secret, arrived []mark) []byte {
	var marks []byte
	for _, m := range arrived {
		marks = append(marks, m[:]...)
	}
	var flags [1]byte
	rand.Read(flags[:])
	header := binary.BigEndian.AppendUint32([]byte{handshakeType | flags[0]&^longTypeMask}, quicVersion)
	header = append(append(append(header, connIDSize), id[:]...), 0)
	header = quicvarint.AppendWithLen(header, uint64(len(nonce)+len(marks)+seal.Overhead), 2)
	return seal.NewSealer(key).Seal(slices.Concat(header, nonce[:]), 0, header, marks)
}

const (
	nackHeaderSize = destIDLengthAt + 1 + connIDSize + 1 + 2
	leastNack      = nackHeaderSize + len(login.Nonce{}) + seal.Overhead
)

func mayBeNack(datagram []byte) bool {
	return len(datagram) >= leastNack && len(datagram) <= leastNack+maxFlight*len(mark{}) &&
		datagram[0]&longTypeMask == handshakeType && datagram[destIDLengthAt] == connIDSize
}

// openNack returns the marks in a datagram for which mayBeNack holds.
func openNack(door *login.Door, datagram []byte) (arrived []mark, ok bool) {
	header, body := datagram[:nackHeaderSize], datagram[nackHeaderSize:]
	nonce := login.Nonce(body)
	marks, _, err := seal.NewOpener(door.NackKey(nonce)).Open(nil, 0, header, body[len(nonce):])
	for ; len(marks) >= len(mark{}); marks = marks[len(mark{}):] {
		arrived = append(arrived, mark(marks))
	}
	return arrived, err == nil
}

// flights holds the relay's first flight of each handshake that is under way.
type flights struct {
	mu     sync.Mutex
	byID   map[connID]*flight
	shares *share.Table[netip.Prefix, connID]
}

type flight struct {
	to        netip.AddrPort
	began     time.Time // when its first datagram left, or until then its first acknowledgement
	datagrams [][]byte
	widened   [maxFlight][]byte // the other form of each, if that has been sent
	nacks     int
}

func newFlights() *flights {
	return &flights{byID: map[connID]*flight{}, shares: share.NewTable[netip.Prefix, connID]("handshakes kept for repeats", keptFlights)}
}

// keep takes a datagram from the stack, and returns how many copies to send.
func (fs *flights) keep(now time.Time, datagram []byte, to netip.AddrPort) (copies int) {
	id, ok := sourceConnID(datagram)
	if !ok {
		return 1
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byID[id]
	if f == nil {
		f = &flight{to: to, began: now}
		fs.byID[id] = f
		if victim, evicted := fs.shares.Add(share.Source(to.Addr()), id); evicted {
			delete(fs.byID, victim)
		}
	}
	if f.datagrams == nil {
		f.began = now
	}
	switch resend := now.Sub(f.began) > flightSpan; {
	case resend && f.nacks > 0 && f.nacks < maxNacks && isInitial(datagram):
		return 0 // this client asks for what it lacks, and the rest would spend a freeze allowance
	case resend || onlyAcknowledges(datagram) || len(f.datagrams) == maxFlight:
		return 1
	}
	f.datagrams = append(f.datagrams, bytes.Clone(datagram))
	// A nack may have come before the hello was whole.
	return 1 + min(f.nacks, 1)*repeatCopies
}

// widen returns a datagram at the site's size if it is one that is kept, and always in the same bytes.
func (fs *flights) widen(datagram, firstID []byte) []byte {
	id, ok := sourceConnID(datagram)
	if !ok {
		return datagram
	}
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byID[id]
	if f == nil {
		return datagram
	}
	i := slices.IndexFunc(f.datagrams, func(d []byte) bool { return bytes.Equal(d, datagram) })
	if i < 0 {
		return datagram
	}
	if f.widened[i] == nil {
		f.widened[i] = widen(f.datagrams[i], firstID)
	}
	return f.widened[i]
}

// missing returns the datagrams that a packet asks for, and whether it is a nack.
func (fs *flights) missing(door *login.Door, packet udpio.Packet) (datagrams [][]byte, nack bool) {
	if !mayBeNack(packet.Data) {
		return nil, false
	}
	id, _ := relayConnID(packet.Data)
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byID[id]
	if f == nil || f.to != packet.From {
		return nil, false
	}
	arrived, ok := openNack(door, packet.Data)
	if !ok {
		return nil, false
	}
	f.nacks++
	if f.nacks > maxNacks {
		return nil, true
	}
	came := func(d []byte) bool { return d != nil && slices.Contains(arrived, markOf(d)) }
	for i, d := range f.datagrams {
		if !came(d) && !came(f.widened[i]) {
			datagrams = append(datagrams, d)
		}
	}
	return datagrams, true
}

// expire forgets the flights that no client can be waiting for.
func (fs *flights) expire(now time.Time, takenOver func(netip.AddrPort) bool) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	maps.DeleteFunc(fs.byID, func(id connID, f *flight) bool {
		return (now.Sub(f.began) > lobbyTime || takenOver(f.to)) && fs.shares.Remove(id)
	})
}
