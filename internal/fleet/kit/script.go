package kit

import (
	"crypto/sha256"
	_ "embed"
	"encoding/hex"
	"encoding/json"
	"fmt"
	"path/filepath"
	"slices"
	"strconv"
	"strings"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
)

// Script is the name of the script that Write leaves.
const Script = "deploy.sh"

//go:embed deploy.sh
var script string

//go:embed start.sh
var startScript string

// NetworkID returns the short name by which servers know a network: the start of its key.
func NetworkID(a *authority.Authority) string {
	key := a.PublicKey()
	return hex.EncodeToString(key[:6])
}

// StartScript returns what a kit runs as root on a node's server, once the node's file is in /etc/larchway with the ending .new.
func StartScript(a *authority.Authority, n *authority.Node) string {
	revision, retired, left := past(a)
	return fmt.Sprintf("name='%s' role='%s' network='%s' kit='%s' retired='%s' left='%s'\n%s", n.Name, n.Role, NetworkID(a), revision, retired, left, startScript) +
		`systemctl enable --now "larchway-$role@$name"` + "\n"
}

func writeScript(dir string, a *authority.Authority, nodes []string) error {
	revision, retired, left := past(a)
	lists := strings.NewReplacer("@NETWORK@", NetworkID(a), "@REVISION@", revision,
		"@NODES@", strings.Join(nodes, "\n"), "@RETIRED@", retired, "@LEFT@", left, "@TAKEN@", takenAddresses(a), "@START@", startScript)
	path := filepath.Join(dir, Script)
	defer a.HandBack(path)
	return statefile.Write(path, []byte(lists.Replace(script)))
}

// past returns the latest revision, and the lists of retired nodes and of exits that have moved, as deploy.sh describes them.
// Every server is given those.
func past(a *authority.Authority) (revision, retiredLines, leftLines string) {
	var retired, left []string
	var latest uint64
	for _, n := range a.Nodes() {
		if latest = max(latest, n.Record.Revision); n.State == fleet.Retired {
			retired = append(retired, line(n, keysDigest(n)))
		} else if n.Role == fleet.RoleExit {
			for _, was := range formerPlaces(a, n) {
				left = append(left, line(n, was.Addr.String()))
			}
		}
	}
	for _, n := range a.IDConflicts() {
		if n.Seed != nil {
			retired = append(retired, line(n, keysDigest(n)))
		}
	}
	return strconv.FormatUint(latest, 10), list(retired), list(left)
}

// takenAddresses returns the list of the relays' former addresses that other nodes have now.
func takenAddresses(a *authority.Authority) string {
	var taken []string
	nodes := a.InService()
	for _, n := range nodes {
		for _, was := range formerPlaces(a, n) {
			for _, taker := range nodes {
				if n.Role == fleet.RoleRelay && taker.Addr == was.Addr {
					taken = append(taken, fmt.Sprintf("%s %s %s", taker.Name, n.Addr.Addr(), line(n, was.Addr.String())))
				}
			}
		}
	}
	return list(taken)
}

// formerPlaces returns n's entries from machines that it may have left. A relay that moves by itself stays on its machine.
func formerPlaces(a *authority.Authority, n *authority.Node) []*authority.Node {
	return slices.DeleteFunc(slices.Clone(a.History(n.ID)), func(was *authority.Node) bool {
		return was.Addr.Addr() == n.Addr.Addr() || was.Record.Granted() == n.Record.Granted()
	})
}

// keysDigest is what start.sh makes of the seed in n's file. It is empty if the folder lacks that.
func keysDigest(n *authority.Node) string {
	if n.Seed == nil {
		return ""
	}
	text, _ := json.Marshal([32]byte(n.Seed)) // an array always has an encoding
	sum := sha256.Sum256(text)
	return hex.EncodeToString(sum[:8])
}

func line(n *authority.Node, last string) string {
	return fmt.Sprintf("%s %s %d %s", n.Name, n.Role, n.ID, last)
}

// list returns lines as they stand between single quotes.
func list(lines []string) string {
	return strings.ReplaceAll(strings.Join(slices.Compact(lines), "\n"), "'", `'\''`)
}
