package join

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
	"time"
)

// A notice is its first byte, six random bytes, the spread in seconds under a mask, and a tag.
const (
	noticeNonce = 1 + 6
	noticeHead  = noticeNonce + 2
	noticeSize  = noticeHead + 16
)

// LongestSpread bounds a Notice's Spread.
const LongestSpread = 20 * time.Second

// A Notice is a standby's word to the client that it has lost the primary. It needs no join.
// The session's id is its key, so a relay cannot forge one, and no two packets are alike, so they do not link carriers.
type Notice struct {
	Session           SessionID
	Epoch, Generation uint32
	// Spread is how long the standby needs to take over all the sessions that it is warning, in
	// whole seconds. It is zero if they are few. A client whose user is not waiting takes its turn in that time.
	Spread time.Duration
}

// Seal returns a packet.
func (n Notice) Seal() []byte {
	head := make([]byte, noticeNonce, noticeSize)
	head[0] = firstByte(TypeUnknown, 0)
	rand.Read(head[1:])
	seconds := uint16(min(n.Spread, LongestSpread) / time.Second)
	return n.sign(binary.BigEndian.AppendUint16(head, seconds^n.mask(head)))
}

// LooksLikeNotice reports whether packet has the form of one.
func LooksLikeNotice(packet []byte) bool {
	return len(packet) == noticeSize && packet[0] == firstByte(TypeUnknown, 0)
}

// Open reports whether packet is a notice of exactly n's generation, and returns its spread.
func (n Notice) Open(packet []byte) (spread time.Duration, ok bool) {
	if !LooksLikeNotice(packet) || !hmac.Equal(packet, n.sign(packet[:noticeHead])) {
		return 0, false
	}
	spread = time.Duration(binary.BigEndian.Uint16(packet[noticeNonce:])^n.mask(packet[:noticeNonce])) * time.Second
	if spread > LongestSpread {
		return 0, true // an earlier release has random bytes there
	}
	return spread, true
}

func (n Notice) mask(nonce []byte) uint16 { return binary.BigEndian.Uint16(n.hash(nonce)) }

func (n Notice) sign(head []byte) []byte { return slices.Concat(head, n.hash(head))[:noticeSize] }

func (n Notice) hash(p []byte) []byte {
	mac := hmac.New(sha256.New, n.Session[:])
	mac.Write(p)
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(n.Epoch)<<32|uint64(n.Generation)))
	return mac.Sum(nil)
}
