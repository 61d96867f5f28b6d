// Package rawtcp goes on with an established TCP connection from a raw socket,
// with no congestion window and no back-off: its writer must pace itself.
//
// It is an experiment. It takes IPv4 only, assumes selective acknowledgements
// and timestamps, does not verify checksums, and ends with a reset.
package rawtcp

import (
	"cmp"
	"encoding/binary"
	"io"
	"maps"
	"net"
	"slices"
	"sync"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/seqnum"
)

const (
	tickEvery = 5 * time.Millisecond
	giveUp    = 90 * time.Second
)

// Stats are a connection's figures.
type Stats struct {
	RTT, MinRTT     time.Duration
	Segment         int
	Delivered, Lost uint32
}

type segment struct {
	seq          uint32
	data         []byte
	first, at    time.Time
	tries, times int // times is how many copies the last try had
	sacked       bool
}

// A Conn is an adopted connection.
type Conn struct {
	net.Conn // the kernel's deaf socket
	ip       *net.IPConn
	copies   bool // send thin flights and repeated resends twice

	mu      sync.Mutex
	changed sync.Cond
	err     error
	stats   Stats

	next, limit uint32
	scale       byte
	unacked     []segment
	thin        bool
	newest      time.Time // when the latest segment that arrived was sent

	expected, recent uint32
	early            map[uint32][]byte
	readable         []byte

	born            time.Time
	stampBase, echo uint32
}

func newConn(socket net.Conn, ip *net.IPConn, copies bool) *Conn {
	c := &Conn{Conn: socket, ip: ip, copies: copies, early: map[uint32][]byte{}}
	c.changed.L = &c.mu
	return c
}

func before(a, b uint32) bool { return int32(a-b) < 0 }

// Stats returns the connection's figures.
func (c *Conn) Stats() Stats {
	c.mu.Lock()
	defer c.mu.Unlock()
	return c.stats
}

// SetThin says whether the connection carries so little that each segment is
// worth sending twice.
func (c *Conn) SetThin(thin bool) {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.thin = thin
}

func (c *Conn) Read(p []byte) (int, error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for len(c.readable) == 0 {
		if c.err != nil {
			return 0, c.err
		}
		c.changed.Wait()
	}
	n := copy(p, c.readable)
	c.readable = c.readable[n:]
	return n, nil
}

func (c *Conn) Write(p []byte) (done int, err error) {
	c.mu.Lock()
	defer c.mu.Unlock()
	for done < len(p) && c.err == nil {
		n := min(len(p)-done, c.stats.Segment)
		if before(c.limit, c.next+uint32(n)) {
			c.changed.Wait()
			continue
		}
		c.unacked = append(c.unacked, segment{seq: c.next, data: slices.Clone(p[done : done+n]), first: time.Now()})
		c.next, done = c.next+uint32(n), done+n
		c.transmit(&c.unacked[len(c.unacked)-1])
	}
	return done, c.err
}

// Close resets the connection.
func (c *Conn) Close() error {
	c.mu.Lock()
	defer c.mu.Unlock()
	c.emit(header.TCPFlagRst, c.next, nil)
	c.fail(net.ErrClosed)
	c.ip.Close()
	return c.Conn.Close()
}

func (c *Conn) fail(err error) {
	c.err = cmp.Or(c.err, err)
	c.changed.Broadcast()
}

func (c *Conn) transmit(s *segment) {
	s.at, s.times = time.Now(), 1
	if s.tries++; c.copies && (c.thin || s.tries > 2) {
		s.times = 2
	}
	for range s.times {
		c.emit(header.TCPFlagAck|header.TCPFlagPsh, s.seq, s.data)
	}
}

func (c *Conn) emit(flags header.TCPFlags, seq uint32, data []byte) {
	local, remote := c.LocalAddr().(*net.TCPAddr), c.RemoteAddr().(*net.TCPAddr)
	options := binary.BigEndian.AppendUint32([]byte{1, 1, 8, 10}, c.stampBase+uint32(time.Since(c.born).Milliseconds()))
	options = binary.BigEndian.AppendUint32(options, c.echo)
	if blocks := c.blocks(); len(blocks) > 0 {
		var sack [26]byte
		options = append(append(options, 1, 1), sack[:header.EncodeSACKBlocks(blocks, sack[:])]...)
	}
	h := header.TCP(slices.Concat(make([]byte, header.TCPMinimumSize), options, data))
	h.Encode(&header.TCPFields{
		SrcPort: uint16(local.Port), DstPort: uint16(remote.Port), SeqNum: seq, AckNum: c.expected,
		DataOffset: uint8(header.TCPMinimumSize + len(options)), Flags: flags, WindowSize: 4096,
	})
	sum := header.PseudoHeaderChecksum(header.TCPProtocolNumber,
		tcpip.AddrFrom4Slice(local.IP.To4()), tcpip.AddrFrom4Slice(remote.IP.To4()), uint16(len(h)))
	h.SetChecksum(^checksum.Checksum(h, sum))
	_, _ = c.ip.Write(h)
}

