package usage

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"hash/crc32"
	"io/fs"
	"maps"
	"os"
	"path/filepath"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
)

const (
	ownFile   = "usage.json"        // this exit's entries
	heardFile = "usage-heard.json"  // other exits' counts
	trustFile = "usage-trust.json"  // never later than the heardFile
	quotaFile = "usage-quotas.json" // the accounts that are limited
	leftFile  = "usage-left.json"   // entries as they were before their month last changed
	clockFile = "usage-clock.json"
	// reserveFile is room that is set aside for a full disk, and then written where it
	// lies. A crash may tear it, which leaves the ownFile as it was.
	reserveFile = "usage-reserve.json"
	// The reserve has room for twice the entries and this much more.
	reserveSlack = 16 << 10

	fileVersion = 1
)

// Tables is some of what a Meter holds.
type Tables struct {
	Own     Packed                  `json:"own"`
	Heard   map[fleet.NodeID]Report `json:"heard"` // by teller
	Trust   Trust                   `json:"trust"` // in Heard
	Limited IDs                     `json:"limited,omitempty"`
	Left    Packed                  `json:"left,omitempty"`
	Clock   *Clock                  `json:"clock,omitempty"` // comes after all that is Left
}

type reserve struct {
	Own Packed `json:"own"`
	Sum uint32 `json:"crc32"`
}

// Load reads what Save wrote in dir, if it ever has. After an error that matches
// statefile.ErrDamaged it has read the rest. After any other, Save would destroy something.
func (m *Meter) Load(now time.Time, dir string) (damage error) {
	var t Tables
	var r reserve
	var left Packed
	var clock *Clock
	for name, into := range map[string]any{
		ownFile: &t.Own, heardFile: &t.Heard, trustFile: &t.Trust, quotaFile: &t.Limited, leftFile: &left, clockFile: &clock, reserveFile: &r,
	} {
		switch err := statefile.Load(filepath.Join(dir, name), fileVersion, into); {
		case errors.Is(err, statefile.ErrDamaged):
			damage = errors.Join(damage, err)
		case err != nil && !errors.Is(err, fs.ErrNotExist):
			return err
		}
	}
	m.Merge(now, t)
	m.mu.Lock()
	m.unsaved, m.elsewhere.unsaved = false, false
	m.rebaseLocked(now, t.Trust.Base) // what the reserve adds was counted since
	m.mu.Unlock()
	if crc32.ChecksumIEEE(r.Own) == r.Sum {
		m.Merge(now, Tables{Own: r.Own})
	}
	m.mu.Lock()
	defer m.mu.Unlock()
	m.inheritClockLocked(left, clock)
	m.leftUnsaved = false
	if m.limited.stored = t.Limited != nil; !m.limited.stored {
		m.presumeQuotasLocked(now)
	}
	return damage
}

// Merge takes in another copy of the same exit's tables. Of two entries the later holds.
func (m *Meter) Merge(now time.Time, t Tables) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for e := range t.Own.Entries {
		if old := m.parts[e.Account%Parts][e.Account]; e.Total >= old.Total {
			e.Sessions, m.unsaved = old.Sessions, true
			m.putLocked(e)
		}
	}
	m.limited.merge(t.Limited)
	m.inheritClockLocked(t.Left, t.Clock)
	for _, exit := range t.Trust.Retired {
		if !slices.Contains(m.retired, exit) {
			m.retired = append(m.retired, exit)
		}
	}
	w := m.elsewhere.at(now)
	for _, firstHand := range []bool{true, false} { // since an exit's own word replaces hearsay
		for teller, r := range t.Heard {
			for exit, p := range r {
				for e := range p.Entries {
					if firstHand == (teller == exit) {
						w.set(teller, exit, e.Account, e.at(now).Month, slices.Contains(t.Trust.Current, exit))
					}
				}
			}
		}
	}
}

// table returns one of the Parts of the entries, without what has been diverted.
func (m *Meter) table(part int) (p Packed) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, e := range m.parts[part] {
		p = p.with(e)
	}
	return p
}

