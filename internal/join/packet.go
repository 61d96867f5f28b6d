package join

// Type is the kind of a join packet.
type Type uint8

// The packet types. See the package comment for the conversation.
const (
	TypeHello Type = iota
	TypeWelcome
	TypeData
	TypeUnknown
)

// Slot tells apart the joins of one carrier. It is below Slots.
type Slot uint8

const (
	// Slots is the number of slots on a carrier.
	Slots = 64
	// MaxPacket is the largest join packet of any type.
	MaxPacket = 1204
)

// Peek reads a packet's first byte. It reports false for an empty packet.
func Peek(packet []byte) (Type, Slot, bool) {
	if len(packet) == 0 {
		return 0, 0, false
	}
	return Type(packet[0] / Slots), Slot(packet[0] % Slots), true
}

// Unknown returns the exit's hint that it has no join in this slot.
func Unknown(slot Slot) []byte {
	return []byte{firstByte(TypeUnknown, slot)}
}

func firstByte(t Type, slot Slot) byte {
	return byte(t)*Slots + byte(slot%Slots)
}
