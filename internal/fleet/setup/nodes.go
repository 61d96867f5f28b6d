package setup

import (
	"errors"
	"fmt"
	"hash/crc32"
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
	atAddr := func(n *authority.Node) bool { return n.Addr.Addr() == s.Addr || s.isExitAtSecondAddr(n) }
	rightAddr := slices.ContainsFunc(a.InService(), atAddr)
	for _, n := range a.InService() {
		// It may have been moved to another of the machine's addresses.
		beside := rightAddr && s.facts.has("node", n.Name) && s.facts.has("address", n.Addr.Addr().String())
		if onMachine := slices.Contains(n.MachineAddrs(), s.Addr); atAddr(n) || beside || onMachine && n.Role == fleet.RoleRelay {
			here = append(here, n)
		} else if onMachine || s.facts.has("node", n.Name) {
			return nil, fmt.Errorf("the server runs %s at %s, and not at %s. If it still has that address, give it with --addr. "+
				`If not, end each of its nodes with "larchway node retire", and run this again`, n.Name, n.Addr.Addr(), s.Addr)
		}
	}
	return here, nil
}

// lacks returns the roles of the nodes that are still to be added. The relay comes last, so a server that has one is complete.
func (w Wishes) lacks(here []*authority.Node) []fleet.Role {
	switch {
	case slices.ContainsFunc(here, func(n *authority.Node) bool { return n.Role == fleet.RoleRelay }):
		return nil
	case w.RelayOnly:
		return []fleet.Role{fleet.RoleRelay}
	}
	return []fleet.Role{fleet.RoleExit, fleet.RoleExit, fleet.RoleRelay}[min(len(here), 2):]
}

// Sign adds the nodes that the server lacks, lets this computer through every exit's
// firewall, writes a kit to dir, and returns the server's nodes.
func (s *Server) Sign(a *authority.Authority, w Wishes, dir string) (nodes []Node, warnings []string, err error) {
	here, err := s.Nodes(a)
	if err != nil {
		return nil, nil, err
	}
	ofDomain, err := s.checkDomain(w, here)
	if err != nil {
		return nil, nil, err
	}
	lacks, operators := w.lacks(here), s.operators(a)
	switch {
	case lacks == nil:
	case w.RelayOnly && len(a.ExitRecords()) == 0:
		return nil, nil, errors.New("a network's first server needs exits, so leave out --relay-only")
	case s.facts.has("port", strconv.Itoa(int(w.Port))):
		return nil, nil, fmt.Errorf("another program on the server has port %d: stop it, or choose another with --port", w.Port)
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
	here, err = s.Nodes(a)
	for _, n := range here {
		file, readErr := os.ReadFile(kit.NodeFile(dir, n.Name))
		err = errors.Join(err, kit.CheckName(n.Name), readErr)
		nodes = append(nodes, Node{n, file, kit.StartScript(a, n)})
	}
	return nodes, append(ofDomain, warnings...), err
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
		port, spec.Zone = s.exitPort(a), fmt.Sprintf("server-%08x", crc32.ChecksumIEEE(s.Addr.AsSlice()))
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
		spec.Settings.Listen = netip.AddrPortFrom(netip.PrefixFrom(s.Addr, 0).Masked().Addr(), port)
	}
	return spec
}

// exitPort returns the first of three free ports. They are random, since
// the same silent ports on every server would be a mark to scan for.
func (s *Server) exitPort(a *authority.Authority) uint16 {
	taken := func(port int) bool {
		return s.facts.has("port", strconv.Itoa(port)) || slices.ContainsFunc(a.Nodes(), func(n *authority.Node) bool {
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
