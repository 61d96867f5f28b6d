package trunk

import (
	"cmp"
	"maps"
	"math/rand/v2"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/base/pump"
	"larchway.example/larchway/internal/base/seal"
	"larchway.example/larchway/internal/sys/udpio"
)

// A Channel is one end of a trunk, on its way to the process that has taken over
// the sockets. The other end notices nothing.
type Channel struct {
	Peer        uint16         `json:"peer"`
	Key         [32]byte       `json:"key"` // the peer's
	Local       netip.AddrPort `json:"local"`
	Addr        netip.AddrPort `json:"addr"`
	Index       uint32         `json:"index"`
	RemoteIndex uint32         `json:"remote_index"`
	Out         seal.State     `json:"out"`
	In          seal.State     `json:"in"`
	// Current marks the one that is sent on. At a relay, Up says that it is answered.
	Current bool `json:"current"`
	Up      bool `json:"up"`
}

// yield ends sending on c, so that no number is used twice.
func (c *channel) yield(current bool) Channel {
	c.sealMu.Lock()
	defer c.sealMu.Unlock()
	c.openMu.Lock()
	defer c.openMu.Unlock()
	c.yielded = true
	return Channel{
		Peer: c.peer, Key: c.key, Local: c.conn.LocalAddr(), Addr: c.addr, Index: c.index, RemoteIndex: c.remoteIndex,
		Out: c.sealer.State(c.number), In: c.opener.State(), Current: current,
	}
}

func (c Channel) on(conn *udpio.Conn) *channel {
	return &channel{
		peer: c.Peer, key: c.Key, conn: conn, addr: c.Addr, index: c.Index, remoteIndex: c.RemoteIndex,
		pump: pump.New[lane](pumpQueue), sealer: seal.NewSealer(c.Out.Secret), number: c.Out.Next, opener: c.In.Opener(),
	}
}

// inAdmit runs f in the goroutine that owns the table of channels, with the lock held.
func (l *Listener) inAdmit(f func()) {
	done := make(chan struct{})
	select {
	case l.jobs <- func() {
		defer close(done)
		l.mu.Lock()
		defer l.mu.Unlock()
		f()
	}:
		<-done
	case <-l.done:
	}
}

// Yield gives up every channel, oldest first. The sockets must no longer be read.
func (l *Listener) Yield() (channels []Channel) {
	l.inAdmit(func() {
		l.hellos.discard()
		current := *l.current.Swap(&map[uint16]*accepted{})
		for _, c := range slices.SortedFunc(maps.Values(l.channels), func(a, b *accepted) int { return cmp.Compare(a.serial, b.serial) }) {
			channels = append(channels, c.yield(current[c.peer] == c))
		}
		clear(l.channels)
	})
	return channels
}

// Inherit takes up what another Listener yielded, before the sockets are read.
func (l *Listener) Inherit(channels []Channel) {
	l.inAdmit(func() {
		for i, state := range channels {
			l.serial++
			c := &accepted{channel: state.on(l.conns[i%len(l.conns)]), serial: l.serial}
			l.channels[c.index] = c
			if state.Current {
				c.confirmed.Store(true)
				l.useLocked(c)
			}
		}
	})
}

// Yield gives up every channel. The sockets must no longer be read, and SetExits
// must not be called again.
func (d *Dialer) Yield() (channels []Channel) {
	d.gathered.send()
	d.mu.Lock()
	defer d.mu.Unlock()
	for _, l := range *d.links.Swap(&map[uint16]*link{}) {
		for _, c := range []*channel{l.previous, l.current.Load()} {
			if c != nil {
				state := c.yield(c != l.previous)
				state.Key, state.Up = l.exit.Key, l.up.Load()
				channels = append(channels, state)
			}
		}
	}
	clear(d.indexes)
	return channels
}

// Inherit takes up what another Dialer yielded, before the first SetExits. A
// channel whose socket was not inherited is left to a new handshake.
func (d *Dialer) Inherit(channels []Channel) {
	d.mu.Lock()
	defer d.mu.Unlock()
	links := map[uint16]*link{}
	for _, state := range channels {
		conn, err := d.socketLocked(d.sourceFor(state.Addr.Addr()))
		if err != nil || conn.LocalAddr() != state.Local {
			continue
		}
		l := cmp.Or(links[state.Peer], &link{exit: Exit{state.Peer, state.Addr, state.Key}, conn: conn})
		links[state.Peer], d.indexes[state.Index] = l, l
		if !state.Current {
			l.previous = state.on(conn)
			continue
		}
		l.current.Store(state.on(conn))
		l.watch.established(rand.IntN(rekeyAfter / 2))
		if !state.Up {
			l.watch.waiting = deadAfter + 1
		}
		l.up.Store(state.Up)
		l.reported = state.Up
	}
	d.links.Store(&links)
}
