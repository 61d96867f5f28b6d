package usertcp

import (
	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/checksum"
	"gvisor.dev/gvisor/pkg/tcpip/header"
)

const ethernetMTU = 1500

// A segment is any TCP segment. A SYN is only ever received.
type segment struct {
	seq, ack         uint32
	window           uint16
	fin, reset, push bool
	syn              bool
	timestamp, echo  uint32
	sacks            []header.SACKBlock
	data             []byte
}

// pseudoSum is the part of a checksum that is the same in both directions.
func (st *state) pseudoSum(size int) uint16 {
	local, remote := tcpip.AddrFromSlice(st.Local.Addr().AsSlice()), tcpip.AddrFromSlice(st.Remote.Addr().AsSlice())
	return header.PseudoHeaderChecksum(header.TCPProtocolNumber, local, remote, uint16(size))
}

// encode writes s to buf, with its options laid out as Linux does.
func (st *state) encode(buf []byte, s *segment) []byte {
	n := header.TCPMinimumSize
	align := func() { n += header.EncodeNOP(buf[n:]) + header.EncodeNOP(buf[n+1:]) }
	if st.Timestamps {
		align()
		n += header.EncodeTSOption(s.timestamp, s.echo, buf[n:])
	}
	if len(s.sacks) > 0 {
		align()
		n += header.EncodeSACKBlocks(s.sacks, buf[n:header.TCPHeaderMaximumSize])
	}
	flags := header.TCPFlagAck
	if s.fin {
		flags |= header.TCPFlagFin
	}
	if s.reset {
		flags |= header.TCPFlagRst
	}
	if s.push {
		flags |= header.TCPFlagPsh
	}
	h := header.TCP(append(buf[:n], s.data...))
	h.Encode(&header.TCPFields{
		SrcPort: st.Local.Port(), DstPort: st.Remote.Port(), SeqNum: s.seq, AckNum: s.ack,
		DataOffset: uint8(n), Flags: flags, WindowSize: s.window,
	})
	h.SetChecksum(^checksum.Checksum(h, st.pseudoSum(len(h))))
	return h
}

// parse reads what a raw socket gives, which over IPv4 begins with the IP header.
func (st *state) parse(packet []byte) (s segment, ok bool) {
	if st.Local.Addr().Is4() && len(packet) > 0 {
		packet = packet[min(int(header.IPv4(packet).HeaderLength()), len(packet)):]
	}
	h := header.TCP(packet)
	if len(h) < header.TCPMinimumSize || h.DataOffset() < header.TCPMinimumSize || int(h.DataOffset()) > len(h) {
		return s, false
	}
	// A segment from this machine has only the pseudo-header's sum, and one that
	// was merged from several has been checked already.
	if pseudo := st.pseudoSum(len(h)); len(h) <= ethernetMTU &&
		h.Checksum() != pseudo && checksum.Checksum(h, pseudo) != 0xffff {
		return s, false
	}
	flags, options := h.Flags(), h.ParsedOptions()
	s = segment{
		seq: h.SequenceNumber(), ack: h.AckNumber(), window: h.WindowSize(), data: h.Payload(),
		fin: flags.Contains(header.TCPFlagFin), reset: flags.Contains(header.TCPFlagRst), syn: flags.Contains(header.TCPFlagSyn),
		timestamp: options.TSVal, echo: options.TSEcr, sacks: options.SACKBlocks,
	}
	return s, s.reset || s.syn || flags.Contains(header.TCPFlagAck)
}
