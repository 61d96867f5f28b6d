package session

import "testing"

func TestOneUserCannotSpendTheWholeRationOfDatagrams(t *testing.T) {
	r := ration{on: true}
	for r.admit(0, 1, 1200) {
	}
	if !r.admit(0, 2, 1200) {
		t.Error("another user's datagram was dropped")
	}
}
