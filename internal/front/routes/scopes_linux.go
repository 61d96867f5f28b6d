package routes

import (
	"cmp"
	"maps"
	"net/netip"
	"regexp"
	"slices"
	"strings"

	"larchway.example/larchway/internal/sys/dnsstub"
)

// ReadScopes returns the resolvers of the real network that systemd-resolved knows, if it is used.
// Those that it has settled on come first.
func ReadScopes() Scopes {
	if !resolvedIsUsed() {
		return nil
	}
	servers, domains := dnsstub.ResolvedByLink("dns"), dnsstub.ResolvedByLink("domain")
	scopes := claimedScopes(servers, domains)
	if len(scopes[""]) == 0 { // nobody has claimed all names with "~."
		for _, server := range dnsstub.ReadFile(resolvedUplinks).Servers {
			scopes.add("", "", []string{server.String()})
		}
		for _, link := range slices.Sorted(maps.Keys(servers)) { // that file lacks those on other ports
			if !slices.ContainsFunc(domains[link], func(domain string) bool { return strings.HasPrefix(domain, "~") }) {
				scopes.add("", link, slices.DeleteFunc(servers[link], func(word string) bool { return !hasPort.MatchString(word) }))
			}
		}
	}
	status, _ := dnsstub.Resolvectl("status")
	inUse := Scopes{}
	for _, match := range currentLine.FindAllStringSubmatch(status, -1) {
		inUse.add("", "", match[1:])
	}
	rank := func(server netip.AddrPort) uint { return uint(slices.Index(inUse[""], server)) } // the rest come last
	for _, servers := range scopes {
		slices.SortStableFunc(servers, func(a, b netip.AddrPort) int { return cmp.Compare(rank(a), rank(b)) })
	}
	return scopes
}

// claimedScopes returns the resolvers by the domains that their links name.
func claimedScopes(servers, domains map[string][]string) Scopes {
	scopes := Scopes{}
	for _, link := range slices.Sorted(maps.Keys(domains)) {
		for _, domain := range domains[link] {
			if link != Device {
				scopes.add(strings.ToLower(strings.Trim(domain, "~.")), link, servers[link])
			}
		}
	}
	return scopes
}

var (
	currentLine = regexp.MustCompile(`Current DNS Server: (\S+)`)
	hasPort     = regexp.MustCompile(`^([0-9.]+|\[.*\]):[0-9]+`)
)

// add takes servers as resolvectl writes them, such as 192.0.2.1:5353#name.
func (s Scopes) add(domain, link string, servers []string) {
	for _, word := range servers {
		server, err := dnsstub.ParseResolvedServer(link, word)
		if err == nil && server != deviceResolver && server.Addr() != dnsstub.ResolvedStub && !slices.Contains(s[domain], server) {
			s[domain] = append(s[domain], server)
		}
	}
}