// blocks returns the newest three ranges that arrived early.
func (c *Conn) blocks() (list []header.SACKBlock) {
	for _, seq := range slices.SortedFunc(maps.Keys(c.early), func(a, b uint32) int { return int(int32(a - b)) }) {
		end := seqnum.Value(seq + uint32(len(c.early[seq])))
		if n := len(list); n > 0 && list[n-1].End == seqnum.Value(seq) {
			list[n-1].End = end
		} else {
			list = append(list, header.SACKBlock{Start: seqnum.Value(seq), End: end})
		}
	}
	slices.Reverse(list)
	if i := slices.IndexFunc(list, func(b header.SACKBlock) bool { return seqnum.Value(c.recent).InRange(b.Start, b.End) }); i > 0 {
		list[0], list[i] = list[i], list[0]
	}
	return list[:min(len(list), 3)]
}

func (c *Conn) receive() {
	local, remote := c.LocalAddr().(*net.TCPAddr), c.RemoteAddr().(*net.TCPAddr)
	buf := make([]byte, 1<<16)
	for {
		n, _, err := c.ip.ReadFromIP(buf)
		h := header.TCP(buf[:n])
		c.mu.Lock()
		if err != nil {
			c.fail(err)
		} else if n >= header.TCPMinimumSize && int(h.DataOffset()) <= n && h.DataOffset() >= header.TCPMinimumSize &&
			int(h.SourcePort()) == remote.Port && int(h.DestinationPort()) == local.Port {
			c.handle(h)
		}
		c.mu.Unlock()
		if err != nil {
			return
		}
	}
}

func (c *Conn) handle(h header.TCP) {
	if h.Flags().Intersects(header.TCPFlagRst | header.TCPFlagFin) {
		c.fail(io.EOF)
		return
	}
	options := h.ParsedOptions()
	c.echo = options.TSVal
	c.acknowledged(h.AckNumber(), options.SACKBlocks)
	if limit := h.AckNumber() + uint32(h.WindowSize())<<c.scale; before(c.limit, limit) {
		c.limit = limit
	}
	if data := h.Payload(); len(data) > 0 {
		if c.recent = h.SequenceNumber(); len(data) > len(c.early[c.recent]) {
			c.early[c.recent] = slices.Clone(data)
		}
		for moved := true; moved; {
			moved = false
			for seq, data := range c.early {
				if !before(c.expected, seq) {
					fresh := data[min(int(c.expected-seq), len(data)):]
					c.readable, c.expected, moved = append(c.readable, fresh...), c.expected+uint32(len(fresh)), true
					delete(c.early, seq)
				}
			}
		}
		c.emit(header.TCPFlagAck, c.next, nil)
		if c.copies {
			c.emit(header.TCPFlagAck, c.next, nil)
		}
	}
	c.changed.Broadcast()
}

func (c *Conn) acknowledged(ack uint32, blocks []header.SACKBlock) {
	now, done := time.Now(), 0
	var sample time.Duration
	for i := range c.unacked {
		s := &c.unacked[i]
		whole := before(s.seq, ack)
		if whole {
			done++
		}
		if s.sacked || !whole && !slices.ContainsFunc(blocks, func(b header.SACKBlock) bool { return seqnum.Value(s.seq).InRange(b.Start, b.End) }) {
			continue
		}
		s.sacked = true
		if s.times == 1 { // copies hide what the link loses
			c.stats.Delivered++
		}
		if s.tries == 1 {
			sample = now.Sub(s.at)
		}
		if now.Sub(s.at) >= c.stats.MinRTT && s.at.After(c.newest) {
			c.newest = s.at
		}
	}
	c.unacked = c.unacked[done:]
	if sample > 0 {
		c.stats.RTT += (min(sample, 2*c.stats.RTT) - c.stats.RTT) / 8
		c.stats.MinRTT = min(c.stats.MinRTT, sample)
	}
}

// tick resends what a later segment has overtaken, and what is simply late.
func (c *Conn) tick() {
	ticker := time.NewTicker(tickEvery)
	defer ticker.Stop()
	for now := range ticker.C {
		c.mu.Lock()
		late := 0
		for i := range c.unacked {
			s := &c.unacked[i]
			age := now.Sub(s.at)
			switch {
			case s.sacked:
				continue
			case now.Sub(s.first) > giveUp:
				c.fail(io.ErrNoProgress)
			case s.at.Before(c.newest) && age > c.stats.RTT*9/8:
			case age > c.stats.RTT*5/4+45*time.Millisecond && late < 16 && s.tries < 8 || age > time.Second && i == 0:
				late++
			default:
				continue
			}
			if s.times == 1 {
				c.stats.Lost++
			}
			c.transmit(s)
		}
		err := c.err
		c.mu.Unlock()
		if err != nil {
			return
		}
	}
}
