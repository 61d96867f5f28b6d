package names

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

const (
	// A server that has not answered is asked again after firstRepeat, and then after twice as long each time.
	firstRepeat = 500 * time.Millisecond
	// otherFamilyWait is how long addresses of one family wait for those of the other, if they will do by themselves.
	otherFamilyWait = 300 * time.Millisecond
	keptFailures    = 64
)

// LookUpDirect is for front.Direct. It goes through the search list itself, and asks only for whole
// names, so that no resolver tries a spelling unseen. If the name is direct only for want of a rule,
// it leaves out the spellings that a rule tunnels or blocks, and the addresses by which the host would escape such a rule.
func (r *Resolver) LookUpDirect(ctx context.Context, name string) ([]netip.Addr, error) {
	lookUp := r.lookUpShort
	if wasStandIn(ctx, name) {
		lookUp = r.lookUpAsked
	}
	addrs, err := lookUp(ctx, name, false)
	if r.LANs != nil && slices.ContainsFunc(addrs, dest.IsPrivate) {
		r.noteNear(name)
	}
	return r.deciding(name, addrs), err
}

// deciding returns those addresses of a direct name by which it is to be routed.
func (r *Resolver) deciding(name string, addrs []netip.Addr) []netip.Addr {
	if judge := r.judgeOf(name); judge != nil {
		return judge.Strictest(addrs)
	}
	return addrs
}

// judgeOf returns the rules that a direct name's addresses must meet, or nil.
func (r *Resolver) judgeOf(name string) *rules.Set {
	if r.Rules == nil {
		return nil
	}
	return r.Rules.ForAddressesOf(dest.Addr{Name: name})
}

// lookUpAsked is for the name in a query, whose sender has applied its search list already.
// Only a rule for a short name holds under any search domain.
func (r *Resolver) lookUpAsked(ctx context.Context, name string, forGuest bool) ([]netip.Addr, error) {
	_, hasRule := r.ruleFor(name)
	if !hasRule || strings.Contains(name, ".") {
		if addrs, err := r.lookUpWhole(ctx, name, forGuest); !isNotFound(err) || !hasRule || hasTopLevelDomain(name) {
			return addrs, err
		}
	}
	return r.lookUpShort(ctx, name, forGuest)
}

func (r *Resolver) lookUpShort(ctx context.Context, name string, forGuest bool) ([]netip.Addr, error) {
	_, hasRule := r.ruleFor(name)
	if hasRule && r.isForSystem(name) { // no spelling is barred, and the system may know more ways than DNS
		return r.system(ctx, name)
	}
	if addrs := dnsstub.InHostsFile(ctx, name); len(addrs) > 0 {
		return addrs, nil
	}
	for _, whole := range r.settings().Spellings(name) {
		if action, _ := r.ruleFor(whole); action != rules.Direct && !hasRule {
			continue
		}
		if addrs, err := r.lookUpWhole(ctx, whole, forGuest); !isNotFound(err) {
			return addrs, err
		}
	}
	return nil, dnsstub.NotFound(name, false)
}

// system shares its look-ups, since Go's resolver would merge them unseen.
func (r *Resolver) system(ctx context.Context, name string) ([]netip.Addr, error) {
	found := r.share(ctx, name, func(ctx context.Context) (found result) {
		found.addrs, found.err = r.askSystem(ctx, name)
		return found
	})
	if err := ctx.Err(); found.err != nil && err != nil {
		return nil, &net.DNSError{UnwrapErr: err, Err: err.Error(), Name: name, IsTimeout: os.IsTimeout(err)}
	}
	return slices.Clone(found.addrs), found.err
}

func (r *Resolver) askSystem(ctx context.Context, name string) ([]netip.Addr, error) {
	if r.System != nil {
		return r.System(ctx, name)
	}
	system := net.Resolver{Dial: r.dial} // which only Go's own resolver uses
	addrs, err := system.LookupNetIP(ctx, "ip", name)
	if needs4, _ := r.needsFamilies(name); err != nil || !needs4 || slices.ContainsFunc(addrs, func(addr netip.Addr) bool { return addr.Unmap().Is4() }) {
		return addrs, err
	}
	more, err := system.LookupNetIP(ctx, "ip4", name) // the first does not say whether that half failed
	if failure, ok := errors.AsType[*net.DNSError](err); ok && (failure.IsTimeout || failure.IsTemporary) {
		return nil, err
	}
	return append(addrs, more...), nil
}

