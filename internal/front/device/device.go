// Package device is the front for a whole device. It reads IP packets from a
// TUN device, ends their TCP connections in gVisor's network stack, and carries
// the streams and datagrams over a front.Network. Other protocols, ping among
// them, are dropped. Package names says what happens to look-ups.
package device

import (
	"cmp"
	"context"
	"fmt"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv4"
	"gvisor.dev/gvisor/pkg/tcpip/network/ipv6"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/tcpip/transport/udp"

	"larchway.example/larchway/client/report"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/names"
)

const (
	// MTU is a good size for a device. Its packets never reach a wire, so they
	// can be large, and the stack's cost is mostly per packet.
	MTU = 32 << 10

	minMTU, maxMTU = header.IPv6MinimumMTU, 65535

	nic, narrowNIC = 1, 2
)

// Server serves one device. Set the exported fields before Serve.
type Server struct {
	Network front.Network
	MTU     int
	// Names, if set, answers look-ups. Its Rules must be those that Network applies.
	Names *names.Resolver
	// Tunnel is Network with no rules, for look-ups. It must be set if there are any.
	Tunnel front.Network
	// Exit, if set, lets IPv6 be refused when the exit has none.
	Exit Exit
	// HTTP3 carries QUIC to port 443 from its first packet. It is off by default
	// because browsers then prefer it, and on a lossy link download at a fortieth
	// of their rate over TCP. Turn it on for a program that has only QUIC and gives
	// up when refused. See journal/http3-in-the-tunnel.md.
	HTTP3 bool
	// RollFile, if set, lists the open connections, so that the next Server can reset them after a crash.
	RollFile string
	// RollKey seals the entries of a Remote machine that could show its sites. Without it, those are left out.
	RollKey []byte
	// MaxConns returns the bound on TCP connections. Nil stands for front.MaxConns.
	MaxConns func() int
	// Displaced, if set, is called when a UDP socket is closed to make room for another.
	Displaced func()
	// Remote says that the applications are across a network, where a small buffer holds back a stream much sooner, and a reset can be lost.
	Remote bool

	stack    *stack.Stack
	link     *link
	roll     roll
	waiting  chan struct{} // one token for each look-up over UDP whose reply must wait
	conns    atomic.Int64  // of TCP
	large    *lender
	verdicts verdicts

	mu               sync.Mutex
	stopped          bool
	handlers         sync.WaitGroup // added to only under mu, while not stopped
	accepted         sync.WaitGroup // likewise: the handlers that are past their handshakes
	flows            map[flowKey]*flow
	lookUps, sockets holdings // those flows, by kind
	refused          recent.Map[visit, refusal]
}

// Exit is the part of *client.Client that tells of the exit.
type Exit interface {
	ExitReachesIPv6() bool
	Status() report.Status
}

// Serve runs until ctx ends, when it returns nil, or the device fails. Either
// way it resets the applications' connections and closes dev.
func (s *Server) Serve(ctx context.Context, dev tun.Device) error {
	defer dev.Close()
	if s.MTU < minMTU || s.MTU > maxMTU {
		return fmt.Errorf("the device's MTU is %d, and must be from %d to %d", s.MTU, minMTU, maxMTU)
	}
	ctx, cancel := context.WithCancel(ctx)
	defer cancel()
	link := newLink(dev, s.MTU)
	defer link.flush()
	s.roll.cover = newCover(s.Remote, s.RollKey)
	left := s.roll.open(s.RollFile)
	defer s.roll.close()
	if err := s.start(ctx, link); err != nil {
		return fmt.Errorf("starting the network stack: %s", err)
	}
	failed := make(chan error, 1)
	go func() { failed <- link.run(); cancel() }()

	for _, pair := range left {
		if s.Remote {
			link.stranded.add(pair, s.roll.enter(pair), len(left))
		} else {
			link.send(Prod(pair.dst, pair.src)) // the stack answers the reply with a reset
		}
	}
	link.stranded.remind(ctx, link.send)
	s.stop() // while the device can still carry the resets
	link.stranded.remindAtLast(link.send)
	if len(failed) > 0 {
		return <-failed
	}
	return nil
}

