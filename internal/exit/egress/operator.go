package egress

import (
	"bytes"
	"context"
	"crypto/tls"
	"encoding/binary"
	"errors"
	"io"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/session"
)

// An operator inside the censored country reaches the exits' control ports through the tunnel. A stream
// to such a port is dialled only once its first bytes, a TLS hello, have shown the operator's pass.
const (
	// helloWait is as long as the operator's commands wait for an answer.
	helloWait    = 3 * time.Second
	recordHeader = 5
	maxHello     = 4 << 10
	// passesKept is far more than an operator makes in the life of one.
	passesKept = 1 << 16
)

// A ControlPort is that of one exit.
type ControlPort struct {
	Exit fleet.NodeID
	Dial netip.AddrPort // where this machine reaches it
}

// controls decides who reaches the control ports.
type controls struct {
	ports atomic.Pointer[map[netip.AddrPort]ControlPort]

	mu    sync.Mutex
	shown recent.Map[fleet.PassID, struct{}] // a hello that went direct may have been overheard
}

// SetControlPorts names the control ports of the exits in service, this one's too, by their public addresses.
func (e *Egress) SetControlPorts(ports map[netip.AddrPort]ControlPort) {
	e.controls.ports.Store(&ports)
}

// needsPass returns the control port at an address that only the operator may reach.
func (e *Egress) needsPass(to dest.Addr) (port ControlPort, needs bool) {
	if ports := e.controls.ports.Load(); ports != nil && to.Name == "" {
		port, needs = (*ports)[to.AddrPort()]
	}
	return port, needs && !e.Permits(to.AddrPort())
}

// A caller is a stream to a control port that has yet to show its pass.
type caller struct {
	port     ControlPort
	hello    []byte
	deadline session.Time
}

// missing returns how many more bytes the first TLS record needs, or its header.
func (c *caller) missing() int {
	if len(c.hello) < recordHeader {
		return recordHeader - len(c.hello)
	}
	return recordHeader + int(binary.BigEndian.Uint16(c.hello[3:])) - len(c.hello)
}

// readHello dials once the stream has sent a whole hello, and refuses it if that does not come.
func (t *TCP) readHello(now session.Time) (next session.Time) {
	const handshakeRecord = 22
	c := t.caller
	c.deadline = min(c.deadline, now+helloWait)
	for c.missing() > 0 {
		var n int
		err := errForbidden
		if len(c.hello)+c.missing() <= maxHello && (len(c.hello) == 0 || c.hello[0] == handshakeRecord) {
			more := make([]byte, c.missing())
			n, err = t.tunnel.Read(more)
			c.hello = append(c.hello, more[:n]...)
		}
		if err != nil || n == 0 && now >= c.deadline {
			t.caller = nil
			t.tunnel.Reset(session.ReasonForbidden, t.Cut())
			return session.Never
		} else if n == 0 {
			return c.deadline
		}
	}
	t.caller, t.up.pending = nil, c.hello
	t.startDial(func(ctx context.Context, who member, wide bool) (*net.TCPConn, error) {
		if !t.egress.admits(c) {
			return nil, errForbidden
		}
		return t.egress.dialChecked(ctx, who, dest.FromAddrPort(c.port.Dial), wide, func(netip.AddrPort) bool { return true })
	})
	return session.Never
}

// admits reports whether a caller's hello has a pass that is good, and new to this exit.
func (e *Egress) admits(c *caller) bool {
	id, err := e.cfg.Identity.VerifyPass(protocolsIn(c.hello), c.port.Exit, time.Now())
	if errors.Is(err, fleet.ErrPassTime) {
		e.cfg.Log.Warn("refused the operator a control port through the tunnel", "reason", err)
	}
	if err != nil {
		return false
	}
	e.controls.mu.Lock()
	defer e.controls.mu.Unlock()
	_, shown := e.controls.shown.Get(id)
	e.controls.shown.Put(id, struct{}{}, passesKept)
	return !shown
}

// protocolsIn returns those that a TLS hello offers.
func protocolsIn(hello []byte) (protocols []string) {
	_ = tls.Server(overheard{from: bytes.NewReader(hello)}, &tls.Config{ // it only parses, and then fails
		GetConfigForClient: func(info *tls.ClientHelloInfo) (*tls.Config, error) {
			protocols = info.SupportedProtos
			return nil, errForbidden
		},
	}).Handshake()
	return protocols
}

// overheard is as much of a connection as a handshake that fails needs.
type overheard struct {
	net.Conn
	from io.Reader
}

func (o overheard) Read(p []byte) (int, error) { return o.from.Read(p) }
func (overheard) Write([]byte) (int, error)    { return 0, io.ErrClosedPipe }
