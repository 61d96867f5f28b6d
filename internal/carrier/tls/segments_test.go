package tls

import (
	"net"
	"testing"

	"larchway.example/larchway/internal/base/testkit"
	"larchway.example/larchway/internal/carrier"
)

// A shortcut gives what is written to it straight to the other end's parser.
type shortcut struct {
	framing
	to *stream
}

func (c shortcut) write(messages []byte, _ int) error {
	_, err := parseBundle(nil, messages, c.to.obey)
	return err
}

func TestOneProvenCarrierKeepsItsSegmentsSmallBothWays(t *testing.T) {
	var siblings carrier.Siblings
	var clients, relays [3]*stream
	for i := range clients {
		c, _ := net.Pipe()
		relays[i] = &stream{socket: new(socket)}
		clients[i] = &stream{socket: newSocket(c, 0), pools: clientPools, framing: shortcut{to: relays[i]}, sibling: sibling{siblings: &siblings}}
	}
	expect := func(when string, want ...bool) {
		t.Helper()
		for range 2 {
			for _, c := range clients {
				testkit.Check(t, c.orderSegments())
			}
		}
		for i, fill := range want {
			if up, down := clients[i].socket.fill.Load(), relays[i].socket.fill.Load(); up != fill || down != fill {
				t.Errorf("%s, carrier %d fills its segments upwards: %t; downwards: %t", when, i, up, down)
			}
		}
	}
	prove := func(i int) { clients[i].socket.meter.Received(2 * freezeAllowance) }

	prove(0)
	expect("beside carriers that may freeze", false, false, false)
	prove(1)
	prove(2)
	expect("with three", true, true, false)
	clients[2].obey(carrier.Message{Exit: orderFull})
	expect("after a relay's order", true, true, false)
	siblings.Leave(&clients[2].socket.fill)
	expect("with two left", true, false)
}
