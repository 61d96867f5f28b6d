package udpio

import (
	"net/netip"
	"sync"
	"unsafe"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/recent"
)

// keptPeers is more than a relay has carriers.
const keptPeers = 128 << 10

// dialled remembers which of the machine's addresses each peer of a wildcard socket has sent to.
// Left to itself, the system would answer from the one that its route prefers. The peer would
// drop that answer, and anyone on the way would learn that the two addresses belong together.
type dialled struct {
	mu     sync.Mutex
	byPeer recent.Map[netip.AddrPort, netip.Addr]
}

// AnswerAsDialled has a group that listens on every address answer each peer from the
// one that the peer used. It must come before Join.
func AnswerAsDialled(group []*Conn) {
	table := new(dialled) // any socket may answer what another has read
	for _, c := range group {
		if !c.local.Addr().IsUnspecified() {
			continue
		}
		level, option := unix.IPPROTO_IP, unix.IP_PKTINFO
		c.sys.dialled = table
		if c.sys.ipv6 {
			level, option = unix.IPPROTO_IPV6, unix.IPV6_RECVPKTINFO
		}
		_ = control(c.sys.raw, func(fd int) error { return unix.SetsockoptInt(fd, level, option, 1) }) // every kernel has both
	}
}

// Forget drops what AnswerAsDialled has noted of a peer.
func (c *Conn) Forget(peer netip.AddrPort) {
	if d := c.sys.dialled; d != nil {
		d.mu.Lock()
		defer d.mu.Unlock()
		d.byPeer.Delete(peer)
	}
}

func (d *dialled) note(peer netip.AddrPort, local netip.Addr) {
	d.mu.Lock()
	defer d.mu.Unlock()
	d.byPeer.Put(peer, local, keptPeers)
}

// parseDialled returns the address in a control message, in the socket's own family, or zero if it is of another type.
func parseDialled(h unix.Cmsghdr, data []byte) netip.Addr {
	switch {
	case h.Level == unix.IPPROTO_IP && h.Type == unix.IP_PKTINFO && len(data) >= unix.SizeofInet4Pktinfo:
		return netip.AddrFrom4((*unix.Inet4Pktinfo)(unsafe.Pointer(&data[0])).Spec_dst)
	case h.Level == unix.IPPROTO_IPV6 && h.Type == unix.IPV6_PKTINFO && len(data) >= unix.SizeofInet6Pktinfo:
		return netip.AddrFrom16([16]byte(data))
	}
	return netip.Addr{}
}

// control returns the control message that sends a datagram to a peer from the address that it dialled, or nil.
func (d *dialled) control(peer netip.AddrPort) []byte {
	d.mu.Lock()
	local, known := d.byPeer.Get(Unmap(peer))
	d.mu.Unlock()
	if !known {
		return nil
	} else if local.Is4() {
		return unix.PktInfo4(&unix.Inet4Pktinfo{Spec_dst: local.As4()})
	}
	return unix.PktInfo6(&unix.Inet6Pktinfo{Addr: local.As16()})
}
