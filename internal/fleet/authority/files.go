package authority

import (
	"cmp"
	"fmt"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// The folder has the last word on a node's settings, and a node's file is a copy.
// What an operator edits in a copy comes back through EditedSettings.

// WriteFile writes a node's file as the folder has it, and signs no new record.
func (a *Authority) WriteFile(n *Node, out string) error {
	credentials, err := a.signer.Issue(n.Role, n.ID, [32]byte(n.Seed))
	if err != nil {
		return err
	}
	file, err := a.file(n, credentials)
	if err == nil {
		err = a.checkReplaceable(out, n)
	}
	if err != nil {
		return err
	}
	return file.Save(out)
}

func (a *Authority) file(n *Node, credentials fleet.Credentials) (_ *nodefile.Node, err error) {
	g := nodefile.Grant{Name: n.Name, Credentials: credentials, Record: n.Signed}
	if n.Role == fleet.RoleExit {
		g.RosterKey = a.rosterKey()
	}
	g.Powers, err = a.powers(n)
	if err != nil {
		return nil, err
	}
	g.Settings, g.Exits = a.recordsFor(n)
	return nodefile.New(g, *n.Settings)
}

// recordsFor returns the signed settings and exits that go in a node's file.
// If the relays do not all fit, each exit begins at another one, and they learn the rest from each other.
func (a *Authority) recordsFor(n *Node) (settings, exits [][]byte) {
	if n.SignedSettings != nil {
		settings = append(settings, n.SignedSettings)
	}
	var relays [][]byte
	firewalls, newer := 1, 0
	for _, other := range slices.Backward(a.nodes) { // a new exit gets the new relays, since its peers are likelier to know the others
		switch {
		case !n.Settings.Firewall || other.ID == n.ID || other.State == fleet.Retired || other.SignedSettings == nil:
		case other.Role == fleet.RoleRelay:
			relays = append(relays, other.SignedSettings)
		default:
			if settings = append(settings, other.SignedSettings); other.Settings.Firewall {
				firewalls++
				if other.ID > n.ID {
					newer++
				}
			}
		}
	}
	for _, r := range a.ExitRecords() {
		if r.Exit.ID != n.ID {
			exits = append(exits, r.Signed)
		}
	}
	room, first := maxRecordBytes-len(slices.Concat(slices.Concat(settings, exits)...)), len(relays)*newer/firewalls
	for _, signed := range slices.Concat(relays[first:], relays[:first]) {
		if room -= len(signed); room >= 0 {
			settings = append(settings, signed)
		}
	}
	return settings, exits
}

// maxRecordBytes, which are encoded twice, keep a file under the 1 MiB that systemd passes to a service. The log has the records that are left out.
const maxRecordBytes = 540 << 10

// checkReplaceable keeps a slip of the hand from destroying a file. Only an
// empty file may be replaced, or a node file that no other node here needs.
func (a *Authority) checkReplaceable(path string, n *Node) error {
	folder, _ := os.Stat(a.dir)
	parent, _ := os.Stat(filepath.Dir(path))
	if os.SameFile(folder, parent) && filepath.Ext(path) != ".toml" {
		return fmt.Errorf("%s: inside the network's folder, a node file's name must end in .toml", path)
	}
	if info, err := os.Stat(path); err != nil || info.Size() == 0 || !info.Mode().IsRegular() {
		return nil // writing will say if something is wrong
	}
	old, err := nodefile.Load(path, nodefile.AnyRole)
	if err != nil {
		return fmt.Errorf("%s is in the way: mend it, remove it or write elsewhere (%w)", path, err)
	}
	i, known := a.find(old.ID)
	if old.Authority != a.PublicKey() && wasEdited(path) {
		return fmt.Errorf("%s is the file of another network's %s %q, and has been edited: write elsewhere, or remove it", path, old.Role, old.Name)
	}
	if old.Authority != a.PublicKey() || old.Seed() == [32]byte(n.Seed) || a.lostItsID(old) || known && a.nodes[i].State == fleet.Retired {
		return nil
	}
	return fmt.Errorf("%s is the file of %s %q: write elsewhere, or remove it if that node is not in use", path, old.Role, old.Name)
}

// owns reports whether file is one of n's.
func (n *Node) owns(file *nodefile.Node) bool {
	return n.Seed != nil && file.Seed() == [32]byte(n.Seed)
}

// EditedSettings returns n's settings with whatever was edited in the file at path
// since the folder wrote it. Any other file there counts for nothing. If the folder
// has since changed a key that was edited too, that is an error, unless it is settled.
func (a *Authority) EditedSettings(n *Node, path string, settled func(key string) bool) (*nodefile.Settings, error) {
	settings := *n.Settings
	file, err := nodefile.Load(path, n.Role)
	if err != nil || !n.owns(file) {
		return &settings, nil //nolint:nilerr // whoever writes there asks checkReplaceable
	}
	var base *Node
	for _, entry := range a.history[n.ID] {
		if !entry.Unsure && entry.Record.Edition() == file.Record.Edition() && (base == nil || entry.Record.Revision <= file.Record.Revision) {
			base = entry
		}
	}
	if base == nil { // another copy wrote it, and signed the node again later
		return &settings, checkNoEditIsLost(n, file, path, settled)
	}
	file.Follow(file.Addr(), base.Addr) // a move since is no edit
	later := a.history[n.ID][slices.Index(a.history[n.ID], base)+1:]
	clashes, err := settings.Merge(n.Role, *base.Settings, file.Settings, func(key string) bool {
		value := func(entry *Node) string { return entry.Settings.Flags(n.Role).Lookup(key).Value.String() }
		return slices.ContainsFunc(later, func(entry *Node) bool { return slices.Contains(entry.Given, key) || value(entry) != value(base) })
	})
	if clashes = slices.DeleteFunc(clashes, settled); len(clashes) > 0 {
		return nil, fmt.Errorf("%s is an older file of %s, and has an edit of %s, which has since been set otherwise: remove the file, or write elsewhere",
			path, n.Name, strings.Join(clashes, " and "))
	}
	return &settings, err
}

func wasEdited(path string) bool {
	text, err := os.ReadFile(path)
	return err != nil || nodefile.WasEdited(text)
}

// checkNoEditIsLost is for a file whose first settings the folder has never seen, so that an edit looks like any older value.
func checkNoEditIsLost(n *Node, file *nodefile.Node, path string, settled func(key string) bool) error {
	if !wasEdited(path) {
		return nil
	}
	file.Follow(file.Addr(), n.Addr)
	differing, err := new(*n.Settings).Merge(n.Role, *n.Settings, file.Settings, func(string) bool { return true })
	if differing = slices.DeleteFunc(differing, settled); len(differing) > 0 {
		return fmt.Errorf("%s is an older file of %s, from another copy of the folder, and has been edited. It differs from the latest in %s, "+
			"and the folder cannot tell an edit from an old value: give what you want of each to \"larchway node set\", or remove the file",
			path, n.Name, strings.Join(differing, " and "))
	}
	return err
}

// Recover takes from the node's file at path, if there is one, what the folder lacks
// because another copy wrote it: the records, and the node's name, keys and settings.
func (a *Authority) Recover(path string) error {
	file, err := nodefile.Load(path, nodefile.AnyRole)
	if err != nil || file.Authority != a.PublicKey() || a.lostItsID(file) {
		return nil //nolint:nilerr // whoever writes there asks checkReplaceable
	}
	if i, known := a.find(file.ID); known && (a.nodes[i].Seed != nil && !a.nodes[i].owns(file) || !a.nodes[i].Record.MayBeOfOneNode(file.Record)) {
		return nil
	}
	records := slices.DeleteFunc(file.Records(), func(r *fleet.Record) bool {
		i, known := a.find(fleet.NodeID(r.Key().ID))
		if r.Settings != nil || known && !r.Supersedes(a.nodes[i].Record) {
			return true
		}
		_, err := a.PublicKey().VerifyRecord(r.Signed)
		return err != nil
	})
	var claims []ledger.Claim
	for _, r := range records {
		claims = append(claims, ledger.ClaimOf(r, file.Key))
	}
	if len(claims) > 0 {
		if err := a.catchUpNodes(claims, new(News)); err != nil {
			return err
		}
	}
	i, _ := a.find(file.ID)
	old := a.nodes[i]
	latest := file.Record.Edition() == a.lastLearned(old).Record.Edition()
	asLate := func(entry *Node) bool { return !entry.Unsure && entry.Record.Revision >= file.Record.Revision }
	if !old.Unsure || !latest && slices.ContainsFunc(a.history[old.ID], asLate) {
		if _, free := a.Node(file.Name); free == nil || old.Name != NameOf(old.Role, old.ID) {
			return nil
		}
		n := old.clone() // another node had the name when the file was last read
		n.Name, n.Vacating = file.Name, old.Vacating
		return a.commit(n)
	}
	n := old.clone()
	n.Seed, n.Settings, n.Machine, n.Unsure = new(file.Seed())[:], &file.Settings, file.Machine(), !latest
	n.Edited = wasEdited(path)
	if n.Edited && latest {
		// Only the edits are then signed, which spares those that were made on the server.
		if unedited, known := file.Unedited(); known {
			n.Settings, n.Edited = unedited, false
		}
	}
	if latest { // to sign them again would outrank any later ones that the fleet has
		n.takeSettings(a.settingsIn(file))
	}
	if n.State == fleet.Retired { // a list may still have it under this name and address
		n.Name, n.Addr, n.Unsure = file.Name, file.Addr(), false
		return a.commit(n)
	}
	if _, free := a.Node(file.Name); free != nil {
		n.Name = file.Name
	}
	if n.Role == fleet.RoleRelay {
		signed := n.Record.Relay
		n.ServerName, n.Pin, n.Spares, n.MoveWithin = "", n.ownPin(signed), file.Spares(), file.Ranges()
		n.Settings.BehindProxy, n.CDNHost = signed.Proxied(), signed.CDNHost
		n.Hop, n.HopAddrs, n.HopUDP = signed.Hop()
		if renamed := !latest && signed.ServerName != file.Record.Relay.ServerName; !renamed && !file.NameIsMadeUp() {
			n.ServerName = file.Record.Relay.ServerName
		} else if renamed && signed.ServerName != n.cover(signed).Name() {
			n.ServerName = signed.ServerName
		}
		if n.Addr != file.Addr() {
			n.Spares = nodefile.SparesAfter(n.Spares, n.Addr)
			n.Settings.Follow(file.Addr(), n.Addr)
		}
	}
	return a.commit(n)
}

// settingsIn returns the claim of a file's own signed settings, if it has any.
func (a *Authority) settingsIn(file *nodefile.Node) (claims []ledger.Claim) {
	for _, r := range file.Records() {
		if r.Settings != nil && r.Settings.Node == file.ID {
			if _, err := a.PublicKey().VerifyRecord(r.Signed); err == nil {
				claims = append(claims, ledger.ClaimOf(r, file.Key))
			}
		}
	}
	return claims
}

// lastLearned returns the latest of n's entries whose record the folder did not sign, or else n.
func (a *Authority) lastLearned(n *Node) (last *Node) {
	for _, entry := range a.history[n.ID] {
		if entry.Learned {
			last = entry
		}
	}
	return cmp.Or(last, n)
}

// FilesLeaveRelaysOut reports whether some exit has a firewall, and the files of all such exits together have no room for every relay.
func (a *Authority) FilesLeaveRelaysOut() bool {
	nodes, filed := a.InService(), map[string]bool{}
	for _, n := range nodes {
		if n.Settings.Firewall {
			settings, _ := a.recordsFor(n)
			for _, signed := range settings {
				filed[string(signed)] = true
			}
		}
	}
	return len(filed) > 0 && slices.ContainsFunc(nodes, func(n *Node) bool { return n.SignedSettings != nil && !filed[string(n.SignedSettings)] })
}
