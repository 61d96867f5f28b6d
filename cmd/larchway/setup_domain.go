package main

import (
	"errors"
	"fmt"
	"io"
	"net/url"
	"strings"

	"github.com/spf13/cobra"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/operator"
	"larchway.example/larchway/internal/fleet/setup"
)

func (r *setupRun) addDomainFlags(cmd *cobra.Command) {
	f := cmd.Flags()
	f.StringVar(&r.Domain.Name, "domain", "", "a `name` that points at the server, or its IP address; a new relay takes it, and gets a public certificate, accepting the issuer's terms")
	f.StringVar(&r.Domain.Issuer, "acme-server", "", "the ACME directory `url` for --domain, if not Let's Encrypt's")
}

func (r *setupRun) readDomain(cmd *cobra.Command) (err error) {
	if cmd.Flags().Changed("domain") {
		r.Domain.Name, err = setup.ParseDomain(r.Domain.Name)
		if err != nil {
			return fmt.Errorf("--domain: %w", err)
		}
	}
	switch d := r.Domain; {
	case d.Issuer != "" && d.Name == "":
		return errors.New("--acme-server needs --domain")
	case d.Issuer != "" && !isHTTPS(d.Issuer):
		return errors.New("--acme-server: it must be an https URL")
	case d.Name != "" && r.accountsOnly:
		return errors.New("--domain is for a relay. Give the accounts service a name with --pages-url")
	}
	return nil
}

func isHTTPS(text string) bool {
	u, err := url.Parse(text)
	return err == nil && u.Scheme == "https" && u.Host != "" && !strings.Contains(text, " ")
}

// offerDomain tells the operator of each relay that has only a made-up name.
func (r *setupRun) offerDomain(w io.Writer) {
	for _, n := range r.nodes {
		if n.Role == fleet.RoleRelay && !n.IsInner() && n.ServerName == "" {
			fmt.Fprintf(w, "The relay %s has a made-up name and certificate, which a censor who visits it can see. If you have a domain, point a name at %s and run:\n"+
				"  larchway node set %s --name %[1]s --server-name NAME --acme\nUsers who have no other relay may then need new links. For a new server, give that name to setup with --domain.\n", n.Name, n.Addr.Addr(), shellWord(r.net))
		}
	}
}

func issuerFault(survey operator.Survey, n setup.Node) error {
	for _, relay := range survey.Relays {
		if relay.ID == n.ID {
			return n.IssuerFault(relay.Load)
		}
	}
	return nil
}
