package authority

import (
	"fmt"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// Weaknesses says how a censor could cheaply find or finish a node of this network, and what would help.
func (a *Authority) Weaknesses(s NodeSpec) (found []string) {
	if slices.ContainsFunc(a.nodes, func(n *Node) bool {
		return n.State != fleet.Retired && n.Role != s.Role && n.Addr.Addr() == s.Addr.Addr()
	}) {
		found = append(found, "a relay and an exit share its IP address, so the relay's users learn where the exit is. Give each its own.")
	}
	if s.Role != fleet.RoleRelay {
		return found
	}
	if len(a.ExitRecords()) == 1 {
		found = append(found, "the network has only one exit, so its sessions have no standby, and a crash ends every session. "+
			"Add a second exit, which may be on the same machine.")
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
		found = append(found, "its site is empty. Add --site-dir or --site-proxy.")
	}
	if !s.Settings.HideFromScans && !s.Settings.OwnCertificate() {
		found = append(found, "it shows its certificate to any visitor, so a scan of addresses can find it. Add --hide-from-scans.")
	}
	if s.Addr.Port() != 443 {
		found = append(found, fmt.Sprintf("browsers seldom use port %d. Use 443.", s.Addr.Port()))
	}
	if s.IsNameServer() { // it may not move
		return found
	}
	if !s.MayMove() {
		found = append(found, "once burned, it stays so until you act. Add --spare, or --move-hook and --move-within.")
	} else if s.Settings.ACME {
		found = append(found, "its name stays at the old address when it moves, and the certificate is then not renewed. After a move, point the name there.")
	}
	return found
}
