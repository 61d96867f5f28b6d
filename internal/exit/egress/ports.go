package egress

import (
	"container/list"
	"errors"
	"math"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/sockerr"
)

// Nothing tells a peer that a flow has closed, so it may go on sending to the
// flow's port for any length of time. Five rules keep those datagrams from
// whoever has the port next.
//
//  1. A port remembers its former peers, and a flow gets nothing from one of
//     them unless it has itself sent to that peer. One that has forgotten some, since
//     they were too many or another process's, takes every stranger for one.
//  2. A closed flow's port is watched until nothing has come for quietFor. It is
//     then settled, and idle.
//  3. A flow may send to a former peer only from a settled port, and only after restFor
//     without a datagram between the two (history.go).
//  4. Idle ports are used in turn, the longest idle first, and by preference for a
//     peer that is new to them (portqueue.go).
//  5. Nothing is sent from a port until this exit's disk and the other exits have
//     a record that it is not idle (portrecord.go).
//
// Exits that share an address divide its ports among them, since none knows the
// others' peers (portlots.go).
//
// When ports run short, a watched one goes to a flow with other peers, or back to the
// session whose queries a resolver has all answered there. Failing both, the account may have
// an advance (advance.go), or else the flow's datagram is dropped.

const (
	// quietFor outlasts the usual keep-alives, of 15 to 30 s.
	quietFor = 35 * time.Second
	// ownQuietFor stands in for it when a session takes back a port for more queries.
	ownQuietFor = time.Second

	// bindTries bounds the ports that are tried for a flow, since other programs have some.
	bindTries = 12
	// An account may take an idle port every freshGap, after freshBurst. Beyond that
	// it reuses its own, so it cannot hurry the others' ports round.
	freshGap, freshBurst = time.Second / 4, 4096
	// suspectsAtOnce are put under watch at each call of settle.
	suspectsAtOnce = 64
	// maxSearch bounds the work of looking for a port that a flow may have at all.
	maxSearch = 256
	// An account may ask for a port every openGap, and for openBurst at once. Each
	// takes several system calls from a loop that serves others too.
	openGap, openBurst = time.Millisecond, 1024
	// smallHolder is how many ports an account may have and still take another's.
	smallHolder = 16
)

// A User is a session, or one of the people who share it, as far as ports are concerned.
type User struct {
	Account fleet.AccountID
	Since   time.Duration // tells the account's sessions apart
	Number  share.User    // zero unless the session is shared
}

// A member is an account and one of its users.
type member = share.Member[fleet.AccountID]

func (u User) member() member { return member{Holder: u.Account, User: u.Number} }

// A port is a socket that is charged to an account.
type port struct {
	*udpSocket
	history
	user    User
	advance *advance // of which it was taken as a part, if any
	// unanswered is how many more datagrams it has sent to resolvers than it has had from them.
	unanswered int

	// These are for the time in which it is watched.
	quietSince   time.Time
	inAll, inOwn *list.Element
}

// unknowable is the count of a port whose queries may have been somebody else's.
const unknowable = math.MaxInt / 2

// count notes n datagrams to a peer, or from it if n is negative.
func (p *port) count(peer netip.AddrPort, n int) {
	if peer.Port() == resolverPort {
		p.unanswered += n
	}
}

// ports hands out the UDP ports of flows. It is safe for concurrent use.
type ports struct {
	quota        *share.Quota[fleet.AccountID] // of those in use or watched
	watching     func(n int)                   // is told of changes in the number watched
	began        time.Time
	now          func() time.Time
	opens, fresh share.Rates[fleet.AccountID]
	usersOpens   share.Rates[member]
	bind         func(netip.AddrPort) (*udpSocket, error)
	forFlows     func() int // how many of the range are not withheld

	mu sync.Mutex
	*recorder
	queue      portQueue
	withheld   portSet
	self       uint16
	neighbours []uint16              // every other exit that has had this one's address
	housemates map[uint16]netip.Addr // the addresses of those that have had its machine
	past       map[uint16]history    // of the ports in the queue
	forgotten  portSet               // those that may have had peers in another process
	// Both are of *port, the longest quiet first.
	watched   list.List
	byAccount map[fleet.AccountID]*list.List
	// justClosed holds the ports first watched in this round of settle, and in the last.
	justClosed [2][]*port
	// claimed holds likewise those that an older process has called its own.
	claimed [2]portSet
	// lentAt is when an older process last saw that it had ports, or was lent some.
	lentAt time.Time
}

