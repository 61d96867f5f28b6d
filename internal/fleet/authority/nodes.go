package authority

import (
	"bytes"
	"cmp"
	"crypto/rand"
	"encoding/json"
	"errors"
	"fmt"
	"math"
	"net/netip"
	"slices"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// A NodeSpec is what the operator chooses about a node.
type NodeSpec struct {
	Role fleet.Role
	Name string
	Addr netip.AddrPort

	// Machine has the addresses from which the node sends, where Addr does not say.
	Machine []netip.Addr `json:",omitempty"`

	Zone string // exits only

	// Relays only; fleet.Relay explains them.
	Pool        string
	ServerName  string // "" means a generated one
	CDNHost     string `json:",omitempty"`
	Fingerprint carrier.Fingerprint
	Padding     *carrier.Padding // nil means carrier.DefaultPadding
	Pin         carrier.Pin      // of the relay's own certificate; zero verifies it in the ordinary way
	// Spares and MoveWithin are where the relay may move by itself: to each spare in
	// turn, and then to what its hook gives in those ranges.
	Spares     []netip.AddrPort `json:",omitempty"`
	MoveWithin []netip.Prefix   `json:",omitempty"`
	// Hop names the hop through which users reach an inner relay, at HopAddrs.
	Hop      string           `json:",omitempty"`
	HopAddrs []netip.AddrPort `json:",omitempty"`
	// HopUDP offers users quic there too, which spares them TCP's stalls on their own link. It is off by default, since
	// quic inside the hop's session downloads many times more slowly than tls, and clients would prefer it.
	// Turn it on where TCP to the hop is cut, or loses much; see journal/domestic-hop.md.
	HopUDP bool `json:",omitempty"`
	// NewSecret asks for a new secret, and so for a new generated name and certificate.
	NewSecret bool `json:"-"`

	Settings *nodefile.Settings // nil means nodefile.Defaults

	// Given names, by their flags, the fields that this change sets, be it to what they were.
	Given []string `json:",omitempty"`
}

const givenState = "state"

// A Node is the folder's entry for an exit or a relay. The log holds one for
// each change, and the last one counts.
type Node struct {
	NodeSpec
	ID     fleet.NodeID
	State  fleet.State
	Record *fleet.Record `json:"-"`

	Signed []byte // Record, for the log
	// SignedSettings is the record that tells the running node of its Settings; see settings.go.
	SignedSettings []byte `json:",omitempty"`
	Seed           []byte // the node's keys derive from it; nil if another copy of the folder added it, and told no exit

	// Learned says that Record came from the fleet or from a node's file.
	Learned bool `json:",omitempty"`
	// Unsure says that another copy of the folder has signed the node since the
	// settings and spares here were noted. No record carries those.
	Unsure bool `json:",omitempty"`
	// Edited says that the settings were recovered from a file with edits, which other files of its edition lack.
	Edited bool `json:",omitempty"`
	// Vacating says that the exit drains only so that it can be given another address.
	Vacating bool `json:",omitempty"`

	// Seized says that a retired node's keys are in the wrong hands.
	Seized bool `json:",omitempty"`

	// Born is the revision of the node's first record, and the key of its row in the log. Stamp is that of the entry's cells there.
	Born, Stamp uint64 `json:",omitempty"`
	// FromLog says that the entry was read from that row.
	FromLog bool `json:",omitempty"`
	// Former has the addresses that the row has ever had.
	Former []netip.AddrPort `json:",omitempty"`
	// Key stands in for the Seed of a relay, in telling it from another with its id.
	Key []byte `json:",omitempty"`

	keepName bool  // Record's server name is a generated one
	before   *Node // the node's previous entry
}

func (a *Authority) loadNode(line []byte) error {
	var stored struct {
		Node
		Settings json.RawMessage
	}
	n, err := &stored.Node, json.Unmarshal(line, &stored)
	if err == nil {
		n.Record, err = fleet.ParseRecord(n.Signed)
	}
	// A setting that is newer than the entry has its default, as in a node's file.
	n.Settings = new(nodefile.Defaults(n.Role))
	if err != nil || json.Unmarshal(stored.Settings, n.Settings) != nil || n.ID == 0 || len(n.Seed) != 32 && n.Seed != nil {
		return statefile.ErrDamaged
	}
	a.remember(n)
	return nil
}

func (a *Authority) remember(n *Node) {
	var last *Node
	i, known := a.find(n.ID)
	if !known {
		a.nodes = slices.Insert(a.nodes, i, n)
	} else if last = a.nodes[i]; n.Born != 0 && n.Born != last.Born || n.Born == 0 && n.Seed == nil && last.Seed != nil {
		if !bytes.Equal(n.Seed, last.Seed) { // the id was another node's all along
			a.idConflicts = append(a.idConflicts, a.history[n.ID]...)
		}
		last, a.history[n.ID] = nil, nil
	}
	n.follow(last)
	a.roster = nil
	a.nodes[i], a.history[n.ID], a.entries, a.lastID = n, append(a.history[n.ID], n), append(a.entries, n), max(a.lastID, n.ID)
	a.noteRevisions(n)
}

func (a *Authority) noteRevisions(n *Node) {
	for _, r := range n.Records() {
		a.lastRevision = max(a.lastRevision, r.Revision)
	}
}

func (a *Authority) find(id fleet.NodeID) (i int, known bool) {
	return slices.BinarySearchFunc(a.nodes, id, func(n *Node, id fleet.NodeID) int { return cmp.Compare(n.ID, id) })
}

// History returns each of a node's entries, oldest first. They must not be changed.
func (a *Authority) History(id fleet.NodeID) []*Node { return a.history[id] }

// IDConflicts returns each entry of the nodes that were added under an id that the fleet had given to another. They must not be changed.
func (a *Authority) IDConflicts() []*Node { return a.idConflicts }

func (a *Authority) lostItsID(file *nodefile.Node) bool {
	return slices.ContainsFunc(a.idConflicts, func(n *Node) bool { return bytes.Equal(n.Seed, new(file.Seed())[:]) })
}

// Nodes returns every node in order of id, retired ones too. They must not be changed.
func (a *Authority) Nodes() []*Node { return slices.Clone(a.nodes) }

// InService returns the nodes that are not retired, in order of id.
func (a *Authority) InService() []*Node {
	return slices.DeleteFunc(a.Nodes(), func(n *Node) bool { return n.State == fleet.Retired })
}

// Node returns the node with a name. A retired node's name is free again.
func (a *Authority) Node(name string) (*Node, error) {
	for _, n := range a.nodes {
		if n.Name == name && n.State != fleet.Retired {
			return n, nil
		}
	}
	return nil, fmt.Errorf("no node in service is named %q; \"larchway node list %s\" shows them", name, a.dir)
}

// AddNode signs a new node. If out is not empty its file is written there.
// There is either a node and its file, or neither.
func (a *Authority) AddNode(spec NodeSpec, out string) (*nodefile.Node, error) {
	if a.lastID == math.MaxUint16 {
		return nil, fmt.Errorf("the network has used all of its %d node ids", math.MaxUint16)
	}
	if spec.Role == fleet.RoleRelay && len(a.ExitRecords()) == 0 {
		return nil, errors.New("add the exits first: a relay's file tells it where they are")
	}
	if spec.Settings == nil {
		spec.Settings = new(nodefile.Defaults(spec.Role))
	}
	n := &Node{NodeSpec: spec, ID: a.lastID + 1, Seed: make([]byte, 32)}
	rand.Read(n.Seed)
	return a.put(n, out)
}

// ChangeNode signs the node again as edit leaves it, and writes its file to out
// if that is not empty. Its id, role and keys stay as they are.
func (a *Authority) ChangeNode(name, out string, edit func(*NodeSpec, *fleet.State) error) (*nodefile.Node, error) {
	n, err := a.changed(name, edit)
	if err != nil {
		return nil, err
	}
	return a.put(n, out)
}

// TryChange returns what ChangeNode would, and stores nothing.
func (a *Authority) TryChange(name, out string, edit func(*NodeSpec, *fleet.State) error) (*nodefile.Node, error) {
	n, err := a.changed(name, edit)
	if err != nil {
		return nil, err
	}
	return a.prepare(n, out)
}

// changed returns a node's next entry, unsigned.
func (a *Authority) changed(name string, edit func(*NodeSpec, *fleet.State) error) (*Node, error) {
	old, err := a.Node(name)
	if err != nil {
		return nil, err
	}
	if old.Seed == nil {
		return nil, fmt.Errorf("%s was added from another copy of this folder, which has its keys: copy its file from its server, and give that as --out", name)
	}
	n := old.clone()
	if old.Vacating {
		n.State = fleet.Active
	}
	if err := edit(&n.NodeSpec, &n.State); err != nil {
		return nil, err
	}
	if err := checkNodesPoolChange(old, n); err != nil {
		return nil, err
	}
	if n.Settings.Listen == old.Settings.Listen && !slices.Contains(n.Given, "listen") {
		n.Settings.Follow(old.Addr, n.Addr)
	}
	n.Role, n.keepName, n.Learned, n.Unsure, n.Edited = old.Role, old.ServerName == "", false, false, false
	return n, nil
}

func (n *Node) clone() *Node {
	c := *n
	c.Settings, c.Given, c.Vacating = new(*n.Settings), nil, false
	c.Stamp, c.FromLog = 0, false
	return &c
}

// commit makes entries the folder's latest for their nodes.
func (a *Authority) commit(nodes ...*Node) error {
	if len(nodes) == 0 {
		return nil
	}
	entries := make([][]byte, len(nodes))
	for i, n := range nodes {
		var err error
		entries[i], err = json.Marshal(n)
		if err != nil {
			return err
		}
	}
	if err := a.log(nodesFile).Append(entries...); err != nil {
		return err
	}
	for _, n := range nodes {
		a.remember(n)
	}
	a.hasSigned = true
	return nil
}

// put checks and signs n, and then commits it.
func (a *Authority) put(n *Node, out string) (*nodefile.Node, error) {
	file, err := a.prepare(n, out)
	if err != nil {
		return nil, err
	}
	if out == "" {
		return file, a.commit(n)
	}
	return file, statefile.WriteWith(out, file.Marshal(), func() error { return a.commit(n) })
}

// prepare checks and signs n, and returns the file that may then be written to out.
func (a *Authority) prepare(n *Node, out string) (*nodefile.Node, error) {
	if err := a.checkNode(n); err != nil {
		return nil, err
	}
	record := fleet.Record{State: n.State, Pool: n.Pool}
	credentials, err := a.signer.Issue(n.Role, n.ID, [32]byte(n.Seed))
	if err != nil {
		return nil, err
	}
	if n.Role == fleet.RoleExit {
		record.Exit = &fleet.Exit{ID: n.ID, Card: credentials.Certificate, Addr: n.Addr, Zone: n.Zone}
	} else {
		record.Relay = n.relay()
	}
	n.Record, err = a.sign(record)
	if err != nil {
		return nil, err
	}
	n.Signed, n.NewSecret, n.keepName = n.Record.Signed, false, false
	if err := a.signSettings(n, n.Record.Revision); err != nil {
		return nil, err
	}
	file, err := a.file(n, credentials)
	if err == nil && out != "" {
		err = a.checkReplaceable(out, n)
	}
	return file, err
}

// relay returns n's entry for clients. The secret and the generated key change
// only when asked, so invites outlive a change of name or address.
func (n *Node) relay() *fleet.Relay {
	d := disguise{secret: nodefile.FirstSecret([32]byte(n.Seed))}
	if n.Record != nil {
		d.secret = n.Record.Relay.Secret
	}
	if n.NewSecret {
		rand.Read(d.secret[:])
	} else if n.keepName {
		d.serverName = n.Record.Relay.ServerName
	}
	return n.relayAs(d)
}

// relayAs makes up a server name if neither n nor d has one.
func (n *Node) relayAs(d disguise) *fleet.Relay {
	r := &fleet.Relay{
		ID: n.ID, Addr: n.Addr, Secret: d.secret, Pin: n.Pin, ServerName: cmp.Or(n.ServerName, d.serverName),
		Fingerprint: n.Fingerprint, Padding: carrier.DefaultPadding, Endpoints: n.endpoints(), CDNHost: n.CDNHost,
	}
	if n.Padding != nil {
		r.Padding = *n.Padding
	}
	if n.Seed == nil { // the name and the pin are then those of its record
		return r
	}
	if r.ServerName == "" {
		r.ServerName = n.cover(r).Name()
	}
	if !n.Settings.OwnCertificate() {
		r.Pin = n.cover(r).Pin()
	}
	return r
}

// ExitRecords returns the records of the exits that are not retired.
func (a *Authority) ExitRecords() []*fleet.Record {
	return slices.DeleteFunc(a.nodeRecords(), func(r *fleet.Record) bool {
		return r.Exit == nil || r.State == fleet.Retired
	})
}

func (a *Authority) nodeRecords() []*fleet.Record {
	records := make([]*fleet.Record, len(a.nodes))
	for i, n := range a.nodes {
		records[i] = n.Record
	}
	return records
}

func (a *Authority) rosterKey() [32]byte { return a.Secret("roster") }
