package authority

import (
	"fmt"

	"larchway.example/larchway/internal/fleet"
)

// Weaknesses says how a censor could cheaply find or finish a relay, and what would help.
func (s *NodeSpec) Weaknesses() (found []string) {
	if s.Role != fleet.RoleRelay {
		return nil
	}
	switch {
	case s.Settings.OwnCertificate():
	case s.ServerName == "":
		found = append(found, "its name is made up and its certificate self-signed, which one look-up or one visit shows. "+
			"Point a real name at it, and add --server-name NAME --acme.")
	default:
		found = append(found, "its certificate is self-signed, which one visit shows. If the name is yours, add --acme or --cert-file.")
	}
	if s.Settings.SiteDir == "" && s.Settings.SiteProxy == "" {
		found = append(found, "its site is one generated page, of a family that can be recognised. Add --site-dir or --site-proxy.")
	}
	if s.Addr.Port() != 443 {
		found = append(found, fmt.Sprintf("browsers seldom use port %d. Use 443.", s.Addr.Port()))
	}
	if !s.MayMove() {
		found = append(found, "once burned, it stays so until you act. Add --spare, or --move-hook and --move-within.")
	}
	return found
}
