package dial

import "larchway.example/larchway/internal/carrier"

// An Errand is a dial that its user has asked for, such as the fetch of a short address. It makes no carrier.
type Errand struct{ serial int }

// StartErrand counts one if the gate is open. If not, it returns when to ask again.
func (g *Gate) StartErrand(now Time) (_ *Errand, opens Time) {
	if opens = g.Opens(now, 0); opens > now {
		return nil, opens
	}
	serial, _ := g.take(now, now+carrier.DialTimeout) // an open gate takes any dial
	return &Errand{serial}, now
}

// EndErrand says that the errand's flow sends no more. The gap starts again, since a censor may have seen only its last packet.
func (g *Gate) EndErrand(now Time, e *Errand) {
	g.settle(now, e.serial)
	g.hold(now)
}

// StartErrand is that of the Gate, but also leaves room for the flows that a NAT may have made.
func (b *Budget) StartErrand(now Time) (_ *Errand, opens Time) {
	if opens = b.Worst(now).Opens(now, 0); opens > now {
		return nil, opens
	}
	return b.gate.StartErrand(now)
}

// EndErrand is that of the Gate.
func (b *Budget) EndErrand(now Time, e *Errand) {
	b.gate.EndErrand(now, e)
	b.changed(now)
}
