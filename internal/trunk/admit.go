package trunk

import (
	"bytes"
	"maps"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// maxSpares bounds one relay's channels, apart from the one in use.
	maxSpares = 8

	// How many seconds an exit keeps a channel on which it hears nothing. The
	// first outlasts the gap between a relay's Hellos, and the second several
	// keep-alives.
	spareSeconds   = 10
	currentSeconds = 30
	// goneSeconds is longer than a relay leaves the channel that it uses silent.
	goneSeconds = 7
	// A sweep that is lateSweep late shows a process that cannot answer pings in time either.
	lateSweep = helloAfter * tick / 2
	// With over isolationOdds trunks failing for each that works, other relays are not worth a client's dials.
	isolationOdds = 8
	// So many failing trunks may be all that some client has.
	partitionSize = 2
)

// accepted is the exit's end of a channel.
type accepted struct {
	*channel
	trial
	serial uint64 // orders the channels by creation
	// confirmed is set by the first sealed datagram. That proves the Hello
	// fresh and its source address real, since its sender saw the Welcome.
	confirmed atomic.Bool
	forwarded atomic.Bool   // a client's packet, since the last sweep
	flags     atomic.Uint32 // of its last ping; each sweep clears flagUnprompted

	// Only admit's goroutine uses these.
	hello, welcome []byte
	silence        int    // in seconds
	served         int    // seconds as the one in use
	swept          uint64 // sealed, at the last sweep
	greeted        bool   // since then
	told           bool   // at that sweep, that it was unheard
	doubted        int    // how often since then; see doubt.go
	wasDoubted     bool   // in the second before
}

// admit does the handshakes and expires channels. It is one goroutine, so a
// flood of Hellos takes at most one core and never holds up a reader.
func (l *Listener) admit() {
	ticker := time.NewTicker(time.Second)
	defer ticker.Stop()
	for {
		select {
		case <-l.hellos.relays.Ready():
			l.answerNext(l.hellos.relays)
		case <-l.hellos.strangers.Ready():
			l.answerNext(l.hellos.strangers)
		case job := <-l.jobs:
			job()
		case due := <-ticker.C:
			l.lateFor = max(l.lateFor-1, 0)
			if time.Since(due) > lateSweep {
				l.lateFor = goneSeconds
			}
			l.sweep()
		case <-l.done:
			return
		}
	}
}

// welcome returns the Welcome, if h needs one, and whether h is in order. Only this goroutine
// changes l.channels, so it reads them without the lock.
func (l *Listener) welcome(h *hello) (_ []byte, ok bool) {
	for _, c := range l.channels {
		if c.addr == h.from && bytes.Equal(c.hello, h.data) {
			c.greeted = true
			if !c.confirmed.Load() {
				c.silence = 0 // so that this Welcome does not outlive its channel
			}
			return c.welcome, true
		}
		if h.doubts(c) {
			c.doubted++
			c.pong()
			return nil, true
		}
	}
	welcome, ch, err := answer(l.cfg.Identity, freeIndex(l.channels), h.data)
	if err != nil || l.cfg.Retired(ch.peer) {
		return nil, false
	}
	ch.conn, ch.addr = h.conn, h.from
	if l.hasConflictingID(ch) {
		return nil, false
	}

	l.mu.Lock()
	defer l.mu.Unlock()
	l.makeRoomLocked(ch.peer)
	l.serial++
	c := &accepted{channel: ch, serial: l.serial, hello: h.data, welcome: welcome, greeted: true}
	if old := (*l.current.Load())[c.peer]; old != nil && old.addr == c.addr { // new keys do not mend a path
		c.unfit.Store(old.unfit.Load())
	}
	l.channels[ch.index] = c
	return welcome, true
}

// makeRoomLocked drops a relay's oldest spare channel if it has too many. The
// one in use is never at stake, whatever is replayed.
func (l *Listener) makeRoomLocked(relay uint16) {
	var oldest *accepted
	spares, current := 0, (*l.current.Load())[relay]
	for _, c := range l.channels {
		if c.peer == relay && c != current {
			spares++
			if oldest == nil || c.serial < oldest.serial {
				oldest = c
			}
		}
	}
	if spares >= maxSpares {
		delete(l.channels, oldest.index)
	}
}

// confirm starts sending on c, unless a newer channel got there first.
func (l *Listener) confirm(c *accepted) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if l.channels[c.index] != c || c.confirmed.Swap(true) {
		return
	}
	l.counts.handshakes.Add(1)
	if old := (*l.current.Load())[c.peer]; old == nil || old.serial < c.serial {
		l.useLocked(c)
	}
}

func (l *Listener) useLocked(c *accepted) {
	current := maps.Clone(*l.current.Load())
	current[c.peer] = c
	l.current.Store(&current)
}

// fallBack returns to c, which is still heard, if a newer channel has gone
// silent. That one was another process's, run from the same node file. The
// relay that is left has its pings answered, so it would not say Hello again.
func (l *Listener) fallBack(c *accepted) {
	l.mu.Lock()
	defer l.mu.Unlock()
	if newer := (*l.current.Load())[c.peer]; newer == nil || newer.silence > goneSeconds || l.outranks(c, newer) {
		l.useLocked(c)
	}
}

