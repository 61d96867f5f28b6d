package front

import (
	"context"
	"net"
	"net/netip"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
)

const (
	directNames = 32 // that an association remembers, and as many that it looks up at once
	// A name keeps its address for as long as it is in use.
	directNameIdle = time.Minute
)

// A nameBook gives datagrams their addresses. Each name is looked up by itself,
// so that a slow one holds up no other. A name's datagrams keep their order.
type nameBook struct {
	network Direct
	pass    func(*directDatagram) // takes a datagram that has its address
	lookUps sync.WaitGroup
	turns   chan struct{} // holds one for each look-up in progress

	mu      sync.Mutex
	known   recent.Map[string, knownName]
	waiting map[string][]*directDatagram // by name, while that is looked up
	held    int                          // datagrams in waiting
}

type knownName struct {
	ip   netip.Addr
	used time.Time
}

// address passes d on, now or after a look-up, or else drops it.
func (b *nameBook) address(ctx context.Context, d *directDatagram) {
	b.mu.Lock()
	defer b.mu.Unlock()
	name := d.to.Name
	if known, ok := b.known.Get(name); ok && time.Since(known.used) <= directNameIdle {
		b.passLocked(d, known.ip)
		return
	}
	queue, asked := b.waiting[name]
	if asked && b.held >= directQueue || !asked && len(b.waiting) >= directQueue {
		return
	}
	b.waiting[name], b.held = append(queue, d), b.held+1
	if !asked {
		b.lookUps.Go(func() { b.lookUp(ctx, name) })
	}
}

func (b *nameBook) lookUp(ctx context.Context, name string) {
	var ips []netip.Addr
	select {
	case b.turns <- struct{}{}:
		ips, _ = b.network.addressesOf(ctx, dest.Addr{Name: name}) // with none, its datagrams are dropped
		if len(ips) > 1 {
			ips = ips[max(slices.IndexFunc(ips, func(ip netip.Addr) bool { return b.network.hasRoute(ctx, ip) }), 0):]
		}
		<-b.turns
	case <-ctx.Done():
	}
	b.mu.Lock()
	defer b.mu.Unlock()
	queue := b.waiting[name]
	delete(b.waiting, name)
	b.held -= len(queue)
	if len(ips) > 0 {
		for _, d := range queue {
			b.passLocked(d, ips[0].Unmap())
		}
	}
}

// hasRoute asks the kernel, and sends nothing.
func (d Direct) hasRoute(ctx context.Context, ip netip.Addr) bool {
	c, err := (&net.Dialer{Control: d.Control}).DialContext(ctx, "udp", netip.AddrPortFrom(ip, 1).String())
	if err != nil {
		return false
	}
	defer c.Close()
	return answerable(c.LocalAddr().(*net.UDPAddr).AddrPort().Addr(), ip)
}

// answerable is false for the default route that some systems make up when they get no lease.
func answerable(from, to netip.Addr) bool {
	return !from.IsLinkLocalUnicast() || to.IsLinkLocalUnicast()
}

func (b *nameBook) passLocked(d *directDatagram, ip netip.Addr) {
	b.known.Put(d.to.Name, knownName{ip, time.Now()}, directNames)
	d.addr = netip.AddrPortFrom(ip, d.to.Port)
	b.pass(d)
}

// resolve moves datagrams from named to ready, and last the nil that ends both.
func (a *directAssociation) resolve(ctx context.Context) {
	book := nameBook{
		network: a.network, waiting: map[string][]*directDatagram{}, turns: make(chan struct{}, directNames),
		pass: func(d *directDatagram) {
			select {
			case a.ready <- d:
			case <-ctx.Done():
			}
		},
	}
	drain(ctx, a.named, func(d *directDatagram) { book.address(ctx, d) })
	book.lookUps.Wait()
	book.pass(nil)
}
