package join

import (
	"crypto/hmac"
	"crypto/sha256"
	"slices"
	"testing"
	"time"
)

func isNotice(packet []byte, session SessionID, epoch, generation uint32) bool {
	_, ok := Notice{Session: session, Epoch: epoch, Generation: generation}.Open(packet)
	return ok
}

func TestANoticeHidesItsSpread(t *testing.T) {
	n := Notice{Session: SessionID{1}, Epoch: 2, Generation: 3}
	for sent, want := range map[time.Duration]time.Duration{0: 0, 7500 * time.Millisecond: 7 * time.Second, time.Hour: LongestSpread} {
		n.Spread = sent
		seen := map[[2]byte]bool{}
		for range 20 {
			packet := n.Seal()
			seen[[2]byte(packet[noticeNonce:])] = true
			if got, ok := n.Open(packet); !ok || got != want {
				t.Fatalf("a spread of %v was read as %v, %v", sent, got, ok)
			}
		}
		if len(seen) < 10 {
			t.Errorf("a spread of %v had only %d forms in 20 packets", sent, len(seen))
		}
	}
}

// Earlier releases send eight random bytes before the tag, and check only the tag.
func TestNoticesPassBetweenReleases(t *testing.T) {
	n := Notice{Session: SessionID{1}, Epoch: 2, Generation: 3, Spread: 9 * time.Second}
	signAsBefore := func(head []byte) []byte {
		mac := hmac.New(sha256.New, n.Session[:])
		mac.Write(slices.Concat(head, []byte{0, 0, 0, 2, 0, 0, 0, 3}))
		return slices.Concat(head, mac.Sum(nil)[:16])
	}
	if packet := n.Seal(); !slices.Equal(packet, signAsBefore(packet[:9])) {
		t.Error("an earlier client would ignore a notice")
	}
	if spread, ok := n.Open(signAsBefore([]byte{0xc0, 1, 2, 3, 4, 5, 6, 7, 8})); !ok || spread != 0 {
		t.Errorf("an earlier exit's notice was read as %v, %v", spread, ok)
	}
}
