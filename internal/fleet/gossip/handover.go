package gossip

import (
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/directory"
	"larchway.example/larchway/internal/fleet/ledger"
	"larchway.example/larchway/internal/fleet/usage"
)

// Lend leaves the state folder complete, and then alone, for a successor to open.
func (m *Member) Lend() {
	m.ledger.Lend()
	m.saving.Lock()
	defer m.saving.Unlock()
	m.usage.Divert()
	m.saveUsageLocked()
	m.lent = true
}

// Reclaim undoes Lend.
func (m *Member) Reclaim() {
	m.saving.Lock()
	m.usage.Resume(time.Now())
	m.lent = false
	m.saving.Unlock()
	m.ledger.Reclaim()
}

// An Estate is what a member knows that is not in the state folder.
type Estate struct {
	Ready     bool                    `json:"ready"` // it had caught up with the fleet's records
	Alone     bool                    `json:"alone"` // it had at some time, and so needs no answer to do so again
	Alive     []fleet.NodeID          `json:"alive"`
	Relays    []directory.RelaySeen   `json:"relays"`
	Met       [][32]byte              `json:"met"`
	RelayKeys map[fleet.NodeID][]byte `json:"relay_keys"`
	Ceded     map[fleet.NodeID]uint64 `json:"ceded_at"` // as in each neighbour's Receipt
}

// Yield follows Lend, and leaves the fleet to the successor. From then on the
// member learns only by Add, and counts as Ready.
func (m *Member) Yield() Estate {
	e := Estate{Ready: m.Ready(), Alone: m.catchUp.mayBeAlone(), Relays: m.directory.Relays()}
	e.Met, e.RelayKeys, e.Ceded = m.met.all(), m.directory.RelayKeys(), map[fleet.NodeID]uint64{}
	for _, p := range m.Peers() {
		if p.Alive {
			e.Alive = append(e.Alive, p.ID)
		}
		if at := (host{m}).Ceded(p.ID); at != 0 {
			e.Ceded[p.ID] = at
		}
	}
	m.yielded.Store(true)
	m.stop()
	m.directory.Shutdown()
	return e
}

// Inherit takes up what a predecessor yielded.
func (m *Member) Inherit(e Estate) {
	m.catchUp.inherit(time.Now(), e.Ready, e.Alone)
	m.directory.InheritRelays(e.Relays)
	m.directory.InheritRelayKeys(e.RelayKeys)
	m.directory.InheritCounts()
	m.met.add(e.Met...)
	for id, at := range e.Ceded {
		m.neighbours.Store(id, at)
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, id := range e.Alive {
		m.alive[id] = true
	}
	m.peers.Store(new(m.listPeers()))
}

// InheritUsage takes up a piece of a predecessor's Unsaved.
func (m *Member) InheritUsage(t usage.Tables) {
	if m.usage.Merge(time.Now(), t); t.Heard != nil {
		m.disregardRetired(m.ledger.ExitRecords())
	}
}

// Digests is as ledger.Ledger's.
func (m *Member) Digests() *ledger.Digests { return m.ledger.Digests() }

// Differing passes on the records of each bucket in which another process's Digests differ.
func (m *Member) Differing(theirs *ledger.Digests, send func(signed [][]byte)) {
	for b, digest := range m.ledger.Digests() {
		if digest != theirs[b] && digest != 0 {
			send(ledger.Signed(m.ledger.Bucket(b)))
		}
	}
}

// Add takes records from another process of the same exit.
func (m *Member) Add(signed [][]byte) { _ = m.add(signed...) } // it has checked them too
