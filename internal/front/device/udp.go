package device

import (
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/names"
)

const (
	// maxFlows is for look-ups, and for the other sockets of a remote device, of which a session may serve many.
	maxFlows = 256
	// maxLocalFlows is for those of a machine and its guests. It leaves the session as many as maxFlows for the proxy port.
	maxLocalFlows = client.MaxPacketConns - 2*maxFlows

	flowTimeout = 2 * time.Minute // the least that RFC 4787 allows a NAT
	dnsTimeout  = 10 * time.Second
	maxWaiting  = 1024
	keptServers = 64
)

// flowKey names an application's socket. All that it sends shares one flow, and
// so one port at the exit, as calls need in order to cross NATs. The exception
// is its look-ups, which have a flow for each resolver.
type flowKey struct {
	src   netip.AddrPort
	guest bool
	// asked is the resolver that the application asked, and resolver the one that we ask.
	asked, resolver netip.AddrPort
}

func (k flowKey) isLookUp() bool { return k.asked.IsValid() }

func (k flowKey) timeout() time.Duration {
	if k.isLookUp() {
		return dnsTimeout
	}
	return flowTimeout
}

type flow struct {
	key   flowKey
	far   front.Association
	timer *time.Timer
	// notResolvers speak another protocol on a resolver's port. Only the device's reader uses it.
	notResolvers recent.Map[netip.AddrPort, struct{}]
	// lastUsed is in the units of now. It is atomic so that replies need no lock.
	lastUsed atomic.Int64
}

// expiry is in the units of now.
func (f *flow) expiry() int64 { return f.lastUsed.Load() + int64(f.key.timeout()) }

var origin = time.Now()

func now() int64 { return int64(time.Since(origin)) }

// serveUDP returns false to have the stack answer that the port is closed.
func (s *Server) serveUDP(ctx context.Context, src, dst netip.AddrPort, payload []byte) bool {
	if len(payload) > front.MaxDatagram {
		return true
	}
	key := flowKey{src: src, guest: ForGuest(ctx)}
	if s.Names.TakesLookUps(dst) && names.IsDNS(payload) && (!s.sendsOtherTo(key, dst) || names.IsSurelyDNS(payload)) {
		return s.serveLookUp(ctx, src, dst, payload)
	}
	to, ok := s.destination(ctx, "udp", src, dst)
	if !ok {
		return true
	}
	if s.refusesQUIC(src, to, payload) || s.exitLacks(to) && s.tunnels(to) {
		return false
	}
	if s.Names.TakesLookUps(dst) && names.BeginsLikeDNS(payload) && !s.sendsOtherTo(key, dst) {
		return false // in doubt, a name is kept in; a VPN has shown what it is by its handshake
	}
	return s.send(ctx, key, dest.FromAddrPort(dst), payload)
}

func (s *Server) serveLookUp(ctx context.Context, src, dst netip.AddrPort, query []byte) bool {
	switch verdict := s.Names.Answer(query, dst, ForGuest(ctx)); {
	case verdict.Reply != nil:
		s.writeUDP(dst, src, verdict.Reply)
	case verdict.PassTo.IsValid():
		to := dest.FromAddrPort(verdict.PassTo)
		return !s.exitLacks(to) && s.send(ctx, flowKey{src: src, asked: dst, resolver: to.AddrPort()}, to, query)
	case verdict.Later != nil:
		s.replyLater(dst, src, func() []byte { return verdict.Later(ctx) })
	}
	return true
}

// replyLater sends a look-up's reply, if there is one, unless too many wait already.
func (s *Server) replyLater(from, to netip.AddrPort, await func() []byte) {
	select {
	case s.waiting <- struct{}{}:
	default:
		return
	}
	if s.enter(&s.accepted) {
		go func() {
			defer func() { <-s.waiting; s.accepted.Done() }()
			if reply := await(); reply != nil {
				s.writeUDP(from, to, reply)
			}
		}()
	}
}

