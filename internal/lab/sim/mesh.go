package sim

import (
	"cmp"
	"slices"
	"time"

	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
)

// The links between exits behave as package mesh's do: they are ordered and
// reliable, the higher id dials, and an end that counts too many of its own
// heartbeats with no word from the other closes.
const (
	heartbeat   = 150 * time.Millisecond
	silentBeats = int(join.Silence / heartbeat)
)

// A hop is one direction between two servers, by their ids.
type hop struct{ from, to uint16 }

func (w *world) cut(from, to uint16) bool { return len(w.cuts) > 0 && w.cuts[hop{from, to}] > 0 }

// An uploadID names a stream at one exit as well as a standby message can. A client's later
// session may use it again, which can only make the check on confirms milder.
type uploadID struct {
	exit            uint16
	account, stream uint64
}

type meshEnds struct {
	ends    []*linkEnd // open, by the peer's id
	status  mesh.Status
	serial  uint64
	dialled map[uint16]bool // a dial is under way
}

// A linkEnd is one exit's end of a connection to another.
type linkEnd struct {
	owner  *exitRun
	far    *linkEnd
	peer   standby.Peer
	status mesh.Status // the peer's
	silent int
	closed bool
	unsent []func() // held up by a partition
}

func (r *exitRun) beat() {
	for _, e := range slices.Clone(r.ends) {
		e.silent++
		if e.silent >= silentBeats {
			e.close()
			e.hangUp()
			continue
		}
		status, far := r.status, e.far
		e.send(func() {
			changed := far.status.Draining != status.Draining
			far.status = status
			if changed {
				far.owner.PeersChanged()
			}
		})
	}
	for _, x := range r.w.exits[:r.host.node.ID-1] {
		if id := x.node.ID; r.end(id) == nil && !r.dialled[id] && r.w.oneIn(2) {
			r.dial(x.run)
		}
	}
	r.after(heartbeat, r.beat)
}

func (r *exitRun) dial(to *exitRun) {
	w, a, b := r.w, r.host.node.ID, to.host.node.ID
	if r.dialled == nil {
		r.dialled = map[uint16]bool{}
	}
	r.dialled[b] = true
	r.after(5*w.meshLag, func() {
		r.dialled[b] = false
		if !to.running() || w.cut(a, b) || w.cut(b, a) {
			return
		}
		near, far := &linkEnd{owner: r}, &linkEnd{owner: to}
		near.far, far.far = far, near
		near.open()
		far.open()
	})
}

func (e *linkEnd) open() {
	r, other := e.owner, e.far.owner
	self := other.Self()
	r.serial++
	e.peer, e.status = standby.Peer{ID: self.ID, Zone: self.Zone, Boot: self.Boot, Link: r.serial}, other.status
	if old := r.end(self.ID); old != nil {
		old.close()
	}
	r.ends = append(r.ends, e)
	slices.SortFunc(r.ends, func(a, b *linkEnd) int { return cmp.Compare(a.peer.ID, b.peer.ID) })
	r.ignorant = false
	r.PeersChanged()
}

func (e *linkEnd) close() {
	r := e.owner
	e.closed = true
	r.ends = slices.DeleteFunc(r.ends, func(o *linkEnd) bool { return o == e })
	r.PeersChanged()
}

func (e *linkEnd) hangUp() { e.send(e.far.close) }

// send has the far end run arrive, after all that was sent before.
func (e *linkEnd) send(arrive func()) {
	w, far := e.owner.w, e.far
	e.unsent = append(e.unsent, arrive)
	if w.cut(far.peer.ID, e.peer.ID) {
		return
	}
	for _, arrive := range e.unsent {
		far.owner.after(w.meshLag, func() {
			if !far.closed {
				far.silent = 0
				arrive()
			}
		})
	}
	e.unsent = e.unsent[:0]
}

func (m *meshEnds) end(exit uint16) *linkEnd {
	for _, e := range m.ends {
		if e.peer.ID == exit {
			return e
		}
	}
	return nil
}

