package exit

import (
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/trunk"
	"larchway.example/larchway/internal/upgrade"
)

// olders is what the head knows of the processes behind it.
type olders struct {
	count  atomic.Int32 // while it is zero, and none is awaited, the lock is not taken
	awaits atomic.Bool

	mu     sync.RWMutex
	all    map[*older]olderReport
	owners map[join.SessionID]owner
	ways   map[way]*older
	// awaited are claimed by processes that have yet to turn to this head.
	awaited map[join.SessionID]bool
	// unmoved counts the sessions here that the head has yet to replace, by account and in all.
	unmoved      map[fleet.AccountID]int64
	unmovedCount atomic.Int64
}

type owner struct {
	*older
	claim
}

// A way is where one join's packets arrive.
type way struct {
	route trunk.Route
	slot  join.Slot
}

// An older is one of those processes.
type older struct {
	x       *Exit
	link    *upgrade.Link
	packets inboxes
	yields  bool // it was the head, and has yet to hand all over
}

func (x upgradable) Lead(l *upgrade.Link) upgrade.Older {
	t, o := &x.family.olders, &older{x: x.Exit, link: l, packets: x.newInboxes(x.sendOn)}
	t.mu.Lock()
	defer t.mu.Unlock()
	if t.all == nil {
		t.all, t.owners, t.ways = map[*older]olderReport{}, map[join.SessionID]owner{}, map[way]*older{}
	}
	t.all[o] = olderReport{}
	t.count.Store(int32(len(t.all)))
	return o
}

func (o *older) Handle(kind upgrade.Kind, body []byte) error {
	x := o.x
	switch kind {
	case kindPackets:
		return eachPacket(body, o.packets.add)
	case kindNotices:
		return eachPacket(body, func(p trunk.Packet) { x.notify(p.Route, p.Data) })
	case kindPeer:
		return parsePeerFrame(body, x.env.Mesh.Send)
	case kindState:
		o.yields = true
		return upgrade.Decode(body, x.inherit)
	case kindUsage:
		return upgrade.Decode(body, x.fleet.Keeper().Inherit)
	case kindClaims:
		if o.yields {
			// Its ledgers have come, so the copies are here before their primaries' next records.
			o.yields = false
			defer x.serve()
		}
		return upgrade.Decode(body, o.claim)
	case kindAwaited:
		return x.await(body)
	case kindPredecessors:
		return upgrade.Decode(body, x.inheritPredecessors)
	case kindLedger:
		return parsePeerFrame(body, x.inheritLedger)
	case kindLast:
		return withID(body, x.inheritLast)
	case kindReleased:
		return withID(body, o.release)
	case kindWay:
		return eachPacket(body, o.noteWay)
	case kindRests:
		return upgrade.Decode(body, x.egress.TakeBackPorts)
	case kindPorts:
		x.egress.Inherit(body)
	case kindReport:
		return upgrade.Decode(body, o.hear)
	}
	return x.handleRecords(o.link, kind, body)
}

// sendOn sends an older process's packets to their relays.
func (x *Exit) sendOn(packets []trunk.Packet) {
	out := x.trunks.Batch()
	for _, p := range packets {
		out.AddWith(steer.Care(p.Label), p.Route, p.Data)
	}
	out.Send()
}

// inherit is a successor's first act as the head.
func (x *Exit) inherit(e handoverState) {
	x.trunks.Inherit(e.Trunks)
	x.fleet.Inherit(e.HandoverState)
	x.advisor.board.Inherit(e.Board)
	x.mesh.Inherit(e.Losses)
}

func (x *Exit) inheritLedger(from uint16, m *standby.Message) {
	defer x.family.arrived(m.Session)
	e := x.sessions.lock(m.Session)
	defer x.sessions.unlock(e)
	if e.live == nil && (m.Kind == standby.End || x.sessions.admitRecord(e, peer(from), m)) {
		e.ledger.Inherit(x.now(), x.self, from, *m)
	}
}

func (x *Exit) inheritLast(id join.SessionID) {
	e := x.sessions.lock(id)
	defer x.sessions.unlock(e)
	e.last = true
}

func withID(body []byte, f func(join.SessionID)) error {
	if len(body) != len(join.SessionID{}) {
		return errMalformed
	}
	f(join.SessionID(body))
	return nil
}

func (o *older) claim(claims []claim) {
	t := &o.x.family.olders
	t.mu.Lock()
	for _, c := range claims {
		t.owners[c.Session] = owner{o, c}
		delete(t.awaited, c.Session)
		o.countSession(c, 1)
	}
	t.mu.Unlock()
	for _, c := range claims {
		o.fence(c.Session)
	}
}

func (o *older) countSession(c claim, n int) {
	o.x.fleet.Usage().Count(c.Account, 0, n)
}

// accountOf returns a claim's account, with the quota that it has now.
func (o *older) accountOf(c claim) fleet.Account {
	return o.x.fleet.Terms(fleet.Account{ID: c.Account, QuotaMB: c.QuotaMB})
}

func (o *older) release(id join.SessionID) {
	t := &o.x.family.olders
	t.mu.Lock()
	defer t.mu.Unlock()
	o.releaseLocked(id)
}

func (o *older) releaseLocked(id join.SessionID) {
	if owners := o.x.family.owners; owners[id].older == o {
		o.countSession(owners[id].claim, -1)
		delete(owners, id)
	}
}

func (o *older) noteWay(p trunk.Packet) {
	if len(p.Data) < 2 {
		return
	}
	t, w := &o.x.family.olders, way{p.Route, join.Slot(p.Data[0])}
	t.mu.Lock()
	defer t.mu.Unlock()
	if p.Data[1] == 1 {
		t.ways[w] = o
	} else if t.ways[w] == o {
		delete(t.ways, w)
	}
}

