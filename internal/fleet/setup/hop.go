package setup

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/packaging"
)

// A Hop is what a network has for one.
type Hop struct {
	Inner []*authority.Node
	Ports []string // at which users reach those
	UDP   bool     // one of them offers quic

	others []*authority.Node // the inner relays of other hops
}

// FindHop returns the hop with a name, if the network has its relays.
func FindHop(a *authority.Authority, name string) (h Hop, err error) {
	hasGate := false
	for _, n := range a.InService() {
		hasGate = hasGate || n.Pool == fleet.GatePool(name)
		if n.Hop != name {
			if n.IsInner() {
				h.others = append(h.others, n)
			}
			continue
		}
		h.Inner, h.UDP = append(h.Inner, n), h.UDP || n.HopUDP
		for _, addr := range n.HopAddrs {
			h.Ports = append(h.Ports, strconv.Itoa(int(addr.Port())))
		}
	}
	slices.Sort(h.Ports)
	h.Ports = slices.Compact(h.Ports)
	switch {
	case !hasGate:
		return h, fmt.Errorf(`the hop %q has no gate: first add a relay abroad with "larchway node add --pool %s"`, name, fleet.GatePool(name))
	case h.Inner == nil:
		return h, fmt.Errorf(`the hop %q has no inner relay: first add one abroad with "larchway node add --behind-hop %[1]s --hop-addr IP:443"`, name)
	}
	return h, nil
}

// CheckHop reports why the server cannot be that hop.
func (s *Server) CheckHop(h Hop) error {
	if s.HasNodes() || s.facts["network"] != nil {
		return errors.New("the server has had nodes, whose files name the exits. A hop needs a server of its own")
	}
	if s.HasAccounts() {
		return errors.New("the server has had the accounts service, whose key names the exits. A hop needs a server of its own")
	}
	if left := s.facts["state"]; left != nil {
		return fmt.Errorf("the server has had nodes or the accounts service, and %s may still name the exits. Reinstall it, or give the hop another server", strings.Join(left, " and "))
	}
	for _, n := range h.others {
		for _, addr := range n.HopAddrs {
			if s.Owns(addr.Addr()) && s.facts.has("hop-port", strconv.Itoa(int(addr.Port()))) {
				return fmt.Errorf("the server runs the hop %q, and has room for only one. Give this hop a server of its own, or put its inner relay behind that hop", n.Hop)
			}
		}
	}
	for _, port := range h.Ports {
		if s.facts.has("port", port) {
			return fmt.Errorf("another program on the server has port %s: stop it, or change the inner relay's --hop-addr", port)
		}
	}
	for _, n := range h.Inner {
		for _, addr := range n.HopAddrs {
			if addr.Addr() == s.Addr {
				return nil
			}
		}
	}
	return fmt.Errorf("users are sent to %v, and this server is at %s. Give its public address with --addr, or change the inner relay's --hop-addr", h.Inner[0].HopAddrs, s.Addr)
}

// CheckNoHop fails if a hop has been put on the server, under whichever of its addresses.
func (s *Server) CheckNoHop() error {
	if s.facts["hop"] != nil {
		return errors.New(`the server has a hop, which can be seized, and so gets no node and no accounts service. To mend or upgrade the hop, run "larchway setup hop"`)
	}
	return nil
}

// startHop keeps the operator's own lines in hop.env. It restarts a hop only if something has changed, since that cuts its users' connections.
const startHop = `cd /etc/larchway
mv "hop.invite$staged" hop.invite.new
touch hop.env hop.invite
{ grep -v -e '^PORTS=' -e '^UDP=' hop.env || true; echo "PORTS=$ports"; echo "UDP=$udp"; } >hop.env.new
grep -q '^FLAGS=' hop.env.new || echo FLAGS= >>hop.env.new
for file in hop.env hop.invite; do
	[ "$(sort $file)" = "$(sort $file.new)" ] || changed=true
	mv $file.new $file
done
systemctl daemon-reload
! $changed || systemctl try-restart larchway-hop
systemctl enable --now larchway-hop
`

// StartHop has the installed program serve as a hop. The link is all that the server learns of the network.
func (s *Server) StartHop(ctx context.Context, h Hop, invite *fleet.Invite, upgraded bool) error {
	if _, err := s.run("mkdir -p -m 700 /etc/larchway"); err != nil {
		return err
	}
	if err := s.put(unitFolder+"larchway-hop.service", "644", packaging.HopUnit); err != nil {
		return err
	}
	if err := s.put("/etc/larchway/hop.invite"+staged, "600", []byte(invite.String()+"\n")); err != nil {
		return err
	}
	variables := fmt.Sprintf("staged=%s ports=%s udp=%t changed=%t\n", staged, strings.Join(h.Ports, ","), h.UDP, upgraded)
	if _, err := s.run(alone + variables + startHop); err != nil {
		return err
	}
	if !await(ctx, startWait, func() bool { return s.listens(h.Ports[0]) }) {
		return cmp.Or(ctx.Err(), fmt.Errorf("the hop does not start. Its log ends with %q", s.lastWords("larchway-hop")))
	}
	return nil
}
