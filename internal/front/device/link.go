package device

import (
	"errors"

	"golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/stack"
)

// headroom is left before each packet for the header that some systems' devices want.
const headroom = 16

// link joins the stack to a device. It borrows a channel endpoint for all but
// sending, because that endpoint's queue drops packets when it is full.
//
// Packets are written by a goroutine of their own. The kernel does the
// application's TCP work inside our write, and that would otherwise hold up the
// goroutine that feeds the tunnel.
type link struct {
	*channel.Endpoint
	dev     tun.Device
	out     chan *stack.PacketBuffer // nil ends the writer
	flushed chan struct{}            // closed when it has ended
}

func newLink(dev tun.Device, mtu int) *link {
	l := &link{channel.New(0, uint32(mtu), ""), dev, make(chan *stack.PacketBuffer, 64), make(chan struct{})}
	l.LinkEPCapabilities = stack.CapabilityRXChecksumOffload // packets come from memory, not a wire
	go l.write()
	return l
}

// WritePackets implements stack.LinkEndpoint.
func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for i, pkt := range packets.AsSlice() {
		select {
		case l.out <- pkt.IncRef():
		case <-l.flushed:
			pkt.DecRef()
			return i, &tcpip.ErrClosedForSend{}
		}
	}
	return packets.Len(), nil
}

func (l *link) write() {
	defer close(l.flushed)
	bufs := [][]byte{make([]byte, headroom+l.MTU())}
	for pkt := <-l.out; pkt != nil; pkt = <-l.out {
		bufs[0] = bufs[0][:headroom]
		for _, part := range pkt.AsSlices() {
			bufs[0] = append(bufs[0], part...)
		}
		pkt.DecRef()
		_, _ = l.dev.Write(bufs, headroom) // a failure is a lost packet; run notices a dead device
	}
}

// flush writes what is queued, which at shutdown is the resets, and then no more.
func (l *link) flush() {
	l.out <- nil
	<-l.flushed
}

// run hands the device's packets to the stack until reading fails.
func (l *link) run() error {
	bufs, sizes := make([][]byte, l.dev.BatchSize()), make([]int, l.dev.BatchSize())
	for i := range bufs {
		bufs[i] = make([]byte, headroom+maxMTU)
	}
	for {
		n, err := l.dev.Read(bufs, sizes, headroom)
		if err != nil && !errors.Is(err, tun.ErrTooManySegments) {
			return err
		}
		for i := range n {
			l.inject(bufs[i][headroom:][:sizes[i]])
		}
	}
}

func (l *link) inject(p []byte) {
	// The stack would answer a ping for any address, and so claim that a host
	// is up without having asked it.
	var protocol tcpip.NetworkProtocolNumber
	switch version := header.IPVersion(p); {
	case version == header.IPv4Version && len(p) >= header.IPv4MinimumSize && header.IPv4(p).TransportProtocol() != header.ICMPv4ProtocolNumber:
		protocol = header.IPv4ProtocolNumber
	case version == header.IPv6Version && len(p) >= header.IPv6MinimumSize && header.IPv6(p).TransportProtocol() != header.ICMPv6ProtocolNumber:
		protocol = header.IPv6ProtocolNumber
	default:
		return
	}
	pkt := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(p)})
	l.InjectInbound(protocol, pkt)
	pkt.DecRef()
}
