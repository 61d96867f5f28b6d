package authority

import (
	"bytes"
	"crypto/sha256"
	"encoding/binary"
	"encoding/json"
	"errors"
	"fmt"
	"maps"
	"net/netip"
	"slices"
	"strings"

	"github.com/spf13/pflag"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// A node's row in the log has a sealed cell for each thing that the operator can set, named as its flag is. So
// any copy of the folder learns all of a node from the exits, and two copies' changes merge flag by flag.

// facts are all that the folder knows of a node at one time, as text.
type facts map[string]string

// wasAt starts the name of a fact that a node has had an address.
const wasAt = "was at "

// digestField holds a digest of the facts and records as their last writer had them. If a merged row
// has others, then the records do not say what the facts do, and must be signed again.
const digestField = entry.FirstSealed

// disguise is the part of a relay's record that its NodeSpec does not give.
type disguise struct {
	secret     carrier.Secret
	serverName string
}

func (n *Node) fields(d *disguise) map[string]any {
	return map[string]any{
		"name": &n.Name, "seed": &n.Seed, "addr": &n.Addr, "machine": &n.Machine, "zone": &n.Zone, "pool": &n.Pool,
		"server-name": &n.ServerName, "fingerprint": &n.Fingerprint, "padding": &n.Padding, "pin-cert": &n.Pin, "cdn-host": &n.CDNHost,
		"spare": &n.Spares, "move-within": &n.MoveWithin, givenState: &n.State, "vacating": &n.Vacating,
		"behind-hop": &n.Hop, "hop-addr": &n.HopAddrs, "hop-udp": &n.HopUDP,
		"unsure": &n.Unsure, "edited": &n.Edited, "secret": &d.secret, "signed name": &d.serverName,
	}
}

// blank returns a node of which nothing has been said.
func blank(role fleet.Role, id fleet.NodeID) *Node {
	return &Node{NodeSpec: NodeSpec{Role: role, Name: NameOf(role, id), Settings: new(nodefile.Defaults(role))}, ID: id}
}

func (n *Node) facts() facts {
	var d disguise
	if n.Record != nil && n.Record.Relay != nil {
		d = disguise{n.Record.Relay.Secret, n.Record.Relay.ServerName}
	}
	return n.factsWith(d)
}

func (n *Node) factsWith(d disguise) facts {
	f, c := facts{}, n.clone()
	if c.Role == fleet.RoleRelay && c.Padding == nil {
		c.Padding = new(carrier.DefaultPadding)
	}
	for name, field := range c.fields(&d) {
		text, _ := json.Marshal(field) // none has a type that could fail
		f[name] = string(text)
		if f[name] == "[]" {
			f[name] = "null"
		}
	}
	c.Settings.Flags(c.Role).VisitAll(func(flag *pflag.Flag) { f[flag.Name] = flag.Value.String() })
	return f
}

// digest leaves out what is as in a blank node, so that a release with more settings gets the same.
func (n *Node) digest(f facts) []byte {
	h, usual := sha256.New(), blank(n.Role, n.ID).facts()
	for _, name := range slices.Sorted(maps.Keys(f)) {
		if f[name] != usual[name] {
			fmt.Fprintf(h, "%q%q", name, f[name])
		}
	}
	fmt.Fprintf(h, "%x %x", n.Signed, n.SignedSettings)
	return h.Sum(nil)[:16]
}

// key returns the node's, as a fleet.Identity has it, or zero if that is not known.
func (n *Node) key() (key [32]byte) {
	switch {
	case n.Record.Exit != nil:
		return n.Record.Exit.Key
	case n.Seed != nil:
		return fleet.KeyOfNode(n.Role, [32]byte(n.Seed))
	}
	copy(key[:], n.Key)
	return key
}

// follow places n after the node's last entry, which may be nil.
func (n *Node) follow(last *Node) {
	n.before = last
	if n.Born == 0 && last != nil {
		n.Born = last.Born
	} else if n.Born == 0 {
		n.Born = n.Record.Granted()
	}
	if n.Stamp != 0 {
		return
	}
	for _, r := range n.Records() {
		n.Stamp = max(n.Stamp, r.Revision)
	}
	if last != nil {
		n.Stamp = max(n.Stamp, last.Stamp+1)
	} else if n.Seed == nil {
		n.Stamp-- // whoever signed the record knows more
	}
}

// Records returns the node's own record, and then its settings if it has any.
func (n *Node) Records() []*fleet.Record {
	return slices.DeleteFunc([]*fleet.Record{n.Record, n.settingsRecord()}, func(r *fleet.Record) bool { return r == nil })
}

// nodeRow returns the cells that n changes. With whole set it returns all that n has.
func (a *Authority) nodeRow(n *Node, whole bool) entry.Row {
	f := n.facts()
	cells := []entry.Cell{{Field: digestField, Stamp: n.Stamp, Value: a.sealer.seal(n.digest(f))}}
	for _, r := range n.Records() {
		cells = append(cells, entry.RecordCell(r))
	}
	if key := n.key(); key != [32]byte{} {
		cells = append(cells, entry.Cell{Field: entry.NodeKey, Stamp: uint64(len(n.Seed)), Value: key[:]}) // the seed is better than an exit's word
	}
	if n.Seized {
		cells = append(cells, entry.Cell{Field: entry.NodeSeized})
	}
	add := func(name, value string, stamp uint64) {
		cells = append(cells, entry.Cell{Field: digestField + 1 + entry.Field(a.sealer.key(name)>>22), Stamp: stamp, Value: a.sealer.seal([]byte(name + "\x00" + value))})
		if name == "name" {
			cells = append(cells, entry.Cell{Field: sharedName, Stamp: stamp, Value: a.sealer.sealDetails([]byte(n.Name))})
		}
	}
	for _, addr := range n.Former {
		add(wasAt+addr.String(), "", 0)
	}
	if whole || !n.FromLog {
		before := blank(n.Role, n.ID).facts()
		if !whole {
			before = n.before.facts()
		} else if n.Seed != nil {
			maps.DeleteFunc(before, func(name, _ string) bool { return n.fields(new(disguise))[name] != nil })
		}
		for name, value := range f {
			if value != before[name] || slices.Contains(n.Given, name) {
				add(name, value, n.Stamp)
			}
		}
		// Where a hook has moved a relay is left out, since there is no end to those.
		if (n.Record.Moves == 0 || n.before != nil && slices.Contains(n.before.Spares, n.Addr)) && !slices.Contains(n.Former, n.Addr) {
			add(wasAt+n.Addr.String(), "", 0)
		}
	}
	return entry.Row{Key: n.Born, Cells: entry.NewCells(cells...)}
}

// loggedNote says how many entries of the nodes' file the log has, and which was the last.
const loggedNote = "nodes logged"

// LogNodes brings the nodes' rows up to date with the folder's entries. Those are stored first, so
// that a node and its file are made together or not at all. This can be repeated after a crash.
func (a *Authority) LogNodes() error {
	mark := func(count int) []byte {
		if count == 0 {
			return nil
		}
		last := a.entries[count-1]
		return binary.AppendUvarint(binary.AppendUvarint(nil, uint64(count)), last.Stamp)
	}
	var from int
	var replaced bool // the nodes' file is not the one that the log last had, and may be an older copy
	err := a.view(func(tx *logdb.Tx) error {
		note := tx.Note(loggedNote)
		if count, _ := binary.Uvarint(note); count > 0 && count <= uint64(len(a.entries)) && bytes.Equal(note, mark(int(count))) {
			from = int(count)
		}
		replaced = note != nil && from == 0
		return nil
	})
	if err != nil || from == len(a.entries) && !replaced {
		return err
	}
	return a.update(func(tx *logdb.Tx) error {
		var changes []entry.Row
		for _, n := range a.entries[from:] {
			if !slices.Contains(a.idConflicts, n) {
				unlogged := n.FromLog && len(tx.Row(entry.Nodes, n.Born)) == 0 // the log has been lost
				changes = append(changes, a.nodeRow(n, unlogged || n.before == nil && !n.FromLog))
			}
		}
		a.write(tx, entry.Nodes, changes)
		if replaced {
			tx.SetNote(logdb.NodesNote, []byte{1})
		}
		tx.SetNote(loggedNote, mark(len(a.entries)))
		return nil
	})
}

// A loggedNode is a node as its row has it.
type loggedNode struct {
	*Node
	disguise
	setAt map[string]uint64 // the stamp of each fact that has a cell
	// mixed says that the row has facts or records from two writers, which no one record states.
	mixed bool
}

func (a *Authority) readNode(born uint64, row entry.Cells) (*loggedNode, error) {
	key, records := row.Node()
	if len(records) == 0 || records[0].Settings != nil {
		return nil, fmt.Errorf("a node in the log: %w", errors.ErrUnsupported)
	}
	l := &loggedNode{Node: blank(roleOf(records[0]), fleet.NodeID(records[0].Key().ID)), setAt: map[string]uint64{}}
	l.Record, l.Signed, l.Born, l.Seized, l.Learned, l.FromLog = records[0], records[0].Signed, born, row.Has(entry.NodeSeized), true, true
	if len(records) > 1 {
		l.SignedSettings = records[1].Signed
	}
	fields, flags := l.fields(&l.disguise), l.Settings.Flags(l.Role)
	var digest []byte
	for c := range row.All() {
		if c.Field < digestField || c.Field == sharedName {
			continue
		} else if c.Field == digestField {
			digest, l.Stamp = a.sealer.open(c.Value), c.Stamp
			continue
		}
		name, value, _ := strings.Cut(string(a.sealer.open(c.Value)), "\x00")
		var err error
		if text, ok := strings.CutPrefix(name, wasAt); ok {
			addr, _ := netip.ParseAddrPort(text) // the folder has written it
			l.Former = append(l.Former, addr)
		} else if fields[name] != nil {
			err = json.Unmarshal([]byte(value), fields[name])
		} else if flag := flags.Lookup(name); flag != nil && flag.Value.String() != value { // a later release may have others
			err = nodefile.Replace(flag.Value, value)
		}
		l.setAt[name] = c.Stamp
		if err != nil {
			return nil, fmt.Errorf("%s of node %d in the log: %w", name, l.ID, err)
		}
	}
	if l.Seed == nil && key != [32]byte{} {
		l.Key = key[:]
	}
	l.mixed = !bytes.Equal(digest, l.digest(l.factsWith(l.disguise)))
	return l, nil
}

func roleOf(r *fleet.Record) fleet.Role {
	if r.Relay != nil {
		return fleet.RoleRelay
	}
	return fleet.RoleExit
}
