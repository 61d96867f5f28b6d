package tls

import (
	"larchway.example/larchway/internal/base/steer"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/join"
	"larchway.example/larchway/internal/sys/usertcp"
)

// A relay takes each direct carrier from the kernel at once, and reports to the exits what becomes of their packets.
// An exit that then paces them itself says so with each, and the governor stands aside. See package steer.

// A reporter is a relay's end of that.
type reporter struct {
	report func(carrier.Message) // nil at a client
	// These are the writer's.
	steered        bool // the latest of an exit's packets was
	toldOutOfOrder bool
	reportsTwice   bool
}

// labelOf describes a message of so many bytes. Its owner is the exit, and the first byte of the join's packets.
func labelOf(m carrier.Message, size int) usertcp.Label {
	number, ok := join.PeekNumber(m.Payload)
	if m.Type != carrier.Data || !ok {
		return usertcp.Label{Size: size}
	}
	return usertcp.Label{Size: size, Owner: uint32(m.Exit)<<8 | uint32(m.Payload[0]), Number: number, Care: m.Care}
}

// begin has a relay's new stream leave the kernel while it awaits its client's first message, which delays nothing.
func (s *stream) begin(report func(carrier.Message)) {
	s.report = report
	if s.socket.adoptions == nil {
		return
	}
	s.writing = true
	go func() {
		s.leaveKernel()
		s.write()
	}()
}

// leaveKernel moves the connection to user space, if it can.
func (s *stream) leaveKernel() {
	if !s.socket.leaveKernel() {
		return
	}
	s.governor.moved(clock())
	s.observe(clock())
	if s.report != nil {
		s.socket.own.Load().Watch(func(owner uint32, report []byte) {
			s.report(carrier.Message{Type: carrier.Report, Exit: uint16(owner >> 8), Payload: append([]byte{byte(owner)}, report...)})
		})
	}
}

// reviewKernel follows a write, since the helper needs to see an answer. A client's
// connection leaves the kernel only on a lossy link, and only there is the peer told.
func (s *stream) reviewKernel(lossy bool) {
	if lossy || s.report != nil {
		s.leaveKernel()
	}
	own := s.socket.own.Load()
	// A phone's kernel would answer reports of duplicates by waiting longer for each lost segment.
	peerIsKernel := s.report != nil && !s.peerOutOfOrder.Load()
	if own != nil && !peerIsKernel && !s.reportsTwice {
		s.reportsTwice = true
		own.ReportDuplicates()
	}
	if lossy && !s.toldOutOfOrder && own != nil {
		s.toldOutOfOrder = true
		_ = s.tell(outOfOrder) // the next write fails too
	}
}

// steers reports whether b is to leave at once. The relay's own messages follow the exits' last packet in that.
func (s *stream) steers(b *bundle) bool {
	for _, l := range b.labels {
		if l.Owner != 0 {
			s.steered = l.Care != steer.Governed
		}
	}
	return s.steered && s.socket.own.Load() != nil
}

// label passes on the labels of the messages that are about to be written, and returns the others.
func (s *stream) label(labels []usertcp.Label, messages []byte) (rest []usertcp.Label) {
	n := 0
	for ; len(messages) > 0 && n < len(labels); n++ {
		messages = messages[wholeMessages(messages, 0):]
	}
	if own := s.socket.own.Load(); own != nil && n > 0 {
		own.Label(labels[:n])
	}
	return labels[n:]
}
