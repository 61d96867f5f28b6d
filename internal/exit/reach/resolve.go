// Package reach gets to a name as a browser would. It caches answers, races a
// name's addresses and families (RFC 8305), and remembers which did not answer.
package reach

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"slices"
	"strings"
	"sync"
	"time"

	"github.com/miekg/dns"

	"larchway.example/larchway/internal/base/recent"
)

const (
	// keptAnswers bounds the cache at twice as many. An answer that is used again
	// stays, so a flood of new names displaces only those that nobody is using.
	keptAnswers = 16 << 10
	// A dial has the time to try about maxAddresses of each family. An answer with over
	// keptAddresses is not cached.
	maxAddresses, keptAddresses = 64, 16

	maxTTL      = time.Hour
	negativeTTL = 5 * time.Second
	resolvConf  = "/etc/resolv.conf"
	rereadEvery = 5 * time.Second
)

// queryTimeouts are the waits for each try of a query, the servers taking turns.
var queryTimeouts = [...]time.Duration{time.Second, 2 * time.Second, 4 * time.Second}

// hostsFile is the standard resolver with no way to a server.
var hostsFile = net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}}

// A family is a version of IP, named by its type of DNS record.
type family uint16

const ipv4, ipv6 = family(dns.TypeA), family(dns.TypeAAAA)

type question struct {
	name string
	family
}

type answer struct {
	addrs   []netip.Addr // never changed
	expires time.Time
}

// A resolver asks DNS servers itself. The standard library's hides TTLs, and
// refuses names that the DNS serves, such as one with a label that ends in a hyphen.
type resolver struct {
	server netip.AddrPort // zero for the system's

	mu      sync.Mutex
	answers recent.Map[question, answer]
	system  []string // the system's servers
	read    time.Time
}

func canonical(name string) string { return dns.Fqdn(strings.ToLower(name)) }

// lookUp returns a name's addresses of one family. Having none is no error.
func (r *resolver) lookUp(ctx context.Context, sockets Sockets, name string, f family) ([]netip.Addr, error) {
	// The library would read a backslash as an escape, and so ask for another name
	// than the one by which the client's rules judged.
	if strings.Contains(name, `\`) {
		return nil, nil
	}
	q := question{canonical(name), f}
	r.mu.Lock()
	a, _ := r.answers.Get(q)
	r.mu.Unlock()
	if !time.Now().Before(a.expires) {
		var err error
		if a, err = r.find(ctx, sockets, q); err != nil {
			timeout, _ := errors.AsType[net.Error](err)
			return nil, &net.DNSError{UnwrapErr: err, Err: err.Error(), Name: name, IsTimeout: timeout != nil && timeout.Timeout()}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(a.addrs) <= keptAddresses {
		r.answers.Put(q, a, keptAnswers)
	}
	return a.addrs, nil
}

func (r *resolver) find(ctx context.Context, sockets Sockets, q question) (answer, error) {
	if listed, _ := hostsFile.LookupNetIP(ctx, "ip", strings.TrimSuffix(q.name, ".")); len(listed) > 0 {
		other := func(addr netip.Addr) bool { return addr.Unmap().Is4() != (q.family == ipv4) }
		return newAnswer(slices.DeleteFunc(listed, other), rereadEvery), nil
	}
	reply, err := r.ask(ctx, sockets, new(dns.Msg).SetQuestion(q.name, uint16(q.family)).SetEdns0(1232, false))
	if err != nil {
		return answer{}, err
	}
	var addrs []netip.Addr
	ttl := maxTTL
	for _, record := range reply.Answer { // with any aliases, which expire too
		var ip net.IP
		switch record := record.(type) {
		case *dns.A:
			ip = record.A
		case *dns.AAAA:
			ip = record.AAAA
		}
		if addr, ok := netip.AddrFromSlice(ip); ok {
			addrs = append(addrs, addr)
		}
		ttl = min(ttl, time.Duration(record.Header().Ttl)*time.Second)
	}
	return newAnswer(addrs, ttl), nil
}

func newAnswer(found []netip.Addr, ttl time.Duration) (a answer) {
	for _, addr := range found[:min(len(found), maxAddresses)] {
		a.addrs = append(a.addrs, addr.Unmap())
	}
	if a.addrs == nil {
		ttl = negativeTTL
	}
	a.expires = time.Now().Add(ttl)
	return a
}

func (r *resolver) ask(ctx context.Context, sockets Sockets, query *dns.Msg) (reply *dns.Msg, err error) {
	servers := r.servers()
	for try, timeout := range queryTimeouts {
		server := servers[try%len(servers)]
		if reply, err = exchange(ctx, sockets.DialResolver, server, query, timeout); reply != nil && reply.Truncated {
			reply, err = exchange(ctx, dialTCP(timeout), server, query, timeout)
		}
		switch {
		case ctx.Err() != nil:
			return nil, ctx.Err()
		case err != nil:
		case reply.Rcode != dns.RcodeSuccess && reply.Rcode != dns.RcodeNameError:
			err = errors.New("the resolver answered " + dns.RcodeToString[reply.Rcode])
		case len(reply.Question) != 1 || !strings.EqualFold(reply.Question[0].String(), query.Question[0].String()):
			err = errors.New("the resolver answered another question")
		default:
			return reply, nil
		}
	}
	return nil, err
}

type dialFunc func(ctx context.Context, server string) (net.Conn, error)

func dialTCP(timeout time.Duration) dialFunc {
	return func(ctx context.Context, server string) (net.Conn, error) {
		return (&net.Dialer{Timeout: timeout}).DialContext(ctx, "tcp", server)
	}
}

func exchange(ctx context.Context, dial dialFunc, server string, query *dns.Msg, timeout time.Duration) (*dns.Msg, error) {
	conn, err := dial(ctx, server)
	if err != nil {
		return nil, err
	}
	defer conn.Close()
	defer context.AfterFunc(ctx, func() { conn.Close() })()
	reply, _, err := (&dns.Client{Timeout: timeout}).ExchangeWithConnContext(ctx, query, &dns.Conn{Conn: conn})
	return reply, err
}

func (r *resolver) servers() []string {
	if r.server.IsValid() {
		return []string{r.server.String()}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.read) > rereadEvery {
		r.read, r.system = time.Now(), []string{"127.0.0.1:53"} // what resolv.conf(5) means by naming none
		if conf, err := dns.ClientConfigFromFile(resolvConf); err == nil && len(conf.Servers) > 0 {
			r.system = nil
			for _, host := range conf.Servers {
				r.system = append(r.system, net.JoinHostPort(host, conf.Port))
			}
		}
	}
	return r.system
}
