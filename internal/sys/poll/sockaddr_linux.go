package poll

import (
	"encoding/binary"
	"net"
	"net/netip"
	"strconv"
	"unsafe"

	"golang.org/x/sys/unix"
)

// A Sockaddr is an address of either family, as the kernel reads and writes it.
type Sockaddr unix.RawSockaddrInet6

func (a *Sockaddr) as4() *unix.RawSockaddrInet4 { return (*unix.RawSockaddrInet4)(unsafe.Pointer(a)) }

// port is in network byte order, and at the same offset in both families.
func (a *Sockaddr) port() []byte { return (*[2]byte)(unsafe.Pointer(&a.Port))[:] }

// Get returns the address, never in mapped form.
func (a *Sockaddr) Get() netip.AddrPort {
	ip := netip.AddrFrom4(a.as4().Addr)
	if a.Family == unix.AF_INET6 {
		ip = netip.AddrFrom16(a.Addr).Unmap()
		if a.Scope_id != 0 {
			ip = ip.WithZone(strconv.FormatUint(uint64(a.Scope_id), 10))
		}
	}
	return netip.AddrPortFrom(ip, binary.BigEndian.Uint16(a.port()))
}

// Set stores an address, in mapped form if it is for an IPv6 socket.
func (a *Sockaddr) Set(to netip.AddrPort, ipv6 bool) {
	if ip := to.Addr().Unmap(); ip.Is4() && !ipv6 {
		*a.as4() = unix.RawSockaddrInet4{Family: unix.AF_INET, Addr: ip.As4()}
	} else {
		*a = Sockaddr{Family: unix.AF_INET6, Addr: ip.As16(), Scope_id: scope(ip.Zone())}
	}
	binary.BigEndian.PutUint16(a.port(), to.Port())
}

// scope turns an IPv6 zone into an interface index, or 0 if it names none.
func scope(zone string) uint32 {
	if zone == "" {
		return 0
	}
	if n, err := strconv.ParseUint(zone, 10, 32); err == nil {
		return uint32(n)
	}
	if ifi, err := net.InterfaceByName(zone); err == nil {
		return uint32(ifi.Index)
	}
	return 0
}
