package egress

import (
	"net/netip"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/session"
)

const (
	// maxLabels is how many peers of a mapping can be known one by one. Further ones get another port.
	maxLabels = 128
	// A port below wellKnownPorts is a server's, which only ever replies. What it sends
	// unasked is a late reply to some program of the exit's machine, such as its resolver.
	wellKnownPorts = 1024
)

// A mapping is a flow's use of one port. Each peer of the port has one name, the
// one by which the client addressed it, so that no reply can get another's.
type mapping struct {
	*port
	peers peerSet // sent to, or heard
	asked peerSet // the servers that were sent to
	// sentTo has the questions to resolvers. On a forgetful port it has the peers too, and nobody else is heard.
	sentTo addressees
	// labels has the peers that were sent to by name, and the port's former peers
	// that were sent to at all. None is ever removed.
	labels map[netip.AddrPort]label
	// roomyTo is until when the socket has borrowed room for bursts, or zero.
	roomyTo session.Time
	emptyAt session.Time // when it last had nothing to read
}

// A label is what the client calls a peer.
type label struct {
	name dest.Addr
	// keptTo is until when that name must lead here, if the flow has had no room to remember it.
	keptTo session.Time
}

// suits reports whether the peer at addr may be sent to from this port, as name.
func (m *mapping) suits(addr netip.AddrPort, name dest.Addr) bool {
	if label, ok := m.labels[addr]; ok {
		return label.name == name
	}
	peer := setOf(addr)
	return m.allows(addr, peer) && (name.Name == "" || !m.peers.has(peer)) && (len(m.labels) < maxLabels || !m.needsLabel(peer, name))
}

func (m *mapping) needsLabel(peer peerSet, name dest.Addr) bool {
	return name.Name != "" || m.former.has(peer)
}

// sending comes before each datagram to a peer.
func (m *mapping) sending(addr netip.AddrPort, name dest.Addr) {
	if _, ok := m.labels[addr]; ok {
		return
	}
	peer := setOf(addr)
	if isServer(addr) {
		m.asked.add(peer)
	}
	m.peers.add(peer)
	if !m.needsLabel(peer, name) {
		return
	}
	if m.labels == nil {
		m.labels = map[netip.AddrPort]label{}
	}
	m.labels[addr] = label{name: name}
}

// source returns the name to give a datagram from addr, or false if it may be meant
// for an earlier user of the port.
func (m *mapping) source(addr netip.AddrPort) (dest.Addr, bool) {
	if label, ok := m.labels[addr]; ok {
		return label.name, true
	}
	peer := setOf(addr)
	m.peers.add(peer)
	if m.former.has(peer) || isServer(addr) && !m.asked.has(peer) || m.forgetful && !m.sentTo.renew(addressee{peer: addr}) {
		m.unsettled = m.unsettled || m.former.has(peer)
		return dest.Addr{}, false
	}
	return dest.FromAddrPort(addr), true
}

func isServer(addr netip.AddrPort) bool { return addr.Port() < wellKnownPorts }