// isForSystem reports whether to leave a name to the system. Go's own resolver
// refuses a label that ends with a hyphen, as those of many blogs do.
func (r *Resolver) isForSystem(name string) bool {
	return r.Bypass == nil && (!strings.Contains(name+".", "-.") || r.settings().Servers == nil)
}

// lookUpWhole looks up one spelling outside the tunnel.
func (r *Resolver) lookUpWhole(ctx context.Context, name string, forGuest bool) ([]netip.Addr, error) {
	if addrs := dnsstub.InHostsFile(ctx, name); len(addrs) > 0 {
		return addrs, nil
	} else if r.isForSystem(name) {
		return r.system(ctx, name+".")
	}
	settings := r.settings()
	found := r.share(ctx, fmt.Sprintln(name, forGuest, settings.Servers), func(ctx context.Context) result {
		s := search{Resolver: r, name: name, timeout: settings.Timeout, passedOn: forGuest}
		s.ask = s.askForAddresses
		return s.inTurn(ctx, settings.Servers, maxForwarders)
	})
	switch {
	case found.err != nil:
		return nil, &net.DNSError{UnwrapErr: found.err, Err: found.err.Error(), Name: name, IsTimeout: found.isSilence()}
	case len(found.addrs) == 0:
		return nil, dnsstub.NotFound(name, found.exists)
	default:
		return slices.Clone(found.addrs), nil
	}
}

// share has all who want a name at one time share a search. A forwarder cannot merge their probes, and has few places for them.
// Whoever joined one that met silence searches again, since the server may be back, but waits no longer in all than alone.
func (r *Resolver) share(ctx context.Context, key string, find func(context.Context) result) result {
	began := time.Now()
	found, joined := r.searchOnce(ctx, key, find)
	if joined && found.isSilence() {
		rest, cancel := context.WithDeadline(ctx, began.Add(max(found.took, cmp.Or(r.settings().Timeout, dnsstub.UsualTimeout))))
		defer cancel()
		if again, _ := r.searchOnce(rest, key, find); again.err == nil || rest.Err() == nil {
			found = again
		}
	}
	return found
}

func (r *Resolver) searchOnce(ctx context.Context, key string, find func(context.Context) result) (_ result, joined bool) {
	led := false
	shared := r.searches.DoChan(key, func() (any, error) {
		began := time.Now()
		found := find(context.WithoutCancel(ctx))
		found.took, led = time.Since(began), true
		return found, nil
	})
	select {
	case found := <-shared:
		return found.Val.(result), !led
	case <-ctx.Done():
		return result{err: ctx.Err()}, false
	}
}

// A search is the way of one name to the server that knows it.
type search struct {
	*Resolver
	name    string
	timeout time.Duration // of one server
	// passedOn says that a forwarder in a guest need not be asked whether it knows the name itself.
	passedOn bool
	// pastOwn says that the server is one which the machine's own forwarder has named.
	pastOwn bool
	// ask is what to do at the server that the name comes to.
	ask func(ctx context.Context, server netip.AddrPort) result
}

// A result with no error and no addresses says that the name has none.
type result struct {
	server netip.AddrPort
	addrs  []netip.Addr
	exists bool // see dnsstub.Answer
	err    error
	took   time.Duration // if it is of a whole search
}

func (r result) isSilence() bool {
	_, isRefusal := errors.AsType[dnsstub.Refusal](r.err)
	return r.err != nil && !isRefusal && !isNotFound(r.err)
}

// A failure is how a server's latest exchange went wrong. It is zero if that went well.
type failure struct {
	at     time.Time
	silent bool
}

func (r *Resolver) failureOf(server netip.AddrPort) failure {
	r.mu.Lock()
	defer r.mu.Unlock()
	f, _ := r.failures.Get(server)
	return f
}

func (s search) inTurn(ctx context.Context, servers []netip.AddrPort, forwarders int) result {
	found := result{err: errors.New("the system names no resolver")}
	for _, server := range servers {
		if found = s.through(ctx, server, forwarders); found.err == nil || ctx.Err() != nil {
			break
		}
	}
	return found
}

