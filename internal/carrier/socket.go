package carrier

import (
	"net"
	"net/netip"
	"sync/atomic"
)

// Dialer returns a dialer with the client's settings, for "tcp" or "udp". It
// sends no keep-alives, which would wake a phone's radio.
func (o Options) Dialer(network string) *net.Dialer {
	d := &net.Dialer{Control: o.Control, KeepAlive: -1}
	if local := netip.AddrPortFrom(o.LocalAddr, 0); local.IsValid() {
		d.LocalAddr = net.TCPAddrFromAddrPort(local)
		if network == "udp" {
			d.LocalAddr = net.UDPAddrFromAddrPort(local)
		}
	}
	return d
}

// A Meter counts a flow's Traffic. The zero value works, and is safe to share.
type Meter struct {
	bytesSent, bytesReceived atomic.Uint64
}

// Sent counts n bytes.
func (m *Meter) Sent(n int) {
	m.bytesSent.Add(uint64(n))
}

// Received counts n bytes.
func (m *Meter) Received(n int) {
	m.bytesReceived.Add(uint64(n))
}

// Traffic returns the counts so far.
func (m *Meter) Traffic() Traffic {
	return Traffic{m.bytesSent.Load(), m.bytesReceived.Load()}
}
