package device

import (
	"testing"

	"gvisor.dev/gvisor/pkg/tcpip/header"
)

func TestAProgramsResetSaysHowMuchItGot(t *testing.T) {
	const ours, sent = 5000, 100 // a FIN follows those bytes
	for _, tc := range []struct {
		flags    header.TCPFlags
		ack, got uint32
	}{
		{header.TCPFlagRst | header.TCPFlagAck, 60, 60},
		{header.TCPFlagRst | header.TCPFlagAck, sent + 1, sent},
		{header.TCPFlagRst | header.TCPFlagAck, sent + 2, 0}, // it is of another connection
		{header.TCPFlagRst, 60, 0},                           // the field means nothing
	} {
		m := newMeter(nil, socketPair{})
		m.open, m.ours, m.finSent, m.sent = true, ours, sent, sent+1
		segment := make(header.TCP, header.TCPMinimumSize)
		segment.Encode(&header.TCPFields{AckNum: ours + tc.ack, DataOffset: header.TCPMinimumSize, Flags: tc.flags})
		m.inbound(segment)
		if got, end, _ := m.progress(); got != uint64(tc.got) || end {
			t.Errorf("after %+v it counts %d bytes, and a clean end: %v", tc, got, end)
		}
	}
}