func (s *Server) start(ctx context.Context, link *link) tcpip.Error {
	s.link, s.Names = link, cmp.Or(s.Names, new(names.Resolver))
	s.waiting = make(chan struct{}, maxWaiting)
	if s.MaxConns == nil {
		s.MaxConns = func() int { return front.MaxConns }
	}
	s.large = newLender(s.Remote)
	s.flows = make(map[flowKey]*flow)
	s.stack = stack.New(stack.Options{
		NetworkProtocols:   []stack.NetworkProtocolFactory{ipv4.NewProtocol, ipv6.NewProtocol},
		TransportProtocols: []stack.TransportProtocolFactory{tcp.NewProtocol, udp.NewProtocol},
	})
	sack := tcpip.TCPSACKEnabled(true)
	// With RACK, a tail loss probe takes the place of the resend timer, and after a
	// recovery the stack may set neither again.
	noRACK := tcpip.TCPRecovery(0)
	// The application's own kernel never delays a segment, so there is nothing
	// for TIME-WAIT to absorb, and a minute of it would hold many endpoints.
	timeWait := tcpip.TCPTimeWaitTimeoutOption(time.Second)
	for _, option := range []tcpip.SettableTransportProtocolOption{
		&sack, &noRACK, &timeWait,
		&tcpip.TCPReceiveBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: stackRoom, Max: stackRoom},
		&tcpip.TCPSendBufferSizeRangeOption{Min: tcp.MinBufferSize, Default: smallBuffer, Max: largeBuffer},
	} {
		if err := s.stack.SetTransportProtocolOption(tcp.ProtocolNumber, option); err != nil {
			return err
		}
	}
	contexts, forwarders := map[bool]context.Context{false: ctx, true: AsGuest(ctx)}, map[bool]*tcp.Forwarder{}
	for guest, ctx := range contexts {
		forwarders[guest] = tcp.NewForwarder(s.stack, stackRoom, front.MaxConns, func(r *tcp.ForwarderRequest) { s.serveTCP(ctx, r) })
	}
	s.stack.SetTransportProtocolHandler(tcp.ProtocolNumber, func(id stack.TransportEndpointID, pkt *stack.PacketBuffer) bool {
		return forwarders[mayBeForwarded(pkt)].HandlePacket(id, pkt)
	})
	s.stack.SetTransportProtocolHandler(udp.ProtocolNumber, func(id stack.TransportEndpointID, pkt *stack.PacketBuffer) bool {
		src, dst := endpoints(id)
		payload, ok := udpPayload(pkt)
		return !ok || s.serveUDP(contexts[mayBeForwarded(pkt)], src, dst, payload)
	})

	// The stack poses as every destination: it accepts for any address, and sends from any.
	if err := cmp.Or(s.stack.CreateNIC(nic, link), s.stack.CreateNIC(narrowNIC, link.narrow)); err != nil {
		return err
	}
	s.stack.SetRouteTable([]tcpip.Route{
		{Destination: header.IPv4EmptySubnet, NIC: nic}, {Destination: header.IPv6EmptySubnet, NIC: nic},
		{Destination: header.IPv6EmptySubnet, NIC: narrowNIC},
	})
	return cmp.Or(s.stack.SetPromiscuousMode(nic, true), s.stack.SetSpoofing(nic, true), s.stack.SetSpoofing(narrowNIC, true))
}

// Conns returns how many TCP connections are open, or being opened.
func (s *Server) Conns() uint64 { return uint64(s.conns.Load()) }

// enter registers a handler for stop to wait for, unless it is too late.
func (s *Server) enter(group *sync.WaitGroup) bool {
	s.mu.Lock()
	defer s.mu.Unlock()
	if !s.stopped {
		group.Add(1)
	}
	return !s.stopped
}

func (s *Server) stop() {
	s.mu.Lock()
	s.stopped = true
	for _, f := range s.flows {
		s.closeFlowLocked(f)
	}
	s.mu.Unlock()
	s.accepted.Wait() // they hand over what has arrived
	s.stack.Close()   // aborts handshakes too, which ctx does not
	s.handlers.Wait()
	s.stack.Wait()
}

// endpoints returns the application's address and the one that it sent to.
func endpoints(id stack.TransportEndpointID) (src, dst netip.AddrPort) {
	return netip.AddrPortFrom(fromStack(id.RemoteAddress), id.RemotePort), netip.AddrPortFrom(fromStack(id.LocalAddress), id.LocalPort)
}
