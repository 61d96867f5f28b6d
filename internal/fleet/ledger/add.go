package ledger

import (
	"encoding/binary"
	"time"

	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

// News is what a call of Add has changed.
type News struct {
	Records []*fleet.Record // of nodes and their settings
	// Bars says that something has come which may bar somebody: a revocation, new terms or a relay's retirement.
	Bars bool
	// Amended has the accounts that it may bar. If they are many, or it is not about accounts, General is set.
	Amended []fleet.AccountID
	General bool
}

func (n *News) noteBars(e *entry.Entry) {
	const maxAmended = 1 << 14
	n.Bars, n.General = true, n.General || e.Table != entry.Accounts || len(n.Amended) > maxAmended
	for i := 0; i < len(e.Rows) && !n.General; i++ {
		n.Amended = append(n.Amended, fleet.AccountID(e.Rows[i].Key))
	}
}

// Add takes in those of the items that are news, and waits with patience until the disk has them.
// It stops at the first that the authority did not sign, keeping those before it. A revocation takes effect even on a full disk.
func (l *Ledger) Add(items ...[]byte) (News, error) { return l.add(items, false) }

// AddFromExit is Add for a relay, which has no log, and takes an exit's word for which exit has an id.
func (l *Ledger) AddFromExit(items ...[]byte) (News, error) { return l.add(items, true) }

func (l *Ledger) add(items [][]byte, trusted bool) (news News, err error) {
	changed := false
	for _, one := range items {
		var taken bool
		if entry.Is(one) {
			taken, err = l.addEntry(one, &news)
		} else {
			taken, err = l.addClaim(one, trusted, &news)
		}
		if changed = changed || taken; err != nil {
			break
		}
	}
	if changed {
		_ = l.shelf.Saved() // whoever must know asks again
	}
	return news, err
}

func (l *Ledger) addEntry(signed []byte, news *News) (taken bool, err error) {
	if !l.Wants(entry.IDOf(signed)) {
		return false, nil
	}
	e, err := entry.Verify(l.authority, signed)
	if err != nil || l.KeyRevoked(e.Key) { // what such a key had signed comes again under the root key
		return false, err
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(news.Records)
	if taken = l.apply(e, news); taken {
		l.shelf.Put(entryKey(e.Header), append([]byte(nil), signed...)) // which may be part of a large page
	}
	l.noteArrivals(news.Records[before:])
	return taken, nil
}

func (l *Ledger) addClaim(encoded []byte, trusted bool, news *News) (taken bool, err error) {
	c, err := ParseClaim(encoded)
	if err != nil {
		return false, err
	}
	// Only an exit's key is signed. With a false one in another claim, a seized exit could make a relay deaf to its own later records.
	c.Logged = c.Logged && trusted
	if trusted && c.Exit == nil {
		c = ClaimOf(c.Record, [32]byte{})
	}
	// Most are known already, and a signature costs 100 times the look-up.
	old := l.get(c.slot())
	if old.Record != nil && string(old.Signed) == string(c.Signed) {
		c.Record = old.Record
	}
	if old.Record != nil && old.merge(c) == old {
		return false, nil
	}
	if c.Record != old.Record {
		if _, err := l.authority.VerifyRecord(c.Signed); err != nil {
			return false, err
		}
	}
	l.mu.Lock()
	defer l.mu.Unlock()
	before := len(news.Records)
	l.claim(c, false, news)
	l.noteArrivals(news.Records[before:])
	return true, nil
}

func (l *Ledger) noteArrivals(records []*fleet.Record) {
	for _, r := range records {
		if r.Relay != nil {
			l.arrived[r.Relay.ID] = time.Now()
		}
	}
}

// apply reports whether the entry is live and has yet to be stored.
func (l *Ledger) apply(e *entry.Entry, news *News) bool {
	if _, has := l.items.Get(e.ID); has {
		return false
	}
	if h := l.lost[e.ID]; h != nil {
		delete(l.lost, e.ID)
		l.offer(e.ID, item{entry: h})
		return true
	}
	if l.tables[e.Table] == nil {
		l.tables[e.Table] = newTable(e.Table)
	}
	l.lastRef++
	t, h := l.tables[e.Table], &held{Header: e.Header, size: len(e.Signed), class: e.Class()}
	l.entries[l.lastRef] = h
	newerThan := func(ref entry.Ref) bool { return h.Compare(l.entries[ref].Header) > 0 }
	for _, r := range e.Rows {
		admitted, wasRevoked := t.admit(r, l.lastRef, newerThan, l.release)
		if !admitted {
			continue
		}
		h.rows++
		if e.Table == entry.Nodes {
			l.followRow(r.Key, t.get(r.Key), news)
		} else if e.Table == entry.Accounts && !wasRevoked && r.Cells.Has(entry.Revoked) {
			l.revoked++
		}
	}
	if h.rows == 0 {
		delete(l.entries, l.lastRef)
		l.noteDropped(e.ID)
		return false
	}
	if e.Table == entry.ServerNames {
		l.names = listNames(t)
	}
	if e.Table == entry.Domestic || e.Table == entry.DNSZone { // these bar nobody, but the exit must take them up
		news.General = true
	}
	l.sum = l.sum.Plus(e.ID)
	if h.Compare(l.head) > 0 {
		l.head = h.Header
	}
	l.offer(e.ID, item{entry: h})
	if h.class != entry.Others {
		news.noteBars(e)
	}
	return true
}

// release drops the entry of a version that has been replaced, if that was its last.
func (l *Ledger) release(v entry.Version) {
	h := l.entries[v.Ref]
	h.rows--
	if h.rows > 0 || v.Ref == l.lastRef {
		return
	}
	delete(l.entries, v.Ref)
	delete(l.lost, h.ID)
	l.sum = l.sum.Plus(h.ID)
	l.withdraw(h.ID)
	l.noteDropped(h.ID)
	l.shelf.Put(entryKey(h.Header), nil)
}

// followRow takes in the records in a node's row.
func (l *Ledger) followRow(born uint64, cells entry.Cells, news *News) {
	key, records := cells.Node()
	for _, r := range records {
		c := ClaimOf(r, key)
		c.Born, c.Logged = born, true
		l.claim(c, true, news)
		if holder := l.claims[c.slot()]; r.Settings == nil && holder.SameNode(c) && !l.seized[c.slot().id] && cells.Has(entry.NodeSeized) {
			l.seized[c.slot().id], news.Records = true, append(news.Records, holder.Record)
		}
	}
}

// claim merges c with the claim that holds its slot.
func (l *Ledger) claim(c Claim, inLog bool, news *News) {
	s, next := c.slot(), &claimed{Claim: c, inLog: inLog}
	old := l.claims[s]
	if old != nil {
		if string(old.Signed) == string(c.Signed) {
			c.Record = old.Record
		}
		next.Claim = old.merge(c)
		next.inLog = old.inLog && next.Record == old.Record || inLog && next.Record == c.Record
		if next.Claim == old.Claim && next.inLog == old.inLog {
			return
		}
		l.withdraw(old.id)
		if !old.SameNode(next.Claim) && !s.settings {
			delete(l.seized, s.id)
		}
	}
	l.claims[s], next.id = next, entry.IDOf(next.item())
	delete(l.ofExits, s)
	if next.Exit != nil || next.Settings != nil && next.Settings.Role == fleet.RoleExit {
		l.ofExits[s] = next
	}
	if old == nil || old.Claim != next.Claim {
		l.shelf.Put(claimKey(s), next.Marshal())
	}
	if old == nil || old.Record != next.Record {
		news.Records = append(news.Records, next.Record)
	}
	if !next.inLog {
		l.offer(next.id, item{claim: next})
	}
	if next.carried() || old != nil && old.carried() {
		l.changes++
		news.Bars = news.Bars || old == nil || old.Record != next.Record
	}
}

// item returns the claim as it is given to others, who have their own copy of the log.
func (c *claimed) item() []byte {
	unlogged := c.Claim
	unlogged.Logged = false
	return unlogged.Marshal()
}

// The prefixes of the ledger's keys on its shelf. Entries are in the order of their stamps, so that most writes append.
const entryPrefix, claimPrefix = "e", "n"

func entryKey(h entry.Header) string {
	return string(append(binary.BigEndian.AppendUint64([]byte(entryPrefix), h.Stamp), h.ID[:]...))
}

func claimKey(s slot) string {
	key := binary.BigEndian.AppendUint16([]byte(claimPrefix), s.id)
	if s.settings {
		key = append(key, 's')
	}
	return string(key)
}
