package join

import (
	"crypto/hmac"
	"crypto/rand"
	"crypto/sha256"
	"encoding/binary"
	"slices"
)

const (
	noticeNonce = 8
	noticeSize  = 1 + noticeNonce + 16
)

// Notice returns a standby's word to the client that it has lost the primary.
// It needs no join. The session's id is its key, so a relay cannot forge one,
// and each is different, so they do not link carriers.
func Notice(session SessionID, epoch, generation uint32) []byte {
	head := make([]byte, 1+noticeNonce)
	head[0] = firstByte(TypeUnknown, 0)
	rand.Read(head[1:])
	return signNotice(head, session, epoch, generation)
}

// IsNotice reports whether packet is a Notice for exactly this generation.
func IsNotice(packet []byte, session SessionID, epoch, generation uint32) bool {
	return len(packet) == noticeSize && hmac.Equal(packet, signNotice(packet[:1+noticeNonce], session, epoch, generation))
}

func signNotice(head []byte, session SessionID, epoch, generation uint32) []byte {
	mac := hmac.New(sha256.New, session[:])
	mac.Write(head)
	mac.Write(binary.BigEndian.AppendUint64(nil, uint64(epoch)<<32|uint64(generation)))
	return mac.Sum(slices.Clone(head))[:noticeSize]
}
