// Package authority is the operator's folder: the key that signs a network's
// nodes, accounts and revocations, and its copy of the signed log. No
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
	"larchway.example/larchway/internal/fleet/logdb"
)

const (
	// keyVersion is that of the key's file. A folder whose key has folderVersion is an earlier release's.
	folderVersion, keyVersion = 1, 2

	keyFile      = "authority.key"
	lockFile     = "lock"
	logFile      = "log.db"
	nodesFile    = "nodes.log"
	reservedFile = "reserved.json"
)

// An Authority is an open folder. It holds the folder's lock until Close, so
// two commands never hand out one id. It is not safe for concurrent use.
type Authority struct {
	Registrar
	dir  string
	lock *flock.Flock
	seed [32]byte // every key that the network shares derives from it

	keyAtOpen    os.FileInfo // its owner is the network's
	nodesAtClose os.FileInfo
	roster       *fleet.Roster            // nil until it is needed, and after a change
	entries      []*Node                  // of all nodes, as nodesFile has them
	nodes        []*Node                  // in order of id
	history      map[fleet.NodeID][]*Node // every entry of each, oldest first
	idConflicts  []*Node                  // every entry of the nodes whose ids were found to be others'
	lastID       fleet.NodeID             // the highest that was given out or reserved

	lastRevision uint64 // of the nodes' records
}

// Init creates a network in dir and opens it. It never replaces an authority.
func Init(dir string) (*Authority, error) {
	_, noKey := os.Stat(filepath.Join(dir, keyFile))
	if _, err := os.Stat(filepath.Join(dir, nodesFile)); err == nil && noKey != nil {
		return nil, errKeyLost(dir)
	}
	err := statefile.Create(filepath.Join(dir, keyFile), keyText(randomSeed()))
	if errors.Is(err, fs.ErrExist) {
		return nil, fmt.Errorf("%s already holds a network's authority, and it was left as it is", dir)
	} else if err != nil {
		return nil, err
	}
	return Open(dir)
}

func keyText(seed [32]byte) []byte {
	return fmt.Appendf(nil, `{"version":%d,"data":"%x"}`+"\n", keyVersion, seed)
}

func errKeyLost(dir string) error {
	return fmt.Errorf("%s holds a network that has lost its %s: restore that from a backup, or use another folder", dir, keyFile)
}

// Open opens the network in dir, waiting while another process has it open.
func Open(dir string) (*Authority, error) { return open(dir, (*logdb.DB).Init) }

// Mend checks all of the log in the folder dir, and rebuilds it if it is damaged. It then returns where the damaged file is kept.
func Mend(dir string) (kept string, err error) {
	a, err := open(dir, func(db *logdb.DB) (err error) {
		kept, err = db.Mend()
		return err
	})
	if err != nil {
		return kept, err
	}
	return kept, a.Close()
}

func open(dir string, prepare func(*logdb.DB) error) (*Authority, error) {
	if info, err := os.Stat(dir); err == nil && !info.IsDir() {
		return nil, fmt.Errorf("%s is a file, and this needs the network's folder", dir)
	}
	keyPath := filepath.Join(dir, keyFile)
	var text string
	err := statefile.Load(keyPath, keyVersion, &text)
	earlier := errors.Is(err, statefile.ErrVersion) && statefile.Load(keyPath, folderVersion, &text) == nil
	if errors.Is(err, os.ErrNotExist) {
		if _, err := os.Stat(filepath.Join(dir, nodesFile)); err == nil {
			return nil, errKeyLost(dir)
		}
		return nil, fmt.Errorf("%s holds no network: create one with \"larchway init %[1]s\"", dir)
	} else if err != nil && !earlier {
		return nil, err
	}
	seed, err := hex.DecodeString(text)
	if err != nil || len(seed) != 32 {
		return nil, fmt.Errorf("%s: %w", keyPath, statefile.ErrDamaged)
	}
	a := &Authority{dir: dir, lock: flock.New(filepath.Join(dir, lockFile)), seed: [32]byte(seed), history: map[fleet.NodeID][]*Node{}}
	a.keyAtOpen, err = os.Stat(keyPath)
	if err != nil {
		return nil, err
	}
	a.signer = fleet.NewSigner(fleet.DeriveKey(a.seed, "authority"))
	a.secrets, a.rosterOf = a.deriveSecrets(), a.Roster
	a.sealer = newSealer(a.seed)
	a.useLog(&logdb.DB{Path: filepath.Join(dir, logFile), Authority: a.signer.Public(), Signer: a.signer})
	if err := a.lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", dir, err)
	}
	statefile.Settle(dir, a.log(nodesFile).Path) // a command that is repeated may find its work done, and write nothing
	if err = statefile.Load(filepath.Join(dir, reservedFile), folderVersion, &a.lastID); err == nil || errors.Is(err, os.ErrNotExist) {
		err = a.log(nodesFile).Read(a.loadNode)
	}
	if err == nil {
		err = prepare(a.db)
	}
	if err == nil && earlier {
		err = a.migrate()
	}
	if err == nil {
		err = a.view(a.loadNotes)
	}
	if err != nil {
		return nil, errors.Join(err, a.Close())
	}
	return a, nil
}

func (a *Authority) loadNotes(tx *logdb.Tx) error {
	a.untold, _ = binary.Uvarint(tx.Note(untoldNote))
	return a.loadMirrors(tx)
}

// Close lets other processes open the folder.
func (a *Authority) Close() error {
	if a.lock.Locked() {
		a.nodesAtClose, _ = os.Stat(a.log(nodesFile).Path) // there may be none
		for _, name := range []string{keyFile, lockFile, logFile, nodesFile} {
			a.HandBack(filepath.Join(a.dir, name))
		}
	}
	return a.lock.Unlock()
}

// HandBack gives a file that was written under sudo to the folder's owner.
func (a *Authority) HandBack(path string) { statefile.HandBack(path, a.keyAtOpen) }

// Reopen is Open after Close. It reads the nodes again only if they have changed, since a command
// lets go of the folder several times while it waits for exits. a must not be used afterwards.
func (a *Authority) Reopen() (*Authority, error) {
	if err := a.lock.Lock(); err != nil {
		return nil, fmt.Errorf("lock %s: %w", a.dir, err)
	}
	was := a.nodesAtClose
	now, err := os.Stat(a.log(nodesFile).Path)
	if err == nil && was != nil && os.SameFile(now, was) && now.Size() == was.Size() && now.ModTime().Equal(was.ModTime()) && a.view(a.loadNotes) == nil {
		a.hasSigned, a.issued = false, nil
		return a, nil
	}
	if err := a.lock.Unlock(); err != nil {
		return nil, err
	}
	return Open(a.dir)
}

// PublicKey returns the key that identifies the network.
func (a *Registrar) PublicKey() fleet.PublicKey { return a.db.Authority }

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

func (a *Authority) signEdition(r fleet.Record, edition uint16) (*fleet.Record, error) {
	r.Revision = a.nextRevision(edition)
	return a.signer.SignRecord(r)
}

func (a *Authority) nextRevision(edition uint16) uint64 {
	least := max(a.lastRevision+fleet.RevisionStep, uint64(time.Now().UnixNano()))
	a.lastRevision = (least/fleet.RevisionStep+1)*fleet.RevisionStep + uint64(edition)
	return a.lastRevision
}

// HasSigned reports whether anything was signed since Open, which the exits should be given.
func (a *Authority) HasSigned() bool { return a.hasSigned }

func randomSeed() (seed [32]byte) {
	rand.Read(seed[:])
	return seed
}
