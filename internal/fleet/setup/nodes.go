package setup

import (
	"errors"
	"fmt"
	"math/rand/v2"
	"net/netip"
	"os"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/firewall"
	"larchway.example/larchway/internal/fleet/kit"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// Wishes say what a server is to run. They count only until it has a relay.
type Wishes struct {
	Port      uint16 // the relay's
	RelayOnly bool
	Domain    Domain
	// NamesRelay says that the operator has given a port or a domain, and so wants a relay.
	NamesRelay bool
}

// A Node is one that is ready to be started on its server.
type Node struct {
	*authority.Node
	file   []byte
	script string
}

// HasNodes reports whether the server has any node's file.
func (s *Server) HasNodes() bool { return s.facts["node"] != nil }

// Runs reports whether a process of ours on the server has a node's port.
func (s *Server) Runs(n *authority.Node) bool {
	return s.facts.has("own-port", strconv.Itoa(int(n.Addr.Port())))
}

// Recover gives a folder that is older than the server's nodes what their files say, so that no others get their names and ids.
// It keeps those files in the kit dir.
func (s *Server) Recover(a *authority.Authority, dir string) error {
	for _, name := range s.facts["node"] {
		known := slices.ContainsFunc(a.Nodes(), func(n *authority.Node) bool { return n.Name == name })
		if known || !s.facts.has("network", kit.NetworkID(a)) || kit.CheckName(name) != nil {
			continue
		}
		text, err := s.run("cat /etc/larchway/" + name + ".toml")
		if err == nil {
			err = statefile.Create(kit.NodeFile(dir, name), []byte(strings.TrimSpace(text)+"\n"))
		}
		if err == nil || errors.Is(err, os.ErrExist) {
			err = a.Recover(kit.NodeFile(dir, name))
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// Nodes returns the network's nodes on this server. It fails if the server runs others.
func (s *Server) Nodes(a *authority.Authority) (here []*authority.Node, err error) {
	if s.HasNodes() && !s.facts.has("network", kit.NetworkID(a)) {
		return nil, errors.New("the server has nodes of another network, or ones that were installed by hand. " +
			"Give their network's folder with --net, or stop them and empty /etc/larchway")
	}
	// An address that the operator gives must be one by which the server is known.
	isKnownHere := s.record.Addr == s.Addr || slices.ContainsFunc(a.InService(), func(n *authority.Node) bool { return slices.Contains(n.MachineAddrs(), s.Addr) })
	for _, n := range a.InService() {
		hasFile, onMachine := s.facts.has("node", n.Name), slices.Contains(n.MachineAddrs(), s.Addr)
		isAtOtherAddr := isKnownHere && s.facts.has("address", n.Addr.Addr().String()) && (hasFile || onMachine || s.record.has(n))
		if n.Addr.Addr() == s.Addr || isAtOtherAddr || onMachine && n.Role == fleet.RoleRelay {
			here = append(here, n)
		} else if onMachine || hasFile {
			return nil, fmt.Errorf("the server runs %s at %s, and not at %s. If it still has that address, give it with --addr. "+
				`If not, end each of its nodes with "larchway node retire", and run this again`, n.Name, n.Addr.Addr(), s.Addr)
		}
	}
	return here, nil
}

// lacks returns the roles of the nodes that are still to be added. The relay comes last, so a
// server that has had one since its exits were added is complete. It gets another only on request.
func (s *Server) lacks(a *authority.Authority, w Wishes, here []*authority.Node) []fleet.Role {
	isRelay := func(n *authority.Node) bool { return n.Role == fleet.RoleRelay }
	wasComplete := len(here) > 0 && slices.ContainsFunc(s.record.nodes(a), func(n *authority.Node) bool { return isRelay(n) && n.ID > here[0].ID })
	switch {
	case slices.ContainsFunc(here, isRelay):
		return nil
	case w.RelayOnly, wasComplete && w.NamesRelay:
		return []fleet.Role{fleet.RoleRelay}
	case wasComplete:
		return nil
	}
	return []fleet.Role{fleet.RoleExit, fleet.RoleExit, fleet.RoleRelay}[min(len(here), 2):]
}

// HasLostAllNodes reports whether the server has had nodes, and all are retired.
func (s *Server) HasLostAllNodes(a *authority.Authority) bool {
	return s.HasNodes() && len(s.record.Nodes) > 0 && !slices.ContainsFunc(s.record.nodes(a), isInService)
}

// checkRoom returns why the server cannot have the nodes that it lacks, of which the last is a relay.
func (s *Server) checkRoom(a *authority.Authority, w Wishes, lacks []fleet.Role) error {
	port := strconv.Itoa(int(w.Port))
	switch v := s.record.Service; {
	case w.RelayOnly && len(a.ExitRecords()) == 0:
		return errors.New("a network's first server needs exits, so leave out --relay-only")
	case v != nil && v.At.Port() == w.Port && (v.Everywhere || v.At.Addr() == s.Addr):
		return fmt.Errorf("the short addresses have port %d of the server: choose another with --port", w.Port)
	case s.facts.has("port", port), s.facts.has("own-port", port) && !s.HasNodes() && v == nil:
		return fmt.Errorf("another program on the server has port %d: stop it, or choose another with --port", w.Port)
	case lacks[0] == fleet.RoleExit:
		return s.checkJoinsExits(a)
	}
	return s.checkCallsAnExit(a)
}

// listenBehindNAT is for a node that was added by hand. It would bind the public address, at which nothing arrives.
func (s *Server) listenBehindNAT(a *authority.Authority, n *authority.Node, dir string) error {
	isDeaf := s.behindNAT() && n.Addr.Addr() == s.Addr && !n.Settings.Listen.IsValid()
	if !isDeaf || n.Seed == nil || n.Unsure {
		return nil
	}
	_, err := a.ChangeNode(n.Name, kit.NodeFile(dir, n.Name), func(spec *authority.NodeSpec, _ *fleet.State) error {
		spec.Settings.Listen, spec.Given = everywhere(n.Addr), []string{"listen"}
		return nil
	})
	return err
}

// Sign adds the nodes that the server lacks, lets this computer through every exit's
// firewall, writes a kit to dir, and returns the server's nodes.
func (s *Server) Sign(a *authority.Authority, w Wishes, dir string) (nodes []Node, warnings []string, err error) {
	here, err := s.Nodes(a)
	if err == nil {
		err = s.checkNotSeized(a) // the folder may have caught up since Recognise
	}
	if err != nil {
		return nil, nil, err
	}
	ofDomain, err := s.checkDomain(w, here)
	if err != nil {
		return nil, nil, err
	}
	lacks, operators := s.lacks(a, w, here), s.operators(a)
	if lacks != nil {
		if err := s.checkRoom(a, w, lacks); err != nil {
			return nil, nil, err
		}
	}
	if err := s.recordNodes(a, here, dir); err != nil {
		return nil, nil, err
	}
	for _, n := range here {
		if err := s.listenBehindNAT(a, n, dir); err != nil {
			return nil, nil, err
		}
	}
	for _, role := range lacks {
		spec := s.newNode(a, role, w.Port, operators)
		w.Domain.apply(&spec)
		if _, err := a.AddNode(spec, kit.NodeFile(dir, spec.Name)); err != nil {
			return nil, nil, err
		}
	}
	if warnings, err = kit.Write(dir, a, operators); err != nil {
		return nil, nil, err
	}
	if here, err = s.Nodes(a); err == nil {
		err = s.recordNodes(a, here, dir)
	}
	for _, n := range here {
		file, readErr := os.ReadFile(kit.NodeFile(dir, n.Name))
		err = errors.Join(err, kit.CheckName(n.Name), readErr)
		nodes = append(nodes, Node{n, file, kit.StartScript(a, n)})
	}
	return nodes, append(ofDomain, warnings...), err
}

// recordNodes saves the record with the nodes that are here, and without those that have moved to other servers.
func (s *Server) recordNodes(a *authority.Authority, here []*authority.Node, dir string) error {
	retired := slices.DeleteFunc(s.record.nodes(a), isInService)
	s.record.Nodes = nil
	for _, n := range slices.Concat(retired, here) {
		s.record.claim(n.ID)
	}
	return s.saveRecord(a, dir)
}

// operators returns the ranges from which exits are to admit the operator, or nil if they are to stay as they are.
func (s *Server) operators(a *authority.Authority) *[]netip.Prefix {
	from, ranges := s.operator, kit.Operators(a)
	shutsOut := func(n *authority.Node) bool { return !firewall.Operators(n.Settings).Admits(from) }
	admitted := len(a.ExitRecords()) > 0 && !slices.ContainsFunc(a.InService(), shutsOut)
	if admitted || !from.IsValid() {
		return nil
	}
	if len(ranges) == 0 && len(a.ExitRecords()) > 0 {
		return nil // some exit admits everybody, which one list for them all would end
	}
	if len(ranges) == 0 || !firewall.Rule(ranges).Admits(from) {
		ranges = append(ranges, netip.PrefixFrom(from, from.BitLen()))
	}
	return &ranges
}

func (s *Server) newNode(a *authority.Authority, role fleet.Role, port uint16, operators *[]netip.Prefix) authority.NodeSpec {
	spec := authority.NodeSpec{Role: role, Settings: new(nodefile.Defaults(role))}
	for i := 1; spec.Name == "" || slices.ContainsFunc(a.Nodes(), func(n *authority.Node) bool { return n.Name == spec.Name }); i++ {
		spec.Name = role.String()[:1] + strconv.Itoa(i)
	}
	addr := s.Addr
	if role == fleet.RoleExit {
		addr = s.ExitAddr
		port, spec.Zone = s.exitPort(a), s.record.ID
		spec.Settings.Memory = max(nodefile.MinMemory, min(spec.Settings.Memory, s.memory()/4>>20<<20))
		if operators != nil {
			spec.Settings.Firewall, spec.Settings.OperatorFrom = true, *operators
		}
	}
	spec.Settings.HideFromScans = role == fleet.RoleRelay
	spec.Addr = netip.AddrPortFrom(addr, port)
	if others := s.otherAddrs(); others != nil || addr != s.Addr {
		spec.Machine = append([]netip.Addr{s.Addr}, others...)
	}
	if s.behindNAT() {
		spec.Settings.Listen = everywhere(spec.Addr)
	}
	return spec
}

// exitPort returns the first of three free ports. They are random, since
// the same silent ports on every server would be a mark to scan for.
func (s *Server) exitPort(a *authority.Authority) uint16 {
	taken := func(port int) bool {
		return s.facts.has("port", strconv.Itoa(port)) || s.facts.has("own-port", strconv.Itoa(port)) || slices.ContainsFunc(a.Nodes(), func(n *authority.Node) bool {
			first := int(n.Addr.Port())
			return n.Addr.Addr() == s.ExitAddr && first <= port && port <= first+2
		})
	}
	for {
		if p := 10_000 + rand.IntN(20_000); !taken(p) && !taken(p+1) && !taken(p+2) {
			return uint16(p)
		}
	}
}
