// Package kit writes what puts a network's nodes on their servers: their files, and
// a script that copies and starts them over ssh. All of it comes from the folder.
package kit

import (
	"errors"
	"fmt"
	"net/netip"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"larchway.example/larchway/internal/carrier"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/firewall"
	"larchway.example/larchway/internal/fleet/ledger"
)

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

// Write fills dir for the nodes in service, and gives each exit a firewall unless it has had one before.
// If operators is not nil, it replaces the ranges from which exits admit the operator. Otherwise a new firewall gets the others'.
func Write(dir string, a *authority.Authority, operators *[]netip.Prefix) (warnings []string, err error) {
	var listed []*authority.Node
	for _, n := range a.InService() {
		switch badName := CheckName(n.Name); {
		case n.Seed == nil:
			warnings = append(warnings, fmt.Sprintf("%s leaves out %s at %s, which another copy of the folder added. "+
				"Copy its file from its server to %s, list it under its own name, and run this again.", Script, n.Name, n.Addr, dir))
			continue
		case badName != nil:
			warnings = append(warnings, fmt.Sprintf("%s leaves a node out: %v", Script, badName))
			continue
		case n.Unsure:
			warnings = append(warnings, fmt.Sprintf("the file of %s is not written, since another copy of the folder may have changed its settings. "+
				"Copy it from its server to %s, and run this again.", n.Name, dir))
		default:
			before := firewall.Operators(n.Settings)
			if err := signEdits(a, n, NodeFile(dir, n.Name), operators); err != nil {
				return warnings, err
			}
			if history := a.History(n.ID); before != nil { // a first firewall is meant to narrow
				warnings = append(warnings, LockoutWarnings(n.Name, before, firewall.Operators(history[len(history)-1].Settings))...)
			}
		}
		listed = append(listed, n)
	}
	// The files come last, since one node's edits may be needed in every exit's.
	if err := a.SignSources(); err != nil {
		return warnings, err
	}
	var nodes []string
	for _, was := range listed {
		history, file := a.History(was.ID), "stale"
		n := history[len(history)-1]
		if !n.Unsure {
			file, err = "fresh", errors.Join(err, a.WriteFile(n, NodeFile(dir, n.Name)))
			a.HandBack(NodeFile(dir, n.Name))
		}
		nodes = append(nodes, fmt.Sprintf("%s %s %s %s", n.Name, n.Role, slices.Concat(n.MachineAddrs(), []netip.Addr{n.Addr.Addr()})[0], file))
	}
	if a.FilesLeaveRelaysOut() {
		warnings = append(warnings, `the exits' files have no room for all relays. Once the exits run, "larchway fleet sync" has their firewalls admit the rest.`)
	}
	return append(warnings, FirewallWarnings(a)...), errors.Join(err, writeScript(dir, a, nodes))
}

// signEdits signs n again if its file at path has edits, or if it is an exit whose firewall is to change.
func signEdits(a *authority.Authority, n *authority.Node, path string, operators *[]netip.Prefix) error {
	if n.Edited {
		return fmt.Errorf("%s is an earlier release's file, has been edited, and is later than the folder, which cannot tell which settings are the edits. "+
			"\"larchway node set --name %s --out %[1]s\" signs them all, so add to it any edits that were made on the server", path, n.Name)
	}
	settings, err := a.EditedSettings(n, path, func(string) bool { return false })
	if err != nil {
		return err
	}
	if n.Role == fleet.RoleExit {
		first := !slices.ContainsFunc(a.History(n.ID), func(entry *authority.Node) bool {
			return entry.Settings.Firewall || slices.Contains(entry.Given, "firewall")
		})
		settings.Firewall = settings.Firewall || first
		if operators != nil {
			settings.OperatorFrom = *operators
		} else if first && len(settings.OperatorFrom) == 0 {
			settings.OperatorFrom = Operators(a)
		}
	}
	if len(settings.Differences(n.Role, *n.Settings)) == 0 {
		return nil
	}
	_, err = a.ChangeNode(n.Name, path, func(spec *authority.NodeSpec, _ *fleet.State) error {
		if spec.Pin != (carrier.Pin{}) && !settings.SameCertificate(n.Settings) {
			return fmt.Errorf("%s: clients pin the certificate of %s, and would refuse another: "+
				"undo the edit, or run \"larchway node set --name %[2]s --out %[1]s\" with --pin-cert", path, n.Name)
		}
		spec.Settings = settings
		return nil
	})
	return err
}

// Operators returns the ranges from which the exits that have a firewall admit the operator. It is empty if one admits all.
func Operators(a *authority.Authority) (ranges []netip.Prefix) {
	for _, n := range a.InService() {
		if n.Settings.Firewall && len(n.Settings.OperatorFrom) == 0 {
			return nil
		} else if n.Settings.Firewall {
			ranges = append(ranges, n.Settings.OperatorFrom...)
		}
	}
	slices.SortFunc(ranges, netip.Prefix.Compare)
	return slices.Compact(ranges)
}

// LockoutWarnings tells of the operators whom an exit admitted before a change, and does not after it.
func LockoutWarnings(exit string, before, after firewall.Rule) []string {
	var dropped []string
	for _, sources := range before {
		if !after.Covers(sources) {
			dropped = append(dropped, sources.String())
		}
	}
	if before == nil && after != nil {
		dropped = []string{"other addresses"}
	}
	if dropped == nil {
		return nil
	}
	return []string{fmt.Sprintf("%s no longer admits %s, since operator-from is the whole list and is now %v. "+
		"If this computer's address is not in that, it is shut out: give the list again with your own address in it.", exit, strings.Join(dropped, ", "), after)}
}

// FirewallWarnings names the nodes for whose sake some exit leaves a port open.
func FirewallWarnings(a *authority.Authority) []string {
	var records []*fleet.Record
	for _, n := range a.InService() {
		records = append(records, n.Records()...)
	}
	known, unplaced := ledger.New(a.PublicKey(), records), map[fleet.NodeID]bool{}
	for _, exit := range a.InService() {
		for _, id := range firewall.For(exit.Addr.Addr(), exit.Settings, known).Unplaced {
			unplaced[id] = true
		}
	}
	var names []string
	for _, n := range a.InService() {
		if unplaced[n.ID] && !n.Unsure { // the other copy of the folder has probably signed its sources
			names = append(names, n.Name)
		}
	}
	slices.Sort(names)
	if len(names) == 0 {
		return nil
	}
	return []string{fmt.Sprintf("it is not known from which address these reach some exits, whose firewalls therefore leave ports open to all: %s. "+
		`Give each its machine's IPv4 and IPv6 addresses with "larchway node set --machine".`, strings.Join(names, ", "))}
}
