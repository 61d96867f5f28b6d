// Package lease shares out this machine's loopback addresses and ports among
// tests and labs, in any number of processes.
//
// A port that was only found free can be taken before its server binds it, or
// while that restarts. So a lease holds a further port open, which keeps every
// other user of this package away from the rest. The system frees it with its process.
package lease

import (
	"errors"
	"math/rand/v2"
	"net"
	"net/netip"
	"runtime"
	"syscall"
)

const (
	// The ports lie below those that systems choose themselves, and above the fixed ones of tests.
	firstPort, leases = 20000, 3000
	width             = 4 // three to use, and one to hold
)

var localhost = netip.AddrFrom4([4]byte{127, 0, 0, 1})

// A Lease is three ports, TCP and UDP, on every address, and 2,048 addresses with all their ports.
type Lease struct {
	number int
	claim  net.Listener
}

// New returns a lease that nobody else has, and whose ports no other program is using.
func New() (*Lease, error) {
	start := rand.N(leases)
	for i := range leases {
		l := &Lease{number: (start + i) % leases}
		var err error
		l.claim, err = net.Listen("tcp", netip.AddrPortFrom(localhost, l.Port()+width-1).String())
		if err != nil {
			continue
		}
		if isFree(l.Port()) && isFree(l.Port()+1) && isFree(l.Port()+2) {
			return l, nil
		}
		l.claim.Close()
	}
	return nil, errors.New("no ports are free on loopback")
}

// A Test is the part of testing.TB that For needs.
type Test interface {
	Cleanup(func())
	Fatal(...any)
}

// For returns a lease that lasts as long as a test.
func For(t Test) *Lease {
	l, err := New()
	if err != nil {
		t.Fatal(err)
	}
	t.Cleanup(func() { l.Close() })
	return l
}

// Close gives the lease back.
func (l *Lease) Close() error { return l.claim.Close() }

// Port returns the first of its ports.
func (l *Lease) Port() uint16 { return uint16(firstPort + width*l.number) }

// Local returns that port on 127.0.0.1.
func (l *Lease) Local() netip.AddrPort { return netip.AddrPortFrom(localhost, l.Port()) }

// Block returns the first of its addresses, which ends in 0. Only Linux has them on loopback. Swarms use lower ones.
func (l *Lease) Block() netip.Addr {
	return netip.AddrFrom4([4]byte{127, byte(160 + l.number>>5), byte(l.number << 3), 0})
}

// Own returns its first port on an address of its own, if the system has one.
// That is for an exit, which binds any port that it likes for its users.
func (l *Lease) Own() netip.AddrPort {
	if runtime.GOOS != "linux" {
		return l.Local()
	}
	return netip.AddrPortFrom(l.Block().Next(), l.Port())
}

// Prefix returns the first three bytes of Block as text, each with its dot.
func (l *Lease) Prefix() string {
	text := l.Block().String()
	return text[:len(text)-1]
}

func isFree(port uint16) bool {
	// A process forked meanwhile would hold the probe open until its exec.
	syscall.ForkLock.RLock()
	defer syscall.ForkLock.RUnlock()
	at := netip.AddrPortFrom(localhost, port)
	tcp, err := net.ListenTCP("tcp", net.TCPAddrFromAddrPort(at))
	if err != nil {
		return false
	}
	defer tcp.Close()
	udp, err := net.ListenUDP("udp", net.UDPAddrFromAddrPort(at))
	return err == nil && udp.Close() == nil
}
