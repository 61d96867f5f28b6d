package logdb

import (
	"cmp"
	"encoding/binary"
	"fmt"
	"slices"
	"time"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet"
	"larchway.example/larchway/internal/fleet/entry"
)

const (
	// entrySize is where rows are cut into entries. A larger one would save exits a few signatures,
	// but one command has to repack that much, and journal/signed-log.md has what that costs.
	entrySize = 16 << 10
	// An entry is sparse if its live rows fill less than half of its size, which counts as entrySize at least.
	isSparse = "size > 2 * live" // SQLite matches an index to this only with the column on the left
	// maxSparse entries of one table and class are repacked even if they would not fill a new one.
	maxSparse = 96
	// rememberDropped entries are not fetched again from an exit that has yet to drop them.
	rememberDropped = 1 << 15
)

// A summary is what a transaction would otherwise have to read every entry for.
type summary struct {
	Digests entry.Digests
	Head    entry.Header
	LastRef entry.Ref
	Dropped int64 // entries so far
}

const summaryNote = "summary"

func (tx *Tx) loadSummary() {
	if !tx.hasSummary {
		tx.takeSummary(tx.Note(summaryNote))
	}
}

func (tx *Tx) takeSummary(note []byte) {
	tx.hasSummary = true
	if note != nil {
		if _, err := binary.Decode(note, binary.BigEndian, &tx.summary); err != nil {
			_ = tx.fail(statefile.ErrDamaged)
		}
	}
}

func (tx *Tx) saveSummary() {
	if tx.changed {
		note, _ := binary.Append(nil, binary.BigEndian, &tx.summary) // its size is fixed
		tx.exec("INSERT INTO notes VALUES ($1, $2), ($3, $4) ON CONFLICT (name) DO UPDATE SET value = excluded.value",
			summaryNote, note, foldedNote, binary.AppendUvarint(nil, uint64(tx.summary.LastRef)))
	}
}

// stored is a live entry's line in the table of entries.
type stored struct {
	entry.Header
	live int // the size of its rows that no other covers
}

func (tx *Tx) entry(ref entry.Ref) *stored {
	if tx.stored[ref] == nil {
		tx.readEntries(entry.Versions{{Ref: ref}})
	}
	return tx.stored[ref]
}

// readEntries reads the lines of the entries that hold some versions.
func (tx *Tx) readEntries(versions entry.Versions) {
	var refs []any
	for _, v := range versions {
		if tx.stored[v.Ref] == nil {
			refs, tx.stored[v.Ref] = append(refs, int64(v.Ref)), new(stored)
		}
	}
	var id []byte
	var ref, stamp int64
	var live, found int
	for list, some := range tx.strides(refs, 1) {
		for range tx.each([]any{&ref, &id, &stamp, &live}, "SELECT ref, id, stamp, live FROM entries WHERE ref IN ("+list+")", some...) {
			s := tx.stored[entry.Ref(ref)]
			copy(s.ID[:], id)
			s.Stamp, s.live, found = uint64(stamp), live, found+1
		}
	}
	if found < len(refs) {
		_ = tx.fail(statefile.ErrDamaged)
	}
}

// NodesNote is set when Add changes the row of a node.
const NodesNote = "nodes changed"

// Add takes in a verified entry, and reports whether it has any news.
func (tx *Tx) Add(e *entry.Entry) bool {
	if !tx.Wants(e.ID) || !tx.admitsKey(e) {
		return false
	}
	live := 0
	tx.readAhead(e.Table, e.Rows)
	for _, r := range e.Rows {
		old := tx.versions(e.Table, r.Key)
		if e.Table == entry.Accounts && len(old) == 0 && tx.db.Grant == nil && !tx.db.Remote { // only commands read the note
			tx.noteNamesake(r)
		}
		live += tx.admit(e.Header, e.Table, r, old)
	}
	tx.storeAdmitted()
	if live > 0 {
		tx.insert(e, live)
		if e.Table == entry.Nodes {
			tx.SetNote(NodesNote, []byte{1})
		}
	}
	return live > 0
}

// NamesakesNote has, one a line, the first few names that Add has found to be given to a second account.
const NamesakesNote = "namesakes"

func (tx *Tx) noteNamesake(r entry.Row) {
	const maxNote = 4 << 10
	sealed, _ := r.Cells.Get(entry.Name)
	if len(sealed.Value) == 0 || r.Cells.Has(entry.Revoked) {
		return
	}
	name := tx.db.NameOf(fleet.AccountID(r.Key), sealed.Value)
	if slices.ContainsFunc(tx.Named(name), func(id fleet.AccountID) bool { return !tx.Row(entry.Accounts, uint64(id)).Has(entry.Revoked) }) {
		if note := tx.Note(NamesakesNote); len(note) < maxNote {
			tx.SetNote(NamesakesNote, append(note, name+"\n"...))
		}
	}
}

