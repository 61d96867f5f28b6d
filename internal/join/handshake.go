package join

import (
	"bytes"
	cryptorand "crypto/rand"
	"errors"
	"fmt"
	"math/rand/v2"

	"github.com/flynn/noise"

	"larchway.example/larchway/internal/base/curve"
)

const (
	// handshakeOverhead is the first byte, an ephemeral key and a tag.
	handshakeOverhead = 1 + 32 + 16
	// helloOverhead adds the session's key, sealed.
	helloOverhead = handshakeOverhead + 32 + 16
	// maxPadding is small because a handshake spends the freeze allowance.
	maxPadding = 128
)

var suite = noise.NewCipherSuite(curve.X25519{}, noise.CipherAESGCM, noise.HashSHA256)

// StaticKey is the X25519 key pair of an exit or of a session.
type StaticKey struct {
	Private, Public [32]byte
}

// NewKey returns the key pair that a secret, random seed stands for.
func NewKey(seed [32]byte) *StaticKey {
	pair, _ := curve.X25519{}.GenerateKeypair(bytes.NewReader(seed[:])) // the seed is long enough
	return &StaticKey{Private: seed, Public: [32]byte(pair.Public)}
}

// config binds the slot into the handshake, so a packet moved to another slot
// does not open.
func config(pattern noise.HandshakePattern, slot Slot, own *StaticKey) noise.Config {
	c := noise.Config{CipherSuite: suite, Pattern: pattern, Prologue: append([]byte("larchway join "), byte(slot%Slots))}
	if own != nil {
		c.StaticKeypair = noise.DHKey{Private: own.Private[:], Public: own.Public[:]}
	}
	return c
}

func pad(payload []byte, overhead int) []byte {
	n := min(rand.IntN(maxPadding+1), MaxPacket-overhead-len(payload))
	return append(payload, make([]byte, n)...)
}

// Initiator is the client's side of one handshake.
type Initiator struct {
	slot      Slot
	config    noise.Config
	ephemeral [32]byte
	payload   []byte

	state  *noise.HandshakeState // nil once answered
	packet []byte
}

// Initiate begins a handshake with the exit that has this Noise key.
func Initiate(exitKey [32]byte, slot Slot, h Hello) (*Initiator, error) {
	payload, err := h.marshal()
	if err != nil {
		return nil, err
	}
	return initiate(config(noise.HandshakeIK, slot, h.Key), exitKey, slot, payload)
}

// Inquire asks an exit only for its version: Finish returns ErrVersion if that
// is another. A Hello of one version may not even open at an exit of the next,
// so every version answers this, which is Noise NK with the version first.
func Inquire(exitKey [32]byte, slot Slot) (*Initiator, error) {
	return initiate(config(noise.HandshakeNK, slot, nil), exitKey, slot, []byte{Version})
}

func initiate(c noise.Config, exitKey [32]byte, slot Slot, payload []byte) (*Initiator, error) {
	c.Initiator, c.PeerStatic = true, exitKey[:]
	i := &Initiator{slot: slot, config: c, payload: pad(payload, helloOverhead)}
	cryptorand.Read(i.ephemeral[:])
	if err := i.write(); err != nil {
		return nil, fmt.Errorf("join: unusable exit key: %w", err)
	}
	return i, nil
}

// write makes the Hello and the state that follows it, the same each time.
func (i *Initiator) write() (err error) {
	i.config.Random = bytes.NewReader(i.ephemeral[:])
	i.state, err = noise.NewHandshakeState(i.config)
	if err == nil {
		i.packet, _, _, err = i.state.WriteMessage([]byte{firstByte(TypeHello, i.slot)}, i.payload)
	}
	return err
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
		// Package noise does not undo every failure, and the true Welcome must still open.
		return Welcome{}, nil, errors.Join(fmt.Errorf("join: %w", err), i.write())
	}
	i.state = nil
	w, err := parseWelcome(payload)
	if err != nil || w.Verdict != Accepted {
		return w, nil, err
	}
	return w, newKeys(i.slot, up.UnsafeKey(), down.UnsafeKey()), nil
}

// Request is a Hello that the exit has opened and not yet answered.
type Request struct {
	Hello Hello
	// Inquiry is set, and Hello is empty, if the client asks for the version or
	// speaks another. Any answer tells it this one.
	Inquiry bool
	// Foreign says that it speaks another.
	Foreign bool

	slot  Slot
	state *noise.HandshakeState
}

// Receive opens a Hello. It does not keep packet.
func Receive(key *StaticKey, packet []byte) (*Request, error) {
	t, slot, _ := Peek(packet)
	if t != TypeHello || len(packet) < handshakeOverhead || len(packet) > MaxPacket {
		return nil, ErrMalformed
	}
	r := &Request{slot: slot}
	payload, err := r.read(noise.HandshakeIK, key, packet)
	if err != nil {
		if payload, err = r.read(noise.HandshakeNK, key, packet); err != nil {
			return nil, fmt.Errorf("join: %w", err)
		}
		r.Inquiry, r.Foreign = true, len(payload) > 0 && payload[0] != Version
		return r, nil
	}
	r.Hello, err = parseHello(payload)
	r.Inquiry = errors.Is(err, ErrVersion)
	if err != nil && !r.Inquiry {
		return nil, err
	}
	r.Foreign = r.Inquiry
	r.Hello.Session = sessionOf(r.state.PeerStatic())
	return r, nil
}

func (r *Request) read(pattern noise.HandshakePattern, key *StaticKey, packet []byte) (payload []byte, err error) {
	r.state, err = noise.NewHandshakeState(config(pattern, r.slot, key))
	if err == nil {
		payload, _, _, err = r.state.ReadMessage(nil, packet[1:])
	}
	return payload, err
}

// Answer returns the Welcome packet, and the join's keys if the verdict is
// Accepted. It may be called once.
func (r *Request) Answer(w Welcome) ([]byte, *Keys, error) {
	if r.Inquiry {
		w = Welcome{Verdict: Answer}
	}
	payload, err := w.marshal(MaxPacket - handshakeOverhead)
	if err != nil {
		return nil, nil, err
	}
	packet, up, down, err := r.state.WriteMessage([]byte{firstByte(TypeWelcome, r.slot)}, pad(payload, handshakeOverhead))
	if err != nil {
		return nil, nil, fmt.Errorf("join: %w", err)
	}
	if w.Verdict != Accepted {
		return packet, nil, nil
	}
	return packet, newKeys(r.slot, down.UnsafeKey(), up.UnsafeKey()), nil
}