// isolated reports whether the exit has had the time to see that no trunk works.
func (r *exitRun) isolated() bool {
	w, id := r.w, r.host.node.ID
	return !slices.ContainsFunc(w.relays, func(o *relay) bool {
		return !w.cut(o.ID, id) && !w.cut(id, o.ID) || w.Now < o.cutAt+2*trunkSilence
	})
}

// ways returns the relays that reach the exit, once it has had the time to miss two others and to call the roll.
func (r *exitRun) ways() (reaching []uint16) {
	w, id, missed := r.w, r.host.node.ID, 0
	for _, o := range w.relays {
		switch cut := w.cut(o.ID, id) || w.cut(id, o.ID); {
		case cut && w.Now >= o.cutAt+3*trunkSilence:
			missed++
		case o.running():
			reaching = append(reaching, o.ID)
		}
	}
	if missed < 2 {
		return nil
	}
	slices.Sort(reaching)
	return reaching
}

// refusedBy reports whether an exit's kernel has had time to refuse a connection from r.
func (r *exitRun) refusedBy(exit uint16) bool {
	w, self := r.w, r.host.node.ID
	if exit == 0 || int(exit) > len(w.exits) || w.cut(self, exit) || w.cut(exit, self) {
		return false
	}
	other := w.exits[exit-1].run
	return other.dead && !other.poweredOff && w.Now > other.silentSince+3*w.meshLag+20*time.Millisecond
}

// sawEnd reports whether r was running when an exit that has died did so.
func (r *exitRun) sawEnd(exit uint16) bool { return r.startedAt <= r.w.exits[exit-1].run.diedAt }

// unansweredBy reports whether a connection from r has had time to go unanswered.
func (r *exitRun) unansweredBy(exit uint16) bool {
	const timeout = 3 * time.Second
	w, self := r.w, r.host.node.ID
	if exit == 0 || int(exit) > len(w.exits) {
		return false
	}
	other := w.exits[exit-1].run
	return w.cut(self, exit) || w.cut(exit, self) || other.poweredOff && w.Now > other.silentSince+join.Silence+timeout
}

// The rest implements exit.Mesh.

func (m *meshEnds) SetStatus(s mesh.Status) { m.status = s }

func (m *meshEnds) Peers() (peers []standby.Peer) {
	for _, e := range m.ends {
		p := e.peer
		p.Draining = e.status.Draining
		peers = append(peers, p)
	}
	return peers
}

func (r *exitRun) Neighbour(exit uint16) (mesh.Neighbour, bool) {
	e := r.end(exit)
	if e == nil {
		if exit != 0 && int(exit) <= len(r.w.exits) && r.w.Now < r.w.exits[exit-1].rejectsUntil {
			return mesh.Neighbour{Refusing: true}, false
		}
		refused := r.refusedBy(exit)
		return mesh.Neighbour{Gone: refused && r.sawEnd(exit), Refusing: refused, Dark: r.unansweredBy(exit)}, false
	}
	return mesh.Neighbour{Status: e.status, ID: exit, Card: e.far.owner.host.node.Certificate}, true
}

func (m *meshEnds) Send(to uint16, sent *standby.Message) {
	e := m.end(to)
	if e == nil || sent.Kind == standby.Deposit && e.far.owner.host.ignoresDeposits {
		return
	}
	msg, far := must(standby.ParseMessage(sent.Append(nil))), e.far
	e.send(func() {
		copied := far.owner.w.copied
		for _, f := range msg.Streams {
			id := uploadID{e.peer.ID, msg.Account, f.Stream}
			copied[id] = max(copied[id], f.Delivered)
		}
		far.owner.FromPeer(far.peer.ID, &msg)
	})
}

func (m *meshEnds) SendTips(tips []byte) {
	for _, peer := range m.Peers() {
		if e := m.end(peer.ID); e != nil {
			e.send(func() { e.far.owner.HearTips(e.far.peer.ID, tips) })
		}
	}
}
