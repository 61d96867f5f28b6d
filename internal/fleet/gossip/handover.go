package gossip

import (
	"time"

	"larchway.example/larchway/internal/fleet/ledger"
)

// Lend leaves the state folder complete, and then alone, for a successor to open.
func (m *Member) Lend() {
	m.ledger.Lend(true)
	m.usage.Divert()
	m.saveUsage()
}

// Reclaim undoes Lend.
func (m *Member) Reclaim() {
	m.usage.Resume(time.Now())
	m.ledger.Lend(false)
}

// Yield follows Lend, and leaves the fleet to the successor. From then on the
// member learns only by Add, and counts as Ready.
func (m *Member) Yield() (wasReady bool) {
	wasReady = m.Ready()
	m.yielded.Store(true)
	m.stop()
	m.directory.Shutdown()
	return wasReady
}

// Inherit makes a member ready whose predecessor was.
func (m *Member) Inherit() {
	m.catchUp.mu.Lock()
	defer m.catchUp.mu.Unlock()
	m.catchUp.finish()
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
