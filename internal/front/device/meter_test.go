package device

import (
	"testing"
	"testing/synctest"
	"time"

	"gvisor.dev/gvisor/pkg/tcpip"
	"gvisor.dev/gvisor/pkg/tcpip/adapters/gonet"
	"gvisor.dev/gvisor/pkg/tcpip/header"
	"gvisor.dev/gvisor/pkg/tcpip/link/channel"
	"gvisor.dev/gvisor/pkg/tcpip/transport/tcp"
	"gvisor.dev/gvisor/pkg/waiter"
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
		if waits := m.awaitsReset(); waits != (tc.got == 0) {
			t.Errorf("after %+v it waits for another reset: %v", tc, waits)
		}
	}
}

// A resetEndpoint is one whose application has reset it.
type resetEndpoint struct{ tcpip.Endpoint }

func (resetEndpoint) State() uint32 { return uint32(tcp.StateError) }
func (resetEndpoint) Abort()        {}
func (resetEndpoint) Close()        {}

// cutAfterResets returns what Cut counts of 100 bytes that the application has read, given its resets, 10 ms apart.
func cutAfterResets(resets ...header.TCPFlags) (n, most uint64) {
	m := newMeter(&link{out: make(chan outgoing, 1)}, socketPair{})
	m.open, m.sent = true, 100
	for i, flags := range resets {
		segment := make(header.TCP, header.TCPMinimumSize)
		segment.Encode(&header.TCPFields{AckNum: 100, DataOffset: header.TCPMinimumSize, Flags: flags})
		defer time.AfterFunc(time.Duration(i)*10*time.Millisecond, func() { m.inbound(segment) }).Stop()
	}
	synctest.Wait()
	c := &conn{TCPConn: gonet.NewTCPConn(new(waiter.Queue), resetEndpoint{}), ep: resetEndpoint{}, meter: m}
	n = c.Cut()
	_, most = c.Bounds()
	return n, most
}

func TestACutWaitsForAResetThatWasOvertaken(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if n, most := cutAfterResets(header.TCPFlagRst, header.TCPFlagRst|header.TCPFlagAck); n != 100 || most != 100 {
			t.Errorf("it counts %d to %d bytes of the 100 that were read", n, most)
		}
	})
}

func TestACutBoundsWhatAGuestReadThoughItsResetIsLost(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		if n, most := cutAfterResets(header.TCPFlagRst); n != 0 || most != 100 {
			t.Errorf("it counts %d to %d bytes of the 100 that were read", n, most)
		}
	})
}

// Such a reset is of an earlier connection between the same ports, or from a box on the way. The program reads on.
func TestAResetThatTheProgramDidNotSendMakesNoCountExact(t *testing.T) {
	const ours, sent = 5000, 7000
	type step struct {
		flags header.TCPFlags
		ack   int
	}
	const ack, reset = header.TCPFlagAck, header.TCPFlagRst | header.TCPFlagAck
	for name, steps := range map[string][]step{
		"before the first byte":     {{reset, -4000}},
		"behind an acknowledgement": {{ack, 1400}, {reset, 700}},
		"outrun by one":             {{reset, 700}, {ack, 1400}},
	} {
		m := newMeter(&link{Endpoint: channel.New(0, 1500, "")}, socketPair{})
		m.open, m.ours, m.sent = true, ours, sent
		for _, s := range steps {
			segment := make(header.TCP, header.TCPMinimumSize)
			segment.Encode(&header.TCPFields{AckNum: uint32(ours + s.ack), DataOffset: header.TCPMinimumSize, Flags: s.flags})
			m.inbound(segment)
		}
		if most := m.mostReceived(); most != sent {
			t.Errorf("%s: at most %d bytes are said to have arrived, of %d that may have", name, most, sent)
		}
	}
}
