package authority

import (
	"encoding/binary"
	"errors"
	"io/fs"
	"path/filepath"
	"slices"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/ledger"
)

// MonitorVersion is that of a Monitor's file.
const MonitorVersion = 1

// A Monitor may ask exits how the fleet is. It can change nothing, and learns no
// relay's secret. Revoking its id, as if that were an account's, ends it.
type Monitor struct {
	ID          fleet.NodeID
	Credentials fleet.Credentials
	Exits       [][]byte                // signed records; it learns of later ones from these
	Names       map[fleet.NodeID]string // of the nodes, which only the folder knows
}

// Monitors returns the ids of those that have been issued, revoked or not.
func (a *Authority) Monitors() (ids []fleet.NodeID, err error) {
	if err = statefile.Load(filepath.Join(a.dir, monitorsFile), folderVersion, &ids); errors.Is(err, fs.ErrNotExist) {
		return nil, nil
	}
	return ids, err
}

// NewMonitor issues a Monitor.
func (a *Authority) NewMonitor() (m Monitor, err error) {
	revoked, err := a.Revoked()
	issued, listErr := a.Monitors()
	if err := errors.Join(err, listErr); err != nil {
		return m, err
	}
	for m.ID == 0 || revoked[fleet.AccountID(m.ID)] || slices.Contains(issued, m.ID) {
		m.ID = binary.BigEndian.Uint16(new(randomSeed())[:])
	}
	if err := statefile.Save(filepath.Join(a.dir, monitorsFile), folderVersion, append(issued, m.ID)); err != nil {
		return m, err
	}
	m.Exits, m.Names = ledger.Signed(a.ExitRecords()), map[fleet.NodeID]string{}
	for _, n := range a.nodes {
		m.Names[n.ID] = n.Name
	}
	m.Credentials, err = a.signer.Issue(fleet.RoleMonitor, m.ID, randomSeed())
	return m, err
}
