package traffic

import (
	"encoding/binary"
	"hash/crc32"
	"time"
)

// A Turn is one request and its reply. The application writes a header and Up
// bytes; the origin then writes Down bytes.
type Turn struct {
	Up, Down int64
	// If AckEvery is not zero, the origin also writes one byte for each
	// AckEvery bytes of Up as they arrive. At 1 that is an echo; at more, it
	// shows the progress of an upload.
	AckEvery uint32
	// Delay is how long the origin waits before it replies, in whole milliseconds.
	Delay time.Duration
	// HalfClose makes the application close for writing after Up, and the
	// origin wait for that before it replies.
	HalfClose bool
	// Close makes the origin close after its reply, and Cut makes it reset.
	Close, Cut bool
}

// Endless is a length that no run will reach.
const Endless = 1 << 60

// Acks returns the number of bytes that the origin writes before its reply.
func (t Turn) Acks() int64 {
	if t.AckEvery == 0 {
		return 0
	}
	return t.Up / int64(t.AckEvery)
}

// HeaderSize is the size of a turn's header, which is big-endian:
//
//	'T', version, flags, 0, stream id (8), the header's own offset (8),
//	up (8), down (8), ack every (4), delay in ms (4), CRC-32 of the rest (4)
const HeaderSize = 48

const (
	flagHalfClose = 1 << iota
	flagClose
	flagCut
)

func bit(set bool, flag byte) byte {
	if set {
		return flag
	}
	return 0
}

func (t Turn) encode(b []byte, id uint64, offset int64) {
	be := binary.BigEndian
	b[0], b[1], b[2], b[3] = 'T', version, bit(t.HalfClose, flagHalfClose)|bit(t.Close, flagClose)|bit(t.Cut, flagCut), 0
	be.PutUint64(b[4:], id)
	be.PutUint64(b[12:], uint64(offset))
	be.PutUint64(b[20:], uint64(t.Up))
	be.PutUint64(b[28:], uint64(t.Down))
	be.PutUint32(b[36:], t.AckEvery)
	be.PutUint32(b[40:], uint32(t.Delay.Milliseconds()))
	be.PutUint32(b[44:], crc32.ChecksumIEEE(b[:44]))
}

func decodeTurn(b [HeaderSize]byte) (t Turn, id uint64, offset int64, ok bool) {
	be := binary.BigEndian
	t = Turn{
		Up:        int64(be.Uint64(b[20:])),
		Down:      int64(be.Uint64(b[28:])),
		AckEvery:  be.Uint32(b[36:]),
		Delay:     time.Duration(be.Uint32(b[40:])) * time.Millisecond,
		HalfClose: b[2]&flagHalfClose != 0,
		Close:     b[2]&flagClose != 0,
		Cut:       b[2]&flagCut != 0,
	}
	ok = b[0] == 'T' && b[1] == version && be.Uint32(b[44:]) == crc32.ChecksumIEEE(b[:44]) &&
		0 <= t.Up && t.Up <= Endless && 0 <= t.Down && t.Down <= Endless
	return t, be.Uint64(b[4:]), int64(be.Uint64(b[12:])), ok
}
