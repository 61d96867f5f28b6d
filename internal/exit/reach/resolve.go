// Package reach gets to a name as a browser would. It caches answers, races a
// name's addresses and families (RFC 8305), and remembers which did not answer.
package reach

import (
	"context"
	"errors"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"sync"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/recent"
	"larchway.example/larchway/internal/sys/dnsstub"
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
	rereadEvery = 5 * time.Second

	// forwarderPatience is how long a forwarder such as dnsmasq keeps a place for a question that has no answer.
	forwarderPatience = 11 * time.Second
	longestQuestion   = 20 * time.Second
)

// queryTimeouts are the waits for an answer, in each round of all the servers.
var queryTimeouts = [...]time.Duration{time.Second, 2 * time.Second, dnsstub.UsualTimeout}

// A family is a version of IP, named by its type of DNS record.
type family dnsmessage.Type

const ipv4, ipv6 = family(dnsmessage.TypeA), family(dnsmessage.TypeAAAA)

type question struct {
	name string
	family
}

type answer struct {
	addrs   []netip.Addr // never changed
	exists  bool         // see dnsstub.Answer
	expires time.Time
}

// A resolver asks DNS servers itself, and caches their answers.
type resolver struct {
	server netip.AddrPort // zero for the system's

	mu      sync.Mutex
	answers recent.Map[question, answer]
	flights map[flightKey]*flight
	system  []netip.AddrPort // the system's servers
	read    time.Time
}

func canonical(name string) string { return strings.TrimSuffix(strings.ToLower(name), ".") + "." }

// lookUp returns a name's addresses of one family. Having none is no error.
func (r *resolver) lookUp(ctx context.Context, sockets Sockets, name string, f family) ([]netip.Addr, error) {
	a, err := r.answerFor(ctx, sockets, name, f)
	return a.addrs, err
}

