package logdb

import (
	"strings"

	"larchway.example/larchway/internal/fleet"
)

// IndexCapitals makes NamedAlike quick, which otherwise reads every name. Only names that have a capital letter take room.
func IndexCapitals(tx *Tx) error {
	tx.exec("CREATE INDEX IF NOT EXISTS names_with_capitals ON names (lower(name)) WHERE name <> lower(name)")
	return tx.err
}

const namedAlike = `SELECT name, account FROM names WHERE name = lower($1)
UNION ALL SELECT name, account FROM names WHERE lower(name) = lower($1) AND name <> lower(name)`

// NamedAlike is Named, but ignores the case of the letters A to Z.
func (tx *Tx) NamedAlike(name string) (ids []fleet.AccountID) {
	var spelling string
	var id int64
	folded := foldCase(name)
	for range tx.each([]any{&spelling, &id}, namedAlike, name) {
		if foldCase(spelling) == folded { // PostgreSQL lowers other letters too, depending on its locale
			ids = append(ids, fleet.AccountID(id))
		}
	}
	if tx.gathering == nil {
		return ids
	}
	for spelling, gathered := range tx.gathering.names {
		if foldCase(spelling) == folded {
			ids = append(ids, gathered...)
		}
	}
	return ids
}

func foldCase(name string) string {
	return strings.Map(func(r rune) rune {
		if 'A' <= r && r <= 'Z' {
			return r - 'A' + 'a'
		}
		return r
	}, name)
}
