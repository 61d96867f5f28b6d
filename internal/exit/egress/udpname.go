package egress

import (
	"bytes"
	"cmp"
	"context"
	"net/netip"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/session"
)

const (
	maxNames = 32 // that a flow remembers, beside those whose datagrams wait
	// maxWaiting bytes wait for look-ups, beyond one datagram. A look-up is
	// charged as a socket, which pays for them.
	maxWaiting     = UDPKernelCost - 16<<10
	nameLife       = time.Minute
	failedNameLife = 2 * time.Second
	lookupTimeout  = 5 * time.Second

	// UDP has no handshake to race. So a name's addresses are searched with the client's
	// own datagrams, each address for searchStep, until one replies. If none does, the
	// traffic may be one-way, and the first that the name still has is kept. The search goes on, among
	// addresses that are new to it, once the one that was kept has been sent to in vain for silentFor.
	// One that has replied is never left: silence proves no death, and it holds the conversation.
	searchStep, silentFor = time.Second, 30 * time.Second
	maxSearched           = 8
)

// A name is a destination that the client gave by name.
type name struct {
	dest    dest.Addr
	usedAt  session.Time
	expires session.Time // zero until the first look-up has ended
	queue   []datagram   // until then

	addr     netip.AddrPort   // where its datagrams go; zero if it has none
	searched []netip.AddrPort // in vain
	patience time.Duration    // with addr; Never once it has replied
	sentAt   session.Time     // of the first datagram to addr, or zero

	// answer is not nil while a look-up runs, and then gets its outcome.
	answer *atomic.Pointer[choice]
}

// A choice is the address to try next, which is zero if the name has none, and for how long.
type choice struct {
	addr     netip.AddrPort
	patience time.Duration
}

func (f *Flow) sendByName(now session.Time, to dest.Addr, p []byte) {
	f.allowForOutages()
	n := f.name(now, to)
	switch {
	case n == nil:
	case n.expires != 0:
		f.sendResolved(now, n, datagram{since: now, p: p})
	case f.waiting < maxWaiting:
		n.queue, f.waiting = append(n.queue, datagram{since: now, p: bytes.Clone(p)}), f.waiting+len(p)+queueOverhead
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

func (f *Flow) sendResolved(now session.Time, n *name, d datagram) {
	if !n.addr.IsValid() {
		return
	}
	n.expires, n.sentAt = now+nameLife, cmp.Or(n.sentAt, now) // a conversation must not change servers midway
	if now-n.sentAt >= n.patience && n.answer == nil {
		f.lookUp(n, append(slices.Clip(n.searched), n.addr))
	}
	d.to, d.as = n.addr, n.dest
	f.send(now, d)
}

func (f *Flow) findName(to dest.Addr) int {
	return slices.IndexFunc(f.names, func(n *name) bool { return n.dest == to })
}

// name finds or starts the look-up of to. It returns nil if there is no room for that.
func (f *Flow) name(now session.Time, to dest.Addr) *name {
	if i := f.findName(to); i >= 0 {
		if n := f.names[i]; n.expires == 0 || now < n.expires {
			n.usedAt = now
			return n
		}
		f.names = slices.Delete(f.names, i, i+1)
	}
	n := &name{dest: to, usedAt: now}
	if !f.recall(now, n) && (f.waiting >= maxWaiting || !f.lookUp(n, nil)) {
		return nil
	}
	f.trimNames()
	f.names = append(f.names, n)
	return n
}

// trimNames forgets the names beyond maxNames that have been unused for longest.
func (f *Flow) trimNames() {
	if len(f.names) <= maxNames {
		return
	}
	known := slices.DeleteFunc(slices.Clone(f.names), func(n *name) bool { return n.expires == 0 })
	slices.SortStableFunc(known, func(a, b *name) int { return cmp.Compare(a.usedAt, b.usedAt) })
	for _, n := range known[:max(len(known)-maxNames, 0)] {
		f.forget(n)
	}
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

// lookUp reports whether it has begun to find the address of n that comes after those searched.
func (f *Flow) lookUp(n *name, searched []netip.AddrPort) bool {
	f.unpaid = !f.owner.Reserve()
	if f.unpaid {
		return false
	}
	answer, who := new(atomic.Pointer[choice]), f.owner.User().member()
	n.answer = answer
	go func() {
		ctx, cancel := context.WithTimeout(f.ctx, lookupTimeout)
		defer cancel()
		answer.Store(new(f.egress.searchOn(ctx, who, n.dest, searched)))
		f.owner.Release()
		f.owner.Wake()
	}()
	return true
}

// searchOn blocks until it knows where a name's datagrams go next. UDP has no way to report an error.
func (e *Egress) searchOn(ctx context.Context, who member, to dest.Addr, searched []netip.AddrPort) choice {
	var mu sync.Mutex
	var listed []netip.AddrPort
	addr, err := e.chooseUDP(ctx, who, to, func(addr netip.AddrPort) bool {
		mu.Lock()
		defer mu.Unlock()
		listed = append(listed, addr)
		return len(searched) < maxSearched && !slices.Contains(searched, addr)
	})
	if err == nil {
		return choice{addr, searchStep}
	}
	mu.Lock()
	defer mu.Unlock()
	for _, addr := range slices.Concat(searched, listed) {
		if slices.Contains(listed, addr) {
			return choice{addr, silentFor}
		}
	}
	return choice{patience: silentFor}
}

// takeAnswer acts on a look-up that has ended.
func (f *Flow) takeAnswer(now session.Time, n *name) {
	if n.answer == nil || n.answer.Load() == nil {
		return
	}
	found := *n.answer.Load()
	n.answer = nil
	if n.addr.IsValid() && !slices.Contains(n.searched, n.addr) {
		n.searched = append(n.searched[max(len(n.searched)-maxSearched, 0):], n.addr)
	}
	n.addr, n.patience, n.sentAt = cmp.Or(found.addr, n.addr), found.patience, 0
	n.expires = max(n.expires, now+failedNameLife)
	for _, d := range n.queue {
		f.waiting -= len(d.p) + queueOverhead
		if now < d.since+holdFor {
			f.sendResolved(now, n, d)
		}
	}
	n.queue = nil
}

// heard notes a datagram from an address that has the label as. The first to reply ends
// a search, and each reply keeps the conversation going.
func (f *Flow) heard(now session.Time, m *mapping, as dest.Addr, from netip.AddrPort) {
	if as.Name == "" {
		return
	}
	f.allowForOutages()
	if i := f.findName(as); i < 0 {
		m.labels[from] = label{as, now + nameLife}
	} else if n := f.names[i]; from == n.addr || slices.Contains(n.searched, from) {
		n.addr, n.patience, n.searched, n.answer, n.expires = from, session.Never, nil, nil, now+nameLife
	}
}
