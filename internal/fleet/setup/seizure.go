package setup

import (
	"slices"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// Holdings are what a server has besides one node.
type Holdings struct {
	Nodes []string           // in service
	Keys  []authority.Access // revoked ones too
	// NamedByLinks says that the short addresses lead straight to the server, and BehindCDN that a CDN passes them on to it.
	NamedByLinks, BehindCDN bool
}

// HoldingsBeside returns those of the servers of the retired nodes that match, if setup has made them. It leaves
// out a server that has been set up afresh since the node's seizure. An error may come with a part of them.
func HoldingsBeside(a *authority.Authority, dir string, match func(*authority.Node) bool) (h Holdings, _ error) {
	b, damage := openBook(a, dir)
	host := a.Pages().Host
	for _, r := range b {
		nodes := r.nodes(a)
		isMeant := func(n *authority.Node) bool {
			return n.State == fleet.Retired && match(n) && !slices.Contains(r.Cleared, n.ID)
		}
		if !slices.ContainsFunc(nodes, isMeant) {
			continue
		}
		keys, err := r.keys(a)
		if err != nil {
			return h, err
		}
		if r.inferred && len(keys) == 0 && !slices.ContainsFunc(nodes, func(n *authority.Node) bool { return n.Zone == r.ID }) {
			continue
		}
		for _, n := range nodes {
			if n.State != fleet.Retired {
				h.Nodes = append(h.Nodes, n.Name)
			}
		}
		h.Keys = append(h.Keys, keys...)
		if r.hasHad(a, host.Addr.Addr()) {
			h.NamedByLinks = true
		} else if r.serves(host) {
			h.BehindCDN = true
		}
	}
	return h, damage
}
