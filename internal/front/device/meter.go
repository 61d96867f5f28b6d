package device

import (
	"encoding/binary"
	"math"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const (
	// Linux gives up on a closed socket whose window stays shut for about 200 s,
	// and drops what it holds. So a shut window is opened by a little now and then.
	trickleEvery = 20 * time.Second
	trickleBytes = 64

	// The stack holds a segment in about a kilobyte, however short it is. After
	// shortRun segments under shortSegment, their bytes are packed together.
	shortSegment, shortRun = 1 << 10, 32

	// The stack acts on a reset in its own time, and refuses a SYN that it has queued behind one.
	resetSettles = 50 * time.Millisecond

	never = math.MaxInt64
)

// A meter sits between the stack and the device, and follows one TCP connection.
// It supplies what the stack does not reveal: how much the application has
// acknowledged, and whether it sent a FIN.
//
// It also sets the receive window. The stack's own is in bytes while its limit is
// in memory, so it invites short segments and then drops them without a word. Here
// the stack has room to spare, and the window counts the bytes that are not yet read.
//
// Offsets count from the byte after the SYN, and a FIN takes one.
type meter struct {
	link *link
	pair socketPair

	itsScale   int // of the application's window
	scaleKnown bool

	mu         sync.Mutex
	open       bool   // the SYN-ACK has passed
	answered   bool   // and the application has acknowledged it
	ours, its  uint32 // the sequence numbers of offset zero
	scale      int    // of our window
	timestamps []byte // the option of the stack's last segment, if it had one

	// Towards the application. acked <= sent, and nothing past stopAt leaves.
	acked, sent, finSent, stopAt int64
	// itsEdge is that of the application's window, or never if that is not known. widened, if set, is called once when it next grows.
	itsEdge int64
	widened func()

	// From the application.
	arrived    int64 // with no hole before it
	finArrived int64
	confirmed  int64 // by the stack
	read       int64
	window     int64
	edge       int64 // of the window, as last announced
	invited    int64 // the least that edge will be, whatever is read
	stackEdge  int64
	announcing bool
	trickle    *time.Timer // not nil while the window is shut
	short      int
	pack       func()
	resetAt    time.Time
	resetAck   int64 // how much one of its resets said that it got, or never
}

func newMeter(link *link, pair socketPair) *meter {
	return &meter{link: link, pair: pair, finSent: never, stopAt: never, itsEdge: never, finArrived: never, resetAck: never, window: smallBuffer / 2}
}

// offsetNear returns the offset of a sequence number, given one within 2 GB of it.
func offsetNear(near int64, zero, seq uint32) int64 {
	return near + int64(int32(seq-zero-uint32(near)))
}

// inbound notes a segment from the application, and may edit it.
func (m *meter) inbound(segment header.TCP) {
	m.mu.Lock()
	defer m.mu.Unlock()
	flags := segment.Flags()
	if flags.Contains(header.TCPFlagRst) {
		m.noteResetLocked(segment)
	}
	if !m.open || flags&(header.TCPFlagSyn|header.TCPFlagRst|header.TCPFlagAck) != header.TCPFlagAck {
		return
	}
	if ack := offsetNear(m.acked, m.ours, segment.AckNumber()); ack <= m.sent {
		m.noteWindowLocked(ack, segment.WindowSize())
		m.acked, m.answered = max(m.acked, ack), m.answered || ack >= 0
		m.keepWindow(segment, m.sent-ack)
	}
	start, size := offsetNear(m.arrived, m.its, segment.SequenceNumber()), int64(len(segment.Payload()))
	if start <= m.arrived {
		m.arrived = max(m.arrived, start+size)
	}
	if end := start + size; flags.Contains(header.TCPFlagFin) && end >= m.arrived && end <= m.stackEdge {
		m.finArrived = end
	}
	if size > 0 && size < shortSegment && m.pack != nil {
		m.short++
		if m.short%shortRun == 0 {
			go m.pack()
		}
	}
}

func (m *meter) noteWindowLocked(ack int64, field uint16) {
	if !m.scaleKnown || ack < m.acked {
		return
	}
	was := m.itsEdge
	m.itsEdge = ack + int64(field)<<m.itsScale
	if m.itsEdge > was && m.widened != nil {
		m.widened()
		m.widened = nil
	}
}

// room returns how many bytes the application's window takes after those written. If none, it has widened called when that may have changed.
func (m *meter) room(written int64, widened func()) int64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.itsEdge <= written {
		m.widened = widened
	}
	return m.itsEdge - written
}

