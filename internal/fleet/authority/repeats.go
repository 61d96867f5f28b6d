package authority

import (
	"encoding/json"
	"maps"
	"path/filepath"

	"larchway.example/larchway/internal/fleet/logdb"
)

// repeatsNote has a Repeat by the name of its attempt's file.
const repeatsNote = "repeats"

// A Repeat is an extension with no key that was run more than once. Only the operator knows whether each run was a payment.
type Repeat struct {
	Period   string
	Name     string // of the first account
	Accounts int
	Runs     int
}

func notedRepeats(tx *logdb.Tx) map[string]Repeat {
	noted := map[string]Repeat{}
	_ = json.Unmarshal(tx.Note(repeatsNote), &noted) // there may be none
	return noted
}

func (a *Authority) noteRepeat(attempt, period string, users []User) {
	if len(users) == 0 {
		return
	}
	noted := notedRepeats(a.batch)
	maps.DeleteFunc(noted, func(name string, _ Repeat) bool { return isGone(filepath.Join(a.dir, name)) })
	noted[attempt] = Repeat{Period: period, Name: users[0].Name, Accounts: len(users), Runs: max(noted[attempt].Runs, 1) + 1}
	text, _ := json.Marshal(noted) // it has nothing that could fail
	a.batch.SetNote(repeatsNote, text)
}

// Repeats returns those among some attempts.
func (a *Authority) Repeats(at *Attempts) (repeats []Repeat, _ error) {
	err := a.view(func(tx *logdb.Tx) error {
		noted := notedRepeats(tx)
		for _, lock := range at.locks {
			if repeat, ok := noted[filepath.Base(lock.Path())]; ok {
				repeats = append(repeats, repeat)
			}
		}
		return nil
	})
	return repeats, err
}
