// Package kit writes what puts a network's nodes on their servers: their files,
// firewall rules, the part of each systemd unit that loads those, and a script
// that copies and starts everything over ssh. All of it comes from the folder.
package kit

import (
	_ "embed"
	"errors"
	"fmt"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"reflect"
	"regexp"
	"slices"
	"strings"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/nodefile"
)

// Script is the name of the script that Write leaves.
const Script = "deploy.sh"

//go:embed deploy.sh
var script string

var unitNamePattern = regexp.MustCompile(`^[A-Za-z0-9._@-]+$`)

// CheckName refuses a node's name that a systemd unit's name cannot hold as it is.
func CheckName(name string) error {
	if !unitNamePattern.MatchString(name) {
		return fmt.Errorf("name %q: systemd needs one of only A to Z, a to z, digits and . _ @ -", name)
	}
	return nil
}

// NodeFile returns where a kit has a node's file.
func NodeFile(dir, name string) string { return filepath.Join(dir, name+".toml") }

// Write fills dir for the nodes in service. An exit's directory also admits the
// operators' ranges, or anybody if there are none.
func Write(dir string, a *authority.Authority, operators []netip.Prefix) (warnings []string, err error) {
	var nodes, retired, left []string
	listed := map[fleet.NodeID]bool{}
	write := func(name, text string) {
		err = errors.Join(err, statefile.Write(filepath.Join(dir, name), []byte(text)))
	}
	for _, n := range a.Nodes() {
		had := checksums(a.History(n.ID))
		switch badName := CheckName(n.Name); {
		case n.State == fleet.Retired:
			retired = append(retired, fmt.Sprintf("%s %s %d", n.Name, n.Role, n.ID))
			continue
		case n.Seed == nil:
			warnings = append(warnings, fmt.Sprintf("%s leaves out %s at %s, which another copy of the folder added. "+
				"Copy its file from its server to %s, list it under its own name, and run this again.", Script, n.Name, n.Addr, dir))
			continue
		case badName != nil:
			warnings = append(warnings, fmt.Sprintf("%s leaves a node out: %v", Script, badName))
			continue
		case n.Unsure:
			had = "stale"
			warnings = append(warnings, fmt.Sprintf("the file of %s is not written, since another copy of the folder may have changed its settings. "+
				"Copy it from its server to %s, and run this again.", n.Name, dir))
		default:
			edited, failed := writeNodeFile(dir, a, n)
			if err = errors.Join(err, failed); edited && n.MayMove() {
				warnings = append(warnings, n.Name+" has taken the edits in its file, and cannot move by itself until it is restarted with that.")
			}
		}
		if n.Edited && !n.Unsure {
			had += ",edited"
		}
		nodes = append(nodes, fmt.Sprintf("%s %s %s %s", n.Name, n.Role, slices.Concat(machine(n), []netip.Addr{n.Addr.Addr()})[0], had))
		left = append(left, formerAddresses(n, a.History(n.ID))...)
		listed[n.ID] = true
	}
	// The folder now has the edits in the kit's files, and one node's may be needed in all exits' rules.
	rules := newFirewall(a, operators)
	for _, n := range a.Nodes() {
		if listed[n.ID] {
			write(n.Name+".nft", rules.of(n))
			write(n.Name+".conf", dropIn(n))
		}
	}
	for _, n := range a.Ousted() {
		if CheckName(n.Name) == nil && !n.Learned {
			retired = append(retired, fmt.Sprintf("%s %s %d %d", n.Name, n.Role, n.ID, n.Record.Revision))
		}
	}
	lists := strings.NewReplacer("@NODES@", strings.Join(nodes, "\n"), "@RETIRED@", strings.Join(retired, "\n"), "@LEFT@", strings.Join(left, "\n"))
	write(Script, lists.Replace(script))
	return append(warnings, rules.warnings()...), err
}

// dropIn returns the part of n's unit that loads its rules. The script leaves NAME.sh, which
// fits them to the address in an exit's file. If that fails, they are loaded as they are.
func dropIn(n *authority.Node) string {
	text, path := "[Service]\n", "/etc/larchway/"+n.Name
	if n.Role == fleet.RoleExit {
		text += fmt.Sprintf("ExecStartPre=-+/bin/sh %s.sh %[1]s.toml %[1]s.nft\n", path)
	}
	return text + fmt.Sprintf("ExecStartPre=+/usr/sbin/nft -f %s.nft\n", path)
}

// formerAddresses has a line for each IP address and port of a node on a machine that it may have left.
func formerAddresses(n *authority.Node, history []*authority.Node) (lines []string) {
	for _, entry := range history {
		if entry.Addr.Addr() != n.Addr.Addr() {
			lines = append(lines, fmt.Sprintf("%s %s %d %s %s", n.Name, n.Role, n.ID, entry.Addr, n.Addr.Addr()))
		}
	}
	return slices.Compact(lines)
}

// checksums lists those of all the settings that a node has had.
func checksums(history []*authority.Node) string {
	var sums []string
	for _, entry := range history {
		sums = append(sums, entry.Settings.Checksum(entry.Role))
	}
	return strings.Join(slices.Compact(sums), ",")
}

// writeNodeFile gives the folder any edits in the kit's file of n, and the file all that the folder has.
func writeNodeFile(dir string, a *authority.Authority, n *authority.Node) (edited bool, err error) {
	path, note := NodeFile(dir, n.Name), filepath.Join(dir, n.Name+".sent")
	if _, err := os.Stat(path); errors.Is(err, fs.ErrNotExist) {
		// The script may replace what it has sent, but a new file does not undo a lost one's edits.
		if err := os.RemoveAll(note); err != nil {
			return false, err
		}
	}
	before, unreadable := nodefile.Load(path, n.Role)
	if edited, err = mergeNodeFile(a, n, path); err != nil || unreadable != nil {
		return edited, err
	}
	after, err := nodefile.Load(path, n.Role)
	if err != nil {
		return edited, err
	}
	return edited, noteEdition(note, before.Record.Edition(), after.Record.Edition())
}

// noteEdition tells the script that the kit's file has gone from one edition to another with
// its edits taken in, so that it may still replace what it has sent.
func noteEdition(note string, from, to uint16) error {
	text, err := os.ReadFile(note)
	if from == to || errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	became := func(edition uint16) string { return fmt.Sprintf(" became %d\n", edition) }
	carried := strings.ReplaceAll(string(text), became(from), became(to))
	return statefile.Write(note, fmt.Appendf(nil, "%sedition %d%s", carried, from, became(to)))
}

func mergeNodeFile(a *authority.Authority, n *authority.Node, path string) (edited bool, err error) {
	settings, err := a.EditedSettings(n, path, func(string) bool { return false })
	if err != nil {
		return false, err
	}
	if reflect.DeepEqual(settings, n.Settings) {
		return false, a.WriteFile(n, path)
	}
	_, err = a.ChangeNode(n.Name, path, func(spec *authority.NodeSpec, _ *fleet.State) error {
		if spec.Pin != (carrier.Pin{}) && !settings.SameCertificate(n.Settings) {
			return fmt.Errorf("%s: clients pin the certificate of %s, and would refuse another: "+
				"undo the edit, or run \"larchway node set --name %[2]s --out %[1]s\" with --pin-cert", path, n.Name)
		}
		spec.Settings = settings
		return nil
	})
	return err == nil, err
}
