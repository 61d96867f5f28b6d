package client

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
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

// These say why a short address gave no link. It is worth trying again after the first. An error that wraps the second wraps
// the first too: a server has answered with no account, as it does for a replaced address, but so does a Wi-Fi portal.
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

// link asks each of the host's IP addresses in turn, until one gives a reply that the ticket opens. No other answer
// settles anything, since the certificate is not checked: it may be a Wi-Fi portal's, or a censor's.
func (f *addressFetch) link(ctx context.Context, address *fleet.Address) (string, error) {
	file, err := url.Parse(address.Folder() + address.Ticket.ReplyPath())
	if err != nil {
		return "", fmt.Errorf("%w: it is no URL", fleet.ErrInviteDamaged)
	}
	var failure error
	for ip, err := range f.addressesOf(ctx, file.Hostname()) {
		var reply fleet.AddressReply
		if err == nil {
			reply, err = f.ask(ctx, ip, file, address.Ticket)
		}
		if err == nil {
			return linkIn(reply)
		}
		if failure == nil || errors.Is(err, ErrAddressUnknown) {
			failure = err
		}
		if ctx.Err() != nil {
			break
		}
	}
	return "", fmt.Errorf("%w: %w", ErrAddressUnreachable, failure)
}

func (f *addressFetch) ask(ctx context.Context, ip netip.Addr, file *url.URL, ticket fleet.Ticket) (reply fleet.AddressReply, err error) {
	sealed, err := f.get(ctx, ip, file)
	if status, ok := errors.AsType[tls.StatusError](err); ok && status == http.StatusNotFound {
		return reply, ErrAddressUnknown
	} else if err != nil {
		return reply, err
	}
	if reply, err = ticket.OpenReply(sealed); err != nil {
		return reply, ErrAddressUnknown
	}
	return reply, nil
}

func linkIn(reply fleet.AddressReply) (string, error) {
	switch {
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

func (f *addressFetch) get(ctx context.Context, ip netip.Addr, file *url.URL) ([]byte, error) {
	port, err := net.LookupPort("tcp", portOrScheme(file))
	if err != nil {
		return nil, err
	}
	routes, _ := f.uplinks.Routes([]netip.Addr{ip})
	if ways, known := routes[ip]; known && len(ways) == 0 {
		return nil, errors.New("this device has no route to its server") // which is no reason to spend a dial
	} else if known && ways[0].Via.IsValid() {
		ip = ways[0].Via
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
	sealed, err := tls.Get(ctx, target, options, file.String(), fleet.MaxAddressReply)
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

// addressesOf yields a host's addresses, or why it has none of a family. It yields something at least once.
// It asks one question at a time, where the system's resolver would open several flows at once.
func (f *addressFetch) addressesOf(ctx context.Context, host string) iter.Seq2[netip.Addr, error] {
	return func(yield func(netip.Addr, error) bool) {
		yieldAll := func(ips []netip.Addr) bool {
			// A caller with a deadline may not get to the last, which must then come sooner another time.
			rest := ips[min(1, len(ips)):]
			rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
			return !slices.ContainsFunc(ips, func(ip netip.Addr) bool { return !yield(ip, nil) })
		}
		if ip, err := netip.ParseAddr(host); err == nil {
			yield(ip, nil)
			return
		}
		if ips := dnsstub.InHostsFile(ctx, host); len(ips) > 0 {
			yieldAll(ips)
			return
		}
		ipv4, err := f.lookUp(ctx, host, dnsmessage.TypeA)
		if err != nil {
			yield(netip.Addr{}, err)
			return
		}
		if !yieldAll(ipv4) || len(ipv4) > 0 && f.uplinks.Unreachable(anyIPv6) {
			return
		}
		ipv6, err := f.lookUp(ctx, host, dnsmessage.TypeAAAA)
		if len(ipv6) == 0 {
			yield(netip.Addr{}, cmp.Or(err, dnsstub.NotFound(host, true)))
			return
		}
		yieldAll(ipv6)
	}
}

// anyIPv6 is an address for documentation, which only a default route leads to. Nothing is sent there.
var anyIPv6 = netip.MustParseAddr("2001:db8::1")

// lookUp takes no one server's word that a name does not exist.
func (f *addressFetch) lookUp(ctx context.Context, host string, kind dnsmessage.Type) ([]netip.Addr, error) {
	err := errors.New("this device has no name server")
	for _, server := range dnsstub.System().Servers {
		var answer dnsstub.Answer
		answer, err = dnsstub.Ask(ctx, f.dialResolver, server, host, kind, dnsstub.UsualTimeout)
		if err == nil && answer.Exists {
			return answer.Addrs, nil
		}
		err = cmp.Or(err, dnsstub.NotFound(host, false))
	}
	return nil, fmt.Errorf("looking up %s: %w", host, err)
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
