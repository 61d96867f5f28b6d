package setup

import (
	"cmp"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"net/netip"
	"os"
	"path/filepath"
	"regexp"
	"slices"
	"strings"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/authority"
	"larchway.example/larchway/internal/fleet/entry"
)

// Each server has one record, which says what it is meant to run. A run saves the record before it
// acts, and then applies all of it. See journal/a-record-for-each-server.md.

const (
	recordsFile, recordsVersion = "servers.json", 1
	// Release 0.5 kept only the logins, by the address of each server's exits.
	loginsFile, loginsVersion = "logins.json", 1
)

// A Record describes one server, whichever addresses it has had. It has no secret.
type Record struct {
	// ID is the zone of its exits, and the name of its first delegated key. Later keys add a number.
	ID string
	// Aliases are the IDs that release 0.5 may have given it, since that derived one from each address.
	Aliases []string `json:",omitempty"`
	Addr    netip.Addr
	Login   savedLogin `json:",omitzero"`
	// Nodes are all that it has had, retired ones too.
	Nodes []fleet.NodeID `json:",omitempty"`
	// Cleared are those of its seized nodes since whose seizure it has been set up afresh.
	Cleared []fleet.NodeID `json:",omitempty"`
	Service *Service       `json:",omitempty"`
	// NoService says that the operator has declined the accounts service, so the server gets none unasked.
	NoService bool `json:",omitempty"`

	// inferred says that no run has saved it, so it has only what the nodes' entries suggest.
	inferred bool
}

// A savedLogin is how setup has logged in to a server.
type savedLogin struct {
	Destination string
	Identity    string `json:",omitempty"`
}

func idAt(ip netip.Addr) string { return fmt.Sprintf("server-%08x", crc32.ChecksumIEEE(ip.AsSlice())) }

var idPattern = regexp.MustCompile(`^server-[0-9a-f]{8}$`)

func (r *Record) isCalled(id string) bool { return r.ID == id || slices.Contains(r.Aliases, id) }

func (r *Record) addAliases(ids ...string) {
	for _, id := range ids {
		if !r.isCalled(id) {
			r.Aliases = append(r.Aliases, id)
		}
	}
}

func (r *Record) has(n *authority.Node) bool { return slices.Contains(r.Nodes, n.ID) }

func (r *Record) claim(ids ...fleet.NodeID) {
	r.Nodes = slices.Compact(slices.Sorted(slices.Values(slices.Concat(r.Nodes, ids))))
}

// nodes returns those that the server has had.
func (r *Record) nodes(a *authority.Authority) (nodes []*authority.Node) {
	for _, id := range r.Nodes {
		if history := a.History(id); len(history) > 0 {
			nodes = append(nodes, history[len(history)-1])
		}
	}
	return nodes
}

// seizedNodes returns those by which the server is known to be in other hands.
func (r *Record) seizedNodes(a *authority.Authority) []*authority.Node {
	return slices.DeleteFunc(r.nodes(a), func(n *authority.Node) bool { return !n.Seized || slices.Contains(r.Cleared, n.ID) })
}

// inferCleared takes a server to have been set up afresh if all of its nodes in service were added after a seized one was retired.
func (r *Record) inferCleared(a *authority.Authority) {
	present := slices.DeleteFunc(r.nodes(a), func(n *authority.Node) bool { return !isInService(n) })
	for _, seized := range r.seizedNodes(a) {
		wasThere := func(n *authority.Node) bool { return n.Born <= seized.Record.Revision }
		if len(present) > 0 && !slices.ContainsFunc(present, wasThere) {
			r.Cleared = append(r.Cleared, seized.ID)
		}
	}
}

// hasHad reports whether an IP address is or was the server's.
func (r *Record) hasHad(a *authority.Authority, ip netip.Addr) bool {
	return ip.IsValid() && ip == r.Addr || slices.ContainsFunc(r.nodes(a), func(n *authority.Node) bool { return slices.Contains(n.MachineAddrs(), ip) })
}

// serves reports whether a host of the short addresses is known to lead to the server.
func (r *Record) serves(host fleet.Mirror) bool {
	return r.Service != nil && host.URL != "" && r.Service.Host == host
}

// keys returns every delegated key that the server was given.
func (r *Record) keys(a *authority.Authority) ([]authority.Access, error) {
	keys, err := a.Accesses(entry.Keys)
	return slices.DeleteFunc(keys, func(k authority.Access) bool { return !r.isCalled(idOfKey(k.Name)) }), err
}