// askForAddresses asks one server for both families, and puts IPv4 first.
func (s search) askForAddresses(ctx context.Context, server netip.AddrPort) result {
	asking, cancel := context.WithTimeout(ctx, s.timeout)
	defer cancel()
	half4, half6 := make(chan result, 1), make(chan result, 1)
	go func() { half4 <- s.askUntilAnswered(asking, server, dnsmessage.TypeA) }()
	go func() { half6 <- s.askUntilAnswered(asking, server, dnsmessage.TypeAAAA) }()
	needs4, needs6 := s.needsFamilies(s.name)
	var v4, v6 result
	for range 2 {
		select {
		case v4 = <-half4:
		case v6 = <-half6:
		}
		if !needs6 && s.reachesAny(asking, v4.addrs) || !needs4 && s.reachesAny(asking, v6.addrs) {
			time.AfterFunc(otherFamilyWait, cancel)
		} else if s.reachesAny(asking, v4.addrs) {
			time.AfterFunc(firstRepeat+2*otherFamilyWait, cancel)
		}
	}
	// Some servers never answer for IPv6, so only the lack of IPv4 leaves too much in doubt.
	found := result{server: server, addrs: append(v4.addrs, v6.addrs...), exists: v4.exists}
	if len(found.addrs) == 0 || needs4 && v4.err != nil {
		found.addrs, found.err = nil, cmp.Or(v4.err, v6.err)
	}

	var f failure
	if found.err != nil {
		f = failure{at: time.Now(), silent: found.isSilence()}
	}
	if ctx.Err() == nil && !errors.Is(found.err, front.ErrCrowded) {
		s.mu.Lock()
		defer s.mu.Unlock()
		s.failures.Put(server, f, keptFailures)
	}
	return found
}

// needsFamilies reports whether a direct name's addresses of each family could tunnel or block it.
func (r *Resolver) needsFamilies(name string) (ipv4, ipv6 bool) {
	if judge := r.judgeOf(name); judge != nil {
		return judge.Guards()
	}
	return false, false
}

// reachesAny asks the kernel for routes, and sends nothing.
func (r *Resolver) reachesAny(ctx context.Context, addrs []netip.Addr) bool {
	return slices.ContainsFunc(addrs, func(addr netip.Addr) bool {
		c, err := r.dial(ctx, "udp", netip.AddrPortFrom(addr, 1).String())
		return err == nil && c.Close() == nil
	})
}

// askUntilAnswered makes each repeat a new query, since dnsmasq takes a copy to mean that its upstream has failed.
func (s search) askUntilAnswered(ctx context.Context, server netip.AddrPort, kind dnsmessage.Type) result {
	first := make(chan result, 1)
	for wait := firstRepeat; ; wait *= 2 {
		isRepeat := wait > firstRepeat
		go func() {
			answer, err := dnsstub.Ask(ctx, s.dial, server, s.name, kind, s.timeout)
			if errors.Is(err, front.ErrCrowded) && isRepeat {
				return // the first may yet be answered
			}
			select {
			case first <- result{server: server, addrs: answer.Addrs, exists: answer.Exists, err: err}:
			default:
			}
		}()
		select {
		case found := <-first:
			return found
		case <-time.After(wait):
		}
	}
}

// errServerIsStandIn is for a forwarder that has looked its upstream's name up. Such a packet would mark
// the user. As a refusal, it has the forwarder turn to another upstream at once.
var errServerIsStandIn = fmt.Errorf("%w, since its upstream is a stand-in, which means nothing outside the tunnel", dnsstub.Refusal(dnsmessage.RCodeServerFailure))

// dial is for the look-ups that applications cause, which leave the client the descriptors that it needs.
func (r *Resolver) dial(ctx context.Context, network, address string) (net.Conn, error) {
	return r.dialWith(ctx, network, address, front.SpareDescriptors)
}

func (r *Resolver) dialWith(ctx context.Context, network, address string, admit front.Control) (net.Conn, error) {
	dialer := net.Dialer{Control: admit}
	if r.Bypass != nil {
		if to, _ := netip.ParseAddrPort(address); IsStandIn(to.Addr()) && !r.Bypass.IsOfTheNetwork(to.Addr()) {
			return nil, errServerIsStandIn
		}
		dialer.Control = front.Both(admit, r.Bypass.Exempt)
	}
	return dialer.DialContext(ctx, network, address)
}
