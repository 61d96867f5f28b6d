package pilot

import "larchway.example/larchway/internal/dial"

// StartErrand takes a dial from the budget for the client's own use, or returns when to ask again. Save GateCount before its first packet.
func (p *Pilot) StartErrand(now Time) (_ *dial.Errand, opens Time) {
	if p.starting { // the gap will run from that dial's first packet
		return nil, now + dial.Gap
	}
	p.dirty = true
	return p.pool.Budget.StartErrand(now)
}

// EndErrand says that its flow has been closed.
func (p *Pilot) EndErrand(now Time, e *dial.Errand) {
	p.pool.Budget.EndErrand(now, e)
	p.dirty = true
}
