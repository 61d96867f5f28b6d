package egress

import (
	"bytes"
	"slices"
)

// This file reads the records of ports that earlier releases stored. The next record replaces them.

// A file of version 1 has a portSet of those in use for each IP version.
const portFileHeader1 = "larchway ports 1\n"

// migrateFile takes in a file of version 1, and reports whether it was one.
func (e *Egress) migrateFile(file []byte) bool {
	sets, ok := bytes.CutPrefix(file, []byte(portFileHeader1))
	if !ok {
		return false
	}
	var used portSet
	for i, b := range sets {
		used[i%len(used)] |= b
	}
	e.Inherit(used[:])
	e.ports.mu.Lock()
	defer e.ports.mu.Unlock()
	e.ports.inheritPastLocked(new(portRecord))
	return true
}

// withGroups returns a record's idle ports in groups. Release 0.2 listed them with none, the
// last used last. So none counts as unused, and all but the first quarter rest from everybody.
func withGroups(idle []uint16) []uint16 {
	if len(idle) > 0 && idle[0] == 0 {
		return idle
	}
	oldest := len(idle) / 4
	return slices.Concat([]uint16{0, 0}, idle[:oldest], []uint16{0}, idle[oldest:])
}
