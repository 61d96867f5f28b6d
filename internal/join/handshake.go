package join

import (
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/flynn/noise"
)

const (
	// handshakeOverhead is the first byte, an ephemeral key and a tag.
	handshakeOverhead = 1 + 32 + 16
	// maxPadding is small because a handshake spends the freeze allowance.
	maxPadding = 128
)

var suite = noise.NewCipherSuite(curve{}, noise.CipherAESGCM, noise.HashSHA256)

// config binds the slot into the handshake, so a packet moved to another slot
// does not open.
func config(slot Slot) noise.Config {
	return noise.Config{
		CipherSuite: suite,
		Pattern:     noise.HandshakeNK,
		Prologue:    append([]byte("larchway join "), byte(slot%Slots)),
	}
}

func pad(payload []byte) []byte {
	n := min(rand.IntN(maxPadding+1), MaxPacket-handshakeOverhead-len(payload))
	return append(payload, make([]byte, n)...)
}

// Initiator is the client's side of one handshake.
type Initiator struct {
	slot   Slot
	state  *noise.HandshakeState // nil once answered
	packet []byte
}

// Initiate begins a handshake with the exit that has this Noise key.
func Initiate(exitKey [32]byte, slot Slot, h Hello) (*Initiator, error) {
	payload, err := h.marshal()
	if err != nil {
		return nil, err
	}
	c := config(slot)
	c.Initiator, c.PeerStatic = true, exitKey[:]
	state, err := noise.NewHandshakeState(c)
	if err != nil {
		return nil, fmt.Errorf("join: %w", err)
	}
	packet, _, _, err := state.WriteMessage([]byte{firstByte(TypeHello, slot)}, pad(payload))
	if err != nil {
		return nil, fmt.Errorf("join: unusable exit key: %w", err)
	}
	return &Initiator{slot: slot, state: state, packet: packet}, nil
}

// Packet returns the Hello, to be sent until it is answered.
func (i *Initiator) Packet() []byte { return i.packet }

// Finish reads the exit's answer. The keys are nil unless the verdict is
// Accepted. After ErrVersion the handshake is over; after any other error the
// caller drops the packet and goes on waiting.
func (i *Initiator) Finish(packet []byte) (Welcome, *Keys, error) {
	if i.state == nil {
		return Welcome{}, nil, errors.New("join: already answered")
	}
	if len(packet) < handshakeOverhead || packet[0] != firstByte(TypeWelcome, i.slot) {
		return Welcome{}, nil, ErrMalformed
	}
	payload, up, down, err := i.state.ReadMessage(nil, packet[1:])
	if err != nil {
		return Welcome{}, nil, fmt.Errorf("join: %w", err)
	}
	i.state = nil
	w, err := parseWelcome(payload)
	if err != nil || w.Verdict != Accepted {
		return w, nil, err
	}
	return w, newKeys(i.slot, up.UnsafeKey(), down.UnsafeKey()), nil
}

// StaticKey is an exit's X25519 key pair.
type StaticKey struct {
	Private, Public [32]byte
}

// Request is a Hello that the exit has opened and not yet answered.
type Request struct {
	Hello Hello
	// OtherVersion is set, and Hello is empty, if the client speaks another
	// version. Any answer tells it so.
	OtherVersion bool

	slot  Slot
	state *noise.HandshakeState
}

// Receive opens a Hello. It does not keep packet.
func Receive(key *StaticKey, packet []byte) (*Request, error) {
	t, slot, _ := Peek(packet)
	if t != TypeHello || len(packet) < handshakeOverhead || len(packet) > MaxPacket {
		return nil, ErrMalformed
	}
	c := config(slot)
	c.StaticKeypair = noise.DHKey{Private: key.Private[:], Public: key.Public[:]}
	state, err := noise.NewHandshakeState(c)
	if err != nil {
		return nil, fmt.Errorf("join: %w", err)
	}
	payload, _, _, err := state.ReadMessage(nil, packet[1:])
	if err != nil {
		return nil, fmt.Errorf("join: %w", err)
	}
	h, err := parseHello(payload)
	otherVersion := errors.Is(err, ErrVersion)
	if err != nil && !otherVersion {
		return nil, err
	}
	return &Request{Hello: h, OtherVersion: otherVersion, slot: slot, state: state}, nil
}

// Answer returns the Welcome packet, and the join's keys if the verdict is
// Accepted. It may be called once.
func (r *Request) Answer(w Welcome) ([]byte, *Keys, error) {
	payload, err := w.marshal(MaxPacket - handshakeOverhead)
	if err != nil {
		return nil, nil, err
	}
	packet, up, down, err := r.state.WriteMessage([]byte{firstByte(TypeWelcome, r.slot)}, pad(payload))
	if err != nil {
		return nil, nil, fmt.Errorf("join: %w", err)
	}
	if w.Verdict != Accepted {
		return packet, nil, nil
	}
	return packet, newKeys(r.slot, down.UnsafeKey(), up.UnsafeKey()), nil
}
