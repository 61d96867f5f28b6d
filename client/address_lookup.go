package client

import (
	"context"
	"errors"
	"fmt"
	"iter"
	"math/rand/v2"
	"net"
	"net/netip"
	"slices"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/ctxtime"
	"larchway.example/larchway/internal/dial"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// addressesOf yields each of a host's addresses once, and why a look-up gave none. It yields something at least once.
func (f *addressFetch) addressesOf(ctx context.Context, host string) iter.Seq2[netip.Addr, error] {
	return func(yield func(netip.Addr, error) bool) {
		seen := map[netip.Addr]bool{}
		for ips, err := range f.answersFor(ctx, host) {
			if err != nil && !yield(netip.Addr{}, err) {
				return
			}
			// A caller with a deadline may not get to the last, which must then come sooner another time.
			rest := ips[min(1, len(ips)):]
			rand.Shuffle(len(rest), func(i, j int) { rest[i], rest[j] = rest[j], rest[i] })
			for _, ip := range ips {
				if !seen[ip] && !yield(ip, nil) {
					return
				}
				seen[ip] = true
			}
		}
	}
}

// answersFor goes on to the next name server for as long as its caller does, since any one may be silent or lie.
// It asks one question at a time, where the system's resolver would open several flows at once.
func (f *addressFetch) answersFor(ctx context.Context, host string) iter.Seq2[[]netip.Addr, error] {
	return func(yield func([]netip.Addr, error) bool) {
		if ip, err := netip.ParseAddr(host); err == nil {
			yield([]netip.Addr{ip}, nil)
			return
		}
		if ips := dnsstub.InHostsFile(ctx, host); len(ips) > 0 {
			yield(ips, nil)
			return
		}
		servers, forwarder := f.nameServers()
		if len(servers) == 0 {
			yield(nil, errors.New("this device has no name server"))
		}
		for i := 0; i < len(servers); i++ {
			ipv4, err := f.lookUp(ctx, servers[i], host, dnsmessage.TypeA)
			if (err == nil || errors.As(err, new(*net.DNSError))) && forwarder.IsValid() && !slices.Contains(servers, forwarder) {
				servers = append(servers, forwarder) // whose own flows are few once a server answers
			}
			if !yield(ipv4, err) {
				return
			}
			mayHaveIPv6 := err == nil && !f.uplinks.Unreachable(anyIPv6) || errors.Is(err, dnsstub.ErrNoAddress)
			if mayHaveIPv6 && !yield(f.lookUp(ctx, servers[i], host, dnsmessage.TypeAAAA)) {
				return
			}
		}
	}
}

// nameServers leaves out those from which the user has systemd-resolved keep names.
func (f *addressFetch) nameServers() (servers []netip.AddrPort, forwarder netip.AddrPort) {
	servers, forwarder = f.uplinks.NameServers()
	if !forwarder.IsValid() {
		return servers, forwarder
	}
	if chosen := dnsstub.ResolvedChoice(); len(chosen) > 0 {
		return chosen, forwarder
	}
	return servers, forwarder
}

// anyIPv6 is an address for documentation, which only a default route leads to. Nothing is sent there.
var anyIPv6 = netip.MustParseAddr("2001:db8::1")

// lookUp returns some addresses or an error. A server on the Internet is asked by each uplink until it answers.
func (f *addressFetch) lookUp(ctx context.Context, server netip.AddrPort, host string, kind dnsmessage.Type) (_ []netip.Addr, err error) {
	ways := []dial.Route{{}}
	if ip := server.Addr(); f.uplinks.DialResolver == nil && ip.IsGlobalUnicast() && !ip.IsPrivate() {
		routes, _ := f.uplinks.Routes([]netip.Addr{ip})
		ways = append(ways, routes[ip][min(1, len(routes[ip])):]...)
	}
	for _, way := range ways {
		var answer dnsstub.Answer
		answer, err = dnsstub.Ask(ctx, f.resolverDial(way), server, host, kind, dnsstub.UsualTimeout)
		if err == nil && len(answer.Addrs) == 0 {
			return nil, dnsstub.NotFound(host, answer.Exists)
		} else if err == nil {
			return answer.Addrs, nil
		}
	}
	return nil, fmt.Errorf("looking up %s: %w", host, err)
}

func (f *addressFetch) resolverDial(way dial.Route) dnsstub.Dial {
	open := f.uplinks.DialResolver
	if open == nil {
		open = (&net.Dialer{Control: f.uplinks.ControlFor(way)}).DialContext
	}
	return func(ctx context.Context, network, address string) (net.Conn, error) {
		unanswered, done, err := f.turn(ctx)
		if err != nil {
			return nil, err
		}
		conn, err := open(unanswered, network, address)
		if err != nil {
			done()
			return nil, err
		}
		if network == "udp" {
			conn = repeatingConn{conn, unanswered}
		}
		return countedConn{conn, done}, nil
	}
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
