package exit

import (
	"time"

	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/sys/loop"
	"larchway.example/larchway/internal/trunk"
)

// A Hosted exit has no socket or goroutine, and acts only inside its methods
// and its environment's callbacks, which must all come from one goroutine. The
// same inputs then give the same decisions, so a simulator can run it.
type Hosted struct{ x *Exit }

// Host starts an exit in env, which sends its packets to out.
func Host(cfg Config, env Environment, out Outbox) Hosted {
	h := Hosted{newExit(cfg, env, 1)}
	h.x.loop = loop.Host(h.x.loopConfig())
	h.x.sessions.ordered = true
	h.x.senders[0].out = out
	h.x.spares <- out
	close(h.x.started)
	h.every(publishEvery, h.x.pulse())
	h.every(sweepEvery, h.x.sweep)
	return h
}

func (h Hosted) every(d time.Duration, f func()) {
	var timer Timer
	timer = h.x.env.Clock.AfterFunc(0, func() {
		if h.x.ctx.Err() == nil {
			f()
			timer.Reset(d)
		}
	})
}

// Self returns what the exit tells the others of itself.
func (h Hosted) Self() standby.Self { return h.x.self }

// Received is as a trunk.Handler's.
func (h Hosted) Received(batch []trunk.Packet) {
	defer h.x.loop.RunReady()
	receiver{h.x}.Received(batch)
	for q := h.x.hellos; len(q.ready) > 0; {
		<-q.ready
		h.x.readNext()
		h.x.answerDeferred(h.x.now())
	}
}

// Closed is as a trunk.Handler's.
func (h Hosted) Closed(route trunk.Route) { receiver{h.x}.Closed(route) }

// FromPeer takes a message from another exit.
func (h Hosted) FromPeer(from uint16, m *standby.Message) { h.x.fromPeer(from, m) }

// PeersChanged must follow any change in the Mesh's Peers.
func (h Hosted) PeersChanged() { h.x.chooseStandbys() }

// FleetChanged must follow any change in the Fleet's records.
func (h Hosted) FleetChanged() { h.x.update((*live).followFleet) }

// Drain begins what [Exit.Drain] does, and calls closed at its end.
func (h Hosted) Drain(closed func()) {
	d := h.x.beginDrain()
	var timer Timer
	timer = h.x.env.Clock.AfterFunc(session.Never, func() {
		if wait, over := d.step(); !over {
			timer.Reset(wait)
			return
		}
		h.x.Close()
		closed()
	})
	timer.Reset(0)
}

// TakeCopies does what a start does with the copies that an earlier run has just stored.
func (h Hosted) TakeCopies(earlier Hosted) error {
	return h.x.unpackCopies(earlier.x.packCopies(), 0)
}

// Held returns the memory that is charged to sessions, leaving out the ledgers
// that outlive them.
func (h Hosted) Held() int64 {
	c := h.x.census()
	return h.x.memory.used() - int64(c.copies+c.ended)*ledgerCost
}

// Fill charges a share of the floors to sessions that are not simulated, or frees it if it is negative.
func (h Hosted) Fill(share float64) {
	h.x.memory.floors.Add(int64(share * float64(h.x.memory.floorLimit)))
}

// AddPassing counts so many more such sessions as taken over beyond the exit's room.
func (h Hosted) AddPassing(n int64) { h.x.passing.Add(n) }
