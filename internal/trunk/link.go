package trunk

import (
	"math/rand/v2"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/sys/udpio"
)

// A link is a relay's trunk to one exit, through all its channels.
type link struct {
	exit Exit
	conn *udpio.Conn

	// The data path reads these; they change under Dialer.mu.
	current atomic.Pointer[channel] // nil unless watch.keyed
	up      atomic.Bool             // a copy of watch.up()

	// Dialer.mu guards the rest.
	watch    watch
	previous *channel // the exit sends on it until it hears from current
	offer    *offer   // the latest Hello, until a Welcome answers it
	reported bool     // what DialConfig.Changed was last told
	probed   bool     // its last ping asked for probes
}

// channel returns the channel to send on, or nil. The link may be nil too.
func (l *link) channel() *channel {
	if l == nil {
		return nil
	}
	return l.current.Load()
}

// maintain is the one timer of all links.
func (d *Dialer) maintain() {
	ticker := time.NewTicker(tick)
	defer ticker.Stop()
	for {
		select {
		case <-ticker.C:
		case <-d.done:
			return
		}
		// The lock is taken for each link, so that the readers never wait
		// behind more than one handshake.
		for id, l := range *d.links.Load() {
			d.mu.Lock()
			if (*d.links.Load())[id] == l {
				d.stepLocked(l)
			}
			up := l.up.Load()
			changed := l.reported != up
			l.reported = up
			d.mu.Unlock()
			if changed && d.cfg.Changed != nil {
				d.cfg.Changed(id, up)
			}
		}
	}
}

func (d *Dialer) stepLocked(l *link) {
	c := l.current.Load()
	var sent, heard bool
	if c != nil {
		unheard := c.unheard.Load()
		if sent, heard = c.sent.Swap(false), c.heard.Swap(false) && !unheard; unheard {
			l.watch.asked()
		}
	}
	ping, hello := l.watch.step(sent, heard)
	if c != nil && !l.watch.keyed {
		d.rotateLocked(l, nil)
	}
	l.up.Store(l.watch.up())
	// An exit that sends to the wrong machine gives that no cause to ping.
	unsure := d.cfg.Unsure && l.watch.up() && l.watch.age%unsureEvery == 0
	// Nor does a change in the other trunks. One that is down may be so only because its exit has not heard of that.
	spare := d.canSpareLocked(l)
	news := l.watch.keyed && (spare != l.probed || !spare && hello && !l.watch.up())
	if ping || unsure || news {
		d.pingLocked(l)
	}
	if hello {
		d.helloLocked(l)
	}
}

// canSpareLocked reports whether the relay reaches some other exit than l's.
func (d *Dialer) canSpareLocked(l *link) bool {
	for _, other := range *d.links.Load() {
		if other != l && other.watch.answered {
			return true
		}
	}
	return false
}

func (d *Dialer) helloLocked(l *link) {
	c := l.current.Load()
	doubts := c != nil && l.watch.doubts()
	if l.offer != nil && l.offer.doubts != doubts {
		delete(d.indexes, l.offer.index)
		l.offer = nil
	}
	if l.offer == nil {
		index := freeIndex(d.indexes)
		if doubts && d.indexes[doubtIndex(c.index)] == nil {
			index = doubtIndex(c.index)
		}
		o, err := newOffer(d.cfg.Identity, index, l.exit.Key)
		if err != nil { // the exit's key is no usable point
			d.counts.refused.Add(1)
			return
		}
		l.offer, o.doubts = o, doubts
		d.indexes[o.index] = l
	}
	_ = l.conn.WriteTo(l.offer.hello, l.exit.Addr) // it will be sent again
}

// rotateLocked makes c, which may be nil, the channel to send on.
func (d *Dialer) rotateLocked(l *link, c *channel) {
	if l.previous != nil {
		delete(d.indexes, l.previous.index)
	}
	l.previous = l.current.Swap(c)
}

// welcomed finishes the handshake that a Welcome answers.
func (d *Dialer) welcomed(index uint32, welcome []byte) {
	d.mu.Lock()
	defer d.mu.Unlock()
	l := d.indexes[index]
	if l == nil || l.offer == nil || l.offer.index != index {
		return // most likely the answer to a repeated Hello
	}
	c, err := l.offer.finish(welcome)
	if err != nil {
		d.counts.refused.Add(1)
		return
	}
	d.counts.handshakes.Add(1)
	c.peer, c.conn, c.addr = l.exit.ID, l.conn, l.exit.Addr
	l.offer = nil
	d.rotateLocked(l, c)
	l.watch.established(rand.IntN(rekeyAfter / 2))
	l.up.Store(true)
	d.pingLocked(l)
}

func (d *Dialer) pingLocked(l *link) {
	c, flags := l.current.Load(), byte(flagSure)
	if d.cfg.Unsure {
		flags = flagUnsure
	}
	l.probed = d.canSpareLocked(l)
	if l.probed {
		flags |= flagEchoes
	}
	if l.watch.quiet > deadAfter && !c.unheard.Load() {
		flags |= flagUnprompted
	}
	c.signal(kindPing, 0, flags)
}

// dismissed takes a trunk down because its exit said goodbye on c.
func (d *Dialer) dismissed(c *channel) {
	d.mu.Lock()
	defer d.mu.Unlock()
	if l := d.indexes[c.index]; l.channel() == c {
		d.rotateLocked(l, nil)
		l.watch = watch{wanted: true}
		l.reported = l.up.Swap(false) || l.reported // its end is told even if it lasted under a tick
	}
}

// find returns the channel that has an index, or nil.
func (d *Dialer) find(index uint32) *channel {
	d.mu.RLock()
	defer d.mu.RUnlock()
	if l := d.indexes[index]; l != nil {
		for _, c := range [...]*channel{l.current.Load(), l.previous} {
			if c != nil && c.index == index {
				return c
			}
		}
	}
	return nil
}