// Add takes in verified entries in one transaction, and returns how many had any news.
func (db *DB) Add(entries []*entry.Entry) (added int, err error) {
	err = db.Update(func(tx *Tx) error {
		for _, e := range entries {
			if tx.Add(e) {
				added++
			}
		}
		tx.takeBackRevived()
		return nil
	})
	return added, err
}

// takeBackRevived signs what entry.Versions.Revived calls for, in the accounts that have got a second version.
func (tx *Tx) takeBackRevived() {
	var changes []entry.Row
	for _, key := range tx.forked {
		versions := tx.versions(entry.Accounts, key)
		row := versions.Merged()
		revived := versions.Revived()
		for _, a := range revived {
			row = row.Merge(row.TakeBack(a))
		}
		if len(revived) > 0 {
			changes = append(changes, entry.Row{Key: key, Cells: row})
		}
	}
	tx.Write(entry.Accounts, changes)
}

// admit applies a row of the entry that will be inserted next, and returns its size if it counts.
func (tx *Tx) admit(h entry.Header, table entry.Table, r entry.Row, old entry.Versions) int {
	named, _ := old.Merged().Get(entry.Name)
	versions, admitted := old.Admit(entry.Version{Ref: tx.summary.LastRef + 1, Cells: r.Cells},
		func(ref entry.Ref) bool { return h.Compare(tx.entry(ref).Header) > 0 },
		func(v entry.Version) { tx.entry(v.Ref).live -= entry.Row{Cells: v.Cells}.Size() })
	if !admitted {
		return 0
	}
	tx.setVersions(table, r.Key, versions)
	if table == entry.Accounts && len(versions) > 1 {
		tx.forked = append(tx.forked, r.Key)
	}
	tx.seen.row, tx.seen.rowRef = rowKey{table, r.Key}, tx.summary.LastRef+1
	if sealed, _ := r.Cells.Get(entry.Name); table == entry.Accounts && len(named.Value) == 0 && len(sealed.Value) > 0 {
		name := tx.db.NameOf(fleet.AccountID(r.Key), sealed.Value)
		tx.newNames, tx.seen.name = append(tx.newNames, name, int64(r.Key)), name
		tx.indexFolded(name, r.Key)
	}
	return r.Size()
}

// storeAdmitted stores what admit did to rows and to other entries.
func (tx *Tx) storeAdmitted() {
	tx.storeRows()
	var lives, emptied, dropped []any
	for ref, s := range tx.stored {
		if s.live > 0 {
			lives = append(lives, int64(ref), s.live)
			continue
		}
		tx.summary.Digests.Toggle(s.ID)
		tx.summary.Dropped++
		emptied, dropped = append(emptied, int64(ref)), append(dropped, tx.summary.Dropped, s.ID[:])
		if tx.summary.Dropped%1024 == 0 {
			tx.exec("DELETE FROM dropped WHERE serial < $1", tx.summary.Dropped-rememberDropped)
		}
	}
	tx.execAll("WITH changed (r, l) AS (VALUES ("+null+", "+null+"), %s) UPDATE entries SET live = l FROM changed WHERE ref = r", lives, 2)
	tx.execAll("DELETE FROM entries WHERE ref IN (%s)", emptied, 1)
	tx.execAll("DELETE FROM bodies WHERE ref IN (%s)", emptied, 1)
	tx.execAll("INSERT INTO dropped VALUES %s", dropped, 2)
	clear(tx.stored)
}

// shelfOf returns the number of the entries that may be repacked together.
func shelfOf(table entry.Table, class entry.Class) int64 { return int64(table)<<8 | int64(class) }

func tableOf(shelf int64) entry.Table { return entry.Table(shelf >> 8) }

func (tx *Tx) insert(e *entry.Entry, live int) {
	s := &tx.summary
	s.LastRef++
	tx.exec("INSERT INTO entries VALUES ($1, $2, $3, $4, $5, $6)", int64(s.LastRef), e.ID[:], int64(e.Stamp), max(len(e.Signed), entrySize), live, shelfOf(e.Table, e.Class()))
	tx.exec("INSERT INTO bodies VALUES ($1, $2)", int64(s.LastRef), e.Signed)
	s.Digests.Toggle(e.ID)
	tx.seen.ref, tx.seen.id = int64(s.LastRef), e.ID[:]
	tx.changed = true
	if e.Compare(s.Head) > 0 {
		s.Head = e.Header
	}
}

// Write merges changes into the rows of one table, and signs the results. It returns how many rows changed.
// It then repacks about as much as it wrote, which keeps the log within twice the size of its rows.
func (tx *Tx) Write(table entry.Table, changes []entry.Row) (changed int) {
	if tx.gathering != nil {
		return tx.gathering.write(tx, table, changes)
	}
	changed, entries := tx.write(table, changes, false)
	for range 2 * entries {
		if !tx.repack() {
			break
		}
	}
	return changed
}

