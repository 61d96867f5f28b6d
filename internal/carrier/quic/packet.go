// Package quic is the carrier that looks like HTTP/3.
//
// The client makes a real QUIC handshake and sends one request, with a cookie
// from package login. Then both ends silence their QUIC stacks and go on, on the
// same flow, with packets of their own that are shaped like QUIC's short-header
// packets. Each holds one message:
//
//	flags (1) | connection ID (4, towards the relay only) | number (4) | sealed message | tag (16)
//
// The flags' low five bits and the number are masked as in RFC 9001, section 5.4.
//
// A message has room for little padding. So a relay can put a short one in a stuffed
// packet, in which it is followed by any amount of filler and then by its own length.
package quic

import (
	"crypto/aes"
	"crypto/cipher"
	"encoding/binary"
	"math/rand/v2"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/carrier"
)

const (
	longHeaderBit = 0x80
	shortFlags    = 0x43 // the fixed bit, and a four-byte number
	maskedFlags   = 0x1f
	numberSize    = 4
	connIDSize    = 4 // the relay's; like Chrome, the client has none

	// These are the two flags that QUIC reserves. A client's says that it can read stuffed packets, and a relay's that this is one.
	readsStuffedFlag, stuffedFlag = 0x08, 0x10
	stuffedLengthSize             = 2

	minBody = numberSize + carrier.HeaderSize + seal.Overhead
)

type connID [connIDSize]byte

// Signals are Control messages, and travel in the Exit field.
const (
	signalKnock   uint16 = 1 + iota // client: have you taken over?
	signalWelcome                   // relay: yes
	signalGoodbye                   // relay: the carrier is closed
	signalBlank                     // either end: nothing
)

// maxFiller makes a signal about as long as the packets that end a handshake.
const maxFiller = 160

var filler [carrier.MaxPayload]byte

// signal returns a Control message with up to limit bytes of filler.
func signal(which uint16, limit int) carrier.Message {
	n := rand.IntN(min(limit, maxFiller) + 1)
	return carrier.Message{Type: carrier.Control, Exit: which, Payload: filler[:n]}
}

// blank returns a message that means nothing, with a payload of up to n bytes.
func blank(n int) carrier.Message {
	return carrier.Message{Type: carrier.Control, Exit: signalBlank, Payload: filler[:min(n, len(filler))]}
}

func isShortHeader(packet []byte) bool {
	return len(packet) > connIDSize && packet[0]&longHeaderBit == 0
}

// The directions, which name their keys.
const (
	towardsRelay  = "quic up"
	towardsClient = "quic down"
)

// A masker applies and removes header protection.
type masker struct {
	block cipher.Block
	mask  [aes.BlockSize]byte
}

func newMasker(key seal.Secret, direction string) masker {
	secret := seal.Derive(key, direction+" header")
	block, _ := aes.NewCipher(secret[:16]) // the key size is valid
	return masker{block: block}
}

// toggle masks or unmasks header, which is followed by sealed on the wire.
func (m *masker) toggle(header, sealed []byte) {
	m.block.Encrypt(m.mask[:], sealed)
	header[0] ^= m.mask[0] & maskedFlags
	number := header[len(header)-numberSize:]
	for i := range number {
		number[i] ^= m.mask[1+i]
	}
}

// A packer builds the packets of one direction. It is for one goroutine at a time.
type packer struct {
	sealer  *seal.Sealer
	masker  masker
	padding carrier.Buckets
	flags   byte
	next    uint64
}

func newPacker(key seal.Secret, direction string, padding carrier.Padding) packer {
	flags := byte(shortFlags)
	if direction == towardsRelay {
		flags |= readsStuffedFlag
	}
	return packer{sealer: seal.NewSealer(seal.Derive(key, direction)), masker: newMasker(key, direction), padding: padding.Draw(), flags: flags}
}

// pack builds m's packet in buf, which must have room for carrier.MaxDatagram bytes.
func (p *packer) pack(buf, id []byte, m carrier.Message) []byte { return p.packTo(buf, id, m, 0) }

// padsToFull reports whether m's own padding can make it a full message.
func padsToFull(m carrier.Message) bool { return len(m.Payload)+carrier.MaxPad >= carrier.MaxPayload }

// packTo gives the packet that size, or pads it in the usual way if that is 0. Only a full
// message can be followed by more. The packet is stuffed if no padding would reach the size.
func (p *packer) packTo(buf, id []byte, m carrier.Message, size int) []byte {
	header := append(append(buf[:0], p.flags), id...)
	header = binary.BigEndian.AppendUint32(header, uint32(p.next))
	overhead := len(header) + seal.Overhead
	pad := size - overhead - carrier.HeaderSize - len(m.Payload)
	if size == 0 {
		pad = p.padding.For(len(m.Payload))
	}
	text := carrier.AppendMessage(header[len(header):], m, pad)
	if size > 0 && pad > carrier.MaxPad && !padsToFull(m) {
		header[0] |= stuffedFlag
		text = stuff(carrier.AppendMessage(text[:0], m, 0), size-overhead)
	} else if len(text) == carrier.MaxMessage {
		// Full packets are as long as the site's, with a connection ID or without.
		text = append(text, filler[:max(size, carrier.MaxDatagram)-overhead-len(text)]...)
	}
	sealed := p.sealer.Seal(text[:0], p.next, header, text)
	p.next++
	p.masker.toggle(header, sealed)
	return buf[:len(header)+len(sealed)]
}

// stuff lengthens an encoded message to size.
func stuff(text []byte, size int) []byte {
	length := len(text)
	text = append(text, make([]byte, size-stuffedLengthSize-length)...)
	return binary.BigEndian.AppendUint16(text, uint16(length))
}

// unstuff undoes stuff, and returns nil if text is not its work.
func unstuff(text []byte) []byte {
	end := len(text) - stuffedLengthSize
	if end < 0 {
		return nil
	}
	length := int(binary.BigEndian.Uint16(text[end:]))
	if length > end {
		return nil
	}
	return text[:length]
}

// readsStuffed reports whether the sender of a packet that has been unpacked can read stuffed ones.
func readsStuffed(packet []byte) bool { return packet[0]&readsStuffedFlag != 0 }

// An unpacker opens the packets of one direction. It is for one goroutine at a time.
type unpacker struct {
	opener *seal.Opener
	masker masker
}

func newUnpacker(key seal.Secret, direction string) unpacker {
	return unpacker{seal.NewOpener(seal.Derive(key, direction)), newMasker(key, direction)}
}

// unpack opens a packet in place, and spoils one that it refuses. It also
// reports whether the packet is newer than all before it.
func (u *unpacker) unpack(packet []byte, idSize int) (m carrier.Message, newest, ok bool) {
	if len(packet) < 1+idSize+minBody {
		return m, false, false
	}
	header, sealed := packet[:1+idSize+numberSize], packet[1+idSize+numberSize:]
	u.masker.toggle(header, sealed)
	text, number, err := u.opener.Open(sealed[:0], binary.BigEndian.Uint32(header[1+idSize:]), header, sealed)
	if err != nil {
		return m, false, false
	}
	if header[0]&stuffedFlag != 0 {
		text = unstuff(text)
	}
	m, ok = carrier.ParseMessage(text[:min(len(text), carrier.MaxMessage)])
	return m, number+1 == u.opener.Next(), ok
}
