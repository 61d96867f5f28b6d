package join

import (
	"encoding/binary"
	"sync"

	"larchway.example/larchway/internal/base/seal"
)

const (
	// HeaderSize is a Data packet's first byte and 32-bit number.
	HeaderSize = 1 + 4
	// Overhead is how much longer a Data packet is than the session packet in it.
	Overhead = HeaderSize + seal.Overhead
)

// Keys seal and open the Data packets of one join. Seal may run at the same
// time as anything, but only one Open may run at a time.
type Keys struct {
	slot   Slot
	opener *seal.Opener

	mu     sync.Mutex
	sealer *seal.Sealer
}

func newKeys(slot Slot, send, receive seal.Secret) *Keys {
	return &Keys{slot: slot, sealer: seal.NewSealer(send), opener: seal.NewOpener(receive)}
}

// Seal appends a Data packet to dst. To seal in place, put the plaintext
// HeaderSize bytes past the end of dst. No number may be used twice.
func (k *Keys) Seal(dst []byte, number uint64, plaintext []byte) []byte {
	dst = append(dst, firstByte(TypeData, k.slot))
	dst = binary.BigEndian.AppendUint32(dst, uint32(number))
	k.mu.Lock()
	defer k.mu.Unlock()
	return k.sealer.Seal(dst, number, dst[len(dst)-HeaderSize:], plaintext)
}

// PeekNumber returns the low 32 bits of a Data packet's number, which anyone can read.
func PeekNumber(packet []byte) (low uint32, ok bool) {
	if kind, _, _ := Peek(packet); kind != TypeData || len(packet) < Overhead {
		return 0, false
	}
	return binary.BigEndian.Uint32(packet[1:]), true
}

// Open appends the plaintext of a Data packet to dst, and returns it with the
// packet's number. It opens each packet at most once. To open in place, pass
// packet[HeaderSize:HeaderSize] as dst; a refused packet may then be overwritten.
func (k *Keys) Open(dst, packet []byte) (plaintext []byte, number uint64, err error) {
	if len(packet) < Overhead || len(packet) > MaxPacket {
		return nil, 0, ErrMalformed
	}
	return k.opener.Open(dst, binary.BigEndian.Uint32(packet[1:]), packet[:HeaderSize], packet[HeaderSize:])
}
