package logdb

import (
	"errors"
	"fmt"
	"hash/maphash"
	"math"
	"os"
	"path/filepath"
	"slices"
	"strings"

	"larchway.example/larchway/internal/base/statefile"
	"larchway.example/larchway/internal/fleet/entry"
)

// A backup that is copied while a command writes has pages from before and after the change. The entries
// are signed, and all else follows from them. So such a file can be made whole, but for entries that the exits have.

// Mend is Init, but checks the whole file and rebuilds it if it is damaged. It then returns where the damaged file is kept.
func (db *DB) Mend() (kept string, err error) {
	if err = db.initAndCheck(); errors.Is(err, statefile.ErrDamaged) {
		return db.Rebuild()
	}
	return "", err
}

func (db *DB) initAndCheck() error {
	if err := db.Init(); err != nil {
		return err
	}
	return db.Check()
}

// Check reads the whole file. Its error matches statefile.ErrDamaged if the parts disagree.
func (db *DB) Check() error {
	return db.View(func(tx *Tx) error {
		var verdict string
		tx.one([]any{&verdict}, "PRAGMA integrity_check(1)")
		if verdict != "ok" || !tx.look() || !tx.consistent() {
			return tx.fail(statefile.ErrDamaged)
		}
		return nil
	})
}

func (tx *Tx) consistent() bool {
	live, named := map[entry.Ref]int{}, 0
	rows := map[entry.Ref][]uint64{} // the hashes of each entry's live ones
	var table, key, ref int64
	var encoded, id []byte
	var versions entry.Versions
	for range tx.each([]any{&table, &key, &encoded}, "SELECT tbl, key, versions FROM states") {
		versions = entry.AppendVersions(versions[:0], encoded)
		for _, v := range versions {
			live[v.Ref] += entry.Row{Cells: v.Cells}.Size()
			rows[v.Ref] = append(rows[v.Ref], hashOf(entry.Table(table), entry.Row{Key: uint64(key), Cells: v.Cells}))
		}
		if name, _ := versions.Merged().Get(entry.Name); entry.Table(table) == entry.Accounts && len(name.Value) > 0 {
			named++
		}
	}
	var digests entry.Digests
	var size, names, entries, bodies int
	var dropped int64
	want := tx.Digests()
	for range tx.each([]any{&ref, &id, &size, &encoded}, "SELECT ref, id, live, body FROM entries JOIN bodies USING (ref)") {
		sum := entry.IDOf(encoded)
		if string(id) != string(sum[:]) || size != live[entry.Ref(ref)] || entry.Ref(ref) > tx.summary.LastRef {
			return false
		}
		if !hasRows(encoded, rows[entry.Ref(ref)]) {
			return false
		}
		digests.Toggle(sum)
		delete(live, entry.Ref(ref))
	}
	var name string
	for range tx.each([]any{&name}, "SELECT name FROM names") { // to count millions could outlast a Remote database's patience
		if !strings.HasPrefix(name, foldedMark) {
			names++
		}
	}
	tx.one([]any{&entries, &bodies, &dropped},
		"SELECT (SELECT count(*) FROM entries), (SELECT count(*) FROM bodies), (SELECT coalesce(max(serial), 0) FROM dropped)")
	return len(live) == 0 && digests == *want && names == named && entries == bodies && dropped == tx.summary.Dropped
}

var rowSeed = maphash.MakeSeed()

func hashOf(table entry.Table, r entry.Row) uint64 {
	return maphash.Comparable(rowSeed, [3]uint64{uint64(table), r.Key, maphash.Bytes(rowSeed, r.Cells)})
}

// hasRows reports whether an entry has the rows with some hashes.
func hasRows(signed []byte, hashes []uint64) bool {
	e, err := entry.Parse(signed)
	if err != nil {
		return false
	}
	has := make(map[uint64]bool, len(e.Rows))
	for _, r := range e.Rows {
		has[hashOf(e.Table, r)] = true
	}
	return !slices.ContainsFunc(hashes, func(hash uint64) bool { return !has[hash] })
}

// Rebuild replaces the file by one with every entry that can still be read from it, and returns where the old one is kept.
func (db *DB) Rebuild() (kept string, err error) {
	fresh := *db
	fresh.Path = db.Path + ".new"
	for _, suffix := range []string{"", "-journal"} { // of a try that was cut short
		_ = os.Remove(fresh.Path + suffix)
	}
	defer os.Remove(fresh.Path)
	if err := fresh.Init(); err != nil {
		return "", err
	}
	if _, err := fresh.Add(db.salvage()); err != nil {
		return "", err
	}
	for n := 1; ; n++ { // an earlier one may hold what this one lacks
		kept = fmt.Sprintf("%s.damaged-%d", db.Path, n)
		if _, err := os.Lstat(kept); err != nil {
			break
		}
	}
	if err := os.Rename(db.Path, kept); err != nil {
		return "", err
	}
	db.noteRebuilt("kept_as", kept)
	return kept, errors.Join(os.Rename(fresh.Path, db.Path), statefile.SyncDir(filepath.Dir(db.Path)))
}

// salvage reads from the newest entry down and from the oldest up, and steps over what is damaged in ever longer strides.
func (db *DB) salvage() (entries []*entry.Entry) {
	seen := map[entry.ID]bool{}
	for query, direction := range map[string]int64{
		"SELECT ref, body FROM bodies WHERE ref < $1 ORDER BY ref DESC": -1,
		"SELECT ref, body FROM bodies WHERE ref > $1 ORDER BY ref":      1,
	} {
		at := max(0, -direction*math.MaxUint32)
		for stride := int64(1); stride < math.MaxUint32; stride *= 2 {
			err := db.View(func(tx *Tx) error {
				var ref int64
				var signed []byte
				for range tx.each([]any{&ref, &signed}, query, at) {
					if (ref-at)*direction > 0 {
						at, stride = ref, 1
					}
					if id := entry.IDOf(signed); !seen[id] {
						seen[id] = true
						if e, err := entry.Verify(db.Authority, signed); err == nil {
							entries = append(entries, e)
						}
					}
				}
				return nil
			})
			if at += direction * stride; err == nil {
				break
			}
		}
	}
	return newestFirst(entries)
}

func newestFirst(entries []*entry.Entry) []*entry.Entry {
	slices.SortFunc(entries, func(a, b *entry.Entry) int { return b.Compare(a.Header) })
	return entries
}
