package egress

import (
	"bytes"
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/session"
)

const (
	maxNames = 32 // that a flow remembers
	// maxWaiting bytes wait for look-ups, beyond one datagram. A look-up is
	// charged as a socket, which pays for them.
	maxWaiting     = UDPKernelCost - 16<<10
	nameLife       = time.Minute
	failedNameLife = 2 * time.Second
	lookupTimeout  = 5 * time.Second

	// UDP has no handshake to race. So a name's addresses are searched with the client's
	// own datagrams, each address for searchStep, until one replies. If none does, the
	// traffic may be one-way, and the first is kept. The search goes on, among addresses
	// that are new to it, once the one that was kept has been sent to in vain for silentFor.
	// One that has replied is never left: silence proves no death, and it holds the conversation.
	searchStep, silentFor = time.Second, 30 * time.Second
	maxSearched           = 8
)

// A name is a destination that the client gave by name.
type name struct {
	dest    dest.Addr
	usedAt  session.Time
	expires session.Time // zero until the first look-up has ended
	queue   [][]byte     // until then

	addr     netip.AddrPort   // where its datagrams go; zero if it has none
	searched []netip.AddrPort // in vain
	patience time.Duration    // with addr; Never once it has replied
	sentAt   session.Time     // of the first datagram to addr, or zero

	// answer is not nil while a look-up runs, and then gets its address, or a zero one.
	answer *atomic.Pointer[netip.AddrPort]
}

func (f *Flow) sendByName(now session.Time, to dest.Addr, p []byte) {
	f.allowForOutages()
	n := f.name(now, to)
	switch {
	case n == nil:
	case n.expires != 0:
		f.sendResolved(now, n, p)
	case f.waiting < maxWaiting:
		n.queue, f.waiting = append(n.queue, bytes.Clone(p)), f.waiting+len(p)+queueOverhead
	}
}

// allowForOutages keeps them from counting as a pause of the program's, which ends its conversations.
func (f *Flow) allowForOutages() {
	more := f.owner.Away() - f.away
	if more == 0 {
		return
	}
	f.away += more
	for _, n := range f.names {
		if n.addr.IsValid() {
			n.expires += more
		}
	}
	for _, m := range f.mappings {
		for addr, l := range m.labels {
			if l.keptTo != 0 {
				m.labels[addr] = label{l.name, l.keptTo + more}
			}
		}
	}
}

func (f *Flow) sendResolved(now session.Time, n *name, p []byte) {
	if !n.addr.IsValid() {
		return
	}
	n.expires, n.sentAt = now+nameLife, cmp.Or(n.sentAt, now) // a conversation must not change servers midway
	if now-n.sentAt >= n.patience && n.answer == nil {
		f.lookUp(n, append(slices.Clip(n.searched), n.addr))
	}
	f.send(now, n.addr, n.dest, p)
}

func (f *Flow) findName(to dest.Addr) int {
	return slices.IndexFunc(f.names, func(n *name) bool { return n.dest == to })
}

// name finds or starts the look-up of to. It returns nil if too many run.
func (f *Flow) name(now session.Time, to dest.Addr) *name {
	if i := f.findName(to); i >= 0 {
		if n := f.names[i]; n.expires == 0 || now < n.expires {
			n.usedAt = now
			return n
		}
		f.names = slices.Delete(f.names, i, i+1)
	}
	if len(f.names) == maxNames {
		stalest := slices.MinFunc(f.names, func(a, b *name) int { return cmp.Compare(a.usedAt, b.usedAt) })
		if stalest.expires == 0 {
			return nil
		}
		f.forget(stalest)
	}
	n := &name{dest: to, usedAt: now}
	if !f.recall(now, n) && !f.lookUp(n, nil) {
		return nil
	}
	f.names = append(f.names, n)
	return n
}

// forget leaves it to the label of a server that has replied to keep its conversation.
func (f *Flow) forget(n *name) {
	f.names = slices.DeleteFunc(f.names, func(other *name) bool { return other == n })
	for _, m := range f.mappings {
		if n.patience == session.Never && m.labels[n.addr].name == n.dest {
			m.labels[n.addr] = label{n.dest, n.expires}
		}
	}
}

// recall reports whether n is a conversation that forget has left to a label, and takes it up.
func (f *Flow) recall(now session.Time, n *name) bool {
	for _, m := range f.mappings {
		for addr, l := range m.labels {
			if now < l.keptTo && l.name == n.dest {
				n.addr, n.patience, n.expires = addr, session.Never, l.keptTo
				return true
			}
		}
	}
	return false
}

// lookUp reports whether it has begun to find an address of n that is not among searched.
func (f *Flow) lookUp(n *name, searched []netip.AddrPort) bool {
	if !f.owner.Reserve() {
		return false
	}
	answer, account := new(atomic.Pointer[netip.AddrPort]), f.owner.User().Account
	n.answer = answer
	go func() {
		ctx, cancel := context.WithTimeout(f.ctx, lookupTimeout)
		defer cancel()
		addr, err := f.egress.chooseUDP(ctx, account, n.dest, func(addr netip.AddrPort) bool {
			return len(searched) < maxSearched && !slices.Contains(searched, addr)
		})
		if err != nil { // UDP has no way to report it
			addr = netip.AddrPort{}
		}
		answer.Store(&addr)
		f.owner.Release()
		f.owner.Wake()
	}()
	return true
}

// takeAnswer acts on a look-up that has ended.
func (f *Flow) takeAnswer(now session.Time, n *name) {
	if n.answer == nil || n.answer.Load() == nil {
		return
	}
	found := *n.answer.Load()
	if n.answer = nil; n.addr.IsValid() && !slices.Contains(n.searched, n.addr) {
		n.searched = append(n.searched, n.addr)
	}
	if found.IsValid() {
		n.addr, n.patience, n.sentAt = found, searchStep, 0
	} else if len(n.searched) > 0 {
		n.addr, n.patience, n.sentAt = n.searched[0], silentFor, 0
	}
	n.expires = max(n.expires, now+failedNameLife)
	for _, p := range n.queue {
		f.waiting -= len(p) + queueOverhead
		f.sendResolved(now, n, p)
	}
	n.queue = nil
}

// heard notes a datagram from an address that has the label as. The first to reply ends a search.
func (f *Flow) heard(as dest.Addr, from netip.AddrPort) {
	if i := f.findName(as); i >= 0 {
		if n := f.names[i]; from == n.addr || slices.Contains(n.searched, from) {
			n.addr, n.patience, n.searched, n.answer = from, session.Never, nil, nil
		}
	}
}
