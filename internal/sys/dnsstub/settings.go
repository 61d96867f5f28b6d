package dnsstub

import (
	"context"
	"errors"
	"fmt"
	"net"
	"net/netip"
	"os"
	"slices"
	"strings"
	"time"
)

// Settings are those of a system's own resolver.
type Settings struct {
	Servers []netip.AddrPort
	// Search has the domains under which names are also tried, in lower case with no final dot.
	Search []string
	// Dots is how many a name must have to be tried by itself before it is under those.
	Dots int
	// Timeout is how long a server has to answer.
	Timeout time.Duration
}

// UsualTimeout is Settings.Timeout where the system sets none.
const UsualTimeout = 5 * time.Second

// ResolvedUplinks is the file that lists the resolvers which systemd-resolved knows, while it runs.
const ResolvedUplinks = "/run/systemd/resolve/resolv.conf"

// ResolvedStub is the address at which programs ask systemd-resolved.
var ResolvedStub = netip.AddrFrom4([4]byte{127, 0, 0, 53})

// usual returns what resolv.conf(5) means by saying nothing.
func usual() Settings { return Settings{Dots: 1, Timeout: UsualTimeout} }

// AddSearch puts domains at the end of the search list, unless they are on it.
func (s *Settings) AddSearch(domains ...string) {
	for _, domain := range domains {
		if domain = strings.ToLower(strings.Trim(domain, ". ")); domain != "" && !slices.Contains(s.Search, domain) {
			s.Search = append(s.Search, domain)
		}
	}
}

// SearchesFirst reports whether a name is tried under the search domains before it is by itself.
func (s Settings) SearchesFirst(name string) bool { return strings.Count(name, ".") < s.Dots }

// Spellings returns the whole names that a name may be short for, in the order to try them.
func (s Settings) Spellings(name string) []string {
	if whole, isRooted := strings.CutSuffix(name, "."); isRooted {
		return []string{whole}
	}
	var under []string
	for _, domain := range s.Search {
		under = append(under, name+"."+domain)
	}
	if s.SearchesFirst(name) {
		return append(under, name)
	}
	return append([]string{name}, under...)
}

// ReadFile reads a file of the form of resolv.conf(5). A missing one says nothing.
func ReadFile(path string) Settings {
	s := usual()
	text, _ := os.ReadFile(path)
	for line := range strings.Lines(string(text)) {
		if comment := strings.IndexAny(line, "#;"); comment >= 0 {
			line = line[:comment]
		}
		if words := strings.Fields(line); len(words) > 1 {
			s.set(words[0], words[1:])
		}
	}
	return s
}

func (s *Settings) set(keyword string, words []string) {
	switch keyword {
	case "nameserver":
		if addr, err := netip.ParseAddr(words[0]); err == nil {
			s.Servers = append(s.Servers, netip.AddrPortFrom(addr, Port))
		}
	case "search", "domain": // the last one counts
		s.Search = nil
		s.AddSearch(words...)
	case "options":
		for _, option := range words {
			var seconds time.Duration
			if _, err := fmt.Sscanf(option, "timeout:%d", &seconds); err == nil {
				s.Timeout = min(max(seconds, 1), 30) * time.Second
			}
			_, _ = fmt.Sscanf(option, "ndots:%d", &s.Dots) // any other leaves it as it is
		}
	}
}

// hostsFile is the standard resolver with no way to a server.
var hostsFile = net.Resolver{PreferGo: true, Dial: func(context.Context, string, string) (net.Conn, error) {
	return nil, errors.ErrUnsupported
}}

// InHostsFile returns the addresses that the system's hosts file gives a name.
func InHostsFile(ctx context.Context, name string) []netip.Addr {
	addrs, _ := hostsFile.LookupNetIP(ctx, "ip", strings.TrimSuffix(name, "."))
	for i, addr := range addrs {
		addrs[i] = addr.Unmap()
	}
	return addrs
}
