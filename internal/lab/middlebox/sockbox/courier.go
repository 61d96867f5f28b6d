package sockbox

import (
	"cmp"
	"net/netip"
	"runtime"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/middlebox/delay"
	"larchway.example/larchway/internal/sys/udpio"
)

// maxLate bounds the queue of a coarse proxy that cannot keep up. Without it
// the queue grows to gigabytes, and outlives the overload by minutes.
const maxLate = time.Second

// A courier holds datagrams, and sends those that are due together in as few
// system calls as it can.
type courier struct {
	proxy *Proxy
	line  *delay.Line[*parcel]

	mu      sync.Mutex
	waiting map[time.Duration]*parcel // by due
}

// A parcel is the datagrams of one moment, in the order that they came.
type parcel struct {
	due       time.Duration // since the proxy's epoch
	bytes     []byte
	datagrams []datagram
}

type datagram struct {
	from       *udpio.Conn
	to         netip.AddrPort
	start, end int // in the parcel's bytes
}

var parcels = sync.Pool{New: func() any { return new(parcel) }}

// Coarsen trades exact delays for far fewer wake-ups, which are most of the cost
// of thousands of slow flows: datagrams of all routes leave together, up to a
// tick late. Those that it cannot send in time are dropped, and counted by Shed.
// It must be called before Add.
func (p *Proxy) Coarsen(tick time.Duration) error {
	p.tick = tick
	for range runtime.GOMAXPROCS(0) {
		c, err := p.newCourier()
		if err != nil {
			return err
		}
		p.couriers = append(p.couriers, c)
	}
	return nil
}

// Shed returns how many datagrams were dropped for want of CPU.
func (p *Proxy) Shed() int64 { return p.shed.Load() }

// Late returns the longest that a datagram has waited for the proxy itself since the last call,
// either to be judged or to be sent. Clients take that time for the network's.
func (p *Proxy) Late() time.Duration { return time.Duration(p.late.Swap(0)) }

// noteLate takes a step that was due at a time, and has just been done.
func (p *Proxy) noteLate(due time.Time) {
	late := int64(time.Since(due))
	for worst := p.late.Load(); late > worst && !p.late.CompareAndSwap(worst, late); {
		worst = p.late.Load()
	}
}

// nextCourier returns the one for a new route.
func (p *Proxy) nextCourier() (*courier, error) {
	if p.couriers == nil {
		return p.newCourier()
	}
	return p.couriers[p.routes.Add(1)%uint64(len(p.couriers))], nil
}

// newCourier returns one that lasts as long as the proxy.
func (p *Proxy) newCourier() (c *courier, err error) {
	c = &courier{proxy: p, waiting: map[time.Duration]*parcel{}}
	c.line, err = delay.NewLine(func(_ []byte, due *parcel) { c.send(due) })
	if err != nil {
		return nil, err
	}
	p.tasks.Go(func() {
		<-p.ctx.Done()
		c.line.Close()
	})
	return c, nil
}

// add copies a datagram, to be sent at a time.
func (c *courier) add(at time.Time, data []byte, from *udpio.Conn, to netip.AddrPort) {
	due := at.Sub(c.proxy.epoch).Truncate(c.proxy.tick) + c.proxy.tick
	c.mu.Lock()
	p, known := c.waiting[due]
	if !known {
		p = parcels.Get().(*parcel)
		p.due, c.waiting[due] = due, p
	}
	p.datagrams = append(p.datagrams, datagram{from, to, len(p.bytes), len(p.bytes) + len(data)})
	p.bytes = append(p.bytes, data...)
	c.mu.Unlock()
	if !known {
		c.line.Add(c.proxy.epoch.Add(due), nil, p)
	}
}

func (c *courier) send(p *parcel) {
	c.mu.Lock()
	delete(c.waiting, p.due)
	c.mu.Unlock()
	if c.proxy.tick > 0 && time.Since(c.proxy.epoch)-p.due > maxLate {
		c.proxy.shed.Add(int64(len(p.datagrams)))
	} else {
		p.send()
		c.proxy.noteLate(c.proxy.epoch.Add(p.due))
	}
	clear(p.datagrams)
	p.bytes, p.datagrams = p.bytes[:0], p.datagrams[:0]
	parcels.Put(p)
}

// send puts each flow's datagrams side by side, since the kernel takes a run
// of them for the price of one.
func (p *parcel) send() {
	slices.SortFunc(p.datagrams, func(a, b datagram) int { return cmp.Or(a.to.Compare(b.to), a.start-b.start) })
	for rest := p.datagrams; len(rest) > 0; {
		from := rest[0].from
		batch := from.Batch()
		for ; len(rest) > 0 && rest[0].from == from; rest = rest[1:] {
			batch.Add(p.bytes[rest[0].start:rest[0].end], rest[0].to)
		}
		_ = batch.Send() // it fails when a flow has ended, or nobody listens
	}
}
