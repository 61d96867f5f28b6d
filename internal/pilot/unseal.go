package pilot

import (
	"slices"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
)

// An Unsealer decrypts one carrier's packets on that carrier's own goroutine.
// Decryption is half of a download's work, and this lets the driver do it
// outside the lock that guards the Pilot. The zero value is ready.
type Unsealer struct {
	joints  []*joint // the accepted ones as of the last batch; only their constants are read
	packets []unsealed
	rest    []carrier.Message
}

type unsealed struct {
	joint  *joint
	number uint64
	plain  []byte
}

// Unseal decrypts in place the messages whose keys it knows. It may run at the
// same time as any method of the Pilot. HandleUnsealed must follow.
func (u *Unsealer) Unseal(msgs []carrier.Message) {
	u.rest = msgs[:0]
	for _, m := range msgs {
		kind, slot, ok := join.Peek(m.Payload)
		var j *joint
		if ok && m.Type == carrier.Data && kind == join.TypeData {
			j = findJoint(u.joints, m.Exit, slot)
		}
		if j == nil {
			u.rest = append(u.rest, m)
		} else if packet, ok := j.unseal(m.Payload); ok {
			u.packets = append(u.packets, packet)
		}
	}
}

// HandleUnsealed takes what arrived on a carrier and was last given to u.Unseal.
// It may overwrite the payloads, and does not keep them.
func (p *Pilot) HandleUnsealed(now Time, id CarrierID, u *Unsealer) {
	p.handleMessages(now, id, u.rest)
	clear(u.joints)
	u.joints = u.joints[:0]
	if l := p.link(id); l != nil {
		for _, packet := range u.packets {
			if slices.Contains(l.joints, packet.joint) { // it may have been dropped meanwhile
				p.hear(now, l)
				p.handlePacket(now, packet)
			}
		}
		for _, j := range l.joints {
			if j.keys != nil {
				u.joints = append(u.joints, j)
			}
		}
	}
	clear(u.packets) // they point into the carrier's buffer
	u.packets, u.rest = u.packets[:0], nil
}

func findJoint(joints []*joint, exit uint16, slot join.Slot) *joint {
	for _, j := range joints {
		if j.slot == slot && j.exit == exit {
			return j
		}
	}
	return nil
}

func (j *joint) unseal(packet []byte) (unsealed, bool) {
	if len(packet) <= join.HeaderSize {
		return unsealed{}, false
	}
	plain, number, err := j.keys.Open(packet[join.HeaderSize:join.HeaderSize], packet)
	return unsealed{j, number, plain}, err == nil
}
