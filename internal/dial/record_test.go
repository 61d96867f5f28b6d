package dial

import (
	"math/rand/v2"
	"net/netip"
	"slices"
	"testing"
	"time"

	"larchway.example/larchway/internal/carrier"
)

func relay(subnet, host byte) netip.AddrPort {
	return netip.AddrPortFrom(netip.AddrFrom4([4]byte{198, 18, subnet, host}), 443)
}

// order returns the relays as Choose would pick them, one after another.
func order(r *Record, now Time, need Need, addrs ...netip.AddrPort) (picked []netip.AddrPort) {
	var candidates []Candidate
	for _, addr := range addrs {
		candidates = append(candidates, Candidate{Addr: addr})
	}
	rng := rand.New(rand.NewPCG(1, 1))
	for {
		i, _ := r.Choose(now, candidates, need, rng)
		if i < 0 {
			return picked
		}
		picked = append(picked, candidates[i].Addr)
		candidates = slices.Delete(candidates, i, i+1)
	}
}

func TestChoose(t *testing.T) {
	good, unknown, near, froze, burned := relay(1, 1), relay(2, 1), relay(9, 1), relay(3, 1), relay(4, 1)
	all := []netip.AddrPort{burned, froze, near, unknown, good}
	var r Record
	r.Note(0, good, carrier.QUIC, Proven)
	r.Note(0, froze, carrier.QUIC, Froze)
	r.Note(0, burned, carrier.QUIC, Unreachable)

	for _, c := range []struct {
		now    Time
		urgent bool
		want   []netip.AddrPort
	}{
		{time.Minute, false, []netip.AddrPort{good, unknown, near}},
		{time.Minute, true, []netip.AddrPort{good, unknown, near, froze, burned}},
		{3 * time.Minute, false, []netip.AddrPort{good, unknown, near, burned}},
		{time.Hour, false, []netip.AddrPort{good, unknown, near, burned, froze}},
	} {
		need := Need{Urgent: c.urgent, InUse: []netip.AddrPort{relay(9, 2)}}
		if got := order(&r, c.now, need, all...); !slices.Equal(got, c.want) {
			t.Errorf("at %v, urgent %v: %v", c.now, c.urgent, got)
		}
	}
}

func TestRecordIsPerNetwork(t *testing.T) {
	home, office := netip.MustParseAddr("203.0.113.5"), netip.MustParseAddr("192.0.2.5")
	var r Record
	r.Locate(home)
	r.Note(0, relay(1, 1), carrier.QUIC, Froze)
	r.NoteUDP(0, false)
	r.NoteUDP(0, false)

	r.Locate(office)
	if _, blocked := r.UDPBlocked(); blocked || r.Freezes() {
		t.Error("the office inherited the home's faults")
	}
	r = r.Shifted(-time.Minute)
	r.Locate(home.Next())
	if retry, blocked := r.UDPBlocked(); !blocked || !r.Freezes() || retry != firstRest-time.Minute {
		t.Errorf("the home was forgotten: UDP blocked %v until %v", blocked, retry)
	}
}

func TestOneThawPardonsTheRest(t *testing.T) {
	var r Record
	r.Note(0, relay(1, 1), carrier.QUIC, Froze)
	r.Note(0, relay(2, 1), carrier.QUIC, Froze)
	if r.Note(0, relay(3, 1), carrier.QUIC, Proven); !r.Freezes() {
		t.Error("an unrelated success was taken for a thaw")
	}
	if r.Note(0, relay(1, 1), carrier.QUIC, Proven); r.Freezes() {
		t.Error("the other relay is still thought to freeze")
	}
}
