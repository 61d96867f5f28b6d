package routes

import (
	"fmt"
	"path"
	"slices"
	"strings"
)

// LANs names the links that the machine's owner trusts: its LANs, and the links to an office or another VPN.
// A name may have the wildcards of [path.Match]. The links of containers need no naming.
type LANs []string

// maxLinkName is the kernel's limit.
const maxLinkName = 15

// Check returns an error for a name that no link can have.
func (lans LANs) Check() error {
	for _, name := range lans {
		_, badPattern := path.Match(name, "")
		tooLong := len(name) > maxLinkName && !strings.Contains(name, "[")
		malformed := name == "" || strings.ContainsAny(name, "/: \t\r\n")
		if badPattern != nil || tooLong || malformed {
			return fmt.Errorf("%q is not the name of a network interface, such as br-lan or wg*", name)
		}
	}
	return nil
}

func (lans LANs) has(link string) bool {
	return slices.ContainsFunc(lans, func(name string) bool {
		matches, _ := path.Match(name, link) // Check reports a bad pattern
		return matches
	})
}
