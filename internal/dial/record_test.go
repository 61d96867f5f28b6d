package dial

import (
	"net/netip"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
)

func relay(subnet, host byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, subnet, host}), 443)
}

func TestRecordIsPerNetwork(t *testing.T) {
	home, office := netip.MustParseAddr("203.0.113.5"), netip.MustParseAddr("192.0.2.5")
	var r Record
	r.Locate(home)
	r.Note(0, relay(1, 1), carrier.QUIC, Froze)
	r.NoteUDP(0, false)
	r.NoteUDP(0, false)

	r.Locate(office)
	if _, blocked := r.UDPBlocked(); blocked || r.Has(Froze) {
		t.Error("the office inherited the home's faults")
	}
	r = r.Shifted(-time.Minute)
	r.Locate(home.Next())
	if retry, blocked := r.UDPBlocked(); !blocked || !r.Has(Froze) || retry != firstRest-time.Minute {
		t.Errorf("the home was forgotten: UDP blocked %v until %v", blocked, retry)
	}
}

func TestOneThawPardonsTheRest(t *testing.T) {
	var r Record
	r.Note(0, relay(1, 1), carrier.QUIC, Froze)
	r.Note(0, relay(2, 1), carrier.QUIC, Froze)
	if r.Note(0, relay(3, 1), carrier.QUIC, Proven); !r.Has(Froze) {
		t.Error("an unrelated success was taken for a thaw")
	}
	if r.Note(0, relay(1, 1), carrier.QUIC, Proven); r.Has(Froze) {
		t.Error("the other relay is still thought to freeze")
	}
}