// sendsOtherTo reports whether a socket has sent something that is no look-up to a resolver's port.
func (s *Server) sendsOtherTo(key flowKey, dst netip.AddrPort) (does bool) {
	s.mu.Lock()
	defer s.mu.Unlock()
	if f := s.flows[key]; f != nil {
		_, does = f.notResolvers.Get(dst)
	}
	return does
}

// send reports whether there was a flow to send on.
func (s *Server) send(ctx context.Context, key flowKey, to dest.Addr, payload []byte) bool {
	f := s.useFlow(ctx, key)
	if f == nil {
		return false
	}
	if !key.isLookUp() && s.Names.TakesLookUps(to.AddrPort()) {
		f.notResolvers.Put(to.AddrPort(), struct{}{}, keptServers)
	}
	f.far.Send(to, payload)
	return true
}

// useFlow returns the flow for key, opening it if need be, or nil.
func (s *Server) useFlow(ctx context.Context, key flowKey) *flow {
	s.mu.Lock()
	defer s.mu.Unlock()
	f := s.flows[key]
	if f == nil && !s.stopped {
		f = s.openFlowLocked(ctx, key)
	}
	if f != nil {
		f.lastUsed.Store(now())
	}
	return f
}

func (s *Server) openFlowLocked(ctx context.Context, key flowKey) *flow {
	s.makeRoomLocked(key)
	f, network := &flow{key: key}, s.Names.Translating(s.Network)
	if key.isLookUp() {
		network = s.tunnel()
	}
	far, err := network.Associate(ctx, func(from dest.Addr, p []byte) { s.receive(f, from, p) })
	if err != nil {
		return nil
	}
	f.far, f.timer = far, time.AfterFunc(key.timeout(), func() { s.expireFlow(f) })
	s.flows[key] = f
	s.holdingsOf(key).add(f)
	return f
}

// holdingsOf keeps the two kinds apart, so that a burst of look-ups displaces no call that is on hold, and closed sockets no look-up.
func (s *Server) holdingsOf(key flowKey) *holdings {
	if key.isLookUp() {
		return &s.lookUps
	}
	return &s.sockets
}

func (s *Server) makeRoomLocked(key flowKey) {
	held, most := s.holdingsOf(key), maxFlows
	if !key.isLookUp() && !s.Remote {
		most = min(maxLocalFlows, max(front.Descriptors()/2, maxFlows)) // a direct one keeps a descriptor for minutes after its program has gone
	}
	if held.count < most {
		return
	}
	s.closeFlowLocked(held.leastNeeded())
	if s.Displaced != nil && !key.isLookUp() {
		s.Displaced()
	}
}

// receive passes a datagram to the application, from the address by which that knows the sender.
func (s *Server) receive(f *flow, from dest.Addr, p []byte) {
	source := from.AddrPort()
	if f.key.isLookUp() && source != f.key.resolver {
		return
	}
	f.lastUsed.Store(now())
	if f.key.isLookUp() {
		reply := slices.Clone(p)
		s.replyLater(f.key.asked, f.key.src, func() []byte { return s.Names.Vet(reply) })
	} else if source.Addr().BitLen() == f.key.src.Addr().BitLen() {
		s.writeUDP(source, f.key.src, p)
	}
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
	s.holdingsOf(f.key).remove(f)
	f.timer.Stop()
	f.far.Close()
}

// writeUDP sends a datagram to an application. It goes through the stack and
// not straight to the device so that a long one is fragmented.
func (s *Server) writeUDP(from, to netip.AddrPort, payload []byte) {
	by, protocol := tcpip.NICID(nic), header.IPv4ProtocolNumber
	if to.Addr().Is6() {
		by, protocol = narrowNIC, header.IPv6ProtocolNumber
	}
	route, err := s.stack.FindRoute(by, toStack(from.Addr()), toStack(to.Addr()), protocol, false)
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
