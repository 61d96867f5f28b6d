package names

import (
	"context"
	"crypto/rand"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/sys/dnsstub"
)

// The machine's resolver may be a forwarder, such as dnsmasq, on the machine or in a guest. Its
// queries come to the device and get stand-ins, so a direct name must be asked of its upstream.
//
// To find that, the forwarder is sent a probe: a query for a made-up name under the real one, which
// no other program can know and no cache has. Whichever upstream it passes the probe to is asked for the real
// name, and the probe fares as that did: it is answered, refused or met with silence. So the
// forwarder chooses among its upstreams just as it would with no tunnel.

const (
	// maxForwarders bounds a chain of them, such as from systemd-resolved to a container.
	maxForwarders = 3
	// probeWait is long for a program on this machine to pass a query on. A probe is sent up to probeTries times.
	probeWait, probeTries = 300 * time.Millisecond, 3
	// longestProbed leaves room in a name for the made-up label.
	longestProbed = 200
)

// Servers returns those that the client's own look-ups are to ask, each through DialServer. It needs Bypass.
func (r *Resolver) Servers() (servers []netip.AddrPort) {
	for _, server := range r.settings().Servers {
		behind := []netip.AddrPort{server}
		if r.Bypass.IsOwn(server.Addr()) && len(r.Bypass.Upstreams("")) > 0 {
			behind = slices.Concat(r.pastTheMachine(), r.Bypass.Upstreams(""))
		}
		servers = append(servers, behind...)
	}
	return servers
}

// pastTheMachine returns the provider's servers if the machine's forwarder sends all names to another on the
// machine. That one may encrypt them, and so need the very tunnel for which the client is asking.
func (r *Resolver) pastTheMachine() []netip.AddrPort {
	upstreams := r.Bypass.Upstreams("")
	if len(upstreams) == 0 || slices.ContainsFunc(upstreams, func(server netip.AddrPort) bool { return !r.Bypass.IsOwn(server.Addr()) }) {
		return nil
	}
	return r.Bypass.Providers()
}

// DialServer is for the client's own look-ups, such as that of a NAT64 prefix. It dials the server behind any
// forwarders at the given address, and sends nothing else outside the machine. It needs Bypass.
func (r *Resolver) DialServer(ctx context.Context, network, address string) (net.Conn, error) {
	server, err := netip.ParseAddrPort(address)
	if err != nil {
		return nil, err
	}
	s := search{Resolver: r, name: "example.com", timeout: r.settings().Timeout, passedOn: true}
	s.pastOwn = slices.Contains(r.Bypass.Upstreams(""), server)
	if providers := r.pastTheMachine(); len(providers) > 0 && r.Bypass.IsOwn(server.Addr()) && !s.pastOwn {
		server = providers[0]
	}
	s.ask = func(_ context.Context, server netip.AddrPort) result { return result{server: server} }
	found := s.through(ctx, server, maxForwarders)
	if found.err != nil {
		return nil, found.err
	}
	return r.dialWith(ctx, network, found.server.String(), nil)
}

// through asks a server, or if that is a forwarder whom it would ask.
func (s search) through(ctx context.Context, server netip.AddrPort, forwarders int) result {
	switch {
	case forwarders == 0 || s.Bypass == nil:
		return s.ask(ctx, server)
	case s.Bypass.IsOwn(server.Addr()):
		if upstreams := slices.Clone(s.Bypass.Upstreams(s.name)); len(upstreams) > 0 && !s.pastOwn {
			s.pastOwn = true
			slices.SortStableFunc(upstreams, func(a, b netip.AddrPort) int { return s.failureOf(a).at.Compare(s.failureOf(b).at) })
			return s.inTurn(ctx, upstreams, forwarders-1)
		}
	case !s.Bypass.IsGuest(server.Addr()):
		return s.ask(ctx, server)
	case !s.passedOn: // it may know the name itself, as it does the local network's hosts
		if found := s.ask(ctx, server); !slices.ContainsFunc(found.addrs, IsStandIn) {
			return found
		}
	}
	if found, isPassedOn := s.probe(ctx, server, forwarders-1); isPassedOn {
		return found
	}
	return s.ask(ctx, server)
}

