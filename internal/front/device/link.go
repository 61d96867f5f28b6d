package device

import (
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"golang.zx2c4.com/wireguard/tun"
	"gvisor.dev/gvisor/pkg/buffer"
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/stack"

	"larchway.example/larchway/internal/base/recent"
)

// headroom is left before each packet for the header that some systems' devices want.
const headroom = 16

// keptScales is how many later SYNs may come while one's destination is dialled.
const keptScales = 2048

// link joins the stack to a device. It borrows a channel endpoint for all but
// sending, because that endpoint's queue drops packets when it is full.
//
// Packets are written by a goroutine of their own. The kernel does the
// application's TCP work inside our write, and that would otherwise hold up the
// goroutine that feeds the tunnel.
type link struct {
	*channel.Endpoint
	narrow  narrowLink
	dev     tun.Device
	out     chan outgoing
	flushed chan struct{} // closed when the writer has ended
	// guestMSS is what fitted the link that was last reported too narrow for TCP, or zero.
	guestMSS atomic.Uint32
	stranded *stranded

	mu     sync.Mutex
	meters map[socketPair]*meter
	scales recent.Map[socketPair, int] // of the windows of the latest SYNs, which the stack does not reveal
}

// An outgoing is a job for the writer. It has one field set, or none to end it.
type outgoing struct {
	pkt    *stack.PacketBuffer
	update *meter  // announce its window
	reset  *meter  // follow the stack's reset, if that may miss
	retire *meter  // it has seen its connection's last packet
	whole  *[]byte // a packet that is not the stack's
}

func newLink(dev tun.Device, mtu int) *link {
	l := &link{
		Endpoint: channel.New(0, uint32(mtu), ""), dev: dev,
		out: make(chan outgoing, 64), flushed: make(chan struct{}), meters: map[socketPair]*meter{}, stranded: newStranded(),
	}
	l.narrow = narrowLink{channel.New(0, uint32(min(mtu, ethernetMTU)), ""), l}
	go l.write()
	return l
}

// follow returns a meter for a connection that is about to be accepted.
func (l *link) follow(pair socketPair) *meter {
	l.mu.Lock()
	defer l.mu.Unlock()
	m := newMeter(l, pair)
	m.itsScale, m.scaleKnown = l.scales.Get(pair)
	l.meters[pair] = m
	return m
}

func (l *link) noteScale(pair socketPair, syn header.TCP) {
	l.mu.Lock()
	defer l.mu.Unlock()
	l.scales.Put(pair, max(0, header.ParseSynOptions(syn.Options(), false).WS), keptScales)
}

func (l *link) meterOf(pair socketPair) *meter {
	l.mu.Lock()
	defer l.mu.Unlock()
	return l.meters[pair]
}

// WritePackets implements stack.LinkEndpoint.
func (l *link) WritePackets(packets stack.PacketBufferList) (int, tcpip.Error) {
	for i, pkt := range packets.AsSlice() {
		if !l.enqueue(outgoing{pkt: pkt.IncRef()}) {
			pkt.DecRef()
			return i, &tcpip.ErrClosedForSend{}
		}
	}
	return packets.Len(), nil
}

func (l *link) enqueue(job outgoing) bool {
	select {
	case l.out <- job:
		return true
	case <-l.flushed:
		return false
	}
}

func (l *link) send(packet []byte) { l.enqueue(outgoing{whole: &packet}) }

func (l *link) write() {
	defer close(l.flushed)
	bufs := [][]byte{make([]byte, headroom+l.MTU())}
	for job := <-l.out; job != (outgoing{}); job = <-l.out {
		bufs[0] = l.appendPacket(bufs[0][:headroom], job)
		if len(bufs[0]) > headroom {
			_, _ = l.dev.Write(bufs, headroom) // a failure is a lost packet; run notices a dead device
		}
	}
}

// appendPacket does a job, and appends the packet that comes of it, if one does.
func (l *link) appendPacket(buf []byte, job outgoing) []byte {
	switch {
	case job.pkt != nil:
		start := len(buf)
		for _, part := range job.pkt.AsSlices() {
			buf = append(buf, part...)
		}
		job.pkt.DecRef()
		if segment, from, to := tcpIn(buf[start:]); segment != nil {
			if m := l.meterOf(socketPair{to, from}); m != nil && !m.outbound(segment) {
				return buf[:start]
			}
		}
	case job.whole != nil:
		return append(buf, *job.whole...)
	case job.update != nil:
		if m := job.update; l.meterOf(m.pair) == m {
			return appendTCP(buf, m.pair.dst.Addr(), m.pair.src.Addr(), m.windowUpdate())
		}
	case job.reset != nil:
		if m := job.reset; l.meterOf(m.pair) == m {
			if segment := m.secondReset(); segment != nil {
				return appendTCP(buf, m.pair.dst.Addr(), m.pair.src.Addr(), segment)
			}
		}
	default:
		l.mu.Lock()
		defer l.mu.Unlock()
		if l.meters[job.retire.pair] == job.retire {
			delete(l.meters, job.retire.pair)
		}
	}
	return buf
}

// flush writes what is queued, which at shutdown is the resets, and then no more.
func (l *link) flush() {
	l.out <- outgoing{}
	<-l.flushed
}

// run hands the device's packets to the stack until reading fails.
func (l *link) run() error {
	bufs, sizes := make([][]byte, l.dev.BatchSize()), make([]int, l.dev.BatchSize())
	for i := range bufs {
		bufs[i] = make([]byte, headroom+maxMTU)
	}
	for {
		n, err := l.dev.Read(bufs, sizes, headroom)
		if err != nil && !errors.Is(err, tun.ErrTooManySegments) {
			return err
		}
		for i := range n {
			l.inject(bufs[i][headroom:][:sizes[i]])
		}
	}
}

func (l *link) inject(p []byte) {
	protocol, ok := carried(p)
	if !ok && !l.heedTooBig(p, protocol) {
		return
	}
	segment, from, to := tcpIn(p)
	l.stranded.hear(socketPair{from, to}, segment)
	if segment != nil {
		l.clampMSS(p, segment)
		if segment.Flags().Contains(header.TCPFlagSyn) {
			l.noteScale(socketPair{from, to}, segment)
		}
		if m := l.meterOf(socketPair{from, to}); m != nil {
			if wait := m.untilReusable(segment); wait > 0 {
				held := slices.Clone(p)
				time.AfterFunc(wait, func() { l.deliver(protocol, held) })
				return
			}
			m.inbound(segment)
		}
	}
	l.deliver(protocol, p)
}

func (l *link) deliver(protocol tcpip.NetworkProtocolNumber, p []byte) {
	pkt := stack.NewPacketBuffer(stack.PacketBufferOptions{Payload: buffer.MakeWithData(p)})
	l.InjectInbound(protocol, pkt)
	pkt.DecRef()
}
