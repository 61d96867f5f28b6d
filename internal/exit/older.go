package exit

import (
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/exit/mesh"
	"larchway.example/larchway/internal/fleet/usage"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/standby"
	"larchway.example/larchway/internal/trunk"
	"larchway.example/larchway/internal/upgrade"
)

// An older process asks each client to open its new streams in a new session at the
// same exit. That one knows nothing of the link yet, so it picks a quiet moment.
const (
	quietToMove = 2 * time.Second
	// After moveAnyway it stops waiting for one.
	moveAnyway = 10 * time.Minute
	// Nothing is gained by haste, and a move costs four handshakes. This is 5,000 in four minutes.
	movesAtOnce = 10
)

func (x upgradable) Yield(to *upgrade.Link) {
	f := &x.family
	f.mesh.Store(new(x.viewMesh()))
	losses := x.mesh.Losses()
	x.mesh.Yield()
	x.egress.Yield()
	to.SendJSON(kindState, handoverState{x.fleet.Yield(), x.trunks.Yield(), x.advisor.board.Snapshot(), losses})
	x.fleet.Keeper().Yield(func(b usage.Bundle) { to.SendJSON(kindUsage, b) })

	f.answering.Lock()
	f.head.Store(to)
	f.claims = x.sessionsAtWork()
	f.answering.Unlock()
	others := f.forget()
	x.handOverLedgers()
	to.Send(kindAwaited, others)
	to.SendJSON(kindPredecessors, x.lineage())
	x.stopRefusing()
	x.wg.Go(x.finish)
}

// sessionsAtWork returns those that are live, or that a client may yet open.
// It needs family.answering.
func (x *Exit) sessionsAtWork() map[join.SessionID]claim {
	claims := map[join.SessionID]claim{}
	// Offers come first, since one may be taken up meanwhile.
	var joins []*binding
	x.bindings.eachKeyed(func(b *binding) { joins = append(joins, b) })
	for _, b := range joins {
		b.mu.Lock()
		if o := b.offer; o != nil && x.family.outdated[o.hello.Session] {
			b.offer = nil // if the client has taken it, the head will honour its ticket
			x.bindings.remove(b)
		} else if o != nil {
			claims[o.hello.Session] = claim{o.hello.Session, o.account.ID, o.account.QuotaMB}
		}
		b.mu.Unlock()
	}
	x.sessions.eachLive(func(s *live) { claims[s.id] = claim{s.id, s.account.ID, s.account.QuotaMB} })
	return claims
}

// handOverLedgers gives the head the unclaimed ledgers.
func (x *Exit) handOverLedgers() {
	x.sessions.each(func(e *entry) {
		if _, claimed := x.family.claims[e.id]; claimed || e.ledger.Role() == standby.Blank || e.live != nil {
			return
		}
		for from, m := range e.ledger.HandoverRecords(x.now(), x.self) {
			x.family.head.Load().Send(kindLedger, peerFrame(from, &m))
			if e.last {
				x.family.head.Load().Send(kindLast, e.id[:])
			}
		}
		x.sessions.removeLocked(e)
	})
}

func (x upgradable) Follow(head *upgrade.Link) upgrade.Handler {
	f := &x.family
	f.answering.Lock()
	defer f.answering.Unlock()
	f.head.Store(head)
	f.followed.Store(int64(x.now()))
	head.SendJSON(kindClaims, slices.Collect(maps.Values(f.claims)))
	x.bindings.eachKeyed(func(b *binding) { x.wayChanged(b.route, b.slot, true) })
	x.reportToHead()
	return fromHead{x.Exit, head, x.newInboxes(receiver(x).Received)}.handle
}

// disowns reports whether a session is some other process's. It needs family.answering.
func (f *family) disowns(id join.SessionID) bool {
	_, claimed := f.claims[id]
	return f.claims != nil && !claimed
}

// wayChanged tells the head whether this process has keys for a slot of a carrier.
func (x *Exit) wayChanged(route trunk.Route, slot join.Slot, keyed bool) {
	if head := x.family.head.Load(); head != nil {
		data := []byte{byte(slot), 0}
		if keyed {
			data[1] = 1
		}
		head.Send(kindWay, appendPackets(nil, trunk.Packet{Route: route, Data: data}))
	}
}

func (x *Exit) reportToHead() {
	head := x.family.head.Load()
	if head == nil {
		return
	}
	head.SendJSON(kindRests, x.egress.ReturnPorts())
	head.Send(kindPorts, x.egress.Unsettled())
	head.SendJSON(kindDigests, x.fleet.Inventory())
	counts, labelled := x.fleet.Usage().TakePending()
	head.SendJSON(kindReport, olderReport{x.memory.own(), x.stats.sessions.Load(), x.stats.bitsPerSecond.Load(), counts, x.egress.WantsPorts(), x.heldSeats(), x.deviceSeats(), labelled})
}

// finish moves an older process's clients on, and closes it when the last has gone.
func (x *Exit) finish() {
	x.metrics.Close()
	began := x.now()
	for left := 1; left > 0 || x.now() < began+mesh.YieldTime; {
		if !ctxtime.Sleep(x.ctx, tellEvery) {
			return
		}
		x.moveClients(began)
		left = x.release()
		x.reportToHead()
	}
	go x.Close()
}

