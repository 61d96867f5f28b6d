package device

import (
	"errors"
	"sync"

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
// sending, which it does at once: a queue would cost a goroutine switch a
// packet, and would lose the last resets at shutdown.
type link struct {
	*channel.Endpoint
	dev tun.Device

	mu  sync.Mutex
	out [1][]byte
}

func newLink(dev tun.Device, mtu int) *link {
	l := &link{Endpoint: channel.New(0, uint32(mtu), ""), dev: dev}
	l.LinkEPCapabilities = stack.CapabilityRXChecksumOffload // packets come from memory, not a wire
	l.out[0] = make([]byte, headroom, headroom+mtu)
	return l
}

// WritePackets implements stack.LinkEndpoint.
func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	l.mu.Lock()
	defer l.mu.Unlock()
	for _, pkt := range packets.AsSlice() {
		l.out[0] = l.out[0][:headroom]
		for _, part := range pkt.AsSlices() {
			l.out[0] = append(l.out[0], part...)
		}
		_, _ = l.dev.Write(l.out[:], headroom) // a failure is a lost packet; run notices a dead device
	}
	return packets.Len(), nil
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