func idOfKey(name string) string {
	if id := strings.TrimRight(name, "0123456789"); strings.Count(name, "-") == 2 {
		return strings.TrimSuffix(id, "-")
	}
	return name
}

// A book is the records of a network's servers. Every node is in exactly one.
type book []*Record

// openBook completes the saved records from the nodes' entries. So it covers servers of earlier releases, and
// those that are later than a restored folder. If a file is damaged, it returns an error and what the entries say.
func openBook(a *authority.Authority, dir string) (b book, _ error) {
	logins := map[netip.Addr]savedLogin{}
	recordsErr := loadIfPresent(filepath.Join(dir, recordsFile), recordsVersion, &b)
	loginsErr := loadIfPresent(filepath.Join(dir, loginsFile), loginsVersion, &logins)
	if recordsErr != nil || slices.Contains(b, nil) {
		b = nil
	}
	byAddr := b.inferFrom(a.Nodes())
	for _, r := range b {
		if r.inferred {
			r.inferCleared(a)
		}
	}
	for ip, login := range logins {
		if r := byAddr[ip]; r != nil {
			r.Login = cmp.Or(r.Login, login)
		}
	}
	return b, errors.Join(recordsErr, loginsErr)
}

func loadIfPresent(path string, version int, v any) error {
	if err := statefile.Load(path, version, v); !errors.Is(err, fs.ErrNotExist) {
		return err
	}
	return nil
}

// inferFrom gives each node that has no record that of its address or zone, or else a new one. It returns the records by address.
func (b *book) inferFrom(nodes []*authority.Node) map[netip.Addr]*Record {
	byNode, byAddr, byID := map[fleet.NodeID]*Record{}, map[netip.Addr]*Record{}, map[string]*Record{}
	for _, r := range *b {
		byAddr[r.Addr], byID[r.ID] = r, r
		for _, id := range r.Nodes {
			byNode[id] = r
		}
	}
	for _, n := range nodes {
		addrs := n.MachineAddrs()
		if len(addrs) == 0 {
			addrs = []netip.Addr{n.Addr.Addr()}
		}
		r := byNode[n.ID]
		if r == nil {
			id := idAt(addrs[0])
			if idPattern.MatchString(n.Zone) {
				id = n.Zone
			}
			r = cmp.Or(byAddr[addrs[0]], byAddr[addrs[len(addrs)-1]], byID[id])
			if r == nil {
				r = &Record{ID: id, Addr: addrs[0], inferred: true}
				*b, byID[id] = append(*b, r), r
			}
			r.Nodes = append(r.Nodes, n.ID)
			if r.inferred {
				r.addAliases(id)
			}
		}
		for _, ip := range addrs {
			if r.inferred {
				r.addAliases(idAt(ip))
			}
			if r.inferred || n.State != fleet.Retired {
				byAddr[ip] = cmp.Or(byAddr[ip], r)
			}
		}
	}
	return byAddr
}

func (b book) find(match func(*Record) bool) *Record {
	if i := slices.IndexFunc(b, match); i >= 0 {
		return b[i]
	}
	return nil
}

// saveWith stores the book with r in place of what it had of that server.
func (b book) saveWith(r *Record, a *authority.Authority, dir string) error {
	saved := book{r}
	for _, other := range b {
		isBare := other.inferred && other.Login == savedLogin{}
		if r.isCalled(other.ID) || isBare {
			continue
		}
		other.Nodes = slices.DeleteFunc(other.Nodes, func(id fleet.NodeID) bool { return slices.Contains(r.Nodes, id) })
		if other.Addr == r.Addr {
			other.Addr = netip.Addr{}
		}
		if v := r.Service; v != nil && v.Replaces == nil && other.serves(v.Host) { // a CDN has been pointed here
			other.Service.Host = fleet.Mirror{}
		}
		saved = append(saved, other)
	}
	slices.SortFunc(saved, func(x, y *Record) int { return cmp.Compare(x.ID, y.ID) })
	path := filepath.Join(dir, recordsFile)
	if err := statefile.MakeDir(dir); err != nil {
		return err
	}
	a.HandBack(dir)
	if err := statefile.Save(path, recordsVersion, saved); err != nil {
		return err
	}
	a.HandBack(path)
	return os.RemoveAll(filepath.Join(dir, loginsFile))
}
