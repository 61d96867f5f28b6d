package usertcp

import (
	"io"
	"net"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
)

// The identification and the count of segments rise together, so each look must find the same lead.
func TestTheKernelsNumberingIsLearnedAndFollowed(t *testing.T) {
	ln := testkit.Must(net.Listen("tcp", "127.0.0.1:0"))
	defer ln.Close()
	c := testkit.Must(net.Dial("tcp", ln.Addr().String())).(*net.TCPConn)
	defer c.Close()
	peer := testkit.Must(ln.Accept())
	defer peer.Close()
	look := func() (n Numbering) {
		done := n.Watch(c)
		testkit.Must(c.Write([]byte{1}))
		done()
		testkit.Must(io.ReadFull(peer, make([]byte, 1)))
		return n.Learn(c)
	}
	first := look()
	for range 20 {
		if next := look(); !next.known || next.lead-first.lead+1 > 2 { // a busy machine may resend one
			t.Fatalf("%+v follows %+v", next, first)
		}
	}
	link := tap{ipv4: &ipv4Sender{packet: make([]byte, 20)}}
	parseNumbering(first.append(nil)).follow(&link, 100)
	if packet := link.ipv4.wrapLocked(nil); uint16(packet[4])<<8|uint16(packet[5]) != first.lead+100 {
		t.Errorf("after 100 segments and a lead of %d, a packet begins %x", first.lead, packet[:6])
	}
}
