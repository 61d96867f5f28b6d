package client

import (
	"iter"
	"net"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

// A host is a Client as its driver sees it, with Client.mu held.
type host struct{ c *Client }

func (h host) Dial(out pilot.Output)      { h.c.startDialLocked(out) }
func (h host) Close(id pilot.CarrierID)   { h.c.closeLinkLocked(id) }
func (h host) Transmit(now pilot.Time)    { h.c.transmit(now) }
func (h host) Save(kind pilot.OutputKind) { h.c.saveSoonLocked(kind) }
func (h host) Log(e Event)                { h.c.events.add(e) }
func (h host) Traffic(e session.Event)    { h.c.dispatchLocked(e) }
func (h host) SetTimer(d time.Duration)   { h.c.timer.Reset(d) }

func (h host) Stopped() {
	h.c.timer.Stop()
	h.c.failFlowsLocked()
	close(h.c.done)
}

// Addresses returns nothing where the system will not tell, as on Android.
// There the app calls Wake.
func (h host) Addresses() (list []netip.Addr) {
	if h.c.config.LocalAddr.IsValid() {
		return nil
	}
	addrs, _ := net.InterfaceAddrs()
	for _, addr := range addrs {
		if prefix, err := netip.ParsePrefix(addr.String()); err == nil {
			list = append(list, prefix.Addr().Unmap())
		}
	}
	return list
}

func (h host) Sockets() iter.Seq2[pilot.CarrierID, netip.Addr] {
	return func(yield func(pilot.CarrierID, netip.Addr) bool) {
		for _, l := range h.c.links {
			if l.conn != nil && !yield(l.id, l.conn.LocalAddr().Addr().Unmap()) {
				return
			}
		}
	}
}