// moveClients leaves alone a session that holds only what it had at the upgrade.
// It could not end, and its client would keep a second alive for nothing.
func (x *Exit) moveClients(upgraded session.Time) {
	most := movesAtOnce
	x.sessions.eachLive(func(s *live) {
		now := x.now()
		quiet := now > min(max(s.core.LastActive(), s.opened)+quietToMove, upgraded+moveAnyway)
		if most > 0 && !s.told.leave && quiet && (len(s.streams)+len(s.flows) == 0 || s.lastOpen > upgraded) {
			most--
			s.askToStartAgain(now)
			s.flush(now)
		}
	})
}

// release gives the head the sessions that are over here, and returns how many are left.
func (x *Exit) release() (left int) {
	f := &x.family
	f.answering.Lock()
	defer f.answering.Unlock()
	before := f.claims
	f.claims, f.outdated = x.sessionsAtWork(), nil
	x.handOverLedgers()
	for id := range before {
		if f.disowns(id) {
			f.head.Load().Send(kindReleased, id[:])
		}
	}
	return len(f.claims)
}

type fromHead struct {
	*Exit
	link    *upgrade.Link
	packets inboxes
}

func (x fromHead) handle(kind upgrade.Kind, body []byte) error {
	switch kind {
	case kindPackets:
		return eachPacket(body, x.packets.add)
	case kindClosed:
		return eachPacket(body, func(p trunk.Packet) { receiver{x.Exit}.Closed(p.Route) })
	case kindRelabel:
		return eachPacket(body, func(p trunk.Packet) { x.onRelabelled(p.Route, p.Label) })
	case kindNotices:
		return eachPacket(body, func(p trunk.Packet) { x.onBulletin(p.Route.Relay, p.Data) })
	case kindPeer:
		return parsePeerFrame(body, x.fromPeerThroughHead)
	case kindRests:
		return upgrade.Decode(body, x.egress.RestPorts)
	case kindLoan:
		return upgrade.Decode(body, x.egress.BorrowPorts)
	case kindStop:
		go x.Close()
	case kindNews:
		return upgrade.Decode(body, x.hearHead)
	}
	return x.handleRecords(x.link, kind, body)
}

func (x *Exit) hearHead(r headReport) {
	x.memory.share(r.Memory)
	x.fleet.Usage().SetUsed(r.Used)
	x.fleet.Usage().SetSeats(r.Devices)
	x.setMachines(r.Machines)
	r.Trunks.told = x.now()
	x.family.trunks.Store(&r.Trunks)
	if old := x.family.mesh.Swap(&r.Mesh); !slices.Equal(old.Peers, r.Mesh.Peers) {
		x.chooseStandbys()
	}
}

// familyMesh is the exit's own mesh, or in an older process the head's.
type familyMesh struct {
	*mesh.Mesh
	family *family
}

func (m familyMesh) Peers() []standby.Peer {
	if v := m.family.mesh.Load(); v != nil {
		return v.Peers
	}
	return m.Mesh.Peers()
}

func (m familyMesh) Neighbour(exit uint16) (mesh.Neighbour, bool) {
	if v := m.family.mesh.Load(); v != nil {
		n := v.Neighbours[exit]
		return n, n.ID != 0
	}
	return m.Mesh.Neighbour(exit)
}

func (m familyMesh) Send(to uint16, msg *standby.Message) {
	if head := m.family.head.Load(); head != nil {
		head.Send(kindPeer, peerFrame(to, msg))
	} else {
		m.Mesh.Send(to, msg)
	}
}

// notify sends a notice to a relay.
func (x *Exit) notify(to trunk.Route, notice []byte) {
	if head := x.family.head.Load(); head != nil {
		head.Offer(kindNotices, appendPackets(nil, trunk.Packet{Route: to, Data: notice}))
	} else {
		x.trunks.Notify(to, notice)
	}
}

// A headOutbox is an older process's.
type headOutbox struct {
	head          *upgrade.Link
	frame         []byte
	plain, sealed [trunk.MaxPacket]byte
}

func (o *headOutbox) Begin() { o.frame = o.frame[:0] }

func (o *headOutbox) Add(to trunk.Route, packet []byte) { o.AddWith(steer.Governed, to, packet) }

func (o *headOutbox) AddWith(care steer.Care, to trunk.Route, packet []byte) {
	o.frame = appendPackets(o.frame, trunk.Packet{Route: to, Label: uint32(care), Data: packet})
}

func (o *headOutbox) Buffer() []byte { return o.plain[:] }

func (o *headOutbox) AddPlain(to trunk.Route, keys trunk.Sealer, number uint64, plaintext []byte) {
	o.Add(to, keys.Seal(o.sealed[:0], number, plaintext))
}

func (o *headOutbox) Send() {
	if len(o.frame) > 0 {
		o.head.OfferPackets(kindPackets, o.frame)
	}
}

// A familyOutbox sends each batch on the trunks, or through the head once there is one.
type familyOutbox struct {
	Outbox // of the batch under way
	family *family
	trunks trunkOutbox
	toHead headOutbox
}

func (x *Exit) newOutbox() Outbox {
	return &familyOutbox{family: &x.family, trunks: trunkOutbox{listener: x.trunks}}
}

func (o *familyOutbox) Begin() {
	o.Outbox = &o.trunks
	o.toHead.head = o.family.head.Load()
	if o.toHead.head != nil {
		o.Outbox = &o.toHead
	}
	o.Outbox.Begin()
}
