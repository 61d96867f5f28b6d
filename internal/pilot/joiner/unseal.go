package joiner

import (
	"slices"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
)

// An Unsealer decrypts one carrier's packets on that carrier's own goroutine.
// Decryption is half of a download's work, and this lets the driver do it
// outside the lock that guards the Table. The zero value is ready.
type Unsealer struct {
	joins   []*Join // the accepted ones as of the last batch; only their constants are read
	packets []Packet
	rest    []carrier.Message
}

// A Packet is a session packet that has been decrypted.
type Packet struct {
	Join   *Join
	Number uint64
	Plain  []byte
}

// Unseal decrypts in place the messages whose keys it knows. It may run at the
// same time as any method of the Table. Table.Deliver must follow.
func (u *Unsealer) Unseal(msgs []carrier.Message) {
	u.rest = msgs[:0]
	for _, m := range msgs {
		kind, slot, ok := join.Peek(m.Payload)
		var j *Join
		if ok && m.Type == carrier.Data && kind == join.TypeData {
			j = find(u.joins, m.Exit, slot)
		}
		if j == nil {
			u.rest = append(u.rest, m)
		} else if packet, ok := j.unseal(m.Payload); ok {
			u.packets = append(u.packets, packet)
		}
	}
}

// Rest returns the messages that Unseal left as they were.
func (u *Unsealer) Rest() []carrier.Message { return u.rest }

// Deliver gives the sessions what u has decrypted, and readies it for the
// carrier's next batch. It does not keep the payloads.
func (t *Table) Deliver(now Time, on CarrierID, u *Unsealer) {
	for _, p := range u.packets {
		if slices.Contains(t.On(on), p.Join) { // it may have been dropped meanwhile
			p.Join.Group.owner.HandlePacket(now, p)
		}
	}
	clear(u.joins)
	u.joins = u.joins[:0]
	for _, j := range t.On(on) {
		if j.Keys != nil {
			u.joins = append(u.joins, j)
		}
	}
	clear(u.packets) // they point into the carrier's buffer
	u.packets, u.rest = u.packets[:0], nil
}

func (j *Join) unseal(packet []byte) (Packet, bool) {
	if len(packet) <= join.HeaderSize {
		return Packet{}, false
	}
	plain, number, err := j.Keys.Open(packet[join.HeaderSize:join.HeaderSize], packet)
	return Packet{j, number, plain}, err == nil
}
