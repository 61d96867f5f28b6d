package exit

import (
	"testing"

	"larchway.example/larchway/internal/testkit"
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
