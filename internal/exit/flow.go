package exit

import (
	"cmp"
	"maps"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/exit/admission"
	"larchway.example/larchway/internal/exit/egress"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/session"
)

const (
	// A client refuses to open more than session.MaxFlows, and those that it closes stay here for
	// seconds. Beyond maxFlows, or assuredFlows if the exit has no room to spare, one more evicts another.
	maxFlows, assuredFlows = 2 * session.MaxFlows, 512
	// flowMargin is the room, in sockets, that an account's surplus flows leave for its streams.
	flowMargin = 512
	// A flow lasts until its client closes it. Only an exit that is short of memory
	// closes one that has been silent both ways for flowIdle. That outlasts the longest
	// outage that a session survives, so that a call keeps its port.
	flowIdle = session.ResumeWindow + 30*time.Second
	// outageGap is longer than a client with a carrier stays silent.
	outageGap = session.KeepAlive + 3*time.Second
	// flowCost covers a flow's names and the datagrams that wait for them.
	flowCost = 32 << 10

	dnsPort = 53
)

// A flow ties one of the client's UDP associations to its sockets.
type flow struct {
	Association
	socket
	id session.FlowID
	// usedAt is when it last carried a datagram, either way.
	usedAt   session.Time
	finished bool // the client has closed it
	// It is a look-up's if it has sent to the port of DNS, and to no other.
	sentToDNS, sentElsewhere bool
	inner                    *innerRoute // nil unless the flow is a hop's
}

func (s *live) onDatagram(now session.Time, id session.FlowID, p []byte) {
	to, payload, err := dest.Decode(p)
	if err != nil || s.told.revoked {
		return
	}
	f := s.flows[id]
	if f == nil {
		if f = s.openFlow(id); f == nil {
			s.tellEvicted(id)
			return
		}
		s.lastOpen = now
	}
	to, permitted := f.routeForHop(to)
	if !permitted {
		return
	}
	s.countUp(len(payload))
	f.usedAt = now
	f.sentToDNS, f.sentElsewhere = f.sentToDNS || to.Port == dnsPort, f.sentElsewhere || to.Port != dnsPort
	f.Send(now, to, payload)
	f.tellIfRefused()
}

// tellIfRefused tells the client of a flow whose datagrams are dropped for want of a socket.
func (f *flow) tellIfRefused() {
	if !f.finished && f.Refused() {
		f.session.tellEvicted(f.id)
		f.session.refusePort(f.session.exit.now(), f.user)
	}
}

func (s *live) openFlow(id session.FlowID) *flow {
	user := id.User()
	if len(s.flows) >= assuredFlows && !s.sparesFlow() {
		s.evictFlow(stalestFlow(s.mostFlows(user)))
	}
	if !s.admitsSocket(user, len(s.flows), len(s.usersFlows[user])) {
		return nil
	}
	f := &flow{socket: socket{session: s, user: user, due: session.Never}, id: id}
	f.serve = f.serveUDP
	f.Association = s.exit.env.Egress.NewFlow(f)
	if s.flows == nil {
		s.flows, s.usersFlows = map[session.FlowID]*flow{}, map[session.User]map[session.FlowID]*flow{}
	}
	if s.usersFlows[user] == nil {
		s.usersFlows[user] = map[session.FlowID]*flow{}
	}
	s.flows[id], s.usersFlows[user][id] = f, f
	s.exit.memory.floors.Add(flowCost)
	s.exit.stats.flows.Add(1)
	return f
}

// sparesFlow counts all of the account's sockets, whichever of its sessions has them.
func (s *live) sparesFlow() bool {
	held := max(len(s.flows), int(s.exit.accounts.Sockets.Held(s.holder())))
	return held < maxFlows && s.exit.memory.admitsSocket(held+flowMargin) && s.exit.env.Egress.SparesPorts(s.account.ID)
}

// mostFlows returns the flows of the user who has most. Of several such, that is the one who asks for another.
func (s *live) mostFlows(asker session.User) map[session.FlowID]*flow {
	most := s.usersFlows[asker]
	for _, user := range slices.Sorted(maps.Keys(s.usersFlows)) {
		if len(s.usersFlows[user]) > len(most) {
			most = s.usersFlows[user]
		}
	}
	return most
}

