package client

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/http"
	"net/netip"
	"net/url"
	"time"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/carrier/tls"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/dial/uplink"
	"larchway.example/larchway/internal/fleet"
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

// ask tries an address by each uplink.
func (f *addressFetch) ask(ctx context.Context, ip netip.Addr, file *url.URL, ticket fleet.Ticket) (reply fleet.AddressReply, err error) {
	routes, _ := f.uplinks.Routes([]netip.Addr{ip})
	ways, known := routes[ip]
	if !known {
		ways = []dial.Route{{}}
	}
	err = errors.New("this device has no route to its server") // which is no reason to spend a dial
	for i, way := range ways {
		reply, failure := f.askBy(ctx, way, ip, file, ticket)
		if failure == nil {
			return reply, nil
		} else if i == 0 || errors.Is(failure, ErrAddressUnknown) {
			err = failure
		}
	}
	return reply, err
}

func (f *addressFetch) askBy(ctx context.Context, way dial.Route, ip netip.Addr, file *url.URL, ticket fleet.Ticket) (reply fleet.AddressReply, err error) {
	sealed, err := f.get(ctx, way, ip, file)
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

func (f *addressFetch) get(ctx context.Context, way dial.Route, ip netip.Addr, file *url.URL) ([]byte, error) {
	port, err := net.LookupPort("tcp", portOrScheme(file))
	if err != nil {
		return nil, err
	}
	if way.Via.IsValid() {
		ip = way.Via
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
	options := carrier.Options{Control: f.uplinks.ControlFor(way), LocalAddr: f.uplinks.LocalAddr, Answered: func() { keepOn() }, Lean: true}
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
