package routes

import (
	"net/netip"

	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/sys/sockdiag"
)

// Sender returns the address that a packet for the device had before the machine's NAT, if any, made it src.
func (*Host) Sender(network string, src, dst netip.AddrPort) netip.Addr {
	protocol := byte(unix.IPPROTO_TCP)
	if network == "udp" {
		protocol = unix.IPPROTO_UDP
	}
	src, _ = sockdiag.BeforeNAT(protocol, src, dst)
	return src.Addr()
}