func newPorts(limit int, r portRange, secret seal.Secret, bind func(netip.AddrPort) (*udpSocket, error), watching func(int)) *ports {
	ps := &ports{
		quota: share.NewQuota[fleet.AccountID]("UDP ports", int64(limit)), watching: watching, began: time.Now(), now: time.Now, bind: bind,
		recorder: newRecorder(secret), queue: newPortQueue(r), withheld: withheldPorts(),
		housemates: map[uint16]netip.Addr{}, past: map[uint16]history{}, byAccount: map[fleet.AccountID]*list.List{},
	}
	ps.forFlows = sync.OnceValue(func() int { return r.size() - ps.withheld.count(r) })
	return ps
}

// A grant is the answer to a flow that asks for a port.
type grant uint8

const (
	granted     grant = iota
	delayed           // there will be one in moments, when a record is stored or a loan comes
	throttled         // the account asks too fast, and may ask again in moments
	refused           // the exit, or the account's share of it, has none
	unavailable       // the machine cannot send from that address at all, as when it has no IPv6
)

func (g grant) isWait() bool { return g == delayed || g == throttled }

// open returns a port on the address from, which may be used to send to a peer, or else why there is none.
func (ps *ports) open(now time.Time, user User, from netip.Addr, to netip.AddrPort) (*port, grant) {
	if !ps.allowsOpen(now, user) {
		ps.quota.Dropped(user.Account)
		return nil, throttled
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p, spent, err := ps.freshLocked(now, user.member(), from, to)
	if p == nil && !ps.comingLocked() {
		p = ps.reuseLocked(now, user, from, to)
	}
	if p == nil && spent {
		p, err = ps.advanceLocked(now, user.member(), from, to)
	}
	switch {
	case p != nil:
		p.user = user
		return p, granted
	case errors.Is(err, sockerr.FamilyNotSupported), errors.Is(err, sockerr.AddrNotAvailable):
		return nil, unavailable
	case ps.comingLocked():
		ps.opens.Refund(user.Account, openGap) // it made no system call, and will ask again
		ps.usersOpens.Refund(user.member(), 2*openGap)
		ps.want()
		return nil, delayed
	case ps.yielded && len(ps.queue.reserved) == 0 && now.Sub(ps.lentAt) < loanPatience:
		return nil, delayed
	}
	return nil, refused
}

// allowsOpen reports whether a port may be asked for now. One of an account's users may ask half as often as all.
func (ps *ports) allowsOpen(now time.Time, user User) bool {
	at := now.Sub(ps.began)
	if user.Number != 0 && !ps.usersOpens.Allow(at, user.member(), 2*openGap, openBurst/2) {
		return false
	}
	return ps.opens.Allow(at, user.Account, openGap, openBurst)
}

// freshLocked gives an account a settled port, if it is within its share. spent says that it is,
// but has used up its allowance of idle ports.
func (ps *ports) freshLocked(now time.Time, who member, from netip.Addr, to netip.AddrPort) (p *port, spent bool, err error) {
	if ps.comingLocked() || !ps.quota.TakeFor(who, 1) {
		return nil, false, nil
	}
	account := who.Holder
	if a := ps.queue.advances[account]; a != nil {
		spent = true
		if p, err = ps.bindLocked(now, from, to, &a.kept); p != nil {
			p.advance = a
		}
	} else if !ps.fresh.Allow(now.Sub(ps.began), account, freshGap, freshBurst) {
		spent = true
	} else if p, err = ps.bindLocked(now, from, to, &ps.queue.reserved); p == nil {
		ps.fresh.Refund(account, freshGap)
		ps.quota.Dropped(account)
	}
	if p == nil {
		ps.quota.ChargeFor(who, -1)
	}
	return p, spent, err
}

// bindLocked opens the next port that is to be had from a list, of those reserved or kept.
// If there is none, it returns an error only if no port would have done.
func (ps *ports) bindLocked(now time.Time, from netip.Addr, to netip.AddrPort, among *[]uint16) (*port, error) {
	defer ps.topUpLocked()
	q, peer := &ps.queue, setOf(to)
	isNew := func(p uint16) bool { return !new(ps.past[p].former).has(peer) }
	isRested := func(p uint16) bool { return new(ps.past[p].at(now)).allows(to, peer) }
	sharers := ps.sharersLocked(from)
	for tries := bindTries; tries > 0; {
		number, ok := q.take(among, maxChoice, isNew)
		if !ok {
			if number, ok = q.take(among, maxSearch, isRested); !ok {
				break
			}
		}
		if !ps.ownsLocked(number) || !ps.winsLocked(number, sharers) {
			q.idle = append(q.idle, number)
			continue
		}
		socket, err := ps.bind(netip.AddrPortFrom(from, number))
		if err == nil {
			p := &port{udpSocket: socket, history: ps.past[number].at(now)}
			// A sharer may have used the port before it knew of this exit.
			p.forgetful = p.forgetful || ps.forgotten.has(number) || len(sharers) > 0
			return p, nil
		}
		if !errors.Is(err, sockerr.AddrInUse) {
			*among = append(*among, number)
			return nil, err
		}
		q.idle = append(q.idle, number)
		tries--
	}
	return nil, nil
}

// UsedPorts reports whether any port may have had a peer, in this process or an earlier one.
func (e *Egress) UsedPorts() bool {
	ps := e.ports
	ps.mu.Lock()
	defer ps.mu.Unlock()
	return ps.queue.given > 0 || ps.forgotten != portSet{}
}

// reuseLocked takes a port from among those that are watched.
func (ps *ports) reuseLocked(now time.Time, user User, from netip.Addr, to netip.AddrPort) *port {
	lists := []*list.List{ps.byAccount[user.Account]}
	if ps.quota.Held(user.Account) < smallHolder {
		lists = append(lists, &ps.watched)
	}
	peer := setOf(to)
	suits := func(p *port) bool {
		answered := to.Port() == resolverPort && p.user == user && p.unanswered == 0 && now.Sub(p.quietSince) >= ownQuietFor
		return p.local.Addr() == from && (answered || new(p.at(now)).allows(to, peer))
	}
	for _, l := range lists {
		for _, p := range first(l, maxSearch) {
			if !suits(p) || ps.listenLocked(now, p) && !suits(p) {
				continue
			}
			ps.unwatchLocked(p)
			ps.quota.ChargeFor(p.user.member(), -1)
			ps.quota.ChargeFor(user.member(), 1)
			p.history = p.at(now)
			if p.user != user {
				p.unanswered = unknowable
			}
			return p
		}
	}
	return nil
}

// first returns at most n ports from the front of l, which may be nil.
func first(l *list.List, n int) (front []*port) {
	if l != nil {
		for e := l.Front(); e != nil && len(front) < n; e = e.Next() {
			front = append(front, e.Value.(*port))
		}
	}
	return front
}

// retire takes back the port of a closed flow, which had dealings with peers.
func (ps *ports) retire(now time.Time, p *port, peers peerSet) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	p.add(now, peers)
	ps.watchLocked(now, p)
	ps.justClosed[0] = append(ps.justClosed[0], p)
}

