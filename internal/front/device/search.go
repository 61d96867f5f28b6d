package device

import (
	"slices"
	"strings"
	"time"

	"golang.org/x/net/dns/dnsmessage"
	"golang.org/x/net/publicsuffix"

	"larchway.example/larchway/internal/base/dest"
	"larchway.example/larchway/internal/front/rules"
)

// A stub resolver also tries a name with each domain of its search list after it,
// before or after it tries the name alone. A query does not say that it is such a try.

const (
	// A resolver goes on to its search list within searchFollows of a "no such name".
	searchFollows = 2 * time.Second
	keptDenials   = 256
	keptSearched  = 1024

	// Denied tries are answered at once, so a resolver is through its list within triesLast of the failure that began them.
	triesLast = 5 * time.Second

	// Within searchLasts it has waited out every silence, for every domain of its list.
	searchLasts    = 5 * time.Minute
	keptUnanswered = 1024
)

// reservedDomains are top-level domains that are set aside, and so are not in the public list.
var reservedDomains = []string{"example", "test", "internal"}

// siteDomains are top-level domains that networks do not call a part of their own, as they do "dev", "net" or "us".
var siteDomains = []string{"com", "org", "example"}

// A search is what a resolver may be making for a name. A try that is denied only for following it
// renews tried but not failed, or a program that retries a real name would be denied for good.
type search struct{ failed, tried time.Time }

// denies reports whether a name is to be said not to exist.
func (s *Server) denies(name string) bool {
	action, hasRule := s.rule(dest.Addr{Name: name})
	s.mu.Lock()
	defer s.mu.Unlock()
	if action == rules.Block || !hasRule && isLocal(name) {
		s.noteDenialLocked(name, time.Now())
		return true
	}
	// A rule that names more than the search domain shows that the name is meant as it stands.
	ruled := 0
	if hasRule {
		ruled = len(s.Rules.DomainOf(name))
	}
	for i, c := range name {
		if c != '.' || len(name[i+1:]) < ruled || !strings.Contains(name[:i], ".") {
			continue
		}
		head, domain := name[:i], name[i+1:]
		if s.isSearchLocked(head, domain) || action == rules.Direct && s.mayRevealLocked(head, domain, s.isSearchDomain(domain)) {
			// The resolver may now put a search domain after this name too, and a wildcard there is another host.
			s.noteDenialLocked(name, time.Now())
			return true
		}
		if action == rules.Direct && s.isNextTryLocked(head, domain) && s.mayRevealLocked(head, domain, true) {
			cause, _ := s.searched.Get(head)
			s.noteDenialLocked(name, cause.failed)
			return true
		}
	}
	return false
}

func (s *Server) noteDenialLocked(name string, failed time.Time) {
	s.denied.Put(name, time.Now(), keptDenials)
	s.noteSearchedLocked(withoutLastLabel(name), failed)
}

// noteSearchedLocked notes a name, and each that it begins with, as one that a resolver may next try under another domain.
func (s *Server) noteSearchedLocked(name string, failed time.Time) {
	for ; strings.Contains(name, "."); name = withoutLastLabel(name) {
		known, _ := s.searched.Get(name)
		if failed.After(known.failed) {
			known.failed = failed
		}
		s.searched.Put(name, search{known.failed, time.Now()}, keptSearched)
	}
}

func withoutLastLabel(name string) string { return name[:max(0, strings.LastIndexByte(name, '.'))] }

// isNextTryLocked reports whether a name under a domain follows a failure of that name, alone or under another.
// If the whole began the name that failed, then it is itself what the resolver is searching for.
func (s *Server) isNextTryLocked(name, domain string) bool {
	isSearched := func(name string) bool {
		known, ok := s.searched.Get(name)
		return ok && time.Since(known.tried) < searchFollows && time.Since(known.failed) < triesLast
	}
	whole := name + "." + domain
	return isSearched(name) && !isSearched(whole) && (strings.Contains(domain, ".") || !hasTopLevelDomain(whole))
}

// noteExchange keeps track of the names for which a resolver has yet to say if they have an address.
func (s *Server) noteExchange(q *question) {
	if q.asked == nil || q.asked[0].Type != dnsmessage.TypeA {
		return
	}
	s.mu.Lock()
	defer s.mu.Unlock()
	if !q.head.Response {
		s.unanswered.Put(q.name, time.Now(), keptUnanswered)
		return
	}
	if q.head.RCode == dnsmessage.RCodeSuccess || q.head.RCode == dnsmessage.RCodeNameError {
		s.unanswered.Put(q.name, time.Time{}, keptUnanswered)
	}
	if rest := q.Parser; rest.SkipAnswer() != nil || q.head.RCode != dnsmessage.RCodeSuccess {
		s.noteSearchedLocked(q.name, time.Now())
	}
}

// isSearchLocked reports whether a resolver has put a search domain after a name
// that is ours to decide on. Under that spelling it would escape its rule. A guest's
// list is unknown, and shows only by what follows a denial.
func (s *Server) isSearchLocked(name, domain string) bool {
	at, wasDenied := s.denied.Get(name)
	if wasDenied && time.Since(at) < searchFollows && (strings.Contains(domain, ".") || s.isSearchDomain(domain)) {
		return true
	}
	action, hasRule := s.rule(dest.Addr{Name: name})
	if !hasRule && !isLocal(name) || !s.isSearchDomain(domain) {
		return false
	}
	return wasDenied || action == rules.Block || s.Host.SearchesFirst(name)
}

func (s *Server) isSearchDomain(domain string) bool {
	return s.Host != nil && s.Host.IsSearchDomain(domain)
}

// mayRevealLocked reports whether a name that must not leave in the clear has likely had a
// search domain put after it: after a silence, or first, as any program or guest may choose.
func (s *Server) mayRevealLocked(name, domain string, isListed bool) bool {
	action, hasRule := s.rule(dest.Addr{Name: name})
	if action == rules.Direct || !hasRule && isLocal(name) {
		return false
	}
	at, isUnanswered := s.unanswered.Get(name)
	isUnanswered = isUnanswered && time.Since(at) < searchLasts
	switch {
	case isListed:
		return isUnanswered || hasRule || isSite(name)
	case !hasTopLevelDomain(name + "." + domain): // a private domain, which may be on a guest's list
		return isUnanswered || strings.Contains(s.Rules.DomainOf(name), ".")
	}
	// Real names are built like this too: example.com.cdn.net, and example.com.au.
	return isUnanswered && strings.Contains(domain, ".")
}

// isSite reports whether a name is far likelier to be whole than to be short for a host of the network.
func isSite(name string) bool {
	suffix, _ := publicsuffix.PublicSuffix(name)
	return strings.Contains(suffix, ".") || slices.Contains(siteDomains, suffix)
}

// hasTopLevelDomain reports whether a name could be whole as it stands.
func hasTopLevelDomain(name string) bool {
	suffix, isOfficial := publicsuffix.PublicSuffix(name)
	return isOfficial || strings.Contains(suffix, ".") || slices.Contains(reservedDomains, suffix)
}