// outranks reports whether c is from the relay's own machine and current from one that it has
// replaced. A relay that has only just moved is heard from both, and its record may be late.
func (l *Listener) outranks(c, current *accepted) bool {
	surer := c.flags.Load()&flagSure != 0 && current.flags.Load()&flagUnsure != 0
	return current.served >= 2 && !l.isHome(current.channel) && (l.isHome(c.channel) || surer)
}

// isHome reports whether c is from the address in its relay's record.
func (l *Listener) isHome(c *channel) bool {
	return l.cfg.Home != nil && c.addr.Addr().Unmap() == l.cfg.Home(c.peer)
}

// hasConflictingID reports whether c is from another node that was given the id of a relay which is heard
// from its own machine. Its clients' answers would go to that relay, so it is better off with no trunk.
func (l *Listener) hasConflictingID(c *channel) bool {
	own := (*l.current.Load())[c.peer]
	return own != nil && own.key != c.key && own.silence <= goneSeconds && l.isHome(own.channel) && !l.isHome(c)
}

// sweep drops the channels that are silent, or belong to retired relays or to relays with conflicting ids.
func (l *Listener) sweep() {
	failing := map[uint16]bool{} // by relay
	defer l.reviewIsolation(failing)
	unfit := 0
	for _, c := range l.channels {
		if c.missesPongs() || c.greeted && !c.confirmed.Load() {
			failing[c.peer] = true // it does not get the answers to its Hellos
		}
		c.greeted = false
		c.silence++
		if c.heard.Swap(false) {
			c.silence = 0
			l.fallBack(c)
		}
		limit := spareSeconds
		if (*l.current.Load())[c.peer] == c {
			limit = currentSeconds
			c.served++
			if l.probe(c) {
				failing[c.peer] = true
				unfit++
			}
			if l.tellUnheard(c) {
				failing[c.peer] = true
			}
		}
		if c.silence > limit || l.cfg.Retired(c.peer) || l.hasConflictingID(c.channel) {
			l.drop(c)
		}
	}
	l.unfit, l.wasUnfit = unfit, l.unfit
}

// tellUnheard is for a path that has failed towards the exit only. The relay would
// go on taking the exit's packets for answers, and its clients would think the
// exit slow. One that is behind says nothing, since it may really be.
func (l *Listener) tellUnheard(c *accepted) (told bool) {
	if told = c.silence > 0 && (c.sealed() > c.swept || c.told) && !l.behind(); told {
		c.signal(kindUnheard, 0)
	}
	c.told = told
	c.swept = c.sealed()
	return told
}

// behind reports whether the exit is short of CPU, and so may itself be why trunks seem to fail.
func (l *Listener) behind() bool {
	return l.lateFor > 0 || l.cfg.Loop != nil && l.cfg.Loop.Strain() > 0
}

// reviewIsolation takes a trunk for working until it is seen to fail. An idle one would
// show that late, so when several fail, or those in use, each of the others is made to ping.
// A second with nothing on any trunk changes nothing.
func (l *Listener) reviewIsolation(failing map[uint16]bool) {
	var idle []*accepted
	var working []uint16
	busy, heard := 0, false
	for relay, c := range *l.current.Load() {
		unprompted := c.flags.And(^uint32(flagUnprompted))&flagUnprompted != 0
		if heard = heard || c.silence == 0; c.silence == 0 && !failing[relay] && !unprompted {
			working = append(working, relay)
		}
		switch forwarded := c.forwarded.Swap(false); {
		case failing[relay]:
		case forwarded:
			busy++
		default:
			idle = append(idle, c)
		}
	}
	calledRoll, doubted := l.callsRoll, l.cfg.Doubted != nil && l.cfg.Doubted()
	l.callsRoll = (doubted || len(failing) > isolationOdds*busy || len(failing) >= partitionSize) && !l.behind()
	if l.callsRoll {
		for _, c := range idle {
			c.signal(kindUnheard, 0)
		}
	}
	slices.Sort(working)
	if !calledRoll || !l.callsRoll || len(failing) == 0 {
		working = nil
	}
	l.ways.Store(&working)
	if heard || len(failing) > 0 {
		l.isolated.Store(len(failing) > isolationOdds*(busy+len(idle)) && !l.behind())
	}
	if heard && !l.isolated.Load() {
		l.unheard.Store(0)
	} else {
		l.unheard.Add(1)
	}
}

// Isolated reports whether nearly all the trunks in use are seen to fail, either way.
func (l *Listener) Isolated() bool { return l.isolated.Load() }

// Ways returns, while some trunks fail, the relays whose trunks have just been seen to work.
// They are in order, and the caller must not modify them.
func (l *Listener) Ways() []uint16 { return *l.ways.Load() }

// Unreached reports whether no trunk has worked for longer than a relay leaves an idle one silent.
func (l *Listener) Unreached() bool { return l.unheard.Load() > goneSeconds }

func (l *Listener) drop(c *accepted) {
	l.mu.Lock()
	defer l.mu.Unlock()
	delete(l.channels, c.index)
	if (*l.current.Load())[c.peer] == c {
		current := maps.Clone(*l.current.Load())
		delete(current, c.peer)
		l.current.Store(&current)
	}
}
