package authority

import (
	"slices"

	"larchway.example/larchway/internal/fleet/entry"
	"larchway.example/larchway/internal/fleet/logdb"
)

// Spellings has the accounts that have had a name in any mixture of capital and small letters. Each list is oldest first.
type Spellings struct {
	Exact  []User
	Others [][]User // one list for each other spelling
}

// Spellings is Holders for every spelling of a name.
func (a *Registrar) Spellings(name string) (s Spellings, _ error) {
	name = cleanName(name)
	if checkUserName(name) != nil { // a database may refuse even to look for it
		return s, nil
	}
	bySpelling := map[string][]User{}
	err := a.view(func(tx *logdb.Tx) error {
		for _, id := range tx.NamedAlike(name) {
			u := a.user(id, tx.Row(entry.Accounts, uint64(id)))
			spelling := cleanName(u.Name)
			bySpelling[spelling] = append(bySpelling[spelling], u)
		}
		return nil
	})
	for spelling, holders := range bySpelling {
		slices.SortFunc(holders, byAge)
		if spelling == name {
			s.Exact = holders
		} else {
			s.Others = append(s.Others, holders)
		}
	}
	return s, err
}
