package tunbox

import (
	"bytes"
	"slices"
	"sync"
	"time"

	"larchway.example/larchway/internal/lab/middlebox"
)

const (
	// maxWaiting bounds the segments that one direction of a connection may have behind holes. More are dropped.
	maxWaiting = 4096
	// Connections that the middlebox has forgotten are looked for whenever this many more have begun.
	sweepEvery = 256
)

// A segment is a TCP packet that has got through the link.
type segment struct {
	from, to uint32 // its sequence numbers; to is the one after its last
	at       time.Time
	ip       []byte
}

// A stream is one direction of a connection, as a box after the link's loss sees it.
type stream struct {
	open    bool
	first   uint32    // the SYN's number
	next    uint32    // every byte before this has passed
	waiting []segment // those beyond a hole, in order of from
}

func before(a, b uint32) bool { return int32(a-b) < 0 }

// take adds a segment, and returns those that now have no hole before them.
// It reports false if the segment has to wait and there is no room.
func (s *stream) take(seg segment) (ready []segment, ok bool) {
	if before(s.next, seg.from) {
		if len(s.waiting) >= maxWaiting {
			return nil, false
		}
		seg.ip = bytes.Clone(seg.ip)
		i, _ := slices.BinarySearchFunc(s.waiting, seg.from, func(w segment, from uint32) int { return int(int32(w.from - from)) })
		s.waiting = slices.Insert(s.waiting, i, seg)
		return nil, true
	}
	ready = append(ready, seg)
	s.advance(seg.to)
	for len(s.waiting) > 0 && !before(s.next, s.waiting[0].from) {
		freed := s.waiting[0]
		s.waiting = s.waiting[1:]
		if freed.at.Before(seg.at) {
			freed.at = seg.at
		}
		ready = append(ready, freed)
		s.advance(freed.to)
	}
	return ready, true
}

func (s *stream) advance(to uint32) {
	if before(s.next, to) {
		s.next = to
	}
}

// A connection is both streams of a flow.
type connection struct {
	streams [2]stream // by Dir
	taps    taps
}

// streams are the TCP boxes that follow each connection's bytes: the one that
// reassembles, the strict check and the watch. They are safe for concurrent use.
type streams struct {
	tracks  func(middlebox.FlowKey) bool
	watched func(key middlebox.FlowKey, report string)

	mu    sync.Mutex
	flows map[middlebox.FlowKey]*connection
	begun int
}

// pass takes a TCP packet that would arrive at a time, and returns what goes on to its receiver.
func (b *streams) pass(p *packet, key middlebox.FlowKey, dir middlebox.Dir, at time.Time, boxes middlebox.TCPBoxes) []segment {
	b.mu.Lock()
	defer b.mu.Unlock()
	flow := b.flow(key)
	own, other := &flow.streams[dir], &flow.streams[1-dir]
	seg := segment{from: p.seq, to: p.nextSeq(), at: at, ip: p.ip}
	if boxes.Check == middlebox.Watch {
		b.watch(&flow.taps, p, key, dir)
		if !boxes.Reassemble {
			return []segment{seg}
		}
	}
	if p.flags&flagSYN != 0 && (!own.open || own.first != p.seq) {
		*own = stream{open: true, first: p.seq, next: p.seq}
	}
	acksUnseen := p.flags&flagACK != 0 && other.open && before(other.next, p.ack())
	if boxes.Check == middlebox.Strict && acksUnseen {
		return nil
	}
	if !own.open || seg.from == seg.to {
		return []segment{seg}
	}
	ready, ok := own.take(seg)
	if ok && !boxes.Reassemble {
		return []segment{seg}
	}
	return ready
}

func (b *streams) watch(t *taps, p *packet, key middlebox.FlowKey, dir middlebox.Dir) {
	switch {
	case dir == middlebox.Down && p.flags&flagACK != 0:
		t.acknowledged(p.ack())
	case dir == middlebox.Up && p.seq != p.nextSeq():
		if report := t.sent(segment{from: p.seq, to: p.nextSeq()}); report != "" {
			b.watched(key, report)
		}
	}
}

func (b *streams) flow(key middlebox.FlowKey) *connection {
	if flow := b.flows[key]; flow != nil {
		return flow
	}
	b.begun++
	if b.begun%sweepEvery == 0 {
		for old := range b.flows {
			if !b.tracks(old) {
				delete(b.flows, old)
			}
		}
	}
	b.flows[key] = new(connection)
	return b.flows[key]
}
