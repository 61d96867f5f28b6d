package authority

import (
	"testing"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/usage"
)

func TestTheIDsOfOneNameShareOnlyTheirPart(t *testing.T) {
	key := newNetwork(t, 1).idKey()
	first := key.draw("ada")
	var differing fleet.AccountID
	for range 100 {
		id := key.draw("ada")
		if differing |= id ^ first; key.tagIn(id) != key.tag(" ada ") {
			t.Fatalf("%s lacks the name's tag", id)
		}
	}
	if ^differing != usage.Parts-1 {
		t.Errorf("the bits %x never differ", uint64(^differing))
	}
	if other := newNetwork(t, 1).idKey(); other.tag("ada") == key.tag("ada") {
		t.Error("another network has the same tag")
	}
}
