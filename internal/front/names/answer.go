package names

import (
	"context"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// Most devices ask their router or their provider for names. Neither may be told
// any, directly or through the tunnel, and a packet does not show whose a resolver
// is. So only queries to the open resolvers cross the tunnel as they are. Unless
// Resolver.DNS names a replacement, all others are answered here with a stand-in: a
// reserved address that only means "this name". Traffic to it is dialled by name,
// so the exit does the look-up, and no round trip is spent.
//
// The rules see a name only if it has a stand-in. So an application learns a real
// address only if the rules treat that just as they would the name: Answer keeps
// back the queries for names that have a rule, and Vet the addresses that have one.

const dnsOverTLSPort = 853

// longWait is nearly as long as a stub resolver waits. It is for a host that may be local, to which a stand-in would not lead.
const longWait = 4 * time.Second

// openResolvers are Cloudflare's, Google's, Quad9's and OpenDNS's.
var openResolvers = func() (list []netip.Prefix) {
	for text := range strings.FieldsSeq(`1.1.1.0/30 1.0.0.0/30 2606:4700:4700::/112
		8.8.8.8/32 8.8.4.4/32 2001:4860:4860::8800/120
		9.9.9.8/29 149.112.112.0/24 2620:fe::/112
		208.67.220.0/22 2620:119:35::35/128 2620:119:53::53/128`) {
		list = append(list, netip.MustParsePrefix(text))
	}
	return list
}()

// OpenResolver is Cloudflare's. It is Resolver.Services where the user has no setting by which to name another.
var OpenResolver = netip.MustParseAddrPort("1.1.1.1:53")

// callServer matches the names by which STUN and TURN servers go. A program often asks one such
// server by two names from one socket, and only real addresses let it show that server one port.
var callServer = regexp.MustCompile(`(^|[-.])(stun|turns?|coturn)\d*[-.]`)

// TakesLookUps reports whether queries to dst are to meet the rules.
func (r *Resolver) TakesLookUps(dst netip.AddrPort) bool {
	return dst.Port() == dnsstub.Port || dst == r.DNS
}

func isOpenResolver(addr netip.Addr) bool {
	return slices.ContainsFunc(openResolvers, func(p netip.Prefix) bool { return p.Contains(addr) })
}

// resolverFor returns whom to ask what an application asks of dst. It is not valid for nobody.
func (r *Resolver) resolverFor(dst netip.AddrPort) netip.AddrPort {
	exitLacks := dst.Addr().Is6() && r.Exit != nil && !r.Exit.ExitReachesIPv6()
	if action, _ := r.rule(dest.FromAddrPort(dst)); isOpenResolver(dst.Addr()) && action != rules.Block && !exitLacks {
		return dst
	}
	return r.DNS
}

// HidesLookUps reports whether dst is the encrypted port of a resolver that must not be asked.
func (r *Resolver) HidesLookUps(dst netip.AddrPort) bool {
	addr := dst.Addr()
	return dst.Port() == dnsOverTLSPort && !isOpenResolver(addr) && addr != r.DNS.Addr() && (addr.IsPrivate() || r.Bypass != nil && r.Bypass.IsOfTheNetwork(addr))
}

// A Verdict says what becomes of a message. At most one field is set, and with none it is dropped.
type Verdict struct {
	Reply []byte
	// Later waits for the network, and returns the reply or nil.
	Later func(context.Context) []byte
	// PassTo is the resolver to send it to through the tunnel. Its replies must go through Vet.
	PassTo netip.AddrPort
}

// Answer decides on a message that an application sent to dst, without waiting. The application
// may be on another host, a guest, whose search list is unknown. It does not keep the message.
func (r *Resolver) Answer(message []byte, dst netip.AddrPort, guest bool) Verdict {
	q, resolver := questionOf(message), r.resolverFor(dst)
	switch {
	case q.head.Response || !IsDNS(message):
		return Verdict{}
	case q.asked == nil:
		return Verdict{Reply: q.reply(dnsmessage.RCodeFormatError)}
	case q.head.OpCode != 0 && resolver != dst: // it is for that server alone
		return Verdict{Reply: q.reply(dnsmessage.RCodeNotImplemented)}
	}
	if p, ok := r.probes.Load(q.name); ok {
		return Verdict{Later: func(ctx context.Context) []byte { return p.(*probe).answer(ctx, &q, dst) }}
	}
	if !resolver.IsValid() && q.forServices() && hasTopLevelDomain(q.name) && !isLocal(q.name) {
		resolver = r.Services
	}
	action, hasRule := r.ruleFor(q.name)
	switch read := r.read(q.name, guest); {
	case read.denied:
		return Verdict{Reply: q.reply(dnsmessage.RCodeNameError)}
	case q.forAddresses() && (hasRule || r.tunnelsOnlySome() || !resolver.IsValid() || read.suspects != nil):
		return r.answerItself(&q, read, guest)
	case !resolver.IsValid(), action == rules.Direct && isLocal(q.name):
		return Verdict{Reply: q.reply(dnsmessage.RCodeNotImplemented)}
	}
	r.noteExchange(&q)
	return Verdict{PassTo: resolver}
}

// answerItself gives a stand-in at once, unless the name needs a real look-up. If that brings no
// answer in time it gives one all the same, so a connection can still wait through an outage.
func (r *Resolver) answerItself(q *question, read reading, guest bool) Verdict {
	action, hasRule := r.ruleFor(q.name)
	// Where addresses are tunnelled anyway, a rule that tunnels a name needs a stand-in only to save a round trip.
	needsNoStandIn := !hasRule || !r.tunnelsOnlySome() && r.hasGuests()
	wantsReal := action == rules.Tunnel && needsNoStandIn && r.prefersAddress(q.name)
	mayBeNear := q.forIPv4() && action == rules.Direct && r.mayBeNear(q.name)
	hasPlace := mayBeNear && r.hasEarlyPlace(q.name)
	mayBeNear = hasPlace || mayBeNear && read.searched // which is looked up in any case
	if to, _ := dest.New(q.name, 0); to.Name == "" || !wantsReal && !mayBeNear && !read.searched && read.suspects == nil {
		return Verdict{Reply: r.standInReply(q, false)}
	}
	release := func(*check) {}
	if hasPlace {
		release = r.countEarly()
	}
	return Verdict{Later: func(whole context.Context) []byte {
		var c *check
		defer func() { release(c) }()
		ctx, cancel := context.WithTimeout(whole, checkWait)
		defer cancel()
		if slices.ContainsFunc(read.suspects, func(s suspect) bool { return r.isSearch(ctx, s) }) {
			return q.reply(dnsmessage.RCodeNameError)
		}
		if mayBeNear && !read.searched && read.suspects == nil {
			ctx, cancel = context.WithTimeout(whole, longWait)
			defer cancel()
		}
		var found finding
		// Only a query for IPv4 is checked outside the tunnel. Any other gets an empty answer for the
		// name alone too, so its resolver goes through the search list with every name that it is given.
		if direct := action == rules.Direct; wantsReal || mayBeNear || read.searched && (!direct || q.forIPv4()) {
			c = r.startCheck(checkKey{q.name, direct, direct && guest})
			found = c.wait(ctx)
		}
		var addrs []netip.Addr
		switch {
		case found.missing && (wantsReal || read.searched):
			if !read.searched { // a stand-in would have ended the search, which must not go on in the clear
				r.setUnanswered(q.name, time.Now())
			}
			if found.bare {
				return q.reply(dnsmessage.RCodeSuccess)
			}
			return q.reply(dnsmessage.RCodeNameError)
		case mayBeNear:
			if addrs = r.nearOnes(q.name, found.addrs); addrs == nil {
				addrs = r.directOnes(whole, found.addrs)
			}
		case wantsReal && q.forIPv4() && !slices.ContainsFunc(found.addrs, r.mayMislead):
			addrs = found.addrs
			r.siblings.note(addrs)
		}
		if wantsReal && q.forIPv4() && len(found.addrs) == 0 && r.isOutageWithGuests() {
			return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: r.standIns.assignSpare(q.name).As4()})
		}
		if len(addrs) == 0 {
			return r.standInReply(q, false)
		}
		var records []dnsmessage.ResourceBody
		for _, addr := range addrs {
			records = append(records, &dnsmessage.AResource{A: addr.As4()})
		}
		return q.reply(dnsmessage.RCodeSuccess, records...)
	}}
}

// isOutageWithGuests reports whether stand-ins are to come from the range that is too large to guess in, or to repeat.
// A guest with Windows then fails to connect, where others wait for the tunnel. See journal/real-addresses-for-guests.md.
func (r *Resolver) isOutageWithGuests() bool {
	return r.Connected != nil && !r.Connected() && r.hasGuests()
}

// standInReply gives a stand-in to a query for IPv4, which serves for a host that has
// only IPv6 too. If a query for IPv4 may get a real and empty answer, set mapped.
func (r *Resolver) standInReply(q *question, mapped bool) []byte {
	if to, _ := dest.New(q.name, 0); to.Name == "" {
		return q.reply(dnsmessage.RCodeNameError)
	}
	switch {
	case q.forIPv4():
		return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AResource{A: r.standIns.assign(q.name).As4()})
	case q.asked[0].Type == dnsmessage.TypeAAAA && mapped:
		return q.reply(dnsmessage.RCodeSuccess, &dnsmessage.AAAAResource{AAAA: r.standIns.assign(q.name).As16()})
	}
	return q.reply(dnsmessage.RCodeSuccess)
}