// noteResetLocked takes a reset's acknowledgement, which may be the only one of the last bytes that the application read.
func (m *meter) noteResetLocked(segment header.TCP) {
	m.resetAt = time.Now()
	if !m.open || !segment.Flags().Contains(header.TCPFlagAck) {
		return
	}
	ack := offsetNear(m.acked, m.ours, segment.AckNumber())
	if m.acked <= ack && ack <= m.sent {
		m.resetAck = min(ack, m.finSent)
		m.acked = max(m.acked, m.resetAck)
	}
}

// countIsFinalLocked reports whether a reset has said how much the application got. A reset is the last
// word of its sender, so one that another acknowledgement exceeds was not the application's.
func (m *meter) countIsFinalLocked() bool { return m.resetAck == min(m.acked, m.finSent) }

// keepWindow hides from the stack that an open window has shrunk below what is in flight, as when
// an application lowers its buffer. The stack would neither send again a segment that no longer
// fits, nor split it, nor probe. A kernel takes what it can of one.
func (m *meter) keepWindow(segment header.TCP, inFlight int64) {
	least := (min(inFlight, int64(m.link.MTU())) + 1<<m.itsScale - 1) >> m.itsScale
	if field := int64(segment.WindowSize()); m.scaleKnown && field > 0 && field < least {
		patch(segment, header.TCPWinSizeOffset, uint16(least))
	}
}

// untilReusable returns how long a segment must wait, if it opens a new connection between these ports.
func (m *meter) untilReusable(segment header.TCP) time.Duration {
	if !segment.Flags().Contains(header.TCPFlagSyn) {
		return 0
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	return time.Until(m.resetAt.Add(resetSettles))
}

// outbound edits a segment of the stack's, and reports whether it may leave.
func (m *meter) outbound(segment header.TCP) bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	flags := segment.Flags()
	switch {
	case flags.Contains(header.TCPFlagSyn):
		m.open, m.ours, m.its = true, segment.SequenceNumber()+1, segment.AckNumber()
		m.scale = max(0, header.ParseSynOptions(segment.Options(), true).WS)
		m.stackEdge = max(m.stackEdge, int64(segment.WindowSize()))
		patch(segment, header.TCPWinSizeOffset, m.announceLocked(0))
		return true
	case !m.open:
		// It is of an earlier connection between these ports, which the application has left.
		// A reset by which the stack ended that handshake would refuse this one.
		return flags != header.TCPFlagRst|header.TCPFlagAck
	case flags == header.TCPFlagRst|header.TCPFlagAck && !m.answered && segment.AckNumber() != m.its:
		// The application gave this handshake up, and the stack ends it by refusing the next
		// between these ports. Unrefused, that SYN comes again.
		return false
	case flags.Contains(header.TCPFlagRst):
		if m.stopAt != never { // a reset counts only if it comes next in sequence
			seq := m.ours + uint32(m.stopAt)
			patch(segment, header.TCPSeqNumOffset, uint16(seq>>16))
			patch(segment, header.TCPSeqNumOffset+2, uint16(seq))
		}
		return true
	}
	end := offsetNear(m.sent, m.ours, segment.SequenceNumber()) + int64(len(segment.Payload()))
	if flags.Contains(header.TCPFlagFin) {
		m.finSent = end
		end++
	}
	if end > m.stopAt {
		return false
	}
	m.sent = max(m.sent, end)
	m.confirmed = max(m.confirmed, offsetNear(m.confirmed, m.its, segment.AckNumber()))
	m.arrived = max(m.arrived, min(m.confirmed, m.finArrived))
	m.stackEdge = m.confirmed + int64(segment.WindowSize())<<m.scale
	if options := segment.Options(); len(options) >= timestampsSize && options[2] == header.TCPOptionTS {
		m.timestamps = append(m.timestamps[:0], options[:timestampsSize]...)
	}
	patch(segment, header.TCPWinSizeOffset, m.announceLocked(m.scale))
	return true
}

// timestampsSize includes the two bytes of padding that the stack puts first.
const timestampsSize = 2 + header.TCPOptionTSLength

// patch replaces two bytes of a header, and mends its checksum as in RFC 1624.
func patch(segment header.TCP, at int, value uint16) {
	old := binary.BigEndian.Uint16(segment[at:])
	binary.BigEndian.PutUint16(segment[at:], value)
	segment.SetChecksum(^checksum.Combine(checksum.Combine(^segment.Checksum(), ^old), value))
}

