package fleet

import (
	"net/netip"
	"strings"
	"testing"
)

func exitIn(t *testing.T, s Signer, id NodeID, state State) *Record {
	card := s.SignCertificate(Certificate{Role: RoleExit, ID: id})
	r, err := s.SignRecord(Record{State: state, Exit: &Exit{Card: card, Addr: netip.MustParseAddrPort("[2001:db8::1]:7000"), Zone: strings.Repeat("z", 32)}})
	if err != nil {
		t.Fatal(err)
	}
	return r
}

func TestAClientLearnsEveryRetiredExitInNotesThatFit(t *testing.T) {
	const note = 1000
	s := NewSigner([32]byte{1})
	for _, n := range []int{0, 1, 9, MaxRetired + 7} {
		var records []*Record
		for i := range NodeID(n) {
			records = append(records, exitIn(t, s, 2*(NodeID(n)-i), Retired), exitIn(t, s, 2*i+1, Draining))
		}
		roster := NewRoster([32]byte{}, records)
		var have []NodeID
		for answer := roster.RetiredExits(nil); answer != nil; answer = roster.RetiredExits(MarshalRetired(have)) {
			next, err := s.Public().UpdateRetired(have, answer)
			if err != nil || len(next) == len(have) || len(answer) > note || len(MarshalRetired(next)) > note {
				t.Fatalf("with %d of %d known, an answer of %d bytes: %v", len(have), n, len(answer), err)
			}
			have = next
		}
		if len(have) != min(n, MaxRetired) || n > 0 && int(have[len(have)-1]) != 2*n {
			t.Errorf("learnt %v of %d", have, n)
		}
	}
}

func TestAnExitCannotRetireOthers(t *testing.T) {
	s := NewSigner([32]byte{1})
	for _, r := range []*Record{exitIn(t, s, 1, Active), exitIn(t, s, 1, Draining), exitIn(t, NewSigner([32]byte{2}), 1, Retired)} {
		if ids, err := s.Public().UpdateRetired(nil, AppendRecords(nil, []*Record{r})); err == nil {
			t.Errorf("took %v for retired", ids)
		}
	}
}
