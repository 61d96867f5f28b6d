package usage

import (
	"time"

	"larchway.example/larchway/internal/fleet"
)

// While a successor starts, and ever after it has, the table is the successor's.
// This process then keeps apart what it has counted since.

// Divert freezes the table, so that a successor need only Load a Save and Merge the Unsaved.
func (m *Meter) Divert() {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.diverted = map[fleet.AccountID]Entry{}
}

// Resume undoes Divert.
func (m *Meter) Resume(now time.Time) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.diverted {
		m.addLocked(now, e)
	}
	m.diverted = nil
}

// Unsaved passes on, in pieces, those of the tables that the disk lacks.
func (m *Meter) Unsaved(now time.Time, send func(Tables)) {
	m.mu.Lock()
	own, heard, quotas, clock := m.unsaved, m.elsewhere.unsaved, !m.limited.stored, m.bequeathClockLocked()
	m.mu.Unlock()
	for part := 0; own && part < Parts; part++ {
		send(Tables{Own: m.table(part)})
	}
	for part := 0; quotas && part < Parts; part++ {
		if ids := m.limitedIn(part); ids != nil {
			send(Tables{Limited: ids})
		}
	}
	if heard {
		send(m.heard(now))
	}
	for _, piece := range clock {
		send(piece)
	}
}

// TakeDiverted returns the bytes that have been counted since Divert or the last call.
func (m *Meter) TakeDiverted() (p Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.diverted {
		e.Sessions = 0
		p = p.with(e)
	}
	clear(m.diverted)
	return p
}

// Add counts what another process's TakeDiverted returned.
func (m *Meter) Add(now time.Time, p Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for e := range p.Entries {
		m.countLocked(now, e)
	}
}

// SetUsed takes the successor's word for what Used returns.
func (m *Meter) SetUsed(used map[fleet.AccountID]uint64) {
	m.mu.Lock()
	defer m.mu.Unlock()
	m.told = used
}