func (ps *ports) watchLocked(now time.Time, p *port) {
	own := ps.byAccount[p.user.Account]
	if own == nil {
		own = list.New()
		ps.byAccount[p.user.Account] = own
	}
	p.shrink()
	p.unsettled, p.quietSince = true, now
	p.inAll, p.inOwn = ps.watched.PushBack(p), own.PushBack(p)
	ps.watching(1)
}

func (ps *ports) unwatchLocked(p *port) {
	own := ps.byAccount[p.user.Account]
	own.Remove(p.inOwn)
	if own.Len() == 0 {
		delete(ps.byAccount, p.user.Account)
	}
	ps.watched.Remove(p.inAll)
	p.inAll, p.inOwn = nil, nil
	ps.watching(-1)
}

// listenLocked throws away what has come to a watched port, and reports whether
// anything had. Its senders become former peers.
func (ps *ports) listenLocked(now time.Time, p *port) (heard bool) {
	for from := range p.discard() {
		p.add(now, setOf(from))
		p.count(from, -1)
		heard = true
	}
	if heard {
		p.quietSince = now
		ps.watched.MoveToBack(p.inAll)
		ps.byAccount[p.user.Account].MoveToBack(p.inOwn)
	}
	return heard
}

// settle gives back the ports that have been quiet for long enough.
func (ps *ports) settle(now time.Time) {
	ps.opens.Sweep(now.Sub(ps.began))
	ps.usersOpens.Sweep(now.Sub(ps.began))
	ps.fresh.Sweep(now.Sub(ps.began))
	ps.hearLastReplies(now)
	for ps.settleOne(now) {
	}
	for range suspectsAtOnce {
		ps.watchSuspect(now)
	}
	ps.mu.Lock()
	defer ps.mu.Unlock()
	ps.claimed = [2]portSet{{}, ps.claimed[0]}
	clear(ps.queue.rested)
	ps.repayLocked(now)
	ps.topUpLocked()
}

