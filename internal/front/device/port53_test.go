package device

import (
	"bytes"
	"encoding/binary"
	"math/rand/v2"
	"net/netip"
	"testing"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/testkit"
	ft "larchway.example/larchway/internal/front/fronttest"
	"larchway.example/larchway/internal/sys/dnsstub"
)

func TestAVPNOnPort53LosesNoPacket(t *testing.T) {
	var r ft.Recorder
	h := start(t, netip.AddrPort{}, "", func(s *Server) { r = record(s) })
	h.ask(t, "192.168.1.1", "ready.test.")
	src, dst := netip.MustParseAddrPort("10.0.0.2:1194"), netip.MustParseAddrPort("203.0.113.1:53")
	isCarried := func(p []byte) bool {
		h.server.serveUDP(t.Context(), src, dst, p)
		return len(r.Sent) > 0 && (<-r.Sent).AddrPort() == dst
	}
	isCarried([]byte("\x38handshake"))
	cipher, packet := rand.NewChaCha8([32]byte{}), make([]byte, 608)
	for count := range uint64(5000) {
		binary.BigEndian.PutUint64(packet, 0x48000005_00010000+count)
		if _, _ = cipher.Read(packet[8:]); count == 0 {
			copy(packet[12:], "\x00\x00\x01\x00\x01") // a whole question, by chance
		}
		if !isCarried(packet) {
			t.Fatalf("packet %d was lost", count)
		}
	}
	if isCarried(query(t, "secret.test.", dnsmessage.TypeA)) {
		t.Error("a real look-up from that socket was let out")
	}
}

func TestAShortGreetingOnPort53IsCarried(t *testing.T) {
	var r ft.Recorder
	h := start(t, netip.AddrPort{}, "", func(s *Server) { r = record(s) })
	for _, hello := range []string{"\x05\x01\x00", "\x03\x00\x00\x13\x0e\xe0\x00\x00\x00\x00\x00\x01\x00\x08\x00\x03\x00\x00\x00", "?", "\x00\x01"} {
		ft.Send(t, h.dial(t, "tcp", "203.0.113.1", dnsPort), hello)
		testkit.Receive(t, r.Sent)
	}
	c, q := h.dial(t, "tcp", "203.0.113.1", dnsPort), query(t, "secret.test.", dnsmessage.TypeA)
	for _, b := range dnsstub.Frame(q) {
		testkit.Must(c.Write([]byte{b}))
	}
	if got := h.meaning(t, testkit.Must(dnsstub.ReadFramed(c, maxQuery))[2:]); got != "secret.test" {
		t.Errorf("a query that came byte by byte led to %s", got)
	}
}

func TestAQueryOverTCPWithADotInALabelIsALookUp(t *testing.T) {
	h := start(t, netip.AddrPort{}, "block ads.test", func(s *Server) { record(s) })
	c, q := h.dial(t, "tcp", "203.0.113.1", dnsPort), query(t, "dr-who.ads.test.", dnsmessage.TypeSRV)
	testkit.Must(c.Write(dnsstub.Frame(bytes.Replace(q, []byte("dr-who"), []byte("dr.who"), 1))))
	if head := testkit.Must(new(dnsmessage.Parser).Start(testkit.Must(dnsstub.ReadFramed(c, maxQuery))[2:])); head.RCode != dnsmessage.RCodeNameError {
		t.Errorf("a blocked name got %v", head.RCode)
	}
}
