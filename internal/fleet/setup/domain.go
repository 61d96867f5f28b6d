package setup

import (
	"fmt"
	"net/netip"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// A Domain is a real name for a new relay, which then gets a public certificate for it. The zero value is none.
type Domain struct {
	Name   string
	Issuer string // its ACME directory; "" means Let's Encrypt
}

// checkDomain returns why a new relay could get no certificate, or why the one that is here cannot take the name.
func (s *Server) checkDomain(w Wishes, here []*authority.Node) error {
	name := w.Domain.Name
	if name == "" {
		return nil
	} else if err := fleet.CheckServerName(name); err != nil {
		return fmt.Errorf("--domain: %w", err)
	} else if !strings.Contains(name, ".") {
		return fmt.Errorf("--domain: %s is not a name that an issuer certifies, such as www.example.org", name)
	}
	isRelay := func(n *authority.Node) bool { return n.Role == fleet.RoleRelay }
	switch i := slices.IndexFunc(here, isRelay); {
	case i >= 0 && here[i].ServerName == name:
		return nil
	case i >= 0:
		return fmt.Errorf(`--domain is for a new relay, and the server has %s. Change that with "larchway node set NET --name %[1]s --server-name %s --acme"`, here[i].Name, name)
	case w.Port != httpsPort:
		return fmt.Errorf("--domain needs port %d, at which the issuer checks the name", httpsPort)
	}
	return s.checkPointsHere(name)
}

// checkPointsHere asks the server's resolver, since the operator's may be censored. The name must be a valid one.
func (s *Server) checkPointsHere(name string) error {
	answer, err := s.run("getent ahosts " + name + " || true")
	if err != nil {
		return err
	}
	var elsewhere []string
	for line := range strings.Lines(answer) {
		first, _, _ := strings.Cut(line, " ")
		switch addr, err := netip.ParseAddr(first); {
		case err != nil:
		case addr == s.Addr, !isPublic(addr): // a server often has its own name in its hosts file
			return nil
		default:
			elsewhere = append(elsewhere, first)
		}
	}
	if elsewhere == nil {
		return fmt.Errorf("--domain: %s does not resolve. Point it at %s, and run this again", name, s.Addr)
	}
	return fmt.Errorf("--domain: %s points at %s. Point it at %s, with no CDN between, and run this again", name, strings.Join(slices.Compact(elsewhere), ", "), s.Addr)
}

func (d Domain) apply(spec *authority.NodeSpec) {
	if d.Name != "" && spec.Role == fleet.RoleRelay {
		spec.ServerName, spec.Settings.ACME, spec.Settings.ACMEServer = d.Name, true, d.Issuer
	}
}
