package setup

import (
	"cmp"
	"fmt"
	"net/netip"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/idna"

	"larchway.example/larchway/internal/cover"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/directory"
)

// A Domain is a real name for a new relay, which then gets a public certificate for it. The zero value is none.
type Domain struct {
	Name   string // as ParseDomain returns it
	Issuer string // its ACME directory; "" means Let's Encrypt
}

// ParseDomain returns a host name or an IP address as a certificate spells it. The text may be pasted from a browser or a chat.
func ParseDomain(text string) (string, error) {
	name := strings.TrimFunc(strings.ToLower(text), func(r rune) bool { return unicode.IsSpace(r) || unicode.Is(unicode.Cf, r) })
	name = strings.TrimPrefix(strings.TrimPrefix(name, "https://"), "http://")
	name = strings.TrimSuffix(name, "/")
	if ip, err := netip.ParseAddr(strings.Trim(name, "[]")); err == nil {
		return ip.Unmap().String(), nil
	}
	name, err := idna.Lookup.ToASCII(strings.TrimSuffix(name, "."))
	if err != nil || fleet.CheckServerName(name) != nil {
		return "", fmt.Errorf("%q must be a host name such as www.example.org, with no port, path or wildcard, or the server's IP address", text)
	} else if !strings.Contains(name, ".") {
		return "", fmt.Errorf("%s is not a name that an issuer certifies, such as www.example.org", name)
	}
	return name, nil
}

// checkDomain returns why a new relay could get no certificate, or why the one that is here is not as wished.
func (s *Server) checkDomain(w Wishes, here []*authority.Node) (warnings []string, _ error) {
	name := w.Domain.Name
	i := slices.IndexFunc(here, func(n *authority.Node) bool { return n.Role == fleet.RoleRelay })
	switch ip, _ := netip.ParseAddr(name); {
	case name == "":
		return nil, nil
	case ip.IsValid() && ip != s.Addr:
		return nil, fmt.Errorf("--domain: %s is not the relay's address, which is %s", ip, s.Addr)
	case i >= 0:
		return nil, w.Domain.checkTakenBy(here[i])
	case w.Port != httpsPort:
		return nil, fmt.Errorf("--domain needs port %d, at which the issuer checks the name", httpsPort)
	case ip.IsValid():
		return nil, nil
	}
	return s.checkPointsHere(name)
}

// checkTakenBy says how to change a relay that lacks the name, a certificate for it, or the issuer that was named.
func (d Domain) checkTakenBy(relay *authority.Node) error {
	sameIssuer := d.Issuer == "" || relay.Settings.ACME && d.Issuer == relay.Settings.ACMEServer
	if relay.ServerName == d.Name && relay.Settings.OwnCertificate() && sameIssuer {
		return nil
	}
	flags := "--server-name " + d.Name + " --acme"
	if d.Issuer != "" {
		flags += " --acme-server " + d.Issuer
	}
	return fmt.Errorf(`--domain and --acme-server are for a new relay, and the server has %s. Change that with "larchway node set NET --name %[1]s %s", and run this again`, relay.Name, flags)
}

// checkPointsHere asks the server's resolver, since the operator's may be censored. The name must be a valid one.
func (s *Server) checkPointsHere(name string) (warnings []string, _ error) {
	// Alone, "ahosts" leaves out IPv6 on a server that has none, though an issuer tries that first.
	answer, err := s.run(fmt.Sprintf("getent ahosts %[1]s || true; getent hosts %[1]s || true", name))
	if err != nil {
		return nil, err
	}
	var leadsHere bool
	var others []string
	for line := range strings.Lines(answer) {
		first, _, _ := strings.Cut(line, " ")
		addr, err := netip.ParseAddr(first)
		inHostsFile := addr.IsLoopback() || !isPublic(addr) && s.facts.has("address", first) // a server often has its own name there
		switch {
		case err != nil:
		case addr == s.Addr, inHostsFile:
			leadsHere = true
		case !slices.Contains(others, first):
			others = append(others, first)
		}
	}
	switch elsewhere := strings.Join(others, ", "); {
	case !leadsHere && elsewhere == "":
		return nil, fmt.Errorf("--domain: %s does not resolve. Point it at %s, and run this again", name, s.Addr)
	case !leadsHere:
		return nil, fmt.Errorf("--domain: %s points at %s. Point it at %s, with no CDN between, and run this again", name, elsewhere, s.Addr)
	case elsewhere != "":
		return []string{fmt.Sprintf("%s also points at %s. The issuer may ask there, now or at a renewal, and then gives no certificate. Leave only %s.", name, elsewhere, s.Addr)}, nil
	}
	return nil, nil
}

func (d Domain) apply(spec *authority.NodeSpec) {
	if d.Name != "" && spec.Role == fleet.RoleRelay {
		spec.ServerName, spec.Settings.ACME, spec.Settings.ACMEServer = d.Name, true, d.Issuer
	}
}

// IssuerFault returns an error for the operator if the node's load says that it has asked for its first certificate in vain.
func (n Node) IssuerFault(load directory.Load) error {
	cause, failed := strings.CutPrefix(load.Behind, cover.IssuerFailed)
	if !failed {
		return nil
	}
	return fmt.Errorf("%s got no certificate for %s from %s: %q\nThe server must reach the issuer, and the issuer must reach TCP port %d by that name. "+
		`Mend that and run this again, or do without: "larchway node set NET --name %[1]s --acme=false --server-name=''"`,
		n.Name, n.ServerName, cmp.Or(n.Settings.ACMEServer, "Let's Encrypt"), cause, httpsPort)
}
