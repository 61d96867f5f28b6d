package uplink

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// Names lists network interfaces as their owner gives them. A name may have the wildcards of [path.Match].
type Names []string

// maxLinkName is the kernel's limit.
const maxLinkName = 15

// Split takes apart the names that have spaces or commas between them, which no link's has within it.
func (names Names) Split() Names {
	if split := strings.Fields(strings.ReplaceAll(strings.Join(names, " "), ",", " ")); len(split) > 0 {
		return split
	}
	return nil
}

// Check returns an error for a name that no link can have.
func (names Names) Check() error {
	for _, name := range names {
		_, badPattern := path.Match(name, "")
		tooLong := len(name) > maxLinkName && !strings.Contains(name, "[")
		malformed := name == "" || strings.ContainsAny(name, "/: \t\r\n")
		if badPattern != nil || tooLong || malformed {
			return fmt.Errorf("%q is not the name of a network interface, such as br-lan or wg*", name)
		}
	}
	return nil
}

// Has reports whether one of the names matches a link.
func (names Names) Has(link string) bool {
	return slices.ContainsFunc(names, func(name string) bool {
		matches, _ := path.Match(name, link) // Check reports a bad pattern
		return matches
	})
}
