package hop

import (
	"context"
	"net/netip"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/share"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/session"
	"larchway.example/larchway/internal/sys/udpio"
)

const (
	// Anybody can send from any address, so flows that the relay has not answered have places of their own.
	// A user who has all of both kinds still leaves the session as many free.
	maxUnanswered, maxAnswered = 256, 768
	// A flow outlasts the longest outage that its user's session does, so that the relay still sees the same port.
	unansweredLife, answeredLife = 30 * time.Second, session.ResumeWindow + 30*time.Second
	expireEvery                  = 5 * time.Second
)

type flowKey struct {
	port *udpio.Conn
	from netip.AddrPort
}

// A flow is one socket of a user's. flows.mu guards it.
type flow struct {
	front.Association
	key      flowKey
	user     *user
	answered bool
	heardAt  time.Time // from the user
}

// flows is what a NAT's table would be. When it is full, the user with most gives way.
type flows struct {
	network front.Network
	users   *users

	mu                   sync.Mutex
	byKey                map[flowKey]*flow
	unanswered, answered *share.Table[*user, *flow]
}

func newFlows(network front.Network, us *users) *flows {
	return &flows{
		network: network, users: us, byKey: map[flowKey]*flow{},
		unanswered: share.NewTable[*user, *flow]("unanswered flows", maxUnanswered),
		answered:   share.NewTable[*user, *flow]("flows", maxAnswered),
	}
}

// serve passes on a port's datagrams until ctx ends.
func (fs *flows) serve(ctx context.Context, p *port) {
	defer context.AfterFunc(ctx, func() { p.udp.Close() })()
	_ = p.udp.Serve(func(batch []udpio.Packet) { // it ends only when closed
		for _, packet := range batch {
			if f := fs.find(ctx, flowKey{p.udp, packet.From}); f != nil {
				f.Send(p.inner, packet.Data)
			}
		}
	})
}

// find returns a sender's flow, which it opens if need be, or nil if the sender can have none now.
func (fs *flows) find(ctx context.Context, key flowKey) *flow {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	f := fs.byKey[key]
	if f == nil {
		f = fs.openLocked(ctx, key)
	}
	if f != nil {
		f.heardAt = time.Now()
	}
	return f
}

func (fs *flows) openLocked(ctx context.Context, key flowKey) *flow {
	f := &flow{key: key, user: fs.users.enter(time.Now(), key.from.Addr())}
	if f.user == nil {
		key.port.Forget(key.from)
		return nil
	}
	f.Association, _ = fs.network.Associate(f.user.label(ctx), func(_ dest.Addr, p []byte) { fs.answer(f, p) }) // the status tells of a refusal
	if f.Association == nil {
		fs.users.leave(time.Now(), f.user)
		key.port.Forget(key.from)
		return nil
	}
	fs.byKey[key] = f
	fs.placeLocked(fs.unanswered, f)
	return f
}

func (fs *flows) placeLocked(table *share.Table[*user, *flow], f *flow) {
	if victim, evicted := table.Add(f.user, f); evicted {
		fs.closeLocked(victim)
	}
}

func (fs *flows) answer(f *flow, p []byte) {
	fs.mu.Lock()
	if !f.answered && fs.unanswered.Remove(f) {
		f.answered = true
		fs.placeLocked(fs.answered, f)
	}
	fs.mu.Unlock()
	_ = f.key.port.WriteTo(p, f.key.from) // like any datagram, it may be lost
}

func (fs *flows) closeLocked(f *flow) {
	delete(fs.byKey, f.key)
	fs.unanswered.Remove(f)
	fs.answered.Remove(f)
	fs.users.leave(time.Now(), f.user)
	f.key.port.Forget(f.key.from)
	f.Close()
}

// expire forgets the users who have gone and their flows, until ctx ends.
func (fs *flows) expire(ctx context.Context) {
	for ctxtime.Sleep(ctx, expireEvery) {
		fs.closeSilent(time.Now())
		fs.users.forget(time.Now())
	}
}

func (fs *flows) closeSilent(now time.Time) {
	fs.mu.Lock()
	defer fs.mu.Unlock()
	for _, f := range fs.byKey {
		life := unansweredLife
		if f.answered {
			life = answeredLife
		}
		if now.Sub(f.heardAt) > life {
			fs.closeLocked(f)
		}
	}
}
