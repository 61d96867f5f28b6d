package device

import (
	"bytes"
	"context"
	"io"
	"net/netip"
	"sync/atomic"
	"testing"

	"golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/front"
	ft "larchway.example/larchway/internal/front/fronttest"
)

// A bottleneck is a router that reports each packet over its MTU, and passes the rest.
type bottleneck struct {
	tun.Device
	server *Server
	mtu    int
	lost   *losses
}

// losses counts packets as they are dropped, and again once their reports have arrived.
type losses struct{ dropped, reported atomic.Int32 }

func (b bottleneck) Write(bufs [][]byte, offset int) (int, error) {
	p := bufs[0][offset:]
	if len(p) <= b.mtu {
		return b.Device.Write(bufs, offset)
	}
	report := tooBig(p, b.mtu)
	b.lost.dropped.Add(1)
	go func() {
		b.server.link.inject(report)
		b.lost.reported.Add(1)
	}()
	return 1, nil
}

func startNarrow(t *testing.T, mtu int) (host, *losses) {
	lost := new(losses)
	way := func(dev tun.Device, s *Server) tun.Device { return bottleneck{dev, s, mtu, lost} }
	return startBehind(t, way, netip.AddrPort{}, "", func(s *Server) { s.MTU = MTU }), lost
}

func tooBig(p []byte, mtu int) []byte {
	message := append(make([]byte, header.ICMPv4MinimumSize), p[:100]...)
	if header.IPVersion(p) == header.IPv4Version {
		quoted, ip, icmp := header.IPv4(p), make(header.IPv4, header.IPv4MinimumSize), header.ICMPv4(message)
		ip.Encode(&header.IPv4Fields{
			TotalLength: uint16(len(ip) + len(icmp)), TTL: 64, Protocol: uint8(header.ICMPv4ProtocolNumber),
			SrcAddr: quoted.DestinationAddress(), DstAddr: quoted.SourceAddress(),
		})
		ip.SetChecksum(^ip.CalculateChecksum())
		icmp.SetType(header.ICMPv4DstUnreachable)
		icmp.SetCode(header.ICMPv4FragmentationNeeded)
		icmp.SetMTU(uint16(mtu))
		icmp.SetChecksum(^checksum.Checksum(icmp, 0))
		return append(ip, icmp...)
	}
	quoted, ip, icmp := header.IPv6(p), make(header.IPv6, header.IPv6MinimumSize), header.ICMPv6(message)
	ip.Encode(&header.IPv6Fields{
		PayloadLength: uint16(len(icmp)), HopLimit: 64, TransportProtocol: header.ICMPv6ProtocolNumber,
		SrcAddr: quoted.DestinationAddress(), DstAddr: quoted.SourceAddress(),
	})
	icmp.SetType(header.ICMPv6PacketTooBig)
	icmp.SetMTU(uint32(mtu))
	icmp.SetChecksum(header.ICMPv6Checksum(header.ICMPv6ChecksumParams{Header: icmp, Src: ip.SourceAddress(), Dst: ip.DestinationAddress()}))
	return append(ip, icmp...)
}

func TestADownloadPassesANarrowLink(t *testing.T) {
	want := noise(300_000)
	port := ft.Serve(t, func(_ context.Context, c *front.Conn) {
		_, _ = c.Write(want)
		_ = c.CloseWrite()
		_, _ = io.Copy(io.Discard, c)
	})
	for _, addr := range []string{"192.0.2.1", "2001:db8::1"} {
		h, lost := startNarrow(t, 1400)
		for _, isFirst := range []bool{true, false} {
			before := lost.dropped.Load()
			if got, err := io.ReadAll(h.dial(t, "tcp", addr, port)); err != nil || !bytes.Equal(got, want) {
				t.Fatalf("%s: %d bytes, then %v", addr, len(got), err)
			}
			if n := lost.dropped.Load() - before; isFirst != (n > 0) {
				t.Errorf("%s: %d packets were too big; the connection was the first: %v", addr, n, isFirst)
			}
		}
	}
}

func TestALongDatagramOfIPv6IsSplitToFit(t *testing.T) {
	for _, mtu := range []int{ethernetMTU, header.IPv6MinimumMTU} {
		h, lost := startNarrow(t, mtu)
		u, long := h.dial(t, "udp", "2001:db8::1", ft.ServeUDP(t, ft.EchoUDP)), string(noise(4000))
		if mtu < ethernetMTU {
			ft.Send(t, u, long)
			testkit.Eventually(t, "it is reported", func() bool { return lost.reported.Load() > 0 })
		}
		ft.Send(t, u, long)
		ft.Expect(t, u, long)
	}
}

func TestAnImpossibleMTUIsIgnored(t *testing.T) {
	for version, least := range map[byte]int{header.IPv4Version: leastIPv4MTU, header.IPv6Version: header.IPv6MinimumMTU} {
		p := append([]byte{version << 4}, make([]byte, 100)...)
		for _, mtu := range []int{0, least - 1, least} {
			if _, _, ok := tooBigIn(tooBig(p, mtu)); ok != (mtu == least) {
				t.Errorf("IPv%d: %d is heeded: %v", version, mtu, ok)
			}
		}
	}
}