// stalestFlow looks at assuredFlows at most. It chooses among the look-ups if they are half of
// those, so that a burst of them displaces no call on hold. A flow that has got no port goes
// before any other, or else such flows would displace all that work.
func stalestFlow(flows map[session.FlowID]*flow) *flow {
	var stalest, stalestLookUp *flow
	seen, lookUps := 0, 0
	for _, f := range flows {
		seen++
		if seen > assuredFlows {
			break
		}
		if f.Portless() {
			return f
		}
		if f.isStalerThan(stalest) {
			stalest = f
		}
		if f.sentToDNS && !f.sentElsewhere {
			lookUps++
			if f.isStalerThan(stalestLookUp) {
				stalestLookUp = f
			}
		}
	}
	if lookUps > 0 && lookUps >= min(len(flows), assuredFlows)/2 {
		return stalestLookUp
	}
	return stalest
}

func (f *flow) isStalerThan(other *flow) bool {
	return other == nil || cmp.Or(cmp.Compare(f.usedAt, other.usedAt), cmp.Compare(f.id, other.id)) < 0
}

// evictFlow closes a flow that its client still has. The client is told unless it was a
// look-up's, whose program expects nothing more.
func (s *live) evictFlow(f *flow) {
	s.closeFlow(f.id)
	if f.finished || !f.sentElsewhere {
		return
	}
	s.tellEvicted(f.id)
}

// tellEvicted tells the client that the exit has no socket for one of its flows.
func (s *live) tellEvicted(id session.FlowID) {
	if s.core.NoteDelivered(join.NoteEvicted) {
		s.told.evicted = nil
	}
	if slices.Contains(s.told.evicted, uint64(id)) {
		return
	}
	s.told.evicted = append(s.told.evicted[max(len(s.told.evicted)+1-join.MaxEvicted, 0):], uint64(id))
	s.core.SetNote(s.exit.now(), join.NoteEvicted, s.told.evicted.Marshal())
}

// finishFlow closes a flow once what the client sent on it has left.
func (s *live) finishFlow(id session.FlowID) {
	if f := s.flows[id]; f != nil {
		f.finished = true
		if !f.Sending() {
			s.closeFlow(id)
		}
	}
}

func (s *live) closeFlow(id session.FlowID) {
	f := s.flows[id]
	if f == nil {
		return
	}
	f.Close()
	f.Association = nil
	f.Repay(f.borrowed)
	delete(s.flows, id)
	delete(s.usersFlows[id.User()], id)
	if len(s.usersFlows[id.User()]) == 0 {
		delete(s.usersFlows, id.User())
	}
	if len(s.flows) == 0 {
		s.flows, s.usersFlows = nil, nil
	}
	s.exit.memory.floors.Add(-flowCost)
	s.exit.stats.flows.Add(-1)
}

func (f *flow) serveUDP(now session.Time) session.Time {
	if f.Association == nil {
		return session.Never
	}
	next := f.Serve(now)
	f.tellIfRefused()
	if f.finished {
		f.session.finishFlow(f.id)
	}
	return next
}

// countCarried charges the account for the replies that have left, and so not for those
// that were dropped because the link was slow or gone.
func (s *live) countCarried() {
	if n := s.core.TakeCarried(); n > 0 {
		s.countDown(n)
	}
}

func (s *live) closeIdleFlows(now session.Time) {
	if s.exit.memory.pressure() < admission.StayWide {
		return
	}
	for _, f := range s.flows {
		if now-f.usedAt > flowIdle {
			s.evictFlow(f)
		}
	}
}

// The rest implements egress.FlowOwner.

func (f *flow) User() egress.User {
	return egress.User{Account: f.session.account.ID, Since: f.session.opened, Number: share.User(f.user)}
}

func (f *flow) Away() time.Duration { return f.session.away }

func (f *flow) Reserve() bool {
	ok := f.session.admitsSocket(f.user, 0, 0)
	if ok {
		f.charge(1)
	}
	return ok
}

func (f *flow) Release() { f.charge(-1) }

func (f *flow) charge(n int32) {
	f.session.countSockets(f.user, int64(n))
	f.session.exit.memory.chargeSockets(int64(n), egress.UDPCost, egress.UDPKernelCost)
}

func (f *flow) Deliver(p []byte) {
	f.session.within(func(now session.Time) {
		f.usedAt = now
		from, payload, _ := dest.Decode(p)
		if f.inner != nil {
			p = f.inner.disguise(from, payload)
		}
		if p == nil {
			return
		}
		_ = f.session.core.SendCounted(now, f.id, p, len(payload)) // one that is too long is dropped
	})
}
