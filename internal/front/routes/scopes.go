package routes

import (
	"net/netip"
	"strings"
)

// Scopes are resolvers by the domain that they serve. The empty one covers all names.
type Scopes map[string][]netip.AddrPort

// For returns those of the longest domain that covers a name.
func (s Scopes) For(name string) []netip.AddrPort {
	name = strings.ToLower(strings.TrimSuffix(name, "."))
	for name != "" && len(s[name]) == 0 {
		_, name, _ = strings.Cut(name, ".")
	}
	return s[name]
}
