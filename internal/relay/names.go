package relay

import (
	"errors"
	"io/fs"
	"log/slog"
	"path/filepath"
	"slices"
	"strings"
	"sync"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

const (
	namesFile, namesVersion = "names.json", 1
	// maxListed keeps one whole list of the operator's beside the one that replaces it.
	maxListed = 2 * fleet.MaxServerNames
)

// serverNames are those by which a client may dial the relay. Former ones stay, since
// invites and clients keep them. It is safe for concurrent use.
type serverNames struct {
	path string
	log  *slog.Logger

	mu     sync.RWMutex
	stored storedNames
}

type storedNames struct {
	// Own are the names that the relay has had under its present secret, beginning with the generated one.
	// Those of an earlier secret are dropped, or a scan with a burned name would find the relay's new address.
	Own []string `json:"own"`
	// Listed are those that have been on the operator's list, the latest last.
	Listed []string `json:"listed"`
}

// loadServerNames takes the relay's generated name, which changes with its secret, the name that it has, and former ones that the authority knows.
func loadServerNames(stateDir, generated, own string, log *slog.Logger, former ...string) *serverNames {
	n := &serverNames{path: filepath.Join(stateDir, namesFile), log: log}
	if err := statefile.Load(n.path, namesVersion, &n.stored); err != nil && !errors.Is(err, fs.ErrNotExist) {
		log.Warn("the relay's former server names are lost", "error", err)
	}
	if !slices.Contains(n.stored.Own, generated) {
		n.stored.Own = []string{generated}
	}
	for _, name := range slices.Concat(former, []string{own}) {
		if name = strings.ToLower(name); !slices.Contains(n.stored.Own, name) {
			n.stored.Own = append(n.stored.Own, name)
			n.save(n.stored)
		}
	}
	return n
}

func (n *serverNames) has(name string) bool {
	return slices.Contains(n.stored.Own, name) || n.wasListed(name) // Own never changes once it is loaded
}

func (n *serverNames) wasListed(name string) bool {
	n.mu.RLock()
	defer n.mu.RUnlock()
	return slices.Contains(n.stored.Listed, name)
}

// list takes the operator's present list. It must not be called concurrently with itself.
func (n *serverNames) list(present []string) {
	isPresent := map[string]bool{}
	for _, name := range present {
		isPresent[name] = true
	}
	listed := slices.DeleteFunc(slices.Clone(n.stored.Listed), func(name string) bool { return isPresent[name] })
	listed = append(listed, present...)
	if len(listed) == len(n.stored.Listed) {
		return
	}
	n.mu.Lock()
	n.stored.Listed = listed[max(len(listed)-maxListed, 0):]
	n.mu.Unlock()
	n.save(n.stored)
}

func (n *serverNames) save(names storedNames) {
	if err := statefile.Save(n.path, namesVersion, names); err != nil {
		n.log.Warn("a restart will forget the relay's former server names", "error", err)
	}
}
