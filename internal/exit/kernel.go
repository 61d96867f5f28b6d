package exit

import (
	"errors"
	"net/netip"

	"larchway.example/larchway/internal/sys/tcpsock"
)

var errBlindKernel = errors.New("an exit needs Linux, outside gVisor, because this system does not tell exactly which bytes have reached a destination")

// checkKernel refuses to serve where an exit can state only a lower bound of what has arrived.
// One whose address is on loopback, as the demo's are, can be part of no network beyond its machine.
func checkKernel(addr netip.AddrPort) error {
	if tcpsock.Exact() || addr.Addr().IsLoopback() {
		return nil
	}
	return errBlindKernel
}
