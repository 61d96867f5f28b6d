package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"slices"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/tls"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// These say why a short address gave no link. It is worth trying again only after the first.
var (
	ErrAddressUnreachable = fleet.ErrAddressUnreachable
	ErrAddressUnknown     = fleet.ErrAddressUnknown
)

// fetchTimeout allows for heavy loss, once the server has answered.
const fetchTimeout = 30 * time.Second

// A turn waits until a new flow may start, and counts it. The flow must be answered before the
// context that it returns ends. Call done once the flow is closed.
type turn func(context.Context) (unanswered context.Context, done func(), err error)

// An addressFetch gets the link behind a short address. Each of its flows counts as a dial, look-ups included.
type addressFetch struct {
	uplinks uplink.Finder
	turn    turn
}

func (f *addressFetch) link(ctx context.Context, address *fleet.Address) (string, error) {
	sealed, err := f.get(ctx, address.Folder()+address.Ticket.ReplyPath())
	if status, ok := errors.AsType[tls.StatusError](err); ok && status == http.StatusNotFound {
		return "", ErrAddressUnknown
	} else if err != nil {
		return "", fmt.Errorf("%w: %w", ErrAddressUnreachable, err)
	}
	reply, err := address.Ticket.OpenReply(sealed)
	switch {
	case err != nil:
		return "", fmt.Errorf("%w (%w)", ErrAddressUnknown, err)
	case reply.Lapse != fleet.NoLapse:
		return "", fleet.LapseError(reply.Lapse)
	case reply.Link == "":
		return "", fmt.Errorf("%w: it has no relay for this account yet", ErrAddressUnreachable)
	}
	invite, err := fleet.ParseInvite(reply.Link)
	if err != nil {
		return "", err
	}
	return invite.String(), nil
}

func (f *addressFetch) get(ctx context.Context, file string) ([]byte, error) {
	u, err := url.Parse(file)
	if err != nil {
		return nil, errors.New("it is no URL")
	}
	port, err := net.LookupPort("tcp", portOrScheme(u))
	if err != nil {
		return nil, err
	}
	ip, err := f.lookUp(ctx, u.Hostname())
	if err != nil {
		return nil, err
	}
	if routes, _ := f.uplinks.Routes([]netip.Addr{ip}); len(routes[ip]) > 0 && routes[ip][0].Via.IsValid() {
		ip = routes[ip][0].Via
	}
	unanswered, done, err := f.turn(ctx)
	if err != nil {
		return nil, err
	}
	defer done()
	ctx, cancel := context.WithTimeout(ctx, fetchTimeout)
	defer cancel()
	keepOn := context.AfterFunc(unanswered, cancel)
	target := carrier.Target{Addr: netip.AddrPortFrom(ip, uint16(port)), Kind: carrier.TLS, AnyCertificate: true}
	options := carrier.Options{Control: f.uplinks.Control, LocalAddr: f.uplinks.LocalAddr, Answered: func() { keepOn() }, Lean: true}
	sealed, err := tls.Get(ctx, target, options, file, fleet.MaxAddressReply)
	if err != nil && ctx.Err() != nil {
		return nil, errors.New("its server does not answer")
	}
	return sealed, err
}

func portOrScheme(u *url.URL) string {
	if u.Port() != "" {
		return u.Port()
	}
	return u.Scheme
}

// lookUp asks one question at a time, where the system's resolver would open several flows at once.
func (f *addressFetch) lookUp(ctx context.Context, host string) (netip.Addr, error) {
	if ip, err := netip.ParseAddr(host); err == nil {
		return ip, nil
	}
	if ips := dnsstub.InHostsFile(ctx, host); len(ips) > 0 {
		return ips[0], nil
	}
	err := errors.New("this device has no name server")
	for _, server := range dnsstub.System().Servers {
		var answer dnsstub.Answer
		answer, err = dnsstub.Ask(ctx, f.dialResolver, server, host, dnsmessage.TypeA, dnsstub.UsualTimeout)
		if err == nil && answer.Exists && len(answer.Addrs) == 0 {
			answer, err = dnsstub.Ask(ctx, f.dialResolver, server, host, dnsmessage.TypeAAAA, dnsstub.UsualTimeout)
		}
		if err == nil && len(answer.Addrs) == 0 {
			return netip.Addr{}, dnsstub.NotFound(host, answer.Exists)
		} else if err == nil {
			return answer.Addrs[0], nil
		}
	}
	return netip.Addr{}, fmt.Errorf("looking up %s: %w", host, err)
}

func (f *addressFetch) dialResolver(ctx context.Context, network, address string) (net.Conn, error) {
	unanswered, done, err := f.turn(ctx)
	if err != nil {
		return nil, err
	}
	dial := f.uplinks.DialResolver
	if dial == nil {
		dial = (&net.Dialer{Control: f.uplinks.Control}).DialContext
	}
	conn, err := dial(unanswered, network, address)
	if err != nil {
		done()
		return nil, err
	}
	if network == "udp" {
		conn = repeatingConn{conn, unanswered}
	}
	return countedConn{conn, done}, nil
}

// repeatEvery is how often an unanswered question is sent again.
const repeatEvery = time.Second

// A repeatingConn sends its datagram again until its turn ends. That is one flow, where a new look-up would cost another dial.
type repeatingConn struct {
	net.Conn
	unanswered context.Context
}

func (c repeatingConn) Write(question []byte) (int, error) {
	again := slices.Clone(question)
	go func() {
		for ctxtime.Sleep(c.unanswered, repeatEvery) {
			_, _ = c.Conn.Write(again) // the reader has the deadline, and reports the failure
		}
	}()
	return c.Conn.Write(question)
}

// A countedConn ends its turn when it is closed.
type countedConn struct {
	net.Conn
	done func()
}

func (c countedConn) Close() error {
	defer c.done()
	return c.Conn.Close()
}
