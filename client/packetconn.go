package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"os"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/pilot"
	"larchway.example/larchway/internal/session"
)

const (
	// MaxDatagram is the largest datagram that WriteTo takes for any address.
	MaxDatagram = session.MaxDatagram - dest.MaxLen

	// MaxPacketConns is how many may be open. ListenPacket beyond that fails at once.
	MaxPacketConns = session.MaxFlows

	// maxLingering is how many closed ones stay at the exit. It is half of what an exit holds however short of ports it is.
	maxLingering = 256

	// Datagrams that arrive beyond these limits are dropped, as by a full socket.
	maxQueuedBytes     = 1 << 20
	maxQueuedDatagrams = 4096

	// A datagram may wait this long for its turn, or be sent again; and for its name to be looked up.
	sendTime, lookUpTime = 2 * time.Second, 5 * time.Second
)

// ErrEvicted is returned once by ReadFrom after an exit that is short of room has closed or refused the socket.
// Nothing arrives until the next WriteTo, which asks for one with another port.
var ErrEvicted = errors.New("the exit has no room for this UDP socket")

// A PacketConn is a UDP socket at the exit. Datagrams are delivered whole and
// at most once, and are dropped rather than kept through an outage. The address
// from which destinations see them changes if the session moves to another exit.
type PacketConn struct {
	deadlines
	flow    session.FlowID
	queue   [][]byte // each begins with its source
	queued  int      // bytes
	err     error    // set once closed
	evicted bool     // ReadFrom has yet to say so

	// Until a datagram is answered, it may be on its way.
	unanswered int
	sentBy     pilot.Time
}

var _ net.PacketConn = (*PacketConn)(nil)

// ListenPacket returns a new *PacketConn. It does not wait for the network.
func (c *Client) ListenPacket(ctx context.Context) (net.PacketConn, error) {
	now := c.lock()
	defer c.unlock(now)
	if err := cmp.Or(ctx.Err(), c.pilot.Admit(now)); err != nil {
		return nil, &net.OpError{Op: "listen", Net: "udp", Err: err}
	}
	user := userOf(ctx)
	if !c.flowPlaces.take(now, user) {
		return nil, &net.OpError{Op: "listen", Net: "udp", Err: ErrTooManyPacketConns}
	}
	c.flowsOpened[user]++
	pc := &PacketConn{deadlines: deadlines{client: c}, flow: session.NewFlowID(user, c.flowsOpened[user])}
	c.flows[pc.flow] = pc
	return pc, nil
}

// WriteTo sends a datagram, and never waits. The address may be any whose
// String is "host:port"; a name is resolved by the exit.
func (pc *PacketConn) WriteTo(p []byte, addr net.Addr) (int, error) {
	to, err := dest.FromNetAddr(addr)
	if err != nil {
		return 0, err
	}
	var room [1500]byte
	datagram := append(to.Append(room[:0]), p...)
	if len(datagram) > session.MaxDatagram {
		return 0, fmt.Errorf("a datagram of %d bytes is too large", len(p))
	}

	c := pc.client
	now := c.lock()
	defer c.unlock(now)
	switch {
	case pc.err != nil:
		return 0, pc.err
	case pc.writers.expired:
		return 0, os.ErrDeadlineExceeded
	}
	if err := c.pilot.SendDatagram(now, pc.flow, datagram); err != nil {
		return 0, err
	}
	pc.unanswered++
	pc.sentBy = max(pc.sentBy, now+sendTime)
	if to.Name != "" {
		pc.sentBy = now + lookUpTime
	}
	return len(p), nil
}

// ReadFrom waits for a datagram, and cuts it short if p is too small. The
// address is a *net.UDPAddr, unless the exit gave a name.
func (pc *PacketConn) ReadFrom(p []byte) (int, net.Addr, error) {
	c := pc.client
	c.mu.Lock()
	defer c.mu.Unlock()
	for {
		switch {
		case pc.err != nil:
			return 0, nil, pc.err
		case pc.readers.expired:
			return 0, nil, os.ErrDeadlineExceeded
		case len(pc.queue) == 0 && pc.evicted:
			pc.evicted = false
			return 0, nil, ErrEvicted
		case len(pc.queue) == 0:
			pc.readers.wait(c)
			continue
		}
		datagram := pc.queue[0]
		pc.queue[0], pc.queue = nil, pc.queue[1:]
		pc.queued -= len(datagram)
		switch from, payload, err := dest.Decode(datagram); {
		case err != nil: // junk is dropped
		case from.Name != "":
			return copy(p, payload), from, nil
		default:
			return copy(p, payload), net.UDPAddrFromAddrPort(from.AddrPort()), nil
		}
	}
}

func (pc *PacketConn) receiveLocked(datagram []byte) {
	pc.unanswered = max(pc.unanswered-1, 0)
	if len(pc.queue) < maxQueuedDatagrams && pc.queued+len(datagram) <= maxQueuedBytes {
		pc.queue = append(pc.queue, datagram)
		pc.queued += len(datagram)
		pc.readers.wake()
	}
}

// Close frees the socket at the exit, a few seconds later if what was last
// written may not have left it yet.
func (pc *PacketConn) Close() error {
	c := pc.client
	now := c.lock()
	defer c.unlock(now)
	if pc.err != nil {
		return net.ErrClosed
	}
	if pc.unanswered > 0 && now < pc.sentBy {
		c.closeFlowLaterLocked(now, pc.flow, pc.sentBy)
	} else {
		c.pilot.CloseFlow(now, pc.flow)
	}
	pc.failLocked(net.ErrClosed)
	return nil
}

// closeFlowLaterLocked closes the flow at the exit by then. An exit that holds
// too many would evict an open one, so beyond maxLingering the oldest of the user with most goes at once.
func (c *Client) closeFlowLaterLocked(now pilot.Time, flow session.FlowID, by pilot.Time) {
	if oldest, evicted := c.lingering.Add(flow.User(), flow); evicted {
		c.pilot.CloseFlow(now, oldest)
	}
	time.AfterFunc(by-now, func() {
		now := c.lock()
		defer c.unlock(now)
		if c.lingering.Remove(flow) {
			c.pilot.CloseFlow(now, flow)
		}
	})
}

func (pc *PacketConn) failLocked(err error) {
	pc.err, pc.queue = err, nil
	pc.clearLocked()
	if pc.client.flows[pc.flow] != nil {
		delete(pc.client.flows, pc.flow)
		pc.client.flowPlaces.release(pc.flow.User())
	}
}

func (c *Client) failFlowsLocked() {
	for _, pc := range c.flows {
		pc.failLocked(c.pilot.Err())
	}
}

// LocalAddr returns the unspecified address, since the real one is at the exit.
func (pc *PacketConn) LocalAddr() net.Addr { return &net.UDPAddr{IP: net.IPv4zero} }
