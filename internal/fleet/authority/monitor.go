package authority

import (
	"encoding/binary"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/logdb"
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
	Head        uint64                  `json:",omitempty"` // the latest that it has seen of a survey's
}

// Monitors returns the ids of those that have been issued, revoked or not.
func (a *Authority) Monitors() (ids []fleet.NodeID, err error) {
	err = a.view(func(tx *logdb.Tx) error {
		for id := range tx.Rows(entry.Monitors) {
			ids = append(ids, fleet.NodeID(id))
		}
		return nil
	})
	return ids, err
}

func monitorRow(id fleet.NodeID) []entry.Row {
	return []entry.Row{{Key: uint64(id), Cells: entry.NewCells(entry.Cell{})}}
}

// NewMonitor issues a Monitor.
func (a *Authority) NewMonitor() (m Monitor, err error) {
	err = a.update(func(tx *logdb.Tx) error {
		for m.ID == 0 || len(tx.Row(entry.Accounts, uint64(m.ID))) > 0 || len(tx.Row(entry.Monitors, uint64(m.ID))) > 0 {
			m.ID = binary.BigEndian.Uint16(new(randomSeed())[:])
		}
		a.write(tx, entry.Monitors, monitorRow(m.ID))
		return nil
	})
	if err != nil {
		return m, err
	}
	m.Exits, m.Names = ledger.Signed(a.ExitRecords()), a.nodeNames()
	m.Credentials, err = a.signer.Issue(fleet.RoleMonitor, m.ID, randomSeed())
	return m, err
}
