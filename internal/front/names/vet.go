package names

import (
	"context"
	"net/netip"
	"slices"

	"golang.org/x/net/dns/dnsmessage"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front/rules"
)

// Vet returns what the application may have of a resolver's reply. It may have to ask the exit, and waits for that.
func (r *Resolver) Vet(reply []byte) []byte {
	q := questionOf(reply)
	if q.asked == nil {
		return reply
	}
	r.noteExchange(&q)
	// Another resolver may know the name, and a cache takes "no such name" to hold for every type.
	if q.head.RCode == dnsmessage.RCodeNameError && r.answersFor(q.name) {
		return q.reply(dnsmessage.RCodeSuccess)
	}
	var records []dnsmessage.ResourceBody
	var addrs []netip.Addr
	isAlias, anyRule, reveals := false, false, false
	answers, skipped := q.readSection(q.Answer, q.SkipAnswer)
	for _, record := range answers {
		if q.forAddresses() {
			addrs = append(addrs, addressesIn(record.Body)...)
		} else {
			reveals = reveals || r.reveals(record)
		}
		_, hasRule := r.ruleFor(record.Header.Name.String())
		anyRule = anyRule || hasRule
		if alias, ok := record.Body.(*dnsmessage.CNAMEResource); ok {
			_, hasRule = r.ruleFor(alias.CNAME.String()) // the target may have no record here
			isAlias, anyRule = true, anyRule || hasRule
		} else if record.Header.Type == q.asked[0].Type {
			records = append(records, record.Body)
		}
	}
	if skipped && q.forAddresses() || slices.ContainsFunc(addrs, r.misleads) || slices.ContainsFunc(addrs, dest.IsPrivate) && r.mayBeBehindExit(q.name, addrs) {
		return r.standInReply(&q, true)
	}
	r.siblings.note(addrs)
	_ = q.SkipAllAuthorities() // what follows then fails too
	additionals, skipped := q.readSection(q.Additional, q.SkipAdditional)
	// A cache keeps each link of a chain of aliases, and so would get around any one's rule.
	if anyRule && isAlias || reveals {
		return q.reply(q.head.RCode, records...)
	}
	if skipped || slices.ContainsFunc(additionals, r.reveals) {
		return withoutAdditionals(reply)
	}
	return reply
}

// answersFor reports whether a name's addresses come from here, whichever resolver is asked.
func (r *Resolver) answersFor(name string) bool {
	_, hasRule := r.ruleFor(name)
	return hasRule || r.tunnelsOnlySome()
}

// reveals reports whether a record that was not asked for has an address that a query might not have got.
func (r *Resolver) reveals(record dnsmessage.Resource) bool {
	addrs := addressesIn(record.Body)
	return len(addrs) > 0 && r.answersFor(record.Header.Name.String()) || slices.ContainsFunc(addrs, r.mayMislead)
}

// misleads reports whether a connection to an address would fare otherwise than one to a name
// with no rule, whatever the name. For a private address, that depends on whose network it is in.
func (r *Resolver) misleads(addr netip.Addr) bool {
	addr = addr.Unmap()
	action, _ := r.rule(dest.Addr{IP: addr})
	return action == rules.Block || action == rules.Direct && addr.IsGlobalUnicast() && !dest.IsPrivate(addr) || IsStandIn(addr)
}

func (r *Resolver) mayMislead(addr netip.Addr) bool { return r.misleads(addr) || dest.IsPrivate(addr) }

// mayBeBehindExit reports whether a name with private addresses may be that of a host which the exit serves,
// as in an office. Otherwise it is the user's own, which only its address can reach. The exit tells only of IPv4.
func (r *Resolver) mayBeBehindExit(name string, addrs []netip.Addr) bool {
	ctx, cancel := context.WithTimeout(context.Background(), longWait)
	defer cancel()
	found := r.atExit(name).wait(ctx)
	return !found.missing && (!found.exists || found.served || slices.ContainsFunc(addrs, func(addr netip.Addr) bool {
		return addr.Is6() && (r.Bypass == nil || !r.Bypass.IsOfTheNetwork(addr))
	}))
}
