package session

import (
	"bytes"
	"errors"
	"slices"
	"time"

	"larchway.example/larchway/internal/session/wire"
)

// NoteKind names a small value that one driver tells the other. Kinds 0 to 62
// are the drivers' to define.
type NoteKind uint8

// allFreezeNote is the core's own: one byte, of the bits below.
const allFreezeNote NoteKind = 63

const (
	allFreezeBit = 1 << iota // every carrier freezes
	saveDataBit              // the client's heartbeat stops with its traffic
)

// longestYield is time for a few lost notes to be sent again.
const longestYield = 1200 * time.Millisecond

var errBadNote = errors.New("note of an unknown kind or size")

type note struct {
	kind     NoteKind
	value    []byte // ours, until it is replaced
	signal   signal
	received uint64 // the version of the peer's
}

func (s *Session) note(kind NoteKind) *note {
	for _, n := range s.notes {
		if n.kind == kind {
			return n
		}
	}
	n := &note{kind: kind}
	n.signal = signal{kind: noteSignal, note: n}
	s.notes = append(s.notes, n)
	return n
}

// SetNote sends p, of at most MaxNote bytes, until it arrives or is replaced.
// Notes do not keep a session from being idle.
func (s *Session) SetNote(now Time, kind NoteKind, p []byte) {
	if len(p) > MaxNote {
		panic("session: note too long")
	}
	s.now = now
	n := s.note(kind)
	n.value = bytes.Clone(p)
	s.raise(&n.signal)
}

// NoteDelivered reports whether the newest note of that kind has reached the peer.
func (s *Session) NoteDelivered(kind NoteKind) bool {
	g := &s.note(kind).signal
	return g.version > 0 && g.settled()
}

// YieldToNotes keeps streams and datagrams back, for a moment at most, so that the
// exit's notes have the carrier to themselves. An exit goes on once they have arrived.
func (s *Session) YieldToNotes(now Time, on bool) {
	s.yieldTo = 0
	if on {
		s.yieldTo = now + longestYield
	}
}

func (s *Session) yielding() bool {
	unsettled := func(n *note) bool { return !n.signal.settled() }
	return s.now < s.yieldTo && (s.config.Role == Client || slices.ContainsFunc(s.notes, unsettled)) && !s.due(s.yieldTo)
}

// SetAllFreeze tells both ends that every carrier freezes after a few kilobytes,
// so that they spend none on repair or filler.
func (s *Session) SetAllFreeze(on bool) {
	if on == s.allFreeze {
		return
	}
	s.allFreeze = on
	s.sendAllFreeze()
}

// SaveData has the client send only an idle session's heartbeats, and the exit expect
// no more. Neither then spends repair on a trickle.
func (s *Session) SaveData() {
	if !s.saving {
		s.saving = true
		s.sendAllFreeze()
	}
}

func (s *Session) sendAllFreeze() {
	value := []byte{0}
	if s.allFreeze {
		value[0] |= allFreezeBit
	}
	if s.saving {
		value[0] |= saveDataBit
	}
	s.SetNote(s.now, allFreezeNote, value)
}

func (s *Session) handleNote(f wire.Note) error {
	if f.Kind > uint64(allFreezeNote) || len(f.Bytes) > MaxNote {
		return errBadNote
	}
	n := s.note(NoteKind(f.Kind))
	if f.Version <= n.received {
		return nil
	}
	n.received = f.Version
	if n.kind == allFreezeNote {
		s.allFreeze, s.saving = len(f.Bytes) > 0 && f.Bytes[0]&allFreezeBit != 0, len(f.Bytes) > 0 && f.Bytes[0]&saveDataBit != 0
	} else {
		s.events.Push(Event{Kind: NoteReceived, Note: n.kind, Data: bytes.Clone(f.Bytes)})
	}
	return nil
}
