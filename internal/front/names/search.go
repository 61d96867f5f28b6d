package names

import (
	"context"
	"crypto/rand"
	"iter"
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/publicsuffix"

	"larchway.example/larchway/internal/front/rules"
	"larchway.example/larchway/internal/sys/dnsstub"
)

// A stub resolver also tries a name with each domain of its search list after it, before or
// after it tries the name alone. A query does not say that it is such a try, and under that
// spelling a name may escape its rule: secret.com.corp.example goes direct if corp.example does.
//
// So a name is read in every way as a head of two labels or more, and a domain. The platform
// tells the machine's own list, which settles most readings. A guest's list is unknown, and
// there the exit is asked, which can tell a real host from a search with nothing in the clear.

const (
	// A stub resolver has given up on a name within searchLasts, whatever the length of its list.
	searchLasts    = 5 * time.Minute
	keptUnanswered = 1024
)

var (
	// localDomains have names that only the local network knows. They exist only for
	// a rule: any page can name one, and a router passes on what it cannot answer.
	localDomains = []string{".lan", ".local", ".home.arpa"}
	// reservedDomains are top-level domains that are set aside, and so are not in the public list.
	reservedDomains = []string{"example", "test", "internal"}
	// siteDomains are top-level domains that networks do not call a part of their own, as they do "dev", "net" or "us".
	siteDomains = []string{"com", "org", "example"}
	// secondLevels are the usual labels between a site and its country.
	secondLevels = []string{"ac", "biz", "co", "com", "edu", "gov", "info", "mil", "net", "org"}
)

// A reading is what the rules and the search list say of a name, before anybody is asked.
type reading struct {
	denied bool
	// searched says that a resolver goes on to other spellings if this one does not exist, so it must be told truly.
	searched bool
	// suspects are heads that the name may be a search for.
	suspects []suspect
}

type suspect struct {
	head, domain string
	// sure says that the head is not to get past its rule. Otherwise that holds only if it is a real site.
	sure bool
	// listed says that the domain is on the machine's list, which guests often inherit.
	listed bool
}

func (r *Resolver) read(name string, guest bool) (result reading) {
	action, hasRule := r.ruleFor(name)
	if action == rules.Block || !hasRule && isLocal(name) {
		return reading{denied: true}
	}
	settings := r.settings()
	result.searched = !hasTopLevelDomain(name) || slices.ContainsFunc(settings.Search, func(domain string) bool { return strings.HasSuffix(name, "."+domain) })
	for head, domain := range r.splits(name) {
		// What follows a denied spelling is that one under a further domain, where a wildcard would be another host.
		for _, listed := range settings.Search {
			if strings.HasPrefix(domain+".", listed+".") && r.deniesUnder(head, listed, settings) {
				return reading{denied: true}
			}
		}
		if slices.Contains(settings.Search, domain) {
			result.suspects = append(result.suspects, r.suspectsIn(head, guest, settings)...)
		}
	}
	result.suspects = append(result.suspects, r.suspectsIn(name, guest, settings)...)
	return result
}

// suspectsIn returns the heads that a name may be a search for.
func (r *Resolver) suspectsIn(name string, guest bool, settings dnsstub.Settings) (found []suspect) {
	action, _ := r.ruleFor(name)
	for head, domain := range r.splits(name) {
		// A top-level domain alone is on nobody's list, and real names are built like example.com.au.
		if strings.Contains(domain, ".") || !hasTopLevelDomain(name) {
			if is, sure := r.suspects(head, action, guest || settings.SearchesFirst(head)); is {
				found = append(found, suspect{head, domain, sure, slices.Contains(settings.Search, domain)})
			}
		}
	}
	return found
}

// splits yields each way to read a name as a head and a domain.
func (r *Resolver) splits(name string) iter.Seq2[string, string] {
	return func(yield func(head, domain string) bool) {
		for i, c := range name {
			if c == '.' && strings.Contains(name[:i], ".") && !r.isRuledBeyond(name, name[i+1:]) && !yield(name[:i], name[i+1:]) {
				return
			}
		}
	}
}

// isRuledBeyond reports whether a rule names more of a name than the domain, which shows that it is meant as it stands.
func (r *Resolver) isRuledBeyond(name, domain string) bool {
	return r.Rules != nil && len(r.Rules.DomainOf(name)) > len(domain)
}

// deniesUnder reports whether a head must not be found under a domain of the machine's own list.
func (r *Resolver) deniesUnder(head, domain string, settings dnsstub.Settings) bool {
	whole := head + "." + domain
	wholeAction, _ := r.ruleFor(whole)
	switch action, hasRule := r.ruleFor(head); {
	case r.isRuledBeyond(whole, domain):
		return false
	case action == rules.Block, !hasRule && isLocal(head), hasRule && settings.SearchesFirst(head):
		return true
	default:
		return action != rules.Direct && wholeAction == rules.Direct && (hasRule || isSite(head) || r.isUnanswered(head))
	}
}