func (m *Meter) heard(now time.Time) Tables {
	m.mu.Lock()
	defer m.mu.Unlock()
	heard := map[fleet.NodeID]Report{}
	from := func(teller fleet.NodeID) Report {
		if heard[teller] == nil {
			heard[teller] = Report{}
		}
		return heard[teller]
	}
	var base Packed
	for id, counts := range m.elsewhere.at(now).counts {
		if m.regainedLocked(now, id).Month > 0 {
			base = base.with(Entry{Account: id, Month: m.parts[id%Parts][id].at(now).Month, hour: hourOf(now)})
		}
		for _, c := range counts {
			if from(c.exit).add(now, c.exit, id, c.own); c.hearsay > 0 {
				from(c.teller).add(now, c.exit, id, c.hearsay)
			}
		}
	}
	doubted := func(exit fleet.NodeID) bool { return m.elsewhere.doubted[exit] }
	return Tables{Heard: heard, Trust: Trust{slices.Clone(m.retired), slices.DeleteFunc(slices.Sorted(maps.Keys(heard)), doubted), base}}
}

// Urgent reports whether a Save should not wait: an account has used up its quota,
// which a crash should not undo, or the last one failed.
func (m *Meter) Urgent() bool {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.urgent || m.fault != nil
}

// Fault returns what the last Save did.
func (m *Meter) Fault() error {
	m.mu.Lock()
	defer m.mu.Unlock()
	return m.fault
}

// Save stores in dir what has changed. Calls must not overlap.
func (m *Meter) Save(now time.Time, dir string) error {
	m.mu.Lock()
	m.followClockLocked(now) // which an idle exit would not otherwise do
	own, heard, quotas := m.unsaved, m.elsewhere.unsaved || m.unsaved && m.elsewhere.regained, !m.limited.stored
	m.unsaved, m.elsewhere.unsaved, m.limited.stored, m.urgent = false, false, true, false
	m.mu.Unlock()

	var ownErr, heardErr, quotasErr error
	if own {
		var p Packed
		for part := range Parts {
			p = append(p, m.table(part)...)
		}
		ownErr = saveOwn(dir, p)
	}
	if heard {
		t := m.heard(now)
		if heardErr = statefile.Save(filepath.Join(dir, heardFile), fileVersion, t.Heard); heardErr == nil {
			heardErr = statefile.Save(filepath.Join(dir, trustFile), fileVersion, t.Trust)
		}
	}
	m.saveClock(dir)
	if quotas {
		ids := IDs{} // none is not the same as no word
		for part := range Parts {
			ids = append(ids, m.limitedIn(part)...)
		}
		quotasErr = statefile.Save(filepath.Join(dir, quotaFile), fileVersion, ids)
	}

	m.mu.Lock()
	defer m.mu.Unlock()
	m.limited.stored = m.limited.stored && quotasErr == nil
	m.unsaved, m.elsewhere.unsaved = m.unsaved || ownErr != nil, m.elsewhere.unsaved || heardErr != nil
	if m.fault = nil; ownErr != nil { // the rest can be asked for again
		m.fault = fmt.Errorf("accounts' use is in memory only, and a restart would lose it: %w", ownErr)
	}
	return m.fault
}

func saveOwn(dir string, p Packed) error {
	err := statefile.Save(filepath.Join(dir, ownFile), fileVersion, p)
	if err == nil {
		Reserve(dir, len(p))
	} else if fillReserve(filepath.Join(dir, reserveFile), p) == nil {
		return nil
	}
	return err
}

// Reserve sets aside room in dir for a table that has so many bytes, if the disk allows.
func Reserve(dir string, size int) {
	path := filepath.Join(dir, reserveFile)
	if info, err := os.Stat(path); err != nil || size > 0 && info.Size() < int64(2*size+reserveSlack) {
		_ = statefile.Write(path, padded(nil, 3*size+2*reserveSlack)) // base64 adds a third
	}
}

func fillReserve(path string, p Packed) error {
	f, err := os.OpenFile(path, os.O_WRONLY, 0)
	if err != nil {
		return err
	}
	defer f.Close()
	info, err := f.Stat()
	if err != nil {
		return err
	}
	data := padded(p, int(info.Size()))
	if int64(len(data)) > info.Size() {
		return errors.New("the reserve is too small")
	}
	_, err = f.Write(data)
	return errors.Join(err, f.Sync())
}

// padded returns a reserve that statefile.Load reads, of at least size bytes.
func padded(p Packed, size int) []byte {
	data, _ := json.Marshal(map[string]any{"version": fileVersion, "data": reserve{p, crc32.ChecksumIEEE(p)}}) // numbers and bytes
	return append(data, bytes.Repeat([]byte{' '}, max(0, size-len(data)))...)
}