// watchSuspect starts to listen to a port of an earlier run, if those are many. It
// is charged to no account, and takes only what the flows leave.
func (ps *ports) watchSuspect(now time.Time) {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	q, use := &ps.queue, ps.quota.Report()
	if len(q.suspect) <= q.size()/suspectsInRange || use.Used > use.Limit/2 || ps.yielded {
		return
	}
	number := q.suspect[0]
	q.suspect = q.suspect[1:]
	if !ps.ownsLocked(number) {
		q.idle = append(q.idle, number)
	} else if ps.claimed[0].has(number) || ps.claimed[1].has(number) { // a socket here would keep that process from it
		q.suspect = append(q.suspect, number)
	} else if socket, err := ps.bind(netip.AddrPortFrom(netip.Addr{}, number)); err != nil {
		q.suspect = append(q.suspect, number)
	} else {
		ps.quota.Charge(0, 1)
		p := &port{udpSocket: socket, history: history{forgetful: true}, unanswered: unknowable}
		p.add(now, everyPeer(allClasses))
		ps.watchLocked(now, p)
	}
}

// hearLastReplies takes in what was under way when flows closed. Left until a port
// is due, that would pass for news, and keep the port for twice as long.
func (ps *ports) hearLastReplies(now time.Time) {
	ps.mu.Lock()
	closed := ps.justClosed[1]
	ps.justClosed = [2][]*port{nil, ps.justClosed[0]}
	ps.mu.Unlock()
	for _, p := range closed {
		ps.mu.Lock() // for each, since loops that open ports wait on it
		if p.inAll != nil {
			ps.listenLocked(now, p)
		}
		ps.mu.Unlock()
	}
}

// settleOne reports whether a port was due.
func (ps *ports) settleOne(now time.Time) bool {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	if ps.watched.Len() == 0 {
		return false
	}
	p := ps.watched.Front().Value.(*port)
	if now.Sub(p.quietSince) < quietFor {
		return false
	}
	if ps.listenLocked(now, p) {
		return true
	}
	p.unsettled = false
	ps.past[p.local.Port()] = p.history
	if !ps.keepLocked(p) {
		ps.requeueLocked(p.local.Port())
	}
	ps.dropLocked(p)
	return true
}

// requeueLocked puts a settled port at the back of the queue, which may be the head's by now.
func (ps *ports) requeueLocked(number uint16) {
	if q := &ps.queue; ps.yielded {
		q.owed = append(q.owed, number)
	} else {
		q.idle = append(q.idle, number)
	}
}

func (ps *ports) dropLocked(p *port) {
	ps.unwatchLocked(p)
	ps.quota.ChargeFor(p.user.member(), -1)
	p.close()
}

// close lets go of the watched ports. The record does not have them as idle.
func (ps *ports) close() {
	ps.mu.Lock()
	defer ps.mu.Unlock()
	for _, p := range first(&ps.watched, ps.watched.Len()) {
		ps.dropLocked(p)
	}
}
