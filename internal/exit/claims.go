package exit

import (
	"slices"
	"time"

	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/trunk"
)

// A client takes "not here" as final, so one process of an exit may say it only if
// all would. Whenever what the exit knows of a session is not yet with the process
// that owns it, the Hello gets no answer, and the client's next copy does.

const (
	// awaitLimit is how long an older process has to turn to a new head.
	awaitLimit = time.Minute
	// maxPredecessors is more than the upgrades in a ticket's life.
	maxPredecessors = 16
)

// owner reports whether a session is another process's, and whose if that has spoken.
func (t *olders) owner(id join.SessionID) (o *older, claimed bool) {
	if t.count.Load() == 0 && !t.awaits.Load() {
		return nil, false
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	o = t.owners[id].older
	return o, o != nil || t.awaited[id]
}

// passHello reports whether a Hello is not for this process to answer.
func (x *Exit) passHello(u unreadHello, h *join.Hello) bool {
	o, claimed := x.family.owner(h.Session)
	if o != nil && !x.hasCopyFor(h) {
		o.link.OfferPackets(kindPackets, appendPackets(nil, trunk.Packet{Route: u.binding.route, Label: u.binding.network.Load(), Data: u.packet}))
	}
	return claimed
}

// hasCopyFor reports whether a Hello asks for a copy that the head has. The claimant has then been fenced.
func (x *Exit) hasCopyFor(h *join.Hello) bool {
	e := x.sessions.lock(h.Session)
	defer x.sessions.unlock(e)
	return (h.Intent == join.Takeover || h.Intent == join.Ask) && e.ledger.Covers(h)
}

// fence tells an older process the epoch of the head's copy of a session that it
// claims. Unless it serves a later one, it lets go within tellEvery.
func (o *older) fence(id join.SessionID) {
	e := o.x.sessions.lock(id)
	defer o.x.sessions.unlock(e)
	if source, ok := e.ledger.Source(o.x.now()); ok {
		o.link.Send(kindPeer, peerFrame(source, new(e.ledger.Fence())))
	}
}

// fromPeerThroughHead is fromPeer in an older process, where a Fence ends offers too.
func (x *Exit) fromPeerThroughHead(from uint16, m *standby.Message) {
	x.fromPeer(from, m)
	if f := &x.family; m.Kind == standby.Fence && x.believesPeer(from, m) {
		f.answering.Lock()
		defer f.answering.Unlock()
		if f.outdated == nil {
			f.outdated = map[join.SessionID]bool{}
		}
		f.outdated[m.Session] = true
	}
}

func (x *Exit) believesPeer(from uint16, m *standby.Message) bool {
	e := x.sessions.lock(m.Session)
	defer x.sessions.unlock(e)
	return e.ledger.Believes(from, m)
}

// await takes the ids of a kindAwaited. A process that is starved or stopped may come late.
func (x *Exit) await(ids []byte) error {
	t, size := &x.family.olders, len(join.SessionID{})
	if len(ids)%size != 0 {
		return errMalformed
	}
	t.mu.Lock()
	defer t.mu.Unlock()
	t.awaited = make(map[join.SessionID]bool, len(ids)/size)
	for id := range slices.Chunk(ids, size) {
		t.awaited[join.SessionID(id)] = true
	}
	t.awaits.Store(len(ids) > 0)
	x.env.Clock.AfterFunc(awaitLimit, func() {
		t.mu.Lock()
		defer t.mu.Unlock()
		if len(t.awaited) > 0 {
			x.family.predecessors.Store(nil) // one has died with its ledgers
		}
		t.awaited = nil
		t.awaits.Store(false)
	})
	return nil
}

// arrived follows a session's ledger, which an awaited process may have given to the last head.
func (t *olders) arrived(id join.SessionID) {
	t.mu.Lock()
	defer t.mu.Unlock()
	delete(t.awaited, id)
}

// withPredecessors returns the exit as it judges tickets.
func (x *Exit) withPredecessors() standby.Self {
	self := x.self
	if f := x.family.predecessors.Load(); f != nil {
		self.Predecessors = *f
	}
	return self
}

// lineage returns the body of a kindPredecessors.
func (x *Exit) lineage() []standby.Predecessor {
	all := append(slices.Clone(x.withPredecessors().Predecessors), standby.Predecessor{Boot: x.self.Boot})
	return shifted(all[max(len(all)-maxPredecessors, 0):], x.now())
}

func (x *Exit) inheritPredecessors(all []standby.Predecessor) {
	x.family.predecessors.Store(new(shifted(all, -x.now())))
}

func shifted(all []standby.Predecessor, by time.Duration) []standby.Predecessor {
	for i := range all {
		all[i].Ahead += by
	}
	return all
}
