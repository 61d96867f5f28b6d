// Package nodefile reads and writes the one file that an exit or a relay
// needs: commented TOML with the settings that an operator may edit, and one
// block of keys and signed records that only the authority can make.
package nodefile

import (
	"errors"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/fleet"
)

// A Grant is what the authority gives a node.
type Grant struct {
	Name        string // the operator's name for the node
	Credentials fleet.Credentials
	Record      []byte   // the node's own signed record
	Exits       [][]byte // the signed records of the other exits so far

	// Settings has the node's own signed settings and, for an exit with a firewall, those of the other nodes.
	Settings [][]byte `json:",omitempty"`

	RosterKey [32]byte // exits only; all of a network's hold the same
	Powers
}

// Powers are the part of a Grant that later signed settings replace.
type Powers struct {
	// Delegations say where a relay may move: its spare addresses in order, and then its hook's ranges.
	Delegations [][]byte `json:",omitempty"`

	// MadeUpName is a relay's server name, if that is a generated one.
	MadeUpName string `json:",omitempty"`

	// FormerNames are a relay's earlier server names under one secret, after the name that this secret generates.
	FormerNames []string `json:",omitempty"`

	// Machine has the addresses from which the node sends, where its public one does not say.
	Machine []netip.Addr `json:",omitempty"`

	MirrorKey [32]byte `json:",omitzero"` // only for an exit that writes the mirrors' files

	// A relay that serves cells shares CellKey with the accounts service. CellLeave has a
	// signed fleet.Delegation for each of its cell-spares, and for each of its hook's ranges.
	CellKey   [32]byte `json:",omitzero"`
	CellLeave [][]byte `json:",omitempty"`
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

	revision   uint64          // as of which Settings are
	overridden []string        // keys that the command line gave
	signed     []*fleet.Record // the Grant's Settings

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
		RosterKey: g.RosterKey, revision: record.Granted(), grant: g,
	}
	for _, signed := range g.Exits {
		// Whoever could change these could change the authority's key beside them.
		r, err := fleet.ParseRecord(signed)
		if err != nil || r.Exit == nil {
			return nil, errors.New("the list of exits is malformed")
		}
		n.Exits = append(n.Exits, r)
	}
	for _, signed := range g.Settings {
		r, err := fleet.ParseRecord(signed)
		if err != nil || r.Settings == nil {
			return nil, errors.New("the signed settings are malformed")
		}
		n.signed = append(n.signed, r)
	}
	if own := n.signedSettings(); own != nil {
		n.revision = max(n.revision, own.Revision)
	}
	return n, n.setPowers(g.Powers)
}

func (n *Node) setPowers(p Powers) error {
	n.grant.Powers, n.MirrorKey, n.Delegations = p, p.MirrorKey, nil
	for _, signed := range p.Delegations {
		d, err := fleet.ParseDelegation(signed)
		if err != nil {
			return err
		}
		n.Delegations = append(n.Delegations, d)
	}
	return nil
}

// signedSettings returns the node's own from its file, or nil.
func (n *Node) signedSettings() *fleet.Record {
	if i := slices.IndexFunc(n.signed, func(r *fleet.Record) bool { return r.Settings.Node == n.ID }); i >= 0 {
		return n.signed[i]
	}
	return nil
}

func (n *Node) check() error {
	ownCertificate := n.Record.Relay != nil && n.Record.Relay.Pin != n.CoverSeed().Pin()
	if n.MirrorDir != "" && n.MirrorKey == [32]byte{} {
		return conflict("mirror-dir", `the exit needs a key for that: set it with "larchway node set"`)
	}
	if n.MoveHook != "" && len(n.Ranges()) == 0 {
		return conflict("move-hook", `it needs the ranges of its addresses: give them with --move-within to "larchway node add" or "node set"`)
	}
	if err := n.checkCells(); err != nil {
		return err
	}
	return n.Settings.check(n.Record, ownCertificate)
}

// Records returns every record in the node's file.
func (n *Node) Records() []*fleet.Record {
	return slices.Concat([]*fleet.Record{n.Record}, n.Exits, n.signed)
}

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
