package device

import (
	"slices"
	"strings"
	"time"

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

	// Within searchLasts it has waited out every silence, for every domain of its list.
	searchLasts   = 5 * time.Minute
	keptTunnelled = 1024
)

// reservedDomains are top-level domains that are set aside, and so are not in the public list.
var reservedDomains = []string{"example", "test", "internal"}

// denies reports whether a name is to be said not to exist.
func (s *Server) denies(name string) bool {
	action, hasRule := s.rule(dest.Addr{Name: name})
	s.mu.Lock()
	defer s.mu.Unlock()
	if action == rules.Block || !hasRule && isLocal(name) {
		s.denied.Put(name, time.Now(), keptDenials)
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
		if s.isSearchLocked(name[:i], name[i+1:]) || action == rules.Direct && s.mayRevealLocked(name[:i], name[i+1:]) {
			return true
		}
	}
	if action == rules.Tunnel {
		s.tunnelled.Put(name, time.Now(), keptTunnelled)
	}
	return false
}

// isSearchLocked reports whether a resolver has put a search domain after a name
// that is ours to decide on. Under that spelling it would escape its rule. A guest's
// list is unknown, and shows only by what follows a denial.
func (s *Server) isSearchLocked(name, domain string) bool {
	at, wasDenied := s.denied.Get(name)
	if wasDenied && time.Since(at) < searchFollows && strings.Contains(domain, ".") {
		return true
	}
	action, hasRule := s.rule(dest.Addr{Name: name})
	if !hasRule && !isLocal(name) || s.Host == nil || !s.Host.IsSearchDomain(domain) {
		return false
	}
	return wasDenied || action == rules.Block || s.Host.SearchesFirst(name)
}

// mayRevealLocked reports whether a name that must not leave in the clear may have had a
// search domain put after it. It assumes no order of tries: any program or guest can have
// its own, and a cache or a restart can hide the first.
func (s *Server) mayRevealLocked(name, domain string) bool {
	action, hasRule := s.rule(dest.Addr{Name: name})
	if action == rules.Direct || !hasRule && isLocal(name) {
		return false
	}
	at, wasAsked := s.tunnelled.Get(name)
	wasAsked = wasAsked && time.Since(at) < searchLasts
	if s.Host != nil && s.Host.IsSearchDomain(domain) {
		return wasAsked || hasRule || hasTopLevelDomain(name)
	}
	// Any other domain may be on a guest's list, but for one such as the "au" of "example.com.au".
	if suffix, isOfficial := publicsuffix.PublicSuffix(domain); isOfficial && suffix == domain {
		return false
	}
	return wasAsked || strings.Contains(s.Rules.DomainOf(name), ".")
}

// hasTopLevelDomain reports whether a name could be whole as it stands.
func hasTopLevelDomain(name string) bool {
	suffix, isOfficial := publicsuffix.PublicSuffix(name)
	return isOfficial || strings.Contains(suffix, ".") || slices.Contains(reservedDomains, suffix)
}
