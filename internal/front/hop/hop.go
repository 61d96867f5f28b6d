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
	"time"

	"larchway.example/larchway/client"
	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/sys/udpio"
)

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
	ports []*port
	users users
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
		if err := cmp.Or(checkInterface(config.LeaveBy), checkReplies(config.LeaveBy)); err != nil {
			return nil, fmt.Errorf("--leave-by: %w", err)
		}
		session.Control = keepTo(config.LeaveBy)
		session.VPNs = append(session.VPNs, config.LeaveBy) // so that no dial goes round it
	}
	var listener net.ListenConfig
	listener.SetMultipathTCP(false) // such a socket refuses package tcpsock's options
	if config.UsersOn != "" {
		if err := checkInterface(config.UsersOn); err != nil {
			return nil, fmt.Errorf("--users-on: %w", err)
		}
		listener.Control = keepTo(config.UsersOn)
	}
	h := new(Hop)
	for _, addr := range config.Ports {
		if err := h.openPort(ctx, listener, addr, config.UDP); err != nil {
			h.Close()
			return nil, fmt.Errorf("--port: %w", err)
		}
	}
	return h, nil
}

// CheckInvite refuses a person's link, which would tell whoever seizes the hop of the exits and of other relays.
func CheckInvite(link string) error {
	if pasted, _ := fleet.ParsePasted(link); pasted.Address != nil {
		return errors.New(`a short address names a server that a hop must not know: give the link that "larchway user invite" prints`)
	}
	invite, err := fleet.ParseInvite(link)
	if err == nil && !invite.Account.IsHop() {
		return errors.New(`this link is not a hop's, and must not be kept on one: issue one with "larchway user add --pool hop:NAME"`)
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
	for _, p := range h.ports {
		serving.Go(func() { room.Serve(ctx, p.tcp, h.streamHandler(network, p.inner)) })
		if p.udp != nil {
			serving.Go(func() { flows.serve(ctx, p) })
		}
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
