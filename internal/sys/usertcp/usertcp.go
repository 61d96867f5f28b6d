// Package usertcp goes on with an established TCP connection in user space.
//
// The kernel's TCP has two traits that cost seconds on a lossy link. It holds
// back every byte behind a lost segment, and after a timeout it sends one
// segment at a time. A [Conn] hands over bytes as they arrive, with their
// offset, and sends at the rate that its owner sets. To the peer and to the
// path it is still TCP: every byte is resent until it is acknowledged, and
// none is acknowledged that did not arrive, unless the owner asks for that ([Conn.Skip]).
//
// Taking a connection from the kernel needs privilege. That lives in a helper
// process ([Serve]), which hands out the segments of one connection to whoever
// owns its socket ([Adopt]), and parses nothing that comes from the network.
//
// journal/tcp-in-user-space.md has the alternatives, and what a censor can see.
package usertcp

import (
	"errors"
	"net/netip"
	"time"

	"larchway.example/larchway/internal/sys/sockerr"
)

// never is the time of a timer that is not set.
const never = time.Duration(1<<63 - 1)

// giveUpAfter is how long the peer may leave our bytes unanswered. It outlasts
// the longest outage that a session does, as the kernel's limit on a carrier does.
const giveUpAfter = 330 * time.Second

// state is what the kernel knew of a connection. SendNext is the first byte of its backlog.
type state struct {
	Local, Remote      netip.AddrPort
	SendNext, RecvNext uint32 // sequence numbers
	SendWindow         uint32 // bytes
	RecvWindow         uint32
	SendScale          uint8
	RecvScale          uint8
	Timestamps         bool
	Timestamp          uint32 // milliseconds
	MSS                int    // less the timestamp option
	RTT, MinRTT        time.Duration
	Backlog, Unsent    int // bytes that were not acknowledged, and how many of those were not sent
}

// Info is a snapshot of the sending side. Counts run from the adoption.
type Info struct {
	RTT             time.Duration // the least since the last snapshot, or of late
	MinRTT          time.Duration
	MSS             int
	Segments, Bytes int    // that are not known to have arrived
	Delivered, Lost uint32 // segments
	Unsent          int    // bytes
}

// A machine is one end of a connection, without I/O or clock. Offsets count
// from the adoption, and the FIN takes up one.
type machine struct {
	state
	sender
	receiver
	release releases
	undo    undoer
	skip    skipper
	losses  lossMeter
	recent  uint32 // the peer's timestamp, to be echoed
	echoed  uint32 // the latest of ours that has come back
	heard   bool   // nothing is sent before, since there is no timestamp to echo
	heardAt time.Duration
	err     error
}

func newMachine(s state, window int) *machine {
	return &machine{state: s, echoed: s.Timestamp, sender: newSender(s), receiver: newReceiver(s, window)}
}

// unwrap returns the offset nearest to near that a sequence number can stand for.
func unwrap(seq, base uint32, near int64) int64 {
	return near + int64(int32(seq-base-uint32(near)))
}

// handle takes a segment, and passes on each byte that it has not seen before.
func (m *machine) handle(now time.Duration, s *segment, deliver func(offset int64, data []byte)) {
	offset, ack := unwrap(s.seq, m.RecvNext, m.expected), unwrap(s.ack, m.SendNext, m.acked)
	switch {
	case s.reset && offset == m.expected:
		m.err = sockerr.ConnReset
		return
	case s.reset && (offset < m.expected || offset > m.edge):
		return
	case s.reset, s.syn, offset > m.edge, offset < m.expected-maxWindow, ack > m.next, ack < m.acked-maxWindow:
		m.challenge(now) // RFC 5961. The sender of a SYN answers with a reset, which frees our ports for it.
		return
	case m.isTest(offset, s):
		m.ackAt = now
		return
	}
	if echo := m.echoFor(offset, s); !m.heard || offset <= m.lastAck && int32(echo-m.recent) > 0 {
		m.recent = echo
	}
	m.heard, m.heardAt = true, now
	if age := int32(m.clock(now) - s.echo); m.Timestamps && int32(s.echo-m.echoed) > 0 && age >= 0 {
		m.echoed, m.echoedAt = s.echo, now-time.Duration(age)*time.Millisecond
		if ack > m.acked && !m.unsacked.suspected() { // RFC 7323, section 4.1
			m.sample(now, time.Duration(age)*time.Millisecond)
		}
	}
	m.keepLastAcknowledged(ack)
	edge := m.edgeOfPeer
	m.acknowledged(now, ack, s)
	m.noteAck(now, s, m.edgeOfPeer > edge)
	if m.release.reassembled() && !m.unsacked.found() {
		m.unsacked.refuted, m.unsacked.unreported = false, sureHoles
	}
	if offset+int64(len(s.data)) > m.expected && len(s.data) > 0 {
		m.watchRelease(now, offset, s)
	} else if len(s.data) == 0 {
		m.guessHeld(now, offset, s)
	}
	m.takeSkipped(now, offset, s.data, deliver)
	m.arrived(now, offset, s, deliver)
	m.skipHoles(now, offset, s)
}

// poll fills s with the next segment to send, and reports false if none is due.
func (m *machine) poll(now time.Duration, s *segment) bool {
	if m.next > m.acked && now-max(m.heardAt, m.busySince) > giveUpAfter {
		m.err = errors.Join(m.err, sockerr.TimedOut)
	}
	if !m.heard || m.err != nil {
		return false
	}
	if m.nextTest(now, s) {
		return true
	}
	offset, data, fin, ok := m.nextSegment(now, m.heardAt)
	if !ok && now < m.ackDue() {
		return false
	} else if !ok {
		offset = m.next
	}
	if len(data) > 0 && len(m.accounts) > 0 {
		m.noteSent(now, run{offset, offset + int64(len(data))})
	}
	m.fill(now, s, offset)
	s.data, s.fin, s.push = data, fin, len(data) > 0 && (len(data) < m.fit() || offset+int64(len(data)) == m.written())
	if now < m.release.holdTo {
		m.repeatAck(s)
	} else {
		m.addAck(s, max(m.fit()-len(data), 0))
		m.addGuess(now, s, m.fit()-len(data))
	}
	return true
}

func (m *machine) clock(now time.Duration) uint32 { return m.Timestamp + uint32(now.Milliseconds()) }

func (m *machine) fill(now time.Duration, s *segment, offset int64) {
	*s = segment{
		seq: m.SendNext + uint32(offset), ack: m.RecvNext + uint32(m.expected), sacks: s.sacks[:0],
		timestamp: m.clock(m.stampOf(now, offset)), echo: m.recent,
	}
}

// deadline returns when poll may next have something. It is valid once poll has said no.
func (m *machine) deadline() time.Duration {
	if !m.heard || m.err != nil {
		return never
	}
	return min(m.ackDue(), m.sendAt)
}

func (m *machine) ackDue() time.Duration { return max(m.ackAt, m.release.holdTo) }
