// Package hop passes other people's carriers, unread, through a client's session to an inner relay abroad.
// Each TCP connection becomes a stream, and each source of UDP a flow. Users' addresses stay in this
// package's memory while they are connected and for two minutes more, and reach no log, event or exit.
package hop

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"sync"
	"sync/atomic"
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/sys/udpio"
)

const lineCheckEvery = 500 * time.Millisecond

// Config says where users reach a hop.
type Config struct {
	// Each of Ports leads to the inner relay that the operator has given its number.
	Ports []netip.AddrPort
	// UDP serves them for UDP too, which an inner relay with hop-udp needs. It is off by default, since datagrams take up
	// to half of the session ahead of the users' turns. Turn it on with hop-udp; see journal/domestic-hop.md.
	UDP bool
	// UsersOn, if set, is the only interface on which users are served, and by which they are answered.
	UsersOn string
	// LeaveBy, if set, is the only interface by which the session's carriers leave.
	LeaveBy string
}

// A Hop has its ports open.
type Hop struct {
	config Config
	ports  []*port
	line   int                    // the index of UsersOn when the ports were opened
	deaf   atomic.Pointer[string] // why the ports are closed, while they are
	users  users
}

type port struct {
	tcp   *net.TCPListener
	udp   *udpio.Conn // nil without Config.UDP
	inner dest.Addr
}

// Open takes the ports, and sets in session what keeps its carriers to their interface. If it succeeds, call Close.
func Open(ctx context.Context, config Config, session *client.Config) (*Hop, error) {
	if err := CheckInvite(session.Invite); err != nil {
		return nil, err
	}
	if config.LeaveBy != "" {
		if err := cmp.Or(checkInterface(config.LeaveBy), checkReplies(config.LeaveBy, netip.Addr{})); err != nil {
			return nil, fmt.Errorf("--leave-by: %w", err)
		}
		session.Control = leaveBy(config.LeaveBy)
		session.VPNs = append(session.VPNs, config.LeaveBy) // so that no dial goes round it
	}
	if config.UsersOn != "" {
		if err := checkInterface(config.UsersOn); err != nil {
			return nil, fmt.Errorf("--users-on: %w", err)
		}
	}
	h := &Hop{config: config}
	if err := h.openFirstPorts(ctx); err != nil {
		return nil, fmt.Errorf("--port: %w", err)
	}
	return h, nil
}

// openFirstPorts leaves the ports to Serve if the users' line goes away while they are being opened.
func (h *Hop) openFirstPorts(ctx context.Context) error {
	err := h.openPorts(ctx)
	if err == nil || h.config.UsersOn == "" {
		return err
	}
	if sameLine := h.line != 0 && indexOf(h.config.UsersOn) == h.line; sameLine {
		return err
	}
	h.noteDeaf(err)
	return nil
}

func (h *Hop) noteDeaf(err error) { h.deaf.Store(new("users cannot reach the hop: " + err.Error())) }

// openPorts opens all or none.
func (h *Hop) openPorts(ctx context.Context) error {
	var listener net.ListenConfig
	listener.SetMultipathTCP(false) // such a socket refuses package tcpsock's options
	if h.config.UsersOn != "" {
		listener.Control = keepTo(h.config.UsersOn)
	}
	h.ports, h.line = nil, indexOf(h.config.UsersOn)
	for _, addr := range h.config.Ports {
		if err := h.openPort(ctx, listener, addr, h.config.UDP); err != nil {
			h.Close()
			h.ports = nil
			return err
		}
	}
	return nil
}

// Warning says what keeps the hop from serving users or from dialling, if anything does.
func (h *Hop) Warning() string {
	if deaf := h.deaf.Load(); deaf != nil {
		return *deaf
	}
	if h.config.LeaveBy != "" {
		if err := checkReplies(h.config.LeaveBy, netip.Addr{}); errors.Is(err, errRepliesStray) {
			return "the hop dials no gate over IPv4, or none over IPv6, since " + err.Error()
		}
	}
	return ""
}

