package tls

import (
	"net/netip"
	"testing"
)

func TestOneAddressCannotTakeAllTheRoomForResends(t *testing.T) {
	quota, greedy := newPools(nil).unacked, make([]unackedShare, 1000)
	for i := range greedy {
		greedy[i].quota = quota
		greedy[i].resize(4 << 20)
		if !greedy[i].resize(int(greedy[i].taken) + ownUnacked) {
			t.Fatal("a connection was refused its own room")
		}
	}
	other := unackedShare{quota: quota, peer: netip.MustParsePrefix("192.0.2.1/32")}
	if used := quota.Used(); used > sharedUnacked/2 || !other.resize(4<<20) {
		t.Errorf("one address holds %d bytes, and another got %d", used, other.taken)
	}
	other.resize(0)
	for i := range greedy {
		greedy[i].close()
	}
	if greedy[0].resize(1<<20) || quota.Used() != 0 {
		t.Errorf("%d bytes were never given back", quota.Used())
	}
}
