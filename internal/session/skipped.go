package session

import (
	"time"

	"larchway.example/larchway/internal/session/rate"
)

// A tls carrier's relay may skip what the link loses of the client's packets, so that the client's kernel never slows
// down. The client's end of that path is then paced and repaired as a quic one is. The exit's packets still
// come by an ordinary TCP, so answers can be late as before. See journal/skipping-holes.md.

// Skipped are the traits of such a path.
var Skipped = Traits{Resends: true, Loses: true}

// SetSkipped tells a client whether the relay of an [Ordered] path skips its losses from now on.
func (s *Session) SetSkipped(now Time, id PathID, skipped bool) {
	p := s.path(id)
	if p == nil || p.closed || !p.Resends || p.Loses == skipped {
		return
	}
	s.now = now
	p.Traits = Ordered
	if skipped {
		p.Traits = Skipped
	}
	p.sender = laterSender{sender: p.Traits.sender(), since: now}
	p.delay = rate.NewDelay(p.delay.Least()) // it held the kernel's stalls
	p.pipe.bulkTo, p.pipe.laggingTo = 0, 0
}

// BlockPath keeps payload off a [Skipped] path, or lets it on again. Its kernel's window may be
// small from before the skipping began, and grows only while it is full.
func (s *Session) BlockPath(id PathID, blocked bool) {
	if p := s.path(id); p != nil {
		p.blocked = blocked
	}
}

// unblocked fills list with those of the paths that take payload. If none does, it returns them all.
func unblocked(paths, list []*path) []*path {
	if len(paths) == 0 || !paths[0].Loses {
		return paths
	}
	return preferred(paths, list, func(p *path) bool { return !p.blocked })
}

// A laterSender has taken a path over. It is told nothing of earlier packets, whose stamps are another's.
type laterSender struct {
	sender
	since Time
}

// stamped reports whether e has a stamp of p's present sender.
func (p *path) stamped(e *sentPacket) bool {
	later, ok := p.sender.(laterSender)
	return !ok || e.At > later.since
}

func (l laterSender) missed(s *Session, p *path, e *sentPacket) {
	if p.stamped(e) {
		l.sender.missed(s, p, e)
	}
}

func (l laterSender) arrived(s *Session, p *path, e *sentPacket) {
	if p.stamped(e) {
		l.sender.arrived(s, p, e)
	}
}

func (l laterSender) settled(s *Session, p *path, e *sentPacket) {
	if p.stamped(e) {
		l.sender.settled(s, p, e)
	}
}

// answerWait returns what an answer on p itself may take beyond a receipt, which any path can bring.
func (p *path) answerWait() time.Duration {
	if !p.Loses {
		return 0
	}
	return pipeQuiet + 2*p.delay.Least()
}