// CheckInvite refuses a person's link, which would tell whoever seizes the hop of the exits and of other relays.
func CheckInvite(link string) error {
	if pasted, _ := fleet.ParsePasted(link); pasted.Address != nil {
		return errors.New(`a short address names a server that a hop must not know: give the link that "larchway user invite" prints`)
	}
	invite, err := fleet.ParseInvite(link)
	if err == nil && !invite.IsHop() {
		return errors.New(`this link is not a hop's, and must not be kept on one: issue one with "larchway user add --pool hop:NAME". ` +
			`If release 0.5 replaced a hop's link, print it again with "larchway user invite"`)
	}
	return err
}

func (h *Hop) openPort(ctx context.Context, listener net.ListenConfig, addr netip.AddrPort, udp bool) error {
	network := "tcp"
	if addr.Addr().Is4() {
		network = "tcp4" // or 0.0.0.0 would open IPv6 as well
	}
	tcp, err := listener.Listen(ctx, network, addr.String())
	if err != nil {
		return err
	}
	p := &port{tcp: tcp.(*net.TCPListener), inner: dest.Addr{Name: fleet.InnerHost, Port: addr.Port()}}
	h.ports = append(h.ports, p)
	if !udp {
		return nil
	}
	p.udp, err = udpio.ListenWith(listener, addr.String())
	if err != nil {
		return err
	}
	udpio.AnswerAsDialled([]*udpio.Conn{p.udp})
	return nil
}

// Close frees the ports.
func (h *Hop) Close() {
	for _, p := range h.ports {
		p.tcp.Close()
		if p.udp != nil {
			p.udp.Close()
		}
	}
}

// Serve carries users through a network until ctx ends.
func (h *Hop) Serve(ctx context.Context, room front.Listener, network front.Network) {
	room.Remote = true // a search would read the addresses of every network namespace, and any stranger could cause one
	var serving sync.WaitGroup
	defer serving.Wait()
	flows := newFlows(network, &h.users)
	serving.Go(func() { flows.expire(ctx) })
	for ctx.Err() == nil {
		line, end := context.WithCancel(ctx)
		for _, p := range h.ports {
			serving.Go(func() { room.Serve(line, p.tcp, h.streamHandler(network, p.inner)) })
			if p.udp != nil {
				serving.Go(func() { flows.serve(line, p) })
			}
		}
		h.awaitNewLine(ctx)
		end()
		h.reopen(ctx)
	}
}

// awaitNewLine returns when ctx ends, or once UsersOn is another interface than the ports are bound to.
// The kernel knows that by its index, and a PPP link or a modem comes back with another.
func (h *Hop) awaitNewLine(ctx context.Context) {
	if h.config.UsersOn == "" {
		<-ctx.Done()
	}
	for ctxtime.Sleep(ctx, lineCheckEvery) {
		if index := indexOf(h.config.UsersOn); index != 0 && index != h.line {
			return
		}
	}
}

// reopen returns when the ports are open again, or ctx has ended.
func (h *Hop) reopen(ctx context.Context) {
	for ctxtime.Sleep(ctx, lineCheckEvery) {
		err := checkInterface(h.config.UsersOn)
		if err == nil {
			err = h.openPorts(ctx)
		}
		if err == nil {
			h.deaf.Store(nil)
			return
		}
		h.noteDeaf(err)
	}
}

func (h *Hop) streamHandler(network front.Network, inner dest.Addr) front.Handler {
	forward := front.Forward(network, inner)
	return func(ctx context.Context, c *front.Conn) {
		if u := h.users.enter(time.Now(), c.RemoteAddr().(*net.TCPAddr).AddrPort().Addr()); u != nil {
			forward(u.label(ctx), c)
			h.users.leave(time.Now(), u)
		}
	}
}
