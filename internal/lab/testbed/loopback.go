package testbed

import (
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"syscall"

	"larchway.example/larchway/internal/lab/middlebox"
	"larchway.example/larchway/internal/lab/middlebox/proxy"
)

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// loopback wires hosts that are only addresses. On Linux each server has its
// own, from a random block so that networks keep out of each other's way;
// other systems lend only 127.0.0.1.
type loopback struct {
	last   netip.Addr
	origin netip.Addr
	proxy  *proxy.Proxy
}

func newLoopback() *loopback {
	return &loopback{last: netip.AddrFrom4([4]byte{127, byte(128 + rand.N(126)), byte(rand.N(256)), 0})}
}

func (l *loopback) connect(h *Host, z zone, i int) error {
	h.Addr = localhost
	if runtime.GOOS == "linux" && (z != subscriberZone || i > 1) {
		l.last = l.last.Next()
		h.Addr = l.last
	}
	if z == originZone {
		l.origin = h.Addr
	}
	return nil
}

func (l *loopback) attach(box *middlebox.Box) error {
	l.proxy = proxy.New(box, proxy.Shard{})
	return nil
}

func (l *loopback) publish(s *Site) error {
	s.Listen = netip.AddrPortFrom(s.Addr, s.Public.Port()+1)
	return l.proxy.Add(proxy.Route{Public: s.Public, Real: s.Listen})
}

func (l *loopback) spare(s Site) (netip.AddrPort, error) {
	other := &Host{network: s.network}
	if err := l.connect(other, relayZone, 0); err != nil {
		return netip.AddrPort{}, err
	}
	public := other.Endpoint(0)
	return public, l.proxy.Add(proxy.Route{Public: public, Real: s.Listen})
}

func (l *loopback) destinations() []netip.Prefix {
	return []netip.Prefix{netip.PrefixFrom(l.origin, 32)}
}

func (l *loopback) close() error {
	if l.proxy == nil {
		return nil
	}
	return l.proxy.Close()
}

// freePorts returns the first of three free ports, and never the same twice.
// They lie below the range from which systems choose ports themselves.
func (n *Network) freePorts(addr netip.Addr) uint16 {
	const low, span, tries = 10000, 12000, 1000
	n.mu.Lock()
	defer n.mu.Unlock()
	if n.lastPort == 0 {
		n.lastPort = low + rand.N(span)
	}
	for range tries { // if none is free, the server will say why
		n.lastPort += 3
		if isFree(addr, n.lastPort) && isFree(addr, n.lastPort+1) && isFree(addr, n.lastPort+2) {
			break
		}
	}
	return uint16(n.lastPort)
}

func isFree(addr netip.Addr, port int) bool {
	// A process forked meanwhile would hold the probe open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	at := netip.AddrPortFrom(addr, uint16(port))
	tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(at))
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
	return err == nil && udp.Close() == nil
}