func (o *older) hear(r olderReport) {
	x, t := o.x, &o.x.family.olders
	x.fleet.Usage().CountFor(r.Usage, r.Labelled)
	t.mu.Lock()
	if last, ok := t.all[o]; ok {
		t.all[o] = r
		x.fleet.Usage().CedeFor(last.Devices, r.Devices)
	}
	t.mu.Unlock()
	x.memory.share(t.total().Memory)
	x.countUnmoved()
	if r.WantsPorts {
		loan, rests := x.egress.LendPorts()
		o.link.SendJSON(kindRests, rests)
		o.link.SendJSON(kindLoan, loan)
	}
	o.link.SendJSON(kindDigests, x.fleet.Inventory())
	o.tell()
}

// tell sends what an older process cannot see for itself.
func (o *older) tell() {
	x, t := o.x, &o.x.family.olders
	r := headReport{Memory: x.memory.own(), Used: map[fleet.AccountID]uint64{}, Machines: x.machines.get(), Trunks: x.viewTrunks()}
	t.mu.Lock() // so that views of the mesh arrive in order
	defer t.mu.Unlock()
	for other, theirs := range t.all {
		if other != o {
			r.Memory = r.Memory.plus(theirs.Memory)
		}
	}
	for _, c := range t.owners {
		if a := o.accountOf(c.claim); a.QuotaMB > 0 && c.older == o {
			r.Used[c.Account] = x.fleet.Usage().Used(a)
		}
	}
	r.Devices, r.Mesh = x.sitFor(t.all[o].Devices), x.viewMesh()
	o.link.SendJSON(kindNews, r)
}

// Ended keeps the claims of one that has moved until Yield, or a Hello that is
// still in the queue would be told that its session is not here.
func (o *older) Ended(moved bool) {
	if moved {
		return
	}
	t := &o.x.family.olders
	t.mu.Lock()
	for id, owner := range t.owners {
		if owner.older == o {
			o.x.family.predecessors.Store(nil) // it has taken their ledgers with it
		}
		o.releaseLocked(id)
	}
	maps.DeleteFunc(t.ways, func(_ way, other *older) bool { return other == o })
	delete(t.all, o)
	t.count.Store(int32(len(t.all)))
	t.mu.Unlock()
	o.x.memory.share(t.total().Memory)
	o.x.countUnmoved()
}

// dismiss has the older processes stop at once, and waits for their last reports. They could not outlive the head anyway.
func (t *olders) dismiss() {
	const patience = 3 * time.Second // one may be paused, or of a release that ignores the frame
	for _, o := range t.list() {
		o.link.Send(kindStop, nil)
	}
	for limit := time.Now().Add(patience); t.count.Load() > 0 && time.Now().Before(limit); {
		time.Sleep(10 * time.Millisecond)
	}
}

// forget is for a process that is no longer the head. It returns the sessions of the others.
func (t *olders) forget() (ids []byte) {
	t.mu.Lock()
	defer t.mu.Unlock()
	for _, id := range slices.AppendSeq(slices.Collect(maps.Keys(t.awaited)), maps.Keys(t.owners)) {
		ids = append(ids, id[:]...)
	}
	clear(t.all)
	clear(t.owners)
	clear(t.ways)
	clear(t.unmoved)
	t.unmovedCount.Store(0)
	t.count.Store(0)
	return ids
}

// total adds up what the older processes last reported.
func (t *olders) total() (sum olderReport) {
	t.mu.RLock()
	defer t.mu.RUnlock()
	for _, r := range t.all {
		sum.Memory, sum.Sessions, sum.Bits = sum.Memory.plus(r.Memory), sum.Sessions+r.Sessions, sum.Bits+r.Bits
	}
	return sum
}

func (t *olders) list() (all []*older) {
	if t.count.Load() == 0 {
		return nil
	}
	t.mu.RLock()
	defer t.mu.RUnlock()
	for o := range t.all {
		all = append(all, o)
	}
	return all
}

// tellAll passes on to every older process what a relay has said.
func (t *olders) tellAll(kind upgrade.Kind, p trunk.Packet) {
	for _, o := range t.list() {
		o.link.Offer(kind, appendPackets(nil, p))
	}
}

func (x *Exit) bulletinFromTrunk(relay uint16, notice []byte) {
	x.family.tellAll(kindNotices, trunk.Packet{Route: trunk.Route{Relay: relay}, Data: notice})
	x.onBulletin(relay, notice)
}

func (x *Exit) labelFromTrunk(route trunk.Route, label uint32) {
	x.family.tellAll(kindRelabel, trunk.Packet{Route: route, Label: label})
	x.onRelabelled(route, label)
}

// passData reports whether a run of one join's packets is for an older process, which then gets it.
func (t *olders) passData(w way, run []trunk.Packet) bool {
	if t.count.Load() == 0 {
		return false
	}
	t.mu.RLock()
	o := t.ways[w]
	t.mu.RUnlock()
	if o != nil {
		o.link.OfferPackets(kindPackets, appendPackets(nil, run...))
	}
	return o != nil
}

// fromMesh takes a message on one of this process's own links. Records are for
// the head, and the answers to them for whoever has the session.
func (x *Exit) fromMesh(from uint16, m *standby.Message) {
	if m.Kind.IsRecord() && x.family.head.Load() != nil {
		return
	}
	o, claimed := x.family.owner(m.Session)
	if claimed && m.Kind == standby.Deposit {
		return // the session lives on in an older process
	}
	x.fromPeer(from, m)
	switch {
	case o == nil:
	case !m.Kind.IsRecord():
		o.link.Send(kindPeer, peerFrame(from, m))
	case m.Kind == standby.Full:
		o.fence(m.Session)
	}
}
