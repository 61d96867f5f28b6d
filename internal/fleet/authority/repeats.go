package authority

import (
	"encoding/json"
	"fmt"
	"maps"
	"path/filepath"
	"strings"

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

	attempt string
}

// KeyFor returns the key under which to make a run that was a payment of its own. It is the same whichever command suggests it, so that payment counts once.
func (r Repeat) KeyFor(run int) string {
	const enough = 8 // of the name's random characters
	return fmt.Sprintf("%s-run-%d", strings.ToLower(r.attempt[max(len(r.attempt)-enough, 0):]), run)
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
			name := filepath.Base(lock.Path())
			if repeat, ok := noted[name]; ok {
				repeat.attempt = name
				repeats = append(repeats, repeat)
			}
		}
		return nil
	})
	return repeats, err
}