// A probe is one query to a forwarder, on a socket of its own.
type probe struct {
	search     search
	forwarders int
	conn       net.Conn
	query      []byte
	events     chan<- probeEvent
}

// A probeEvent is that the device has seen a probe, that the upstream for which it was meant has had its
// say, or with neither that the forwarder has replied.
type probeEvent struct {
	*probe
	seenFor netip.AddrPort
	found   *result
	refused bool // by the forwarder's reply
}

// probe reports false if the forwarder does not pass such a name on to the device.
func (s search) probe(ctx context.Context, forwarder netip.AddrPort, forwarders int) (_ result, isPassedOn bool) {
	ctx, cancel := context.WithTimeout(ctx, 2*s.timeout+time.Second) // for a dead upstream, and then the next
	defer cancel()
	events := make(chan probeEvent, 64)
	last, lost := result{err: os.ErrDeadlineExceeded}, time.After(0)
	seen := map[*probe]bool{}
	var stalled *probe
	var resend <-chan time.Time
	for tries, copies := 0, 0; ; {
		select {
		case <-ctx.Done():
			return last, isPassedOn
		case <-lost:
			tries++
			if tries > probeTries || s.sendProbe(ctx, forwarder, forwarders, events) != nil {
				return last, false
			}
			lost = time.After(probeWait)
		case <-resend: // a copy, by which a stub resolver tells a forwarder to try another upstream
			copies++
			if copies <= probeTries {
				_, _ = stalled.conn.Write(stalled.query)
			}
		case e := <-events:
			switch {
			case e.seenFor.IsValid():
				seen[e.probe] = true
				if isPassedOn, lost = true, nil; s.failureOf(e.seenFor).silent {
					stalled, resend = e.probe, time.After(probeWait)
				}
			case e.refused && !seen[e.probe]: // a full forwarder does that, so it counts as lost
			case e.found == nil:
				return last, isPassedOn
			case e.found.err == nil:
				return *e.found, true
			default:
				if last = *e.found; last.isSilence() {
					stalled, resend = e.probe, time.After(0)
				}
			}
		}
	}
}

// sendProbe sends a probe, which lasts until ctx ends.
func (s search) sendProbe(ctx context.Context, forwarder netip.AddrPort, forwarders int, events chan<- probeEvent) (err error) {
	domain := s.name
	for len(domain) > longestProbed {
		_, domain, _ = strings.Cut(domain, ".")
	}
	name, p := strings.ToLower(rand.Text()+"."+domain), &probe{search: s, forwarders: forwarders, events: events}
	p.query, err = dnsstub.Query(name, dnsmessage.TypeA)
	if err != nil {
		return err
	}
	p.conn, err = s.dial(ctx, "udp", forwarder.String())
	if err != nil {
		return err
	}
	s.probes.Store(name, p)
	context.AfterFunc(ctx, func() { s.probes.Delete(name); p.conn.Close() })
	go func() {
		reply := make([]byte, 512)
		n, _ := p.conn.Read(reply) // by the time of any reply, the device has seen it or will not
		p.tell(probeEvent{refused: questionOf(reply[:n]).head.RCode == dnsmessage.RCodeRefused})
	}()
	_, err = p.conn.Write(p.query)
	return err
}

func (p *probe) tell(e probeEvent) {
	e.probe = p
	select {
	case p.events <- e:
	default:
	}
}

// answer asks the upstream that the device saw the probe sent to, and returns the probe's reply, if it gets one.
// It goes on though another upstream answers first, so that one which has come back is known to have.
func (p *probe) answer(ctx context.Context, q *question, seen netip.AddrPort) []byte {
	upstream := p.search.Bypass.Meant(seen)
	if !upstream.IsValid() {
		return q.reply(dnsmessage.RCodeNameError)
	}
	p.tell(probeEvent{seenFor: upstream})
	found := p.search.through(ctx, upstream, p.forwarders)
	p.tell(probeEvent{found: &found})
	if refusal, ok := errors.AsType[dnsstub.Refusal](found.err); ok {
		return q.reply(dnsmessage.RCode(refusal))
	} else if found.err != nil {
		return nil
	}
	return q.reply(dnsmessage.RCodeNameError)
}
