package authority

import (
	"maps"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// sharedName, in a node's row, repeats its name where a delegated key can read it.
const sharedName = digestField + 1

func (a *Authority) nodeNames() map[fleet.NodeID]string {
	names := map[fleet.NodeID]string{}
	for _, n := range a.nodes {
		names[n.ID] = n.Name
	}
	return names
}

// NodeNames returns the operator's names for the nodes. The log lacks those that an earlier release gave, so the mandate's own fill in.
func (m *Mandate) NodeNames() (map[fleet.NodeID]string, error) {
	names := map[fleet.NodeID]string{}
	maps.Copy(names, m.names)
	err := m.Registrar.view(func(tx *logdb.Tx) error {
		for _, row := range tx.Rows(entry.Nodes) {
			name, isShared := row.Get(sharedName)
			if _, records := row.Node(); isShared && len(records) > 0 {
				names[fleet.NodeID(records[0].Key().ID)] = string(m.Registrar.sealer.openDetails(name.Value))
			}
		}
		return nil
	})
	return names, err
}
