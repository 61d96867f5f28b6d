// Package nodefile reads and writes the one file that an exit or a relay
// needs: commented TOML with the settings that an operator may edit, and one
// block of keys and signed records that only the authority can make.
package nodefile

import (
	"errors"
	"net/netip"

	"larchway.example/larchway/internal/fleet"
)

// A Grant is what the authority gives a node.
type Grant struct {
	Name        string // the operator's name for the node
	Credentials fleet.Credentials
	Record      []byte   // the node's own signed record
	Exits       [][]byte // the signed records of the other exits so far

	// Delegations say where a relay may move: its spare addresses in order, and then its hook's ranges.
	Delegations [][]byte `json:",omitempty"`

	// MadeUpName is a relay's server name, if that is a generated one.
	MadeUpName string `json:",omitempty"`

	// Machine has the addresses from which the node sends, for a restored folder to learn.
	Machine []netip.Addr `json:",omitempty"`

	RosterKey [32]byte // exits only; all of a network's hold the same
	MirrorKey [32]byte `json:",omitzero"` // only for an exit that writes the mirrors' files
}

// A Node is a checked node file.
type Node struct {
	*fleet.Identity
	Settings
	Name string

	// Record holds the node's public address and its zone (Record.Exit), or
	// its secret, server name and pool (Record.Relay), as they were when the
	// file was written.
	Record *fleet.Record
	// Exits are the other exits that existed then. It is empty for the first.
	Exits []*fleet.Record
	// Delegations are as a Grant's.
	Delegations []*fleet.Delegation

	RosterKey [32]byte // exits only
	MirrorKey [32]byte // as a Grant's

	grant Grant
	path  string         // of the file that it was read from
	lines map[string]int // of the keys there
}

// New checks a grant and settings, and makes a node of them.
func New(g Grant, s Settings) (*Node, error) {
	n, err := fromGrant(g)
	if err != nil {
		return nil, err
	}
	n.Settings = s
	return n, n.check()
}

func fromGrant(g Grant) (*Node, error) {
	record, err := fleet.ParseRecord(g.Record)
	if err != nil {
		return nil, err
	}
	role := fleet.RoleExit
	if record.Relay != nil {
		role = fleet.RoleRelay
	}
	id, err := g.Credentials.Identity(role)
	if err != nil {
		return nil, err
	}
	if _, err := id.Authority.VerifyRecord(g.Record); err != nil {
		return nil, err
	}
	if record.Key().ID != uint64(id.ID) {
		return nil, errors.New("the record is another node's")
	}
	n := &Node{
		Identity: id, Settings: Defaults(role), Name: g.Name, Record: record,
		RosterKey: g.RosterKey, MirrorKey: g.MirrorKey, grant: g,
	}
	for _, signed := range g.Exits {
		// Whoever could change these could change the authority's key beside them.
		r, err := fleet.ParseRecord(signed)
		if err != nil || r.Exit == nil {
			return nil, errors.New("the list of exits is malformed")
		}
		n.Exits = append(n.Exits, r)
	}
	for _, signed := range g.Delegations {
		d, err := fleet.ParseDelegation(signed)
		if err != nil {
			return nil, err
		}
		n.Delegations = append(n.Delegations, d)
	}
	return n, nil
}

func (n *Node) check() error {
	ownCertificate := n.Record.Relay != nil && n.Record.Relay.Pin != n.CoverSeed().Pin()
	if n.MirrorDir != "" && n.MirrorKey == [32]byte{} {
		return conflict("mirror-dir", `the exit needs a key for that: set it with "larchway node set"`)
	}
	if n.MoveHook != "" && len(n.Ranges()) == 0 {
		return conflict("move-hook", `it needs the ranges of its addresses: give them with --move-within to "larchway node add" or "node set"`)
	}
	return n.Settings.check(n.Record, ownCertificate)
}

// Records returns every record in the node's file.
func (n *Node) Records() []*fleet.Record { return append([]*fleet.Record{n.Record}, n.Exits...) }

// Seed returns that from which the node's keys derive.
func (n *Node) Seed() [32]byte { return n.grant.Credentials.Seed }

// Machine is as a Grant's.
func (n *Node) Machine() []netip.Addr { return n.grant.Machine }

// Addr returns the address at which others reach the node.
func (n *Node) Addr() netip.AddrPort {
	if n.Record.Exit != nil {
		return n.Record.Exit.Addr
	}
	return n.Record.Relay.Addr
}

// BindAddr returns the address that the node binds and sends from.
func (n *Node) BindAddr() netip.AddrPort {
	if n.Listen.IsValid() {
		return n.Listen
	}
	return n.Addr()
}