// announceLocked returns the window field for a segment that is about to leave.
func (m *meter) announceLocked(scale int) uint16 {
	m.edge = m.wantedEdgeLocked()
	m.invited = max(m.invited, m.edge)
	field := uint16(min(max(0, m.edge-m.confirmed)>>scale, math.MaxUint16))
	if field == 0 && m.trickle == nil {
		m.trickle = time.AfterFunc(trickleEvery, m.openALittle)
	} else if field > 0 && m.trickle != nil {
		m.trickle.Stop()
		m.trickle = nil
	}
	return field
}

// wantedEdgeLocked leaves out what was read ahead of its acknowledgement. A sender sizes
// its segments by the largest window that it has seen, and then waits for room for one.
func (m *meter) wantedEdgeLocked() int64 {
	return min(m.stackEdge, max(m.invited, min(m.read, m.confirmed)+m.window))
}

func (m *meter) openALittle() {
	m.mu.Lock()
	m.invited = max(m.invited, m.confirmed+trickleBytes)
	m.mu.Unlock()
	m.link.enqueue(outgoing{update: m})
}

// windowUpdate returns a bare acknowledgement, with no checksum.
func (m *meter) windowUpdate() header.TCP {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.announcing = false
	segment := header.TCP(append(make([]byte, header.TCPMinimumSize), m.timestamps...))
	segment.Encode(&header.TCPFields{
		SrcPort: m.pair.dst.Port(), DstPort: m.pair.src.Port(), SeqNum: m.ours + uint32(m.sent), AckNum: m.its + uint32(m.confirmed),
		DataOffset: uint8(len(segment)), Flags: header.TCPFlagAck, WindowSize: m.announceLocked(m.scale),
	})
	return segment
}

// secondReset returns one for an application that has dropped the last segments, or nil if it has
// them all. It would answer the first with a challenge, and a stack that is stopping cannot reply.
func (m *meter) secondReset() header.TCP {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.acked == m.sent {
		return nil
	}
	segment := make(header.TCP, header.TCPMinimumSize)
	segment.Encode(&header.TCPFields{
		SrcPort: m.pair.dst.Port(), DstPort: m.pair.src.Port(), SeqNum: m.ours + uint32(m.acked), DataOffset: header.TCPMinimumSize, Flags: header.TCPFlagRst,
	})
	return segment
}

// mayWait reports whether the application has shown no sign of knowing the stream's end. It also returns the likeliest sequence numbers for a reset.
func (m *meter) mayWait() (sequences []uint32, waits bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return slices.Compact([]uint32{m.ours + uint32(m.sent), m.ours + uint32(m.acked)}), m.resetAt.IsZero() && m.acked <= m.finSent
}

// took counts n bytes as read, and tells the application once that makes real room.
func (m *meter) took(n int) {
	m.mu.Lock()
	m.read += int64(n)
	due := !m.announcing && m.finArrived == never && m.wantedEdgeLocked()-m.edge >= m.window/4
	m.announcing = m.announcing || due
	m.mu.Unlock()
	if due {
		m.link.enqueue(outgoing{update: m})
	}
}

// resize sets the window to half of a buffer, as the stack would. It keeps room for
// the segments to which a larger one has led, since a sender will not split them.
func (m *meter) resize(buffer int64, _ bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.window = max(buffer/2, min(m.window, 2*int64(m.link.MTU())))
}

// onShortRun has pack called after each run of short segments.
func (m *meter) onShortRun(pack func()) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.pack = pack
}

// progress returns how many bytes are acknowledged, and whether the FIN and all that has left are.
func (m *meter) progress() (acked uint64, end, quiet bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return uint64(min(m.acked, m.finSent)), m.acked > m.finSent, m.acked == m.sent
}

// awaitsReset reports whether the application has reset without saying how much it got.
// Its closed socket answers so, and on a radio link that can overtake the reset of the close itself.
func (m *meter) awaitsReset() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return !m.resetAt.IsZero() && !m.countIsFinalLocked() && m.acked < min(m.sent, m.finSent)
}

// mostReceived returns how many bytes the application can have got.
func (m *meter) mostReceived() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	if m.countIsFinalLocked() {
		return uint64(min(m.acked, m.finSent))
	}
	return uint64(min(m.sent, m.finSent))
}

// ended reports whether a FIN has arrived with all before it, and whether all that is read.
func (m *meter) ended() (arrived, read bool) {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.arrived >= m.finArrived, m.read == m.finArrived
}

func (m *meter) queued() uint64 {
	m.mu.Lock()
	defer m.mu.Unlock()
	return uint64(max(0, m.arrived-m.read))
}

// hold lets no new byte leave.
func (m *meter) hold() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.stopAt = min(m.stopAt, m.sent)
}
