package device

import (
	"cmp"
	"context"
	"maps"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
)

const (
	maxFlows    = 256             // beyond this, the one that would expire first is closed
	flowTimeout = 2 * time.Minute // the least that RFC 4787 allows a NAT
	dnsTimeout  = 10 * time.Second
)

// flowKey names an application's socket. All that it sends shares one flow, and
// so one port at the exit, as calls need in order to cross NATs. The exception
// is a resolver that we replace: replies must seem to come from the
// original, so it gets a flow of its own, and posing is set.
type flowKey struct{ src, posing netip.AddrPort }

type flow struct {
	key   flowKey
	far   front.Association
	timer *time.Timer
	// lastUsed is in the units of now. It is atomic so that replies need no lock.
	lastUsed atomic.Int64
	timeout  time.Duration
}

// expiry is in the units of now. Server.mu must be held.
func (f *flow) expiry() int64 { return f.lastUsed.Load() + int64(f.timeout) }

var origin = time.Now()

func now() int64 { return int64(time.Since(origin)) }

// serveUDP returns false to have the stack answer that the port is closed.
func (s *Server) serveUDP(ctx context.Context, src, dst netip.AddrPort, payload []byte) bool {
	if dst.Port() == dnsPort {
		s.resolver.Store(&dst)
		if answer := s.answer(payload, s.answersFor(dst)); answer != nil {
			s.writeUDP(dst, src, answer)
			return true
		}
	}
	to, ok := s.destination(dst)
	if !ok || len(payload) > front.MaxDatagram {
		return true
	}
	if s.refusesQUIC(socketPair{src, dst}, to, payload) {
		return false
	}
	key := flowKey{src: src}
	if to.Name == "" && to != dest.FromAddrPort(dst) {
		key.posing = dst
	}
	timeout := flowTimeout
	if dst.Port() == dnsPort {
		timeout = dnsTimeout
	}
	if f := s.useFlow(ctx, key, timeout); f != nil {
		f.far.Send(to, payload)
	}
	return true
}

// useFlow returns the flow for key, opening it if need be, or nil.
func (s *Server) useFlow(ctx context.Context, key flowKey, timeout time.Duration) *flow {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.flows[key]
	if f == nil && !s.stopped {
		f = s.openFlowLocked(ctx, key, timeout)
	}
	if f != nil {
		f.lastUsed.Store(now())
		f.timeout = max(f.timeout, timeout)
	}
	return f
}

func (s *Server) openFlowLocked(ctx context.Context, key flowKey, timeout time.Duration) *flow {
	if len(s.flows) >= maxFlows {
		// Look-ups expire soon, so a burst of them displaces no call that is on hold.
		s.closeFlowLocked(slices.MinFunc(slices.Collect(maps.Values(s.flows)), func(a, b *flow) int { return cmp.Compare(a.expiry(), b.expiry()) }))
	}
	f := &flow{key: key}
	far, err := s.Network.Associate(ctx, func(from dest.Addr, p []byte) {
		f.lastUsed.Store(now())
		source := from.AddrPort()
		if key.posing.IsValid() {
			source = key.posing
		} else if from.Name != "" {
			source = netip.AddrPortFrom(s.names.assign(from.Name), from.Port)
		}
		if source.Addr().BitLen() == key.src.Addr().BitLen() {
			s.writeUDP(source, key.src, p)
		}
	})
	if err != nil {
		return nil
	}
	f.far, f.timer = far, time.AfterFunc(timeout, func() { s.expireFlow(f) })
	s.flows[key] = f
	return f
}

func (s *Server) expireFlow(f *flow) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if s.flows[f.key] != f {
		return
	}
	if left := time.Duration(f.expiry() - now()); left > 0 {
		f.timer.Reset(left)
	} else {
		s.closeFlowLocked(f)
	}
}

func (s *Server) closeFlowLocked(f *flow) {
	delete(s.flows, f.key)
	f.timer.Stop()
	f.far.Close()
}

// writeUDP sends a datagram to an application. It goes through the stack and
// not straight to the device so that a long one is fragmented.
func (s *Server) writeUDP(from, to netip.AddrPort, payload []byte) {
	protocol := header.IPv4ProtocolNumber
	if to.Addr().Is6() {
		protocol = header.IPv6ProtocolNumber
	}
	route, err := s.stack.FindRoute(nic, toStack(from.Addr()), toStack(to.Addr()), protocol, false)
	if err != nil {
		return
	}
	defer route.Release()
	pkt := stack.NewPacketBuffer(stack.PacketBufferOptions{
		ReserveHeaderBytes: header.UDPMinimumSize + int(route.MaxHeaderLength()),
		Payload:            buffer.MakeWithData(payload),
	})
	defer pkt.DecRef()

	length := uint16(header.UDPMinimumSize + len(payload))
	pkt.TransportProtocolNumber = header.UDPProtocolNumber
	h := header.UDP(pkt.TransportHeader().Push(header.UDPMinimumSize))
	h.Encode(&header.UDPFields{SrcPort: from.Port(), DstPort: to.Port(), Length: length})
	sum := h.CalculateChecksum(checksum.Checksum(payload, route.PseudoHeaderChecksum(header.UDPProtocolNumber, length)))
	if sum != 0xffff { // its complement, zero, would mean that there is no checksum
		sum = ^sum
	}
	h.SetChecksum(sum)
	_ = route.WritePacket(stack.NetworkHeaderParams{Protocol: header.UDPProtocolNumber, TTL: route.DefaultTTL()}, pkt)
}