func (r *resolver) answerFor(ctx context.Context, sockets Sockets, name string, f family) (answer, error) {
	// A server might read a backslash as an escape, and so answer for another name
	// than the one by which the client's rules judged.
	if strings.Contains(name, `\`) {
		return answer{}, nil
	}
	q := question{canonical(name), f}
	r.mu.Lock()
	a, _ := r.answers.Get(q)
	r.mu.Unlock()
	if !time.Now().Before(a.expires) {
		var err error
		if a, err = r.find(ctx, sockets, q); err != nil {
			timeout, _ := errors.AsType[net.Error](err)
			return answer{}, &net.DNSError{UnwrapErr: err, Err: err.Error(), Name: name, IsTimeout: timeout != nil && timeout.Timeout()}
		}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if len(a.addrs) <= keptAddresses {
		r.answers.Put(q, a, keptAnswers)
	}
	return a, nil
}

func (r *resolver) find(ctx context.Context, sockets Sockets, q question) (answer, error) {
	if listed := dnsstub.InHostsFile(ctx, q.name); len(listed) > 0 {
		other := func(addr netip.Addr) bool { return addr.Is4() != (q.family == ipv4) }
		return newAnswer(slices.DeleteFunc(listed, other), rereadEvery), nil
	}
	found, err := r.ask(ctx, sockets, q)
	a := newAnswer(found.Addrs, min(found.TTL, maxTTL))
	a.exists = found.Exists
	return a, err
}

func newAnswer(found []netip.Addr, ttl time.Duration) (a answer) {
	if len(found) > 0 {
		a.addrs = slices.Clone(found[:min(len(found), maxAddresses)])
	} else {
		ttl = negativeTTL
	}
	a.expires = time.Now().Add(ttl)
	return a
}

// A flight is a question on its way, which all of one account's callers share. Another account's must not wait for this one's ports.
type flight struct {
	ended chan struct{}
	found dnsstub.Answer
	err   error
	took  time.Duration
}

type flightKey struct {
	account Sockets
	question
}

// ask asks again if a flight that it joined met silence, since the server may have come back
// after that one's last query. In all, it waits as long as it would have alone.
func (r *resolver) ask(ctx context.Context, sockets Sockets, q question) (dnsstub.Answer, error) {
	began := time.Now()
	f, joined := r.share(ctx, sockets, q)
	if joined && os.IsTimeout(f.err) {
		rest, cancel := context.WithDeadline(ctx, began.Add(max(f.took, dnsstub.UsualTimeout)))
		defer cancel()
		if again, _ := r.share(rest, sockets, q); again.err == nil || rest.Err() == nil {
			f = again
		}
	}
	return f.found, f.err
}

// share returns a flight that has ended, or one that has only the caller's own error.
func (r *resolver) share(ctx context.Context, sockets Sockets, q question) (_ *flight, joined bool) {
	if err := sockets.BeginQuestion(ctx, q.name); err != nil {
		return &flight{err: err}, false
	}
	key := flightKey{sockets, q}
	f, isNew := r.join(key)
	if isNew {
		go r.fly(context.WithoutCancel(ctx), key, f)
	} else {
		sockets.EndQuestion(q.name)
	}
	select {
	case <-f.ended:
		return f, !isNew
	case <-ctx.Done():
		return &flight{err: ctx.Err()}, false
	}
}

func (r *resolver) join(key flightKey) (f *flight, isNew bool) {
	r.mu.Lock()
	defer r.mu.Unlock()
	if r.flights == nil {
		r.flights = map[flightKey]*flight{}
	}
	if isNew = r.flights[key] == nil; isNew {
		r.flights[key] = &flight{ended: make(chan struct{})}
	}
	return r.flights[key], isNew
}

// fly counts the question against its account for as long as a resolver works on it, though the callers may give up sooner.
func (r *resolver) fly(ctx context.Context, key flightKey, f *flight) {
	ctx, cancel := context.WithTimeout(ctx, longestQuestion)
	defer cancel()
	began := time.Now()
	f.found, f.err = r.askInTurn(ctx, key.account, key.question)
	f.took = time.Since(began)
	r.mu.Lock()
	delete(r.flights, key)
	r.mu.Unlock()
	close(f.ended)
	if os.IsTimeout(f.err) {
		time.AfterFunc(forwarderPatience-f.took, func() { key.account.EndQuestion(key.name) })
	} else {
		key.account.EndQuestion(key.name)
	}
}

// askInTurn keeps the first query to each server open beside the later ones, so that a slow server's answer counts.
func (r *resolver) askInTurn(ctx context.Context, sockets Sockets, q question) (dnsstub.Answer, error) {
	servers, failure := r.servers(), errors.New("the system names no resolver")
	answers := make(chan dnsstub.Answer, len(servers)*len(queryTimeouts))
	for round, wait := range queryTimeouts {
		timeout := wait
		if round == 0 {
			timeout = dnsstub.UsualTimeout
		}
		for _, server := range servers {
			from, failed := sockets.Source(server.Addr()), make(chan error, 2)
			dial := func(ctx context.Context, network, server string) (net.Conn, error) {
				if network == "tcp" {
					return (&net.Dialer{Timeout: timeout, LocalAddr: &net.TCPAddr{IP: from.AsSlice()}}).DialContext(ctx, network, server)
				}
				conn, err := sockets.DialResolver(ctx, from, server)
				if wait < timeout {
					time.AfterFunc(wait, func() { failed <- os.ErrDeadlineExceeded })
				}
				return conn, err
			}
			go func() {
				if found, err := dnsstub.Ask(ctx, dial, server, q.name, dnsmessage.Type(q.family), timeout); err == nil {
					answers <- found
				} else {
					failed <- err
				}
			}()
			select {
			case found := <-answers:
				return found, nil
			case err := <-failed:
				if ctx.Err() != nil {
					return dnsstub.Answer{}, err
				} else if !os.IsTimeout(failure) { // a silent server says more than one that has no route
					failure = err
				}
			}
		}
	}
	return dnsstub.Answer{}, failure
}

func (r *resolver) servers() []netip.AddrPort {
	if r.server.IsValid() {
		return []netip.AddrPort{r.server}
	}
	r.mu.Lock()
	defer r.mu.Unlock()
	if time.Since(r.read) > rereadEvery {
		r.read, r.system = time.Now(), dnsstub.System().Servers
	}
	return r.system
}

// LookUp returns a name's IPv4 addresses, or if it has none its IPv6 ones. A name that does
// not exist is no error. For one that exists with neither, the error is dnsstub.ErrNoAddress.
func (n *Names) LookUp(ctx context.Context, sockets Sockets, name string) ([]netip.Addr, error) {
	first, err := n.answerFor(ctx, sockets, name, ipv4)
	if len(first.addrs) > 0 || err != nil {
		return first.addrs, err
	}
	addrs, err := n.lookUp(ctx, sockets, name, ipv6)
	if len(addrs) == 0 && err == nil && first.exists {
		err = dnsstub.ErrNoAddress
	}
	return addrs, err
}