// A pending row is to be signed, in place of its old versions.
type pending struct {
	entry.Row
	old entry.Versions
}

// write signs rows that do not change only if repeat is set.
func (tx *Tx) write(table entry.Table, changes []entry.Row, repeat bool) (changed, entries int) {
	// In the index's order, many rows share each page that is read and written.
	slices.SortFunc(changes, func(a, b entry.Row) int { return cmp.Compare(int64(a.Key), int64(b.Key)) })
	var byClass [entry.Others + 1][]pending
	var sizes [entry.Others + 1]int
	for len(changes) > 0 && tx.err == nil {
		r := changes[0]
		for changes = changes[1:]; len(changes) > 0 && changes[0].Key == r.Key; changes = changes[1:] {
			r.Cells = r.Cells.Merge(changes[0].Cells)
		}
		old := tx.versions(table, r.Key)
		state := old.Merged()
		if !repeat && state.Covers(r.Cells) {
			continue
		}
		r.Cells = state.Merge(r.Cells)
		class := entry.ClassOf(table, r.Cells)
		byClass[class], sizes[class], changed = append(byClass[class], pending{r, old}), sizes[class]+r.Size(), changed+1
		if sizes[class] >= entrySize && (!repeat || sizes[class] >= 2*entrySize) {
			tx.sign(table, byClass[class])
			byClass[class], sizes[class], entries = nil, 0, entries+1
		}
	}
	for _, rows := range byClass {
		if len(rows) > 0 {
			tx.sign(table, rows)
			entries++
		}
	}
	return changed, entries
}

func (tx *Tx) sign(table entry.Table, batch []pending) {
	if !table.Permits(tx.db.Grant) {
		_ = tx.fail(fmt.Errorf("a delegated key may not sign table %d", table))
	}
	_ = tx.fail(tx.CheckKey())
	h := entry.Header{Stamp: max(uint64(time.Now().UnixNano()), tx.summary.Head.Stamp+1)}
	rows, live := make([]entry.Row, len(batch)), 0
	var replaced entry.Versions
	for _, p := range batch {
		replaced = append(replaced, p.old...)
	}
	tx.readEntries(replaced)
	for i, p := range batch {
		rows[i], live = p.Row, live+tx.admit(h, table, p.Row, p.old)
	}
	tx.storeAdmitted()
	tx.insert(entry.SignUnder(tx.db.Grant, tx.db.Signer, h.Stamp, tx.summary.Digests.Sum(), table, rows), live)
}

const (
	dueShelf      = "SELECT shelf FROM entries WHERE " + isSparse + " GROUP BY shelf HAVING count(*) >= $1 OR count(*) > 1 AND sum(live) >= $2"
	sparseOnShelf = "SELECT ref, live FROM entries WHERE " + isSparse + " AND shelf = $1 ORDER BY live"
)

// repack repeats the live rows of some sparse entries in a new one, if there are enough of them.
func (tx *Tx) repack() bool {
	var shelf int64
	due := false
	for range tx.each([]any{&shelf}, dueShelf, maxSparse, entrySize) {
		if due = tableOf(shelf).Permits(tx.db.Grant); due {
			break
		}
	}
	if !due {
		return false
	}
	var ref int64
	var live, size int
	var victims []entry.Ref
	for range tx.each([]any{&ref, &live}, sparseOnShelf, shelf) {
		if victims, size = append(victims, entry.Ref(ref)), size+live; size >= entrySize || len(victims) >= 4*maxSparse {
			break
		}
	}
	tx.repeat(tableOf(shelf), victims)
	return true
}

// repeat signs the live rows of some entries again, which ends those entries. It returns how many rows that is.
func (tx *Tx) repeat(table entry.Table, refs []entry.Ref) int {
	var rows []entry.Row
	for _, ref := range refs {
		var signed []byte
		if !tx.one([]any{&signed}, "SELECT body FROM bodies WHERE ref = $1", int64(ref)) {
			continue // an earlier call has covered its last row
		}
		e, err := entry.Parse(signed)
		if err != nil {
			_ = tx.fail(statefile.ErrDamaged)
			return 0
		}
		tx.readAhead(table, e.Rows)
		for _, r := range e.Rows {
			for _, v := range tx.versions(table, r.Key) {
				if v.Ref == ref {
					tx.checkRow(e, entry.Row{Key: r.Key, Cells: v.Cells})
					rows = append(rows, entry.Row{Key: r.Key})
				}
			}
		}
	}
	repeated, _ := tx.write(table, rows, true)
	return repeated
}

// Join signs an entry that names all the others, unless the newest does. It reports whether it had to.
func (tx *Tx) Join() bool {
	if tx.Whole() {
		return false
	}
	tx.Write(entry.Merges, []entry.Row{{Cells: entry.NewCells(entry.Cell{Stamp: tx.summary.Head.Stamp + 1})}})
	return true
}