// suspects reports whether a name with the given action might take its head past that one's rule.
// A resolver that tries the head alone first gets an address for it, and so searches no further.
func (r *Resolver) suspects(head string, whole rules.Action, maySearchFirst bool) (is, sure bool) {
	action, hasRule := r.ruleFor(head)
	namesSite := hasRule && r.Rules.NamesSite(head)
	switch {
	case action == rules.Block && namesSite:
		return true, true
	case whole != rules.Direct:
		return false, false
	case !hasRule && isLocal(head):
		return maySearchFirst, true
	case action == rules.Direct:
		return false, false
	case namesSite || isSite(head) || r.isUnanswered(head):
		return true, true
	}
	return maySearchFirst && hasTopLevelDomain(head), false
}

// isSearch asks the exit whether a name is a search for a suspect. It is not if it is a public
// host in its own right, and not only by a wildcard. In doubt it is, unless the suspect is neither
// sure nor listed and the tunnel has an outage: too many real hosts have that form, as app.cloud.bank.example does.
func (r *Resolver) isSearch(ctx context.Context, s suspect) bool {
	if !s.sure && !s.listed {
		return r.mayBeSearch(ctx, s)
	}
	if !s.sure && r.atExit(s.head).wait(ctx).missing {
		return false
	}
	whole := r.atExit(s.head + "." + s.domain)
	wildcard := r.atExit(madeUpLabel + s.head[strings.LastIndexByte(s.head, '.'):] + "." + s.domain)
	return !whole.wait(ctx).exists || !wildcard.wait(ctx).missing
}

func (r *Resolver) mayBeSearch(ctx context.Context, s suspect) bool {
	head := r.atExit(s.head)
	switch found := head.wait(ctx); {
	case found.missing:
		return false
	case found.exists || found.crowded:
	case r.Connected == nil || !r.Connected():
		return false
	default: // a slow resolver has used up the time, and a stub resolver waits long enough for a second turn
		var cancel context.CancelFunc
		ctx, cancel = context.WithTimeout(context.WithoutCancel(ctx), checkWait)
		defer cancel()
	}
	return !r.atExit(s.head+"."+s.domain).wait(ctx).exists && !head.wait(ctx).missing
}

// madeUpLabel is in no zone but by a wildcard.
var madeUpLabel = strings.ToLower(rand.Text()[:12])

// noteExchange keeps track of the names for which a resolver has yet to say if they have an address.
// A stub resolver that gets no answer goes on to its search list.
func (r *Resolver) noteExchange(q *question) {
	if q.asked == nil || q.asked[0].Type != dnsmessage.TypeA {
		return
	}
	switch code := q.head.RCode; {
	case !q.head.Response:
		r.setUnanswered(q.name, time.Now())
	case code == dnsmessage.RCodeSuccess, code == dnsmessage.RCodeNameError && !mayBeOfASite(*q):
		r.setUnanswered(q.name, time.Time{})
	}
}

// mayBeOfASite reports whether a name that a reply denies may lie under a domain that exists, which a search for it would reveal.
func mayBeOfASite(q question) bool {
	_ = q.SkipAllAnswers() // the next then fails too
	if zone, err := q.AuthorityHeader(); err == nil && zone.Type == dnsmessage.TypeSOA {
		return strings.Count(zone.Name.String(), ".") > 1
	}
	return strings.Count(q.name, ".") > 1 && hasTopLevelDomain(q.name)
}

func (r *Resolver) setUnanswered(name string, since time.Time) {
	r.mu.Lock()
	defer r.mu.Unlock()
	r.unanswered.Put(name, since, keptUnanswered)
}

func (r *Resolver) isUnanswered(name string) bool {
	r.mu.Lock()
	defer r.mu.Unlock()
	asked, _ := r.unanswered.Get(name)
	return time.Since(asked) < searchLasts
}

func isLocal(name string) bool {
	return slices.ContainsFunc(localDomains, func(domain string) bool { return strings.HasSuffix(name, domain) })
}

// isSite reports whether a name is far likelier to be whole than to be short for a host of the network.
func isSite(name string) bool {
	suffix, _ := publicsuffix.PublicSuffix(name)
	// The list says of a few countries only that every label under them is a suffix.
	if label, top, _ := strings.Cut(suffix, "."); top != "" && !strings.Contains(top, ".") {
		if other, _ := publicsuffix.PublicSuffix(madeUpLabel + "." + top); other != top {
			return slices.Contains(secondLevels, label)
		}
	}
	return strings.Contains(suffix, ".") || slices.Contains(siteDomains, suffix)
}

// hasTopLevelDomain reports whether a name could be whole as it stands.
func hasTopLevelDomain(name string) bool {
	suffix, isOfficial := publicsuffix.PublicSuffix(name)
	return strings.Contains(name, ".") && (isOfficial || strings.Contains(suffix, ".") || slices.Contains(reservedDomains, suffix))
}
