// Package authority is the operator's folder: the key that signs a network's
// nodes, accounts and revocations, and the logs of what it has signed. No
// running node reads it, and nothing here touches the network.
package authority

import (
	"crypto/rand"
	"encoding/binary"
	"encoding/hex"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"time"

	"github.com/gofrs/flock"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

const (
	folderVersion = 1

	keyFile         = "authority.key"
	lockFile        = "lock"
	nodesFile       = "nodes.log"
	reservedFile    = "reserved.json"
	accountsFile    = "accounts.log"
	revocationsFile = "revocations.log"
	amendmentsFile  = "amendments.log"
	mirrorsFile     = "mirrors.json"
	monitorsFile    = "monitors.json"
	enrolmentsFile  = "enrolments.log"
	givenFile       = "given.log"
	learnedFile     = "learned.log"
)

// An Authority is an open folder. It holds the folder's lock until Close, so
// two commands never hand out one id. It is not safe for concurrent use.
type Authority struct {
	dir    string
	lock   *flock.Flock
	seed   [32]byte // every key that the network shares derives from it
	signer fleet.Signer

	nodes   []*Node                  // in order of id
	history map[fleet.NodeID][]*Node // every entry of each, oldest first
	ousted  []*Node                  // every entry of the nodes whose ids were found to be others'
	lastID  fleet.NodeID             // the highest that was given out or reserved
	mirrors []fleet.Mirror           // nil if they were never set

	lastRevision uint64 // of the nodes' records, and once allRead of every record
	allRead      bool
	hasSigned    bool
	issued       int
}

// Init creates a network in dir and opens it. It never replaces an authority.
func Init(dir string) (*Authority, error) {
	_, noKey := os.Stat(filepath.Join(dir, keyFile))
	if _, err := os.Stat(filepath.Join(dir, nodesFile)); err == nil && noKey != nil {
		return nil, errKeyLost(dir)
	}
	seed := randomSeed()
	err := statefile.Create(filepath.Join(dir, keyFile), fmt.Appendf(nil, `{"version":%d,"data":"%x"}`+"\n", folderVersion, seed))
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s already holds a network's authority, and it was left as it is", dir)
	} else if err != nil {
		return nil, err
	}
	return Open(dir)
}

func errKeyLost(dir string) error {
	return fmt.Errorf("%s holds a network that has lost its %s: restore that from a backup, or use another folder", dir, keyFile)
}

// Open opens the network in dir, waiting while another process has it open.
func Open(dir string) (*Authority, error) {
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s is a file, and this needs the network's folder", dir)
	}
	keyPath := filepath.Join(dir, keyFile)
	var text string
	if err := statefile.Load(keyPath, folderVersion, &text); errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(dir, nodesFile)); err == nil {
			return nil, errKeyLost(dir)
		}
		return nil, fmt.Errorf("%s holds no network: create one with \"larchway init %[1]s\"", dir)
	} else if err != nil {
		return nil, err
	}
	seed, err := hex.DecodeString(text)
	if err != nil || len(seed) != 32 {
		return nil, fmt.Errorf("%s: %w", keyPath, statefile.ErrDamaged)
	}
	a := &Authority{dir: dir, lock: flock.New(filepath.Join(dir, lockFile)), seed: [32]byte(seed), history: map[fleet.NodeID][]*Node{}}
	a.signer = fleet.NewSigner(fleet.DeriveKey(a.seed, "authority"))
	if err := a.lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	if err = statefile.Load(filepath.Join(dir, reservedFile), folderVersion, &a.lastID); err == nil || errors.Is(err, os.ErrNotExist) {
		err = a.log(nodesFile).Read(a.loadNode)
	}
	if err == nil {
		err = a.loadMirrors()
	}
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

// Close lets other processes open the folder.
func (a *Authority) Close() error { return a.lock.Unlock() }

// PublicKey returns the key that identifies the network.
func (a *Authority) PublicKey() fleet.PublicKey { return a.signer.Public() }

// Operator returns a fresh identity with which to command running exits.
func (a *Authority) Operator() (*fleet.Identity, error) {
	credentials, err := a.signer.Issue(fleet.RoleOperator, 0, randomSeed())
	if err != nil {
		return nil, err
	}
	return credentials.Identity(fleet.RoleOperator)
}

func (a *Authority) log(name string) statefile.Log {
	return statefile.Log{Path: filepath.Join(a.dir, name), Version: folderVersion}
}

// sign gives r a revision above all that the folder holds. Revisions also follow the
// clock, so a folder that is behind the fleet outranks what it has not heard of.
func (a *Authority) sign(r fleet.Record) (*fleet.Record, error) {
	return a.signEdition(r, binary.BigEndian.Uint16(new(randomSeed())[:]))
}

// restate signs what a node's record says again, in a state, and as of the same file.
func (a *Authority) restate(r *fleet.Record, state fleet.State) (*fleet.Record, error) {
	return a.signEdition(inState(r, state), r.Edition())
}

// inState returns what a node's record says, unsigned and in a state.
func inState(r *fleet.Record, state fleet.State) fleet.Record {
	return fleet.Record{State: state, Pool: r.Pool, Exit: r.Exit, Relay: r.Relay}
}

func (a *Authority) signEdition(r fleet.Record, edition uint16) (*fleet.Record, error) {
	return a.signAt(r, func(step uint64) uint64 { return step + uint64(edition) })
}

// signAt signs r at the revision that choose gives, from the first multiple of fleet.RevisionStep that is free.
func (a *Authority) signAt(r fleet.Record, choose func(step uint64) uint64) (*fleet.Record, error) {
	if !a.allRead {
		if _, err := a.Records(); err != nil {
			return nil, err
		}
	}
	least := max(a.lastRevision+fleet.RevisionStep, uint64(time.Now().UnixNano()))
	a.lastRevision = choose((least/fleet.RevisionStep + 1) * fleet.RevisionStep)
	r.Revision, a.hasSigned = a.lastRevision, true
	return a.signer.SignRecord(r)
}

// HasSigned reports whether a record was signed since Open, which the exits should be given.
func (a *Authority) HasSigned() bool { return a.hasSigned }

func randomSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}
