package udpio

import (
	"encoding/binary"
	"net"
	"net/netip"
	"testing"

	"golang.org/x/net/icmp"
	"golang.org/x/net/ipv4"
	"golang.org/x/sys/unix"

	"larchway.example/larchway/internal/base/testkit"
)

func TestAFirewallsWordOnAnEarlierDatagramDropsNoLaterOne(t *testing.T) {
	firewall, err := icmp.ListenPacket("ip4:icmp", "127.0.0.1")
	if err != nil {
		t.Skip("cannot send ICMP:", err)
	}
	defer firewall.Close()
	b := open(t, "127.0.0.1:0")
	a := testkit.Must(Wrap(testkit.Must(net.DialUDP("udp4", nil, net.UDPAddrFromAddrPort(b.LocalAddr())))))
	defer a.Close()

	const prohibited = 13
	here := net.IPv4(127, 0, 0, 1)
	quoted := testkit.Must((&ipv4.Header{Version: 4, Len: 20, TotalLen: 28, Protocol: unix.IPPROTO_UDP, Src: here, Dst: here}).Marshal())
	quoted = testkit.Must(binary.Append(quoted, binary.BigEndian, []uint16{a.LocalAddr().Port(), b.LocalAddr().Port(), 8, 0}))
	word := icmp.Message{Type: ipv4.ICMPTypeDestinationUnreachable, Code: prohibited, Body: &icmp.DstUnreach{Data: quoted}}
	testkit.Must(firewall.WriteTo(testkit.Must(word.Marshal(nil)), &net.IPAddr{IP: here}))
	testkit.Eventually(t, "a pending error", func() bool {
		var fds [1]unix.PollFd
		_ = control(a.sys.raw, func(fd int) error { fds[0].Fd = int32(fd); _, err := unix.Poll(fds[:], 0); return err })
		return fds[0].Revents&unix.POLLERR != 0
	})

	got, batch := collect(t, b), a.Batch()
	batch.Add([]byte("later"), netip.AddrPort{})
	testkit.Check(t, batch.Send())
	for string(next(t, got).Data) != "later" {
	}
}
