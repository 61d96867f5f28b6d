package exit

import (
	"bytes"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/trunk"
)

func TestWhatAnEarlierReleaseSaysInAnUpgradeIsRead(t *testing.T) {
	v := testkit.Frozen[struct {
		Estate estate
		Claim  claim
		Older  olderReport
		Head   headReport
	}](t, "testdata/upgrade-1.json")
	if v.Claim.Session[15] != 15 || v.Head.Used[7] != 5 || v.Head.Mesh.Neighbours[2].Capacity != 2 {
		t.Errorf("read %+v", v)
	}
}

func FuzzUpgradeFrames(f *testing.F) {
	f.Add(appendPackets(nil, trunk.Packet{Label: 1, Data: []byte("join")}, trunk.Packet{}))
	f.Add(peerFrame(2, &standby.Message{Kind: standby.Fence, Epoch: 1}))
	f.Fuzz(func(t *testing.T, frame []byte) {
		var again []byte
		if err := eachPacket(frame, func(p trunk.Packet) { again = appendPackets(again, p) }); err == nil && !bytes.Equal(again, frame) {
			t.Errorf("the packets became %x", again)
		}
		_ = parsePeerFrame(frame, func(uint16, *standby.Message) {})
	})
}
